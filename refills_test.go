package tabletrail_test

import (
	"testing"

	"tabletrail"
	"tabletrail/internal/data/value"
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
			ana, ben := newPair(t)
			ben.commit("UPDATE t SET n = n + 1 WHERE k = 'a'")
			ben.sync()
			ana.exec(scripts[0])
			check(ana.db.Edit(t.Context(), func(e *tabletrail.Editor) error {
				_, err := e.Insert(t.Context(), "t", map[int]tabletrail.Value{
					0: tabletrail.Value(value.Text("a")),
					1: tabletrail.Value(value.Text("another")),
					2: tabletrail.Value(value.Int(10)),
				})
				return err
			}))
			ana.commit(scripts[1])
			must(ana.db.Sync(t.Context(), tabletrail.SyncOptions{}))
			ben.sync()
			ben.wantRows("a first 11, b second 20, c third 30")
		})
	}
}
