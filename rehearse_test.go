package tabletrail_test

import (
	"strings"
	"testing"

	"tabletrail"
)

// Package remote tests that work whose rehearsal dies gets a branch with such a name.
func TestUntriedWorkIsListedAsThatAndOpenedOnlyByName(t *testing.T) {
	team := newTeam(t, 2, "CREATE TABLE t (id INTEGER PRIMARY KEY)")
	ann, bob := person{t, team[0]}, person{t, team[1]}
	ann.commit("INSERT INTO t VALUES (2)")
	must(ann.db.AddBranch(t.Context(), "review/ann-1.untried", "HEAD"))
	must(ann.db.Push(t.Context(), "", "review/ann-1.untried"))
	bob.exec("INSERT INTO t VALUES (1), (3)")
	bob.sync()
	waiting := must(bob.db.Waiting(tabletrail.ReviewOptions{}))
	if len(waiting) != 1 || !waiting[0].Untried || len(waiting[0].Why) != 1 || !strings.Contains(waiting[0].Why[0], "set aside unmerged") {
		t.Fatalf("%+v", waiting)
	}
	bob.wantAnswer("SELECT row_key || ' ' || (reason LIKE '%set aside unmerged%') FROM trail_held", "[2] 1")

	must(bob.db.Review(t.Context(), tabletrail.ReviewOptions{}))
	bob.wantAnswer("SELECT group_concat(id) FROM t", "1,3")
	must(bob.db.Review(t.Context(), tabletrail.ReviewOptions{Branches: []string{waiting[0].Branch}}))
	bob.wantAnswer("SELECT group_concat(id) FROM t", "1,2,3")
}
