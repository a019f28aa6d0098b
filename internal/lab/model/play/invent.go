package play

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
)

// A feature is a part of the product that random stories can use. Each has edits or other deeds, in which # stands for a
// small number, ROW for a row, TABLE for a table and EDIT for an edit. One that is listed twice is twice as likely.
type feature struct {
	edits, deeds []string
	// surveys are words of which a story's survey gets one.
	surveys []string
}

var features = map[string]feature{
	"cells":      {edits: []string{"edit ROW", "edit ROW", "edit ROW w", "agree ROW", "clear ROW", "delete ROW", "insert site#", "insert sites"}},
	"counts":     {edits: []string{"add ROW", "add ROW", "add ROW", "add ROW", "type ROW", "count ROW", "agree ROW n", "less ROW", "clear ROW n"}},
	"tallies":    {deeds: []string{"tally 1", "tally 2", "tally 2"}},
	"moves":      {edits: []string{"move site# #", "move site# #", "move site# #", "swap site# #", "replace site# #", "delete site#", "insert site#", "insert site#"}},
	"references": {edits: []string{"sample site#", "sample site#", "sample site#", "rehome sample# #", "recode site# #", "move sample# #", "delete site#"}},
	"jars":       {edits: []string{"jar sample#", "jar sample#", "add jar#", "delete sample#", "move sample# #", "move site# #", "rehome sample# #", "sample site#"}},
	"keyless":    {edits: []string{"insert notes", "edit note#", "add note#", "delete note#"}},
	"labels":     {edits: []string{"insert labels", "insert labels", "delete label#"}},
	"schema": {edits: []string{
		"widen TABLE", "edit ROW x", "narrow TABLE w", "narrow TABLE v", "edit ROW w", "rename TABLE", "rename TABLE v", "rename TABLE n",
		"retype TABLE", "require TABLE", "rekey TABLE", "rebuild TABLE", "drop TABLE",
	}},
	"defaults": {
		edits: []string{
			"widen TABLE d", "widen sites d", "widen sites d", "widen TABLE u", "widen sites u", "edit ROW d", "clear ROW d", "clear ROW u", "reset ROW",
			"narrow sites d", "insert site#", "insert site#", "sample site#", "delete ROW", "move site# #",
		},
		deeds: []string{"revert #"},
	},
	"keys": {
		edits: []string{"rekey TABLE", "rekey samples", "rekey samples", "unkey TABLE", "unkey samples", "retype TABLE id", "swap site# #", "delete sample#", "delete ROW", "add sample#", "sample site#", "move sample# #"},
		deeds: []string{"revert #"},
	},
	"identities": {
		edits: []string{
			"reenter ROW", "again ROW", "derive site#", "purge site#", "delete ROW", "insert site#", "rehome sample# #", "remake TABLE", "rename TABLE",
			"rebuild TABLE COPYING", "renumber TABLE COPYING", "reorder sites COPYING", "edit ROW", "add ROW", "sample site#",
		},
		deeds: []string{"watch EDIT", "watch EDIT, EDIT", "reload TABLE"},
	},
	"reverts":    {deeds: []string{"revert #", "revert #", "revert #", "unmerge #", "restore #", "restore # TABLE", "undo", "undo EDIT"}},
	"files":      {deeds: []string{"export", "keep", "file EDIT", "file EDIT", "file EDIT", "import", "import", "import", "import EDIT"}},
	"copies":     {deeds: []string{"close", "close", "twice EDIT"}},
	"peers":      {deeds: []string{"merge PERSON", "merge PERSON", "pull"}},
	"rejections": {deeds: []string{"reject #", "reject #"}},
	"branches":   {deeds: []string{"switch", "switch", "pull main", "pull lab", "sync"}},
	"carrier":    {deeds: []string{"sync stick", "sync stick", "sync stick", "pull stick"}},
	calm:         {},
	"rules":      {deeds: []string{"accept #", "review #"}, surveys: []string{locked, mostRows, backlog}},
}

// Features returns the names of all, in order.
func Features() []string { return slices.Sorted(maps.Keys(features)) }

// An inventor makes up one story.
type inventor struct {
	*rand.Rand
	feature
	cast []string
	// rows are those that the story is mostly about, so that people meet.
	rows, tables []string
	// commits are the patterns of an ordinary step.
	commits []string
}

