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

// Cy's note clashes with Bob's, and no work is split. She syncs it to a stick, loses her laptop, and syncs from a new one.
func TestASyncMayTellOfItsUsersWorkFromAnotherLaptop(t *testing.T) {
	note := ledger.Place{Table: "cells", Row: "1", Column: "note"}
	write := func(name string) *Work {
		return &Work{Name: name, Deed: ledger.Deed{Writes: map[ledger.Place]ledger.Write{note: {Value: name}}}}
	}
	for user, mayBe := range map[string]bool{"cy": true, "dan": false} {
		r := &Record{
			Commits: map[string]Commit{
				"root": {},
				"bob":  {Parents: []string{"root"}, Author: "bob", Message: "bob"},
				"cy":   {Parents: []string{"root"}, Author: "cy", Message: "cy"},
				"join": {Parents: []string{"bob"}, Author: user},
			},
			Works: []*Work{write("bob"), write("cy")},
			Calls: []*Call{
				{Laptop: "lost", Verb: "sync", Remote: "stick", Branch: Main, Sent: "cy", Start: 1, Saved: 1, End: 2},
				{Laptop: "new", Verb: "fetch", Start: 3, End: 4, Seen: map[string]string{Main: "bob"}},
				{Laptop: "new", Verb: "sync", Branch: Main, Sent: "join", Start: 5, Saved: 6, End: 7, Exit: Conflict, ForReview: true},
			},
			People: map[string]string{"lost": "cy", "new": user},
			Final:  map[string]string{Main: "join"},
		}
		if v := newJudge(r).apply(check{run: (*judge).reviewsClash}); (len(v.Broken) == 0) != mayBe {
			t.Errorf("on %s's laptop the judge found %q", user, v.Broken)
		}
	}
}
