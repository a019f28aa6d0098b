package conflict

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/history"
)

// A WayOn says why an answer is refused with ErrFinal, and what can be done instead.
type WayOn struct {
	// Why is a clause that names no side and no command.
	Why string `json:"why,omitempty"`
	// Take is the side that is still an answer.
	Take string `json:"take,omitempty"`
	// Redo says that the other side's changes can be made again by hand, once that side is taken.
	Redo bool `json:"redo,omitempty"`
	// Alone is a branch of this merge that must be merged by itself first, after an abort.
	Alone string `json:"alone,omitempty"`
	// Reverts are to be run in order, after an abort. The answer can then be given in a new merge, if that still asks.
	Reverts []Revert `json:"reverts,omitempty"`
	// On is the branch to run them on, unless that is the current one.
	On string `json:"on,omitempty"`
}

// A Revert takes back what one commit did to some tables.
type Revert struct {
	Commit string `json:"commit"`
	// Parent counts from 1, and is 0 unless the commit is a merge.
	Parent int `json:"parent,omitempty"`
	// Tables may be one column instead, as TABLE.COLUMN.
	Tables []string `json:"tables"`
}

// revertOf returns the revert of an ending.
func revertOf(e history.Ending, tables ...string) Revert {
	r := Revert{Commit: e.After.Hash.Short(), Tables: tables}
	if len(e.After.Parents) > 1 {
		r.Parent = 1 + slices.Index(e.After.Parents, e.Before.Hash)
	}
	return r
}

// String returns the command.
func (r Revert) String() string {
	command := "revert " + r.Commit
	if r.Parent > 0 {
		command += fmt.Sprint(" -m ", r.Parent)
	}
	for _, name := range r.Tables {
		command += " --table " + quoteForShell(name)
	}
	return command
}

// A finalError is ErrFinal for one place.
type finalError struct {
	place string
	WayOn
	// inPull says that On is the shared branch, which this laptop can't merge before its own work waits.
	inPull bool
	// named is the table that an answer must name, if Take is the very side that was refused.
	named string
	// landsWith is nil, or the commit from which the reverts can be run.
	landsWith *history.Commit
}

func (e *finalError) Unwrap() error { return ErrFinal }

func (e *finalError) Error() string {
	refusal := fmt.Sprintf("%s: %s, and %v. Take %s", e.place, e.Why, ErrFinal, e.Take)
	if e.named != "" {
		refusal += " with --table " + quoteForShell(e.named) + " to do without that work"
	}
	if e.Redo {
		refusal += " and make the other side's changes again with SQL"
	}
	reverts := strings.Join(seq.Map(e.Reverts, Revert.String), ", then ")
	var steps string
	switch {
	case e.Alone != "":
		steps = "review " + quoteForShell(e.Alone) + " by itself first"
	case reverts == "":
		return refusal
	case e.inPull:
		steps = "sync, so that your work waits. A curator can then run " + reverts + ", and review it. " +
			"If that sync opens this merge again to seal private values, abort it, and sync once the curator has reverted"
	case e.On != "":
		steps = "switch to " + quoteForShell(e.On) + ", run " + reverts + ", switch back, and merge " + quoteForShell(e.On)
	default:
		steps = "run " + reverts + ", and try again"
	}
	if e.Redo && reverts != "" {
		steps += ". That takes out all rows that the query or the file made"
	}
	return refusal + ", or else run merge --abort, and " + steps
}

// refuseAsFinal refuses to take back what a side has done in a place.
func (o *Open) refuseAsFinal(place string, landed Side, way WayOn) *finalError {
	way.Take = landed.String()
	if landed == Theirs {
		way.On = o.Sources[o.lastSource()].Name
	}
	return &finalError{place: place, WayOn: way, inPull: landed == Theirs && o.isPull()}
}

// quoteForShell returns a name as one types it in a command.
func quoteForShell(name string) string {
	if !strings.ContainsFunc(name, func(r rune) bool {
		return !unicode.IsLetter(r) && !unicode.IsDigit(r) && !strings.ContainsRune("_-./", r)
	}) {
		return name
	}
	return "'" + strings.ReplaceAll(name, "'", `'\''`) + "'"
}

// adviseAlone mends the way on in a turn's error, if that would revert what only an earlier turn has merged.
func (s *series) adviseAlone(err error) error {
	final := new(finalError)
	if !errors.As(err, &final) || final.landsWith == nil {
		return err
	}
	if landed, errLanded := s.graph.IsAncestor(final.landsWith, s.ours); landed || errLanded != nil {
		return cmp.Or(errLanded, err)
	}
	for _, t := range s.turns {
		brings, errBrings := s.graph.IsAncestor(final.landsWith, t.head)
		if errBrings != nil {
			return errBrings
		}
		if brings || slices.Contains(final.landsWith.Parents, t.Theirs.Commit.Hash) {
			final.WayOn = WayOn{Why: final.Why, Take: final.Take, Redo: final.Redo, Alone: t.Name}
			return final
		}
	}
	return err
}
