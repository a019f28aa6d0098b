package tabletrail_test

import (
	"strings"
	"testing"
)

func TestACuratorsRevertLetsNoOtherHeldRowsThrough(t *testing.T) {
	team := newTeam(t, 2, "CREATE TABLE t (id INTEGER PRIMARY KEY)")
	ines, ann := person{t, team[0]}, person{t, team[1]}
	ines.db.Author = "ines <ines@example.org>"
	ann.db.Author = "ann <ann@example.org>"
	check(ines.db.SetRules(t.Context(), map[string]string{"curators": "ines@example.org", "locked": "t"}))
	ines.sync()
	ann.commit("INSERT INTO t VALUES (1)")
	ann.exec("INSERT INTO t VALUES (2)")
	second := ann.syncWith("").Commit
	ines.sync()
	must(ines.db.Revert(t.Context(), second, 0))
	ines.wantHeld(1)
	ines.wantAnswer("SELECT group_concat(row_key) || ' ' || (SELECT count(*) FROM t) FROM trail_held", "[1] 0")
	if told := strings.Join(ann.syncWith("").Notes, "\n"); !strings.Contains(told, "ines <ines@example.org> said: Revert") {
		t.Errorf("Ann was told %q", told)
	}
}
