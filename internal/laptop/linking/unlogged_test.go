package linking_test

import (
	"os"
	"testing"
	"time"

	"github.com/ncruces/go-sqlite3"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/long"
)

func editUnseen(path, script string) {
	conn := must.Get(sqlite3.Open(path))
	defer conn.Close()
	must.Get(conn.Config(sqlite3.DBCONFIG_ENABLE_TRIGGER, false))
	must.Do(conn.Exec(script))
}

// editUnseenAfter dates the edit so long after the file's last write.
func (o *office) editUnseenAfter(pause time.Duration, script string) {
	written := must.Get(os.Stat(o.path)).ModTime()
	editUnseen(o.path, script)
	must.Do(os.Chtimes(o.path, time.Time{}, written.Add(pause)))
}

func TestEditsWithTriggersOffAreTakenIn(t *testing.T) {
	inBoth(t, func(o *office) {
		o.editUnseenAfter(time.Hour, "UPDATE visits SET depth = 7 WHERE site = 1")
		o.share()
		o.edit("UPDATE visits SET depth = 8 WHERE site = 2")
		o.editUnseenAfter(time.Hour, "DELETE FROM visits WHERE site = 3; INSERT INTO visits (site, day, depth) VALUES (2, '2026-06-01', 9)")
		o.share()
		o.want(o.ben, "site, depth", "visits", "1 7.0, 2 8.0, 2 9.0")
	})
}

func TestARefreshIsNotTakenForAnotherProgramsWrite(t *testing.T) {
	inBoth(t, func(o *office) {
		for _, mode := range []string{"DELETE", "WAL"} {
			o.edit("PRAGMA journal_mode = " + mode)
			o.ana.Commit("UPDATE visits SET depth = depth + 1")
			header := ask(o.path, "SELECT header FROM trail_link")
			must.Get(o.ana.DB.Link(o.Context(), o.path, tabletrail.LinkOptions{}))
			o.wantInFile("SELECT header FROM trail_link", header)
		}
	})
}

func TestALargeTableIsComparedIfTheLogExplainsNoWrite(t *testing.T) {
	t.Parallel()
	o := newOffice(t, "survey.sqlite", tabletrail.LinkOptions{})
	o.ana.Commit("CREATE TABLE large (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO large (id) SELECT value FROM generate_series(0, 100000)")
	o.editUnseenAfter(time.Hour, "UPDATE large SET n = 7 WHERE id = 5")
	o.ana.Commit("")
	o.want(o.ana, "n", "large WHERE id = 5", "7")
}

func TestARewrittenTableIsCompared(t *testing.T) {
	inBoth(t, func(o *office) {
		o.edit("PRAGMA foreign_keys = OFF; UPDATE sites SET id = 7 WHERE id = 1;" +
			rewrite("sites", "SELECT id, upper(name) AS name, longitude, latitude FROM sites UNION ALL SELECT NULL, 'POOL', 1, 2") +
			rewrite("notes", "SELECT note, CAST(n AS REAL) AS n, trail_row FROM (SELECT note, n, trail_row FROM notes UNION ALL SELECT 'copy', 2, max(trail_row) FROM notes)") +
			"DELETE FROM notes WHERE rowid = 1")
		o.ben.Exec("UPDATE sites SET basin = 'Verde' WHERE id = 2; INSERT INTO visits (site, day) VALUES (1, '2026-05-01')")
		o.share()
		o.want(o.ben, "name, basin, (SELECT count(*) FROM visits WHERE site = id)", "sites", "FORD Salt 1, MARSH Verde 1, POOL 0, WEIR Gila 2")
		o.want(o.ben, "note, n", "notes", "copy 2, dry 1, wet 9007199254740993")
		o.wantTold("wrote n of notes in a form with fewer digits")
		o.edit("UPDATE sites SET name = 'dam' WHERE id = 7")
		o.wantInFile("SELECT count(*) FROM trail_edits", "1")
	})
}