// Invent returns a seed's story. It uses a few of the named features, since a story with all would rarely repeat any.
func Invent(seed uint64, names []string) Story { return invent(seed, names, nil) }

// invent returns a story that may use some features, and is sure to use some [intricacies].
func invent(seed uint64, names, sure []string) Story {
	in := inventor{Rand: rand.New(rand.NewPCG(seed, 0)), tables: []string{sites, sites, samples}}
	if slices.Contains(names, calm) && in.IntN(len(names)) == 0 {
		return in.calmStory()
	}
	in.commits = []string{"EDIT", "EDIT", "EDIT", "EDIT", "EDIT, EDIT", "EDIT, EDIT, EDIT"}
	in.cast = people[in.IntN(2) : 3+in.IntN(2)]
	in.rows = [][]string{{"site1"}, {"site1", "site1", "site2", "site3"}, {"site#", "sample#"}, {"site1", "sample1"}}[in.IntN(4)]
	var story Story
	for _, word := range []string{cascade, byCode, childKey} {
		if in.IntN(5) < 2 {
			story.Survey = append(story.Survey, word)
		}
	}
	share := 0.15 + 0.35*in.Float64()
	for _, name := range names {
		if in.Float64() < max(share, 2.5/float64(len(names))) {
			in.use(name, &story)
		}
	}
	for _, name := range sure {
		in.stress(name, &story)
	}
	if len(in.edits) < 5 {
		in.edits = append(in.edits, "edit ROW", "add ROW")
	}
	for range 4 + in.IntN(14) {
		story.Steps = append(story.Steps, in.steps()...)
	}
	story.End = in.answers()
	return story
}

func (in *inventor) use(name string, story *Story) {
	f := features[name]
	in.edits = append(in.edits, f.edits...)
	in.deeds = append(in.deeds, f.deeds...)
	if len(f.surveys) > 0 {
		story.Survey = append(story.Survey, in.pick(f.surveys))
	}
	switch name {
	case "keyless":
		in.tables = append(in.tables, notes)
	case "files":
		story.Steps = append(story.Steps, Step{Who: in.pick(in.cast), What: in.pick([]string{"export", "export", "export csv"})})
	}
}

func (in *inventor) pick(words []string) string { return words[in.IntN(len(words))] }

// steps returns one step, which is often followed by a sync.
func (in *inventor) steps() []Step {
	step := Step{Who: in.pick(in.cast)}
	switch dice := in.IntN(100); {
	case dice < 12:
		return []Step{{Who: step.Who, What: "sync"}}
	case dice < 22:
		step.What = in.pick([]string{"review", "review", "review #", "pull"})
	case dice < 55 && len(in.deeds) > 0:
		step.What = in.pick(in.deeds)
	default:
		step.What = in.pick(in.commits)
	}
	step.What = in.fill(step.What)
	if verb, _, _ := strings.Cut(step.What, " "); slices.Contains(merging, verb) {
		step.Answers = in.answers()
	}
	if in.IntN(100) < 35 {
		return []Step{step, {Who: step.Who, What: "sync"}}
	}
	return []Step{step}
}

// merging are the verbs that can meet conflict rows.
var merging = []string{"sync", "pull", "merge", "review", "accept", "revert", "unmerge", "import"}

func (in *inventor) fill(pattern string) string {
	for _, blank := range []struct {
		word    string
		choices []string
	}{
		{"EDIT", in.edits},
		{"ROW", in.rows},
		{"TABLE", in.tables},
		{"PERSON", in.cast},
		{"COPYING", slices.Sorted(maps.Keys(copyings))},
		{"EMPTYING", slices.Sorted(maps.Keys(emptyings))},
		{"#", []string{"1", "1", "2", "2", "3"}},
	} {
		for strings.Contains(pattern, blank.word) {
			pattern = strings.Replace(pattern, blank.word, in.pick(blank.choices), 1)
		}
	}
	return strings.NewReplacer("site1 1", "site1 3", "site2 2", "site2 3").Replace(pattern)
}

func (in *inventor) answers() (answers []string) {
	if in.IntN(3) == 0 {
		return []string{inBulk + in.pick(takes[:2])}
	}
	for range 1 + in.IntN(4) {
		take := in.pick(slices.Concat(takes, []string{"ours", "theirs", "theirs", "add"}))
		if n := in.IntN(4); n > 1 {
			take += fmt.Sprint("@", n)
		}
		answers = append(answers, take)
	}
	return answers
}
