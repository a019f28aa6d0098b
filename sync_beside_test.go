package tabletrail_test

import (
	"testing"

	"tabletrail"
)

func TestSyncThatCommitsKeepsALaterChange(t *testing.T) {
	host := t.TempDir()
	ana := founder(t, host, "")
	ana.exec("CREATE TABLE notes (k TEXT PRIMARY KEY); INSERT INTO notes VALUES ('committed')")
	writeMore := func(tabletrail.CommitResult) { ana.exec("INSERT INTO notes VALUES ('later')") }
	if _, err := ana.db.Sync(t.Context(), tabletrail.SyncOptions{Message: "notes", Committed: writeMore}); err != nil {
		t.Fatal(err)
	}
	ana.wantAnswer("SELECT count(*) FROM notes", "2")
	cloneAs(t, "ben", host, "").wantAnswer("SELECT k FROM notes", "committed")
}
