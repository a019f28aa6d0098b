package judge

import (
	"testing"

	"tabletrail/internal/lab/judge/ledger"
)

// Cy answers a clash with Bob's note, which she has from a stick, and all of her sync is sent to review.
func TestAnAnswerMayWaitWholeOnlyIfItDropsWorkThatWaits(t *testing.T) {
	note := ledger.Place{Table: "cells", Row: "1", Column: "note"}
	write := func(name string) *Work {
		return &Work{Name: name, Deed: ledger.Deed{Writes: map[ledger.Place]ledger.Write{note: {Value: name}}}}
	}
	for _, c := range []struct {
		take   ledger.Take
		bobsOn string
		mayBe  bool
	}{
		{ledger.Ours, ReviewPrefix + "bob", true},
		{ledger.Theirs, ReviewPrefix + "bob", false},
		{ledger.Ours, "side", false},
	} {
		answer := &Work{Name: "answer", Deed: ledger.Deed{Answers: []ledger.Answer{{Source: "bob", Place: note, Take: c.take}}}}
		r := &Record{
			Commits: map[string]Commit{
				"root":   {},
				"bob":    {Parents: []string{"root"}, Author: "bob", Message: "bob"},
				"cy":     {Parents: []string{"root"}, Author: "cy", Message: "cy"},
				"answer": {Parents: []string{"cy", "bob"}, Author: "cy", Message: "answer"},
			},
			Works: []*Work{write("bob"), write("cy"), answer},
			Calls: []*Call{
				{Laptop: "ann", Verb: "fetch", Start: 1, End: 2, Seen: map[string]string{Main: "root", c.bobsOn: "bob"}},
				{Laptop: "cy", Verb: "sync", Branch: Main, Sent: "answer", Start: 3, Saved: 4, End: 5, Exit: Conflict, ForReview: true},
			},
			Final: map[string]string{Main: "root"},
		}
		r.Rules.Locked = "species"
		if v := newJudge(r).apply(check{run: (*judge).reviewsClash}); (len(v.Broken) == 0) != c.mayBe {
			t.Errorf("%+v: the judge found %q", c, v.Broken)
		}
	}
}
