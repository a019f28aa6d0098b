package judge

import (
	"testing"

	"tabletrail/internal/lab/judge/ledger"
)

// Ana's sync is killed once it is saved. Ben's later sync is up to date without her work, and then fetches a merge that has it.
func TestASyncMayLackOnlyWorkThatWaitedForReview(t *testing.T) {
	for message, mayLack := range map[string]bool{rejection + "no": true, cleanReview: true, "Merge 1 sync into main": false} {
		r := &Record{
			Commits: map[string]Commit{"root": {}, "ana": {Parents: []string{"root"}}, "merge": {Parents: []string{"root", "ana"}, Message: message}},
			Works:   []*Work{{Name: "no", Deed: ledger.Deed{Rejects: true}}},
			Calls: []*Call{
				{Laptop: "ana", Verb: "sync", Branch: Main, Sent: "ana", Start: 1, Saved: 2, End: 3, Exit: Killed},
				{Laptop: "ben", Verb: "sync", Branch: Main, Sent: "root", Start: 4, End: 5, Seen: map[string]string{Main: "merge"}},
			},
			Final: map[string]string{Main: "merge"},
		}
		r.Calls[1].Report = Report{UpToDate: true, Head: "root"}
		if v := newJudge(r).apply(check{run: (*judge).savedStays}); (len(v.Broken) == 0) != mayLack {
			t.Errorf("after %q: %q", message, v.Broken)
		}
	}
}

// Ana's work lands, and a curator whose main is older reviews Cy's, which builds on it. Ben's later sync must have Ana's.
func TestAReviewExcusesNoLackOfWorkThatHadLanded(t *testing.T) {
	for proof, calls := range map[string][]*Call{
		"her sync said so": {
			{Laptop: "ana", Verb: "sync", Branch: Main, Sent: "ana", Start: 1, Saved: 2, Merged: 2, End: 3},
		},
		"a clone saw it": {
			{Laptop: "ana", Verb: "sync", Branch: Main, Sent: "ana", Start: 1, Saved: 2, End: 3, Exit: Killed},
			{Laptop: "cy", Verb: "clone", Start: 4, End: 5, Seen: map[string]string{Main: "ana"}},
		},
	} {
		ben := &Call{Laptop: "ben", Verb: "sync", Branch: Main, Sent: "root", Start: 6, End: 7, Seen: map[string]string{Main: "review"}}
		ben.Report = Report{UpToDate: true, Head: "root"}
		r := &Record{
			Commits: map[string]Commit{
				"root":   {},
				"ana":    {Parents: []string{"root"}},
				"cy":     {Parents: []string{"ana"}},
				"review": {Parents: []string{"root", "cy"}, Message: cleanReview},
			},
			Calls: append(calls, ben),
			Final: map[string]string{Main: "review"},
		}
		if v := newJudge(r).apply(check{run: (*judge).savedStays}); len(v.Broken) != 1 {
			t.Errorf("%s, and the judge found %q", proof, v.Broken)
		}
	}
}

func TestWhoeverAnsweredInARowMayBeNamedAsItsAuthor(t *testing.T) {
	answer := ledger.Answer{Source: "ana", Place: ledger.Place{Table: "cells", Row: "6", Column: "n"}, Take: ledger.Add}
	j := newJudge(&Record{
		Commits: map[string]Commit{"root": {}, "ana": {Parents: []string{"root"}}, "ben": {Parents: []string{"root", "ana"}, Author: "ben", Message: "settled"}},
		Works:   []*Work{{Name: "settled", Deed: ledger.Deed{Answers: []ledger.Answer{answer}}}},
	})
	row := ledger.Place{Table: "cells", Row: "6"}
	if !j.wrote("ben", row, "ben") || j.wrote("ana", row, "ben") || j.wrote("ben", ledger.Place{Table: "cells", Row: "5"}, "ben") {
		t.Error("an answer must count for its own row and author, and no other")
	}
	if j.wrote("ben", row, "ben", "ben") {
		t.Error("an answer that had landed before the row was held must not count")
	}
}
