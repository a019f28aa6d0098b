package syncing_test

import (
	"testing"

	"tabletrail"
	"tabletrail/internal/lab/apitest"
)

func TestSyncThatCommitsKeepsALaterChange(t *testing.T) {
	host := t.TempDir()
	ana := apitest.Founder(t, host, "")
	ana.Exec("CREATE TABLE notes (k TEXT PRIMARY KEY); INSERT INTO notes VALUES ('committed')")
	writeMore := func(tabletrail.CommitResult) { ana.Exec("INSERT INTO notes VALUES ('later')") }
	if _, err := ana.DB.Sync(t.Context(), tabletrail.SyncOptions{Message: "notes", Committed: writeMore}); err != nil {
		t.Fatal(err)
	}
	ana.WantAnswer("SELECT count(*) FROM notes", "2")
	apitest.CloneAs(t, "ben", host, "").WantAnswer("SELECT k FROM notes", "committed")
}
