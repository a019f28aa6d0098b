package linking_test

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
)

// exportPlots returns an export of all, with a table of many pages. One of its rows is longer than a page.
func (o *office) exportPlots() string {
	o.ana.Commit(`CREATE TABLE plots (id INTEGER PRIMARY KEY, n INTEGER, note TEXT);
		WITH RECURSIVE c(i) AS (SELECT -600 UNION ALL SELECT i + 1 FROM c WHERE i < 600)
		INSERT INTO plots SELECT 2 * i, 0, printf('%.*c', iif(i = 300, 9000, 40), 'x') FROM c`)
	o.share()
	path := filepath.Join(o.TempDir(), filepath.Base(o.path))
	must.Get(o.ana.DB.ExportAll(o.Context(), path, tabletrail.ExportOptions{}))
	return path
}

// bulkEdits says that a person may have changed most of some columns.
var bulkEdits = tabletrail.ImportOptions{Respelled: "edited:id,edited:n"}

func (o *office) wantPlotsOf(path string) {
	o.Helper()
	must.Get(o.ana.DB.ImportAll(o.Context(), path, bulkEdits))
	o.want(o.ana, "id, n, note", "plots", ask(path, "SELECT concat_ws(' ', id, n, note) FROM plots ORDER BY 1"))
}

func TestPagesThatArePassedOverHideNoEdit(t *testing.T) {
	inBoth(t, func(o *office) {
		export := o.exportPlots()
		for _, c := range []struct{ logged, unlogged string }{
			{"UPDATE plots SET n = 1 WHERE id = 4", "UPDATE plots SET n = 1 WHERE id IN (-1200, -2, 1200)"},
			{"UPDATE plots SET n = n WHERE id = 4", "DELETE FROM plots WHERE id = 900"},
			{"UPDATE plots SET n = 1 WHERE id = 4", "UPDATE plots SET n = 0"},
			{"UPDATE plots SET id = 1001 WHERE id = 4", "DELETE FROM plots WHERE id = -800; INSERT INTO plots (id, n, note) VALUES (-801, 0, 'new')"},
			{"", "UPDATE plots SET note = substr(note, 2) || 'y' WHERE id = 600"},
			{"", "DELETE FROM plots WHERE id < 0"},
			{"UPDATE plots SET n = 1", "UPDATE plots SET n = 0 WHERE id > 0; DELETE FROM plots WHERE id = -8"},
		} {
			path := o.copyOf(export)
			edit(path, c.logged+"; UPDATE trail_link SET recording = 0;"+c.unlogged)
			o.wantPlotsOf(path)
			must.Do(o.ana.DB.Restore(o.Context(), "HEAD"))
		}
	})
}

// A log is short when it is first taken in, and long the second time. Ben takes only the long one.
func TestALongLogIsReadAsAShortOneIs(t *testing.T) {
	edits := []string{
		"UPDATE plots SET n = %d WHERE id = %d",
		"UPDATE plots SET note = 'note %d' WHERE id = %d",
		"UPDATE OR IGNORE plots SET id = %d WHERE id = %d",
		"REPLACE INTO plots (id, n, note) VALUES (%d, %d, 'new')",
		"INSERT OR IGNORE INTO plots (id, n, note) VALUES (%d, %d, 'new')",
		"DELETE FROM plots WHERE id = %d AND n <> %d",
		"INSERT INTO notes (note, n) VALUES ('%d', %d)",
		"UPDATE notes SET n = %d WHERE n = %d",
	}
	inBoth(t, func(o *office) {
		random := rand.New(rand.NewPCG(1, uint64(len(filepath.Ext(o.path)))))
		script := func() string {
			var all strings.Builder
			for range 150 {
				fmt.Fprintf(&all, edits[random.IntN(len(edits))]+";", random.IntN(60), random.IntN(60))
			}
			return "BEGIN;" + all.String() + "COMMIT;"
		}
		path := o.exportPlots()
		edit(path, script())
		o.wantPlotsOf(path)
		o.ana.Commit("")
		edit(path, script()+"UPDATE plots SET n = n + 1;"+script())
		o.wantPlotsOf(path)
		o.want(o.ana, "kind", "trail_conflicts", "")
		o.want(o.ana, "note, n", "notes", ask(path, "SELECT concat_ws(' ', note, n) FROM notes ORDER BY 1"))
		must.Get(o.ben.DB.ImportAll(o.Context(), path, bulkEdits))
		o.want(o.ben, "id, n, note", "plots", answer(o.ana.DB, "id, n, note", "plots"))
	})
}

// The long log is the short one, and then edits that change nothing. A table's hash covers the IDs of its rows.
func TestALongLogMovesAndDeletesAsAShortOneDoes(t *testing.T) {
	edits := []string{
		"UPDATE OR IGNORE plots SET id = %d WHERE id = %d",
		"UPDATE OR IGNORE plots SET id = %d, n = n + 1 WHERE id = %d",
		"UPDATE OR REPLACE plots SET id = %d WHERE id = %d",
		"UPDATE plots SET n = %d WHERE id = %d",
		"DELETE FROM plots WHERE id = %d AND n <> %d",
		"INSERT OR IGNORE INTO plots (id, n, note) VALUES (%d, %d / 12, printf('%%.40c', 'x'))",
	}
	inBoth(t, func(o *office) {
		export := o.exportPlots()
		hashAfter := func(path string) tabletrail.Hash {
			o.importAll(o.ana, path)
			hash := must.Get(must.Get(o.ana.DB.State()).Working().Hash())
			must.Do(o.ana.DB.Restore(o.Context(), "HEAD"))
			return hash
		}
		for seed := range uint64(25) {
			random := rand.New(rand.NewPCG(seed, 0))
			var script strings.Builder
			for range 30 {
				fmt.Fprintf(&script, edits[random.IntN(len(edits))]+";", random.IntN(16), random.IntN(16))
			}
			path := o.copyOf(export)
			edit(path, "BEGIN;"+script.String()+"COMMIT")
			short := hashAfter(path)
			edit(path, "UPDATE plots SET n = n WHERE abs(id) > 16")
			if hashAfter(path) != short {
				o.Errorf("a long log gives other rows for %s", &script)
			}
		}
	})
}

func TestAMovedRowThatCannotBeReadStaysAtItsOldKey(t *testing.T) {
	inBoth(t, func(o *office) {
		o.exportPlots()
		o.edit("UPDATE plots SET id = id + 10000; UPDATE plots SET n = 'many' WHERE id = 10004")
		o.ana.Commit("")
		o.want(o.ana, "id, n", "plots WHERE id < 5000", "4 0")
		o.edit("UPDATE plots SET n = 7 WHERE id = 10004")
		o.ana.Commit("")
		o.want(o.ana, "id, n", "plots WHERE id < 5000 OR n > 0", "10004 7")
	})
}
