package judge

import (
	"testing"

	"tabletrail/internal/lab/judge/ledger"
)

// aRejection is a record in which Ana's new samples are rejected, and she hears of that.
func aRejection(*testing.T) *Record {
	samples := map[ledger.Place]ledger.Write{{Table: Samples, Row: "week"}: {Value: "present"}}
	return &Record{
		Commits: map[string]Commit{
			"root": {},
			"a":    {Parents: []string{"root"}, Message: "week"},
			"b":    {Parents: []string{"root", "a"}, Message: rejection + "no", Author: "ines"},
		},
		Works:    []*Work{{Name: "week", Deed: ledger.Deed{Writes: samples}}, {Name: "no", Deed: ledger.Deed{Rejects: true}}},
		Calls:    []*Call{{Laptop: "ana", Verb: "commit", Before: "root", After: "a", Report: Report{Commit: "a"}}},
		Final:    map[string]string{Main: "b"},
		Warnings: map[string][]string{"ana": nil},
		Told:     map[string][]string{"ana": {"no"}},
	}
}

func TestARejectionThatNobodyHearsOfIsCaught(t *testing.T) {
	plant(t, aRejection, []forgery{{"no news", "author hears", func(f forger) { f.Told = nil }}})
}
