package committing_test

import (
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

const sitesAndTallies = `CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT);
	CREATE TABLE samples (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites ON DELETE CASCADE, n COUNTER);
	CREATE TABLE tallies (id INTEGER PRIMARY KEY, n COUNTER);
	INSERT INTO sites VALUES (1, 'weir'), (2, 'ford');
	INSERT INTO samples VALUES (1, 1, 10), (2, 2, 20);
	INSERT INTO tallies VALUES (1, 100)`

// commitScript commits what a script does, and returns the commit.
func commitScript(t *testing.T, db *tabletrail.DB, script string) string {
	t.Helper()
	must.Get(db.SQL().ExecContext(t.Context(), script))
	return must.Get(db.Commit(t.Context(), script)).Commit
}

func wantReverted(t *testing.T, db *tabletrail.DB, commit string, parent int, tables ...string) {
	t.Helper()
	if result, err := db.Revert(t.Context(), commit, parent, tables...); err != nil || result.Outcome != tabletrail.Merged {
		t.Fatalf("the revert in %v: %+v, %v", tables, result, err)
	}
}

func wantCounts(t *testing.T, db *tabletrail.DB, samples, tally string) {
	t.Helper()
	apitest.WantAnswers(t, db, map[string]string{"SELECT group_concat(n) FROM samples": samples, "SELECT n FROM tallies": tally})
}

func TestEachTableOfACommitIsRevertedOnce(t *testing.T) {
	db := apitest.NewDB(t, sitesAndTallies)
	day := commitScript(t, db, "UPDATE samples SET n = n + 5 WHERE id = 1; UPDATE tallies SET n = n + 7")
	commitScript(t, db, "UPDATE samples SET n = n + 1000 WHERE id = 1; UPDATE tallies SET n = n + 1000")
	wantReverted(t, db, day, 0, "samples")
	wantCounts(t, db, "1010,20", "1107")

	_, err := db.Revert(t.Context(), day, 0, "samples")
	apitest.WantError(t, err, "already undone")
	if whole := must.Get(db.Revert(t.Context(), day, 0)); whole.Conflicts != 1 {
		t.Fatalf("the whole revert must ask about the count that is undone: %+v", whole)
	}
	wantCounts(t, db, "1010,20", "1100")
	must.Do(db.AbortMerge(t.Context()))
	wantReverted(t, db, day, 0, "tallies")
	wantCounts(t, db, "1010,20", "1100")
}

func TestARevertOfOneTableMergesWithAdditionsToAnother(t *testing.T) {
	team := apitest.NewTeam(t, 2, sitesAndTallies)
	ana, ben := team[0], team[1]
	day := commitScript(t, ana, "UPDATE samples SET n = n + 5 WHERE id = 1; UPDATE tallies SET n = n + 7")
	wantReverted(t, ana, day, 0, "samples")
	commitScript(t, ben, "UPDATE samples SET n = n + 1000 WHERE id = 1; UPDATE tallies SET n = n + 1000")
	for _, db := range []*tabletrail.DB{ben, ana, ben} {
		must.Get(db.Sync(t.Context(), tabletrail.SyncOptions{}))
	}
	wantCounts(t, ana, "1010,20", "1107")
	wantCounts(t, ben, "1010,20", "1107")
}

func TestADroppedTableComesBackWithoutTheRestOfItsMerge(t *testing.T) {
	db := apitest.NewDB(t, sitesAndTallies)
	must.Get(db.AddBranch(t.Context(), "side", "HEAD"))
	commitScript(t, db, "ALTER TABLE sites RENAME TO places")
	must.Do(db.Switch(t.Context(), "side", false))
	commitScript(t, db, "DROP TABLE tallies; UPDATE samples SET n = n + 1; UPDATE sites SET name = upper(name)")
	must.Do(db.Switch(t.Context(), "main", false))
	merged := must.Get(db.Merge(t.Context(), "", "side")).Head
	commitScript(t, db, "ALTER TABLE places RENAME TO spots")

	wantReverted(t, db, merged, 1, "tallies", "spots")
	wantCounts(t, db, "11,21", "100")
	apitest.WantAnswers(t, db, map[string]string{"SELECT group_concat(name) FROM spots": "weir,ford"})
}

func TestTablesThatBelongTogetherAreRevertedTogether(t *testing.T) {
	db := apitest.NewDB(t, sitesAndTallies)
	day := commitScript(t, db, "DELETE FROM sites WHERE id = 1; UPDATE tallies SET n = 0")
	for name, why := range map[string]string{"samples": "name the tables that belong together", "jars": "no such table"} {
		_, err := db.Revert(t.Context(), day, 0, name)
		apitest.WantError(t, err, why)
	}
	wantReverted(t, db, day, 0, "samples", "sites")
	wantCounts(t, db, "10,20", "0")
}
