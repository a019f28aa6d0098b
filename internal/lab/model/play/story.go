// Package play acts out stories of a few people with real copies of a small survey, and holds every version of the
// tables against the model. It knows the product by its Go package and SQL alone.
//
// A story is text, so a failure can be pasted back in. Its steps are parted by semicolons or line ends:
//
//	survey cascade
//	ann move site1 3, add site3
//	bob sample site1
//	ann sync
//	bob pull: theirs
//
// The table [verbs] lists what people can do, and [edits] how they can change the tables. The words after a colon
// answer any conflict rows. A step that can't be taken is passed over, so any part of a story is a story.
package play

import (
	"fmt"
	"slices"
	"strings"
)

// people are those who may take part. The office starts the survey. It and Cy are the curators, if any are named.
var people = []string{"office", "ann", "bob", "cy"}

// The words that describe a survey.
const (
	cascade  = "cascade"   // samples follow their site by ON UPDATE CASCADE and ON DELETE CASCADE
	byCode   = "by-code"   // they refer to a UNIQUE column, and not to the key
	childKey = "child-key" // the reference is part of their key
	deletes  = "deletes"   // they go with their site by ON DELETE CASCADE, whether or not they follow it
	setNull  = "set-null"  // they lose their site by ON DELETE SET NULL, unless it is part of their key
	loose    = "loose"     // no foreign key ties them to it, so nobody may renumber the sites
	noCase   = "nocase"    // the codes ignore case
	plots    = "plots"     // each site has two samples, so that halves of two jars' references can name a third sample
	integers = "integers"  // the tallies are plain INTEGERs
	locked   = "locked"    // a rule holds changes to the sites
	mostRows = "most-rows" // a rule holds a sync that overwrites two rows of a table
	backlog  = "backlog"   // work waits whole
	offline  = "offline"   // there is no host: each person has a branch of one copy
)

var surveyWords = []string{cascade, byCode, childKey, deletes, setNull, loose, noCase, plots, integers, locked, mostRows, backlog, offline}

// A Story is what some people do.
type Story struct {
	Survey []string
	Steps  []Step
	// End answers the conflict rows that are met at the end, when all work is brought together.
	End []string
	// Release, if it is set, is the program of an older release with which everyone starts. It is not part of the text.
	Release string
}

// A Step is one thing that one person does.
type Step struct {
	Who string
	// What is a verb with its arguments, or edits with commas between, which make one commit.
	What string
	// Answers are used in turn, and from the start again if need be. The one answer "none" says that nothing may clash.
	Answers []string
}

// none is the answer of a step in which nothing may clash or be held.
const none = "none"

// addCells is the answer of a step in which only cells may clash. Counts are added, and the others take ours.
const addCells = "cells"

func (s Step) String() string {
	if len(s.Answers) == 0 {
		return s.Who + " " + s.What
	}
	return s.Who + " " + s.What + ": " + strings.Join(s.Answers, " ")
}

func (s Story) String() string {
	lines := []string{strings.Join(append([]string{"survey"}, s.Survey...), " ")}
	for _, step := range s.Steps {
		lines = append(lines, step.String())
	}
	if len(s.End) > 0 {
		lines = append(lines, "end: "+strings.Join(s.End, " "))
	}
	return strings.Join(lines, "; ")
}

func (s Story) has(word string) bool { return slices.Contains(s.Survey, word) }

// Parse reads what String has written.
func Parse(text string) (s Story, err error) {
	for line := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ';' || r == '\n' }) {
		deed, said, _ := strings.Cut(line, ":")
		words, answers := strings.Fields(deed), strings.Fields(said)
		switch {
		case len(words) == 0:
		case slices.ContainsFunc(answers, func(answer string) bool { return !isAnswer(answer) }):
			return s, fmt.Errorf("%q has an unknown answer", line)
		case words[0] == "survey" && !slices.ContainsFunc(words[1:], func(w string) bool { return !slices.Contains(surveyWords, w) }):
			s.Survey = words[1:]
		case words[0] == "end":
			s.End = answers
		case len(words) > 1 && slices.Contains(people, words[0]) && (verbs[words[1]] != nil || isEdit(words[1])):
			s.Steps = append(s.Steps, Step{words[0], strings.Join(words[1:], " "), answers})
		default:
			return s, fmt.Errorf("%q is no step", strings.TrimSpace(line))
		}
	}
	return s, nil
}
