package committing_test

import (
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/data/value"
	"tabletrail/internal/lab/apitest"
)

// The page writes through an Editor.
func TestRowInsertedByAnEditorBesideARefillTakesNoEdit(t *testing.T) {
	const (
		remove = "CREATE TABLE backup AS SELECT * FROM t; DELETE FROM t WHERE k = 'a'"
		refill = "INSERT INTO t SELECT 'z', note, n FROM backup WHERE k = 'a'; DROP TABLE backup"
	)
	for name, scripts := range map[string][2]string{
		"before the refill": {remove, refill},
		"after the refill":  {remove + "; " + refill, "SELECT 1"},
	} {
		t.Run(name, func(t *testing.T) {
			ana, ben := apitest.NewPair(t)
			ben.Commit("UPDATE t SET n = n + 1 WHERE k = 'a'")
			ben.Sync()
			ana.Exec(scripts[0])
			must.Do(ana.DB.Edit(t.Context(), func(e *tabletrail.Editor) error {
				_, err := e.Insert(t.Context(), "t", map[int]tabletrail.Value{
					0: tabletrail.Value(value.Text("a")),
					1: tabletrail.Value(value.Text("another")),
					2: tabletrail.Value(value.Int(10)),
				})
				return err
			}))
			ana.Commit(scripts[1])
			must.Get(ana.DB.Sync(t.Context(), tabletrail.SyncOptions{}))
			ben.Sync()
			ben.WantRows("a first 11, b second 20, c third 30")
		})
	}
}
