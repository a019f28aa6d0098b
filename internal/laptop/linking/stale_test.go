package linking_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/long"
)

// Each script has read the sites into a frame before Ben's work arrives, and writes afterwards.
func TestNoSideWinsInSilence(t *testing.T) {
	const renames = "UPDATE sites SET basin = 'Verde' WHERE id = 3"
	const swaps = "UPDATE sites SET id = id + 10 WHERE id < 3; UPDATE sites SET id = 13 - id WHERE id > 10"
	for name, c := range map[string]struct{ ben, script, clashes string }{
		"another value":       {renames, "UPDATE sites SET basin = 'SALT' WHERE id = 3", "cell sites [3] basin"},
		"the old value":       {renames, "UPDATE sites SET (name, basin) = (SELECT name, basin FROM old WHERE old.id = sites.id)", "cell sites [3] basin"},
		"the old row":         {renames, "REPLACE INTO sites SELECT * FROM old", "tangle sites [3]"},
		"a rewritten table":   {renames, rewrite("sites", "SELECT * FROM old"), "cell sites [3] basin"},
		"a deletion":          {"UPDATE visits SET depth = 7 WHERE site = 3", "DELETE FROM visits WHERE site = 3", `delete visits [3,"2026-03-03"]`},
		"a row that had gone": {"DELETE FROM sites WHERE id = 3", "REPLACE INTO sites SELECT * FROM old", "delete sites [3]"},
		"a row never seen":    {"INSERT INTO sites (id) VALUES (4)", "DELETE FROM sites; INSERT INTO sites SELECT * FROM old", "delete sites [4]"},
		"the same, rewritten": {"INSERT INTO sites (id) VALUES (4)", rewrite("sites", "SELECT * FROM old"), "delete sites [4]"},
		"the same, replaced":  {"INSERT INTO sites (id) VALUES (4)", "REPLACE INTO sites (id, name) VALUES (4, 'dam')", "tangle sites [4]"},
		"a key that passed":   {swaps, "UPDATE sites SET basin = 'for the weir' WHERE id = 1", "cell sites [1] basin"},
		"a child under it":    {swaps, "INSERT INTO visits (site, day) VALUES (1, '2026-06-01')", `delete visits [1,"2026-06-01"]`},
	} {
		t.Run(name, func(t *testing.T) {
			long.Sample(t)
			inBoth(t, func(o *office) {
				o.edit("CREATE TABLE old AS SELECT * FROM sites")
				o.ben.Exec(c.ben)
				o.share()
				o.ana.Commit("INSERT INTO notes VALUES ('a later refresh', 0)")
				sites, visits := answer(o.ana.DB, "id, name, basin", "sites"), answer(o.ana.DB, "site, day, depth", "visits")
				o.edit("PRAGMA foreign_keys = OFF;" + c.script)
				o.wantClash(c.clashes, "ours")
				o.share()
				o.want(o.ben, "id, name, basin", "sites", sites)
				o.want(o.ben, "site, day, depth", "visits", visits)
			})
		})
	}
}

func TestADeletionDoesNotSweepAwayARowThatJustCame(t *testing.T) {
	for name, script := range map[string]string{
		"a cascade":        "PRAGMA foreign_keys = ON; DELETE FROM sites WHERE id = 1",
		"an emptied table": "DELETE FROM visits",
		"a condition":      "DELETE FROM visits WHERE day NOT IN ('2026-03-01', '2026-03-02')",
	} {
		t.Run(name, func(t *testing.T) {
			long.Sample(t)
			inBoth(t, func(o *office) {
				o.ben.Exec("INSERT INTO visits (site, day) VALUES (1, '2026-06-01')")
				o.share()
				o.edit(script)
				if _, err := o.ana.DB.Commit(o.Context(), "Work"); !errors.Is(err, tabletrail.ErrConflicts) {
					o.Fatalf("the commit gave %v", err)
				}
				o.want(o.ana, "row_key", "trail_conflicts WHERE kind = 'delete'", `[1,"2026-06-01"]`)
			})
		})
	}
}

func TestOrdinaryEditsAfterARefreshDoNotClash(t *testing.T) {
	inBoth(t, func(o *office) {
		o.ben.Exec("UPDATE sites SET basin = 'Verde' WHERE id = 3; UPDATE sites SET id = 7 WHERE id = 2; INSERT INTO sites (id, name) VALUES (4, 'pol')")
		o.share()
		o.edit(`UPDATE sites SET name = 'old ' || name WHERE id IN (3, 7); UPDATE sites SET name = 'pool' WHERE id = 4;
			DELETE FROM visits WHERE site = 1; UPDATE visits SET depth = 9 WHERE site = 7`)
		o.share()
		o.edit("UPDATE sites SET name = 'deep pool' WHERE id = 4")
		o.share()
		o.want(o.ben, "id, name, basin", "sites", "1 weir Gila, 3 old ford Verde, 4 deep pool, 7 old marsh Gila")
	})
}

func TestACellIsAskedAboutOnce(t *testing.T) {
	inBoth(t, func(o *office) {
		o.ana.Commit("UPDATE sites SET basin = 'Verde'")
		o.edit("UPDATE sites SET basin = 'Agua' WHERE id = 1")
		o.wantClash("cell sites [1] basin", "theirs")
		o.edit("UPDATE sites SET basin = 'Agua Fria' WHERE id < 3")
		o.wantClash("cell sites [2] basin", "theirs")
		must.Get(o.ana.DB.Link(o.Context(), o.path, tabletrail.LinkOptions{Reloaded: true}))
		o.edit("UPDATE sites SET basin = 'Tonto'")
		o.share()
		o.want(o.ben, "basin", "sites", "Tonto, Tonto, Tonto")
	})
}

func TestReplacedValuesAreRememberedOnceEach(t *testing.T) {
	inBoth(t, func(o *office) {
		o.ana.Commit("UPDATE sites SET basin = 'Verde'")
		editor := must.Get(sqlite3.Open(o.path))
		must.Do(editor.Exec("PRAGMA journal_mode = WAL; SELECT count(*) FROM sites"))
		for range 10 {
			o.ana.Commit("UPDATE sites SET name = name || '!'")
		}
		o.wantInFile("SELECT sum(length(spots)) / 8 BETWEEN 6 AND 12 FROM trail_replaced", "1")
		must.Do(editor.Exec("UPDATE sites SET basin = 'Agua' WHERE id = 1"))
		must.Do(editor.Close())
		o.wantClash("cell sites [1] basin", "theirs")
	})
}

func TestACopyKnowsWhatWasReplacedOnlyIfItHasEdits(t *testing.T) {
	inBoth(t, func(o *office) {
		o.ana.Commit("UPDATE sites SET basin = 'Verde'")
		for i, c := range []struct{ script, rows string }{
			{"SELECT 1", "0"},
			{rewrite("notes", "SELECT * FROM notes"), "1"},
			{"UPDATE sites SET basin = 'Agua'", "1"},
		} {
			o.edit(c.script)
			to := fmt.Sprint(o.path, i)
			must.Do(o.ana.DB.CopyLink(o.Context(), o.path, to))
			if got := ask(to, "SELECT count(*) FROM trail_replaced"); got != c.rows {
				o.Fatalf("after %s, the copy has %s rows of replaced places", c.script, got)
			}
			must.Get(o.ana.DB.Link(o.Context(), o.path, tabletrail.LinkOptions{}))
		}
	})
}
