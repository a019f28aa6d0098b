package play

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"tabletrail"
)

// The model demands only safety. A merge could meet that by asking about everything, and a command by refusing everything.
// This file measures how far the product leans on either, and says how far it may.

// A Share counts the times that something happened, out of those that it could.
type Share struct{ Times, Of int }

// Percent returns it as that.
func (s Share) Percent() float64 { return 100 * float64(s.Times) / float64(max(s.Of, 1)) }

// Shares has one for each of the measures in [mostPercent].
type Shares map[string]Share

// The measures, besides those of refusals.
const (
	syncsHeld      = "syncs that hold work"
	mergesClash    = "merges that clash"
	wholeTables    = "clashes that are about a whole table"
	wholeUnaltered = "such clashes in stories that alter no table"
	answerRefused  = "answers of theirs that are refused"
	factsChosen    = "facts that an answer has settled"
	factsOpen      = "facts that may be either way"
	stepsDropped   = "steps for which the model has no room"
)

// mostPercent is how high each measure may be in a sweep with all features.
var mostPercent = map[string]float64{
	syncsHeld:             20,
	mergesClash:           40,
	wholeTables:           35,
	wholeUnaltered:        1,
	answerRefused:         5,
	factsChosen:           18,
	factsOpen:             5,
	stepsDropped:          1,
	"refusals of edit":    6,
	"refusals of import":  20,
	"refusals of reject":  70,
	"refusals of restore": 20,
	"refusals of revert":  20,
	"refusals of undo":    70,
}

func (s Shares) add(measure string, share Share) {
	s[measure] = Share{s[measure].Times + share.Times, s[measure].Of + share.Of}
}

func (s Shares) note(measure string, happened bool) {
	share := Share{Of: 1}
	if happened {
		share.Times = 1
	}
	s.add(measure, share)
}

// noteClash measures how wide the conflict rows of a merge are.
func (w *world) noteClash(conflicts []tabletrail.Conflict) {
	whole := slices.ContainsFunc(conflicts, isAboutWholeTable)
	w.result.Shares.note(wholeTables, whole)
	if !slices.ContainsFunc(slices.Collect(maps.Keys(alterations)), w.story.mentions) {
		w.result.Shares.note(wholeUnaltered, whole)
	}
}

// refusedTo is refused for a command whose refusals are measured.
func (w *world) refusedTo(command string, err error) bool {
	w.result.Shares.note("refusals of "+command, err != nil)
	return w.refused(err)
}

// Report writes each measure on a line.
func (s Shares) Report(w io.Writer) {
	for _, measure := range slices.Sorted(maps.Keys(s)) {
		fmt.Fprintf(w, "%5.1f%% %s (%d of %d)\n", s[measure].Percent(), measure, s[measure].Times, s[measure].Of)
	}
}

// fewestTimes is how many chances a measure needs before it is held to its limit.
const fewestTimes = 200

// Excesses returns a sentence for each measure that is too high for a sweep with all features.
func (s Shares) Excesses() (all []string) {
	for _, measure := range slices.Sorted(maps.Keys(s)) {
		if share := s[measure]; share.Of >= fewestTimes && share.Percent() > mostPercent[measure] {
			all = append(all, fmt.Sprintf("too little is checked: %s are %.1f%%, and may be %v%%", measure, share.Percent(), mostPercent[measure]))
		}
	}
	return all
}
