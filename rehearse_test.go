package tabletrail_test

import (
	"context"
	"os/exec"
	"strings"
	"testing"

	"tabletrail"
)

func TestWorkThatKillsItsRehearsalIsListedAsUntried(t *testing.T) {
	if _, err := exec.LookPath("sh"); err != nil {
		t.Skip("the stand-in for a merge that dies is a shell command")
	}
	team := newTeam(t, 2, "CREATE TABLE t (id INTEGER PRIMARY KEY)")
	ann, bob := person{t, team[0]}, person{t, team[1]}
	bob.exec("INSERT INTO t VALUES (1)")
	bob.sync()
	ann.exec("INSERT INTO t VALUES (2)")
	ctx, closeLid := context.WithCancel(t.Context())
	defer closeLid()
	_, _ = ann.db.Sync(ctx, tabletrail.SyncOptions{Message: "Work", Saved: func(tabletrail.SyncReport) { closeLid() }})

	tabletrail.RehearseWith("sh", "-c", `if grep -q '"Head"'; then exit 2; fi`)
	defer tabletrail.RehearseWith()
	bob.exec("INSERT INTO t VALUES (3)")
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