func TestARewrittenTableMayBeRefused(t *testing.T) {
	for why, query := range map[string]string{
		"left empty":          "SELECT * FROM visits WHERE 0",
		"without the column":  "SELECT site, depth FROM visits",
		"belongs to two rows": "SELECT * FROM visits UNION ALL SELECT * FROM visits WHERE site = 1",
	} {
		t.Run(why, func(t *testing.T) {
			long.Sample(t)
			inBoth(t, func(o *office) {
				o.edit(rewrite("visits", query) + "UPDATE sites SET basin = 'Verde'")
				rows := ask(o.path, "SELECT * FROM visits")
				o.ana.Sync()
				o.wantTold(why)
				o.wantInFile("SELECT * FROM visits", rows)
				o.edit("DROP TABLE visits")
				o.share()
				o.want(o.ben, "basin, seen", "sites JOIN visits ON id = site", "Verde 5, Verde 7, Verde 9")
			})
		})
	}
}

func TestARefreshOverwritesNoUnloggedEdit(t *testing.T) {
	for name, c := range map[string]struct{ unseen, ben, clashes string }{
		"update": {"UPDATE visits SET depth = 7 WHERE site = 1", "UPDATE visits SET depth = 8 WHERE site = 1", `cell visits [1,"2026-03-01"] depth`},
		"delete": {"UPDATE visits SET depth = 7 WHERE site = 1", "DELETE FROM visits WHERE site = 1", `delete visits [1,"2026-03-01"]`},
		"insert": {
			"INSERT INTO visits (site, day, depth) VALUES (1, '2026-06-01', 7)",
			"INSERT INTO visits (site, day, depth) VALUES (1, '2026-06-01', 8)", `cell visits [1,"2026-06-01"] depth`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			long.Sample(t)
			inBoth(t, func(o *office) {
				o.editUnseenAfter(0, c.unseen)
				o.ben.Exec(c.ben)
				o.ben.Sync()
				o.ana.Sync()
				o.wantTold("it has edits")
				o.wantClash(c.clashes, "theirs")
				o.share()
				o.want(o.ben, "depth", "visits WHERE depth > 5", "7.0")
			})
		})
	}
}

func TestTriggersThatWereDroppedAndPutBackAreNoticed(t *testing.T) {
	inBoth(t, func(o *office) {
		const triggers = " FROM (SELECT * FROM sqlite_schema WHERE type = 'trigger' AND name GLOB 'trail_edits*' ORDER BY rowid)"
		drops := ask(o.path, "SELECT group_concat('DROP TRIGGER ' || name, ';')"+triggers)
		o.edit(drops + "; UPDATE visits SET depth = 7;" + ask(o.path, "SELECT group_concat(sql, ';')"+triggers))
		o.share()
		o.want(o.ben, "depth", "visits", "7.0, 7.0, 7.0")
	})
}

func TestALogThatWasRewrittenIsMadeAgain(t *testing.T) {
	inBoth(t, func(o *office) {
		o.edit(rewrite("trail_edits", "SELECT * FROM trail_edits"))
		for _, depth := range []string{"7.0", "8.0"} {
			o.edit("UPDATE visits SET depth = " + depth)
			o.share()
			o.want(o.ben, "depth", "visits WHERE site = 1", depth)
		}
	})
}

func TestKeysThatWereSwappedInARewrittenTableClashWithOtherWork(t *testing.T) {
	inBoth(t, func(o *office) {
		o.edit("PRAGMA foreign_keys = OFF;" + rewrite("sites", "SELECT * FROM sites") + "UPDATE sites SET id = 3 - id WHERE id < 3")
		o.ana.Exec("UPDATE sites SET basin = 'of the weir' WHERE id = 1")
		o.wantClash("tangle sites [1]", "ours")
		o.want(o.ana, "id, name, basin", "sites", "1 weir of the weir, 2 marsh Gila, 3 ford Salt")
		o.wantFresh()
	})
}
