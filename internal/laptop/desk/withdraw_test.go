package desk_test

import (
	"strings"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

func TestACuratorsRevertLetsNoOtherHeldRowsThrough(t *testing.T) {
	team := apitest.NewTeam(t, 2, "CREATE TABLE t (id INTEGER PRIMARY KEY)")
	ines, ann := apitest.Person{T: t, DB: team[0]}, apitest.Person{T: t, DB: team[1]}
	ines.DB.Author = "ines <ines@example.org>"
	ann.DB.Author = "ann <ann@example.org>"
	must.Do(ines.DB.SetRules(t.Context(), map[string]string{"curators": "ines@example.org", "locked": "t"}))
	ines.Sync()
	ann.Commit("INSERT INTO t VALUES (1)")
	ann.Exec("INSERT INTO t VALUES (2)")
	second := ann.SyncWith("").Commit
	ines.Sync()
	must.Get(ines.DB.Revert(t.Context(), second, 0))
	ines.WantHeld(1)
	ines.WantAnswer("SELECT group_concat(row_key) || ' ' || (SELECT count(*) FROM t) FROM trail_held", "[1] 0")
	if told := strings.Join(ann.SyncWith("").Notes, "\n"); !strings.Contains(told, "ines <ines@example.org> said: Revert") {
		t.Errorf("Ann was told %q", told)
	}
}
