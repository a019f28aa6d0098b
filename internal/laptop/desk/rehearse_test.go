package desk_test

import (
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

// Package remote tests that work whose rehearsal dies gets a branch with such a name.
func TestUntriedWorkIsListedAsThatAndOpenedOnlyByName(t *testing.T) {
	team := apitest.NewTeam(t, 2, "CREATE TABLE t (id INTEGER PRIMARY KEY)")
	ann, bob := apitest.Person{T: t, DB: team[0]}, apitest.Person{T: t, DB: team[1]}
	ann.Commit("INSERT INTO t VALUES (2)")
	must.Get(ann.DB.AddBranch(t.Context(), "review/ann-1.untried", "HEAD"))
	must.Get(ann.DB.Push(t.Context(), "", "review/ann-1.untried"))
	bob.Exec("INSERT INTO t VALUES (1), (3)")
	bob.Sync()
	waiting := must.Get(bob.DB.Waiting(tabletrail.ReviewOptions{}))
	if len(waiting) != 1 || !waiting[0].Untried || len(waiting[0].Why) != 1 || !strings.Contains(waiting[0].Why[0], "set aside unmerged") {
		t.Fatalf("%+v", waiting)
	}
	bob.WantAnswer("SELECT row_key || ' ' || (reason LIKE '%set aside unmerged%') FROM trail_held", "[2] 1")

	must.Get(bob.DB.Review(t.Context(), tabletrail.ReviewOptions{}))
	bob.WantAnswer("SELECT group_concat(id) FROM t", "1,3")
	must.Get(bob.DB.Review(t.Context(), tabletrail.ReviewOptions{Branches: []string{waiting[0].Branch}}))
	bob.WantAnswer("SELECT group_concat(id) FROM t", "1,2,3")
}
