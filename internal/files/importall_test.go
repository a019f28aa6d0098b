package files

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/base/must"
	"tabletrail/internal/files/grid"
)

const survey = `
	CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT NOT NULL UNIQUE, lon DECIMAL(9,6), lat REAL, seen TIMESTAMP);
	CREATE TABLE counts (site INTEGER REFERENCES sites ON UPDATE CASCADE, sp TEXT, n COUNTER CHECK (n >= 0), PRIMARY KEY (site, sp));
	CREATE TABLE notes (text TEXT, n COUNTER);
	CREATE VIEW totals AS SELECT sp, sum(n) AS n FROM counts GROUP BY sp;
	INSERT INTO sites VALUES (1, 'ford', 10.5, 50.25, '2024-01-31 10:00:30.123456'), (2, 'mill', NULL, NULL, NULL);
	INSERT INTO counts VALUES (1, 'rail', 13), (1, 'ibis', 2), (2, 'coot', 5);
	INSERT INTO notes VALUES ('007', 1), ('007', 1), (NULL, NULL)`

// A whole is a database that has been exported to one file.
type whole struct {
	*db
	name string
}

// inBothFormats runs a test on a committed survey and its export.
func inBothFormats(t *testing.T, sql string, test func(w whole)) {
	for _, name := range []string{"all.sqlite", "all.gpkg"} {
		t.Run(name, func(t *testing.T) { test(exportedWhole(t, sql, name)) })
	}
}

func exportedWhole(t *testing.T, sql, name string) whole {
	w := whole{newDB(t, sql), name}
	w.commit()
	w.exportAll()
	return w
}

func (w whole) exportAll() *Exported {
	w.Helper()
	done, err := ExportFile(w.Context(), w.repo, "", w.path(w.name), ExportOptions{All: true})
	w.ok(err)
	return done
}

// inFile runs SQL as another program would, and returns the first column of the last statement's rows.
func (w whole) inFile(sql string) string {
	w.Helper()
	conn := must.Get(sqlite3.Open(w.path(w.name)))
	defer conn.Close()
	w.ok(conn.Exec("PRAGMA foreign_keys = OFF"))
	var cells []string
	for sql != "" {
		stmt, rest, err := conn.Prepare(sql)
		w.ok(err)
		for cells = nil; stmt.Step(); {
			cells = append(cells, stmt.ColumnText(0))
		}
		w.ok(stmt.Close())
		sql = rest
	}
	return strings.Join(cells, " ")
}

func (w whole) copyAs(name string) whole {
	return whole{w.db, w.write(name+filepath.Ext(w.name), w.read(w.name))}
}

func (w whole) try(o ImportOptions) (*Imported, error) {
	file := must.Get(os.Open(w.path(w.name)))
	defer file.Close()
	o.Name = file.Name()
	o.Spell = asFlag
	return ImportAll(w.Context(), w.repo, file, o)
}

func (w whole) importAll(o ImportOptions) *Imported {
	w.Helper()
	done, err := w.try(o)
	w.ok(err)
	return done
}

func (w whole) refuseAll(o ImportOptions, words ...string) {
	w.Helper()
	before := w.repo.Store.Root()
	_, err := w.try(o)
	for _, word := range words {
		if err == nil || !strings.Contains(err.Error(), word) {
			w.Fatalf("%q is not in: %v", word, err)
		}
	}
	must.Get(w.repo.View())
	if w.repo.Store.Root() != before {
		w.Fatal("a refused import changed the database")
	}
}

func TestAWholeFileHasKeysAndViews(t *testing.T) {
	inBothFormats(t, survey, func(w whole) {
		for _, c := range [][2]string{
			{"PRAGMA integrity_check", "ok"},
			{"PRAGMA foreign_key_check", ""},
			{"SELECT sp || n FROM totals", "coot5 ibis2 rail13"},
			{"SELECT [table] FROM pragma_foreign_key_list('counts')", "sites"},
			{"INSERT OR IGNORE INTO counts (site, sp) VALUES (1, 'rail'); SELECT changes()", "0"},
			{"INSERT OR IGNORE INTO sites (name) VALUES ('ford'); SELECT changes()", "0"},
		} {
			if got := w.inFile(c[0]); got != c[1] {
				w.Errorf("%s gives %q", c[0], got)
			}
		}
	})
}

func TestAnUntouchedWholeFileChangesNothing(t *testing.T) {
	const everyType = `; CREATE TABLE every (u UUID PRIMARY KEY, i INTEGER, r REAL, d DECIMAL(5,2), b BOOLEAN, day DATE, at TIMESTAMP,
			j JSON, t TEXT, x BLOB, fid TEXT, geom TEXT, latitude INTEGER, longitude REAL);
		INSERT INTO every VALUES (uuid(), -9223372036854775807, 1e308, 7, true, '0001-01-01', '2024-01-31 10:00:30.5', '1.10', '', x'', 'a', 'b', 5, 0.1),
			(uuid(), 9007199254740993, 1.0/3, 0.1, false, NULL, '2024-01-31 10:00:30.123456789', '"a"', ' 007 ' || char(0, 13), x'00', NULL, NULL, 5, NULL)`
	inBothFormats(t, survey+everyType, func(w whole) {
		w.colleague("UPDATE counts SET n = n + 1; DELETE FROM notes WHERE n IS NULL; ALTER TABLE sites ADD depth REAL DEFAULT 2")
		for _, sql := range []string{"SELECT 1", "PRAGMA page_size = 512; VACUUM"} {
			w.inFile(sql)
			if done := w.importAll(ImportOptions{Hints: grid.Hints{Verbatim: true}}); len(done.Tables) > 0 || must.Get(w.repo.View()).Dirty() {
				w.Fatalf("after %s, it changed %+v", sql, done)
			}
		}
	})
}

func TestEditsToManyTablesAreMergedTogether(t *testing.T) {
	inBothFormats(t, survey, func(w whole) {
		w.colleague("UPDATE counts SET n = n + 100 WHERE sp = 'rail'; INSERT INTO sites (id, name) VALUES (3, 'pond'); ALTER TABLE notes RENAME TO remarks")
		w.inFile(`INSERT INTO sites (name) VALUES ('weir'); INSERT INTO counts (site, sp, n) SELECT id, 'teal', 4 FROM sites WHERE name = 'weir';
			UPDATE counts SET n = 15 WHERE sp = 'rail'; UPDATE counts SET sp = 'heron' WHERE sp = 'ibis';
			DELETE FROM counts WHERE site = 2; DELETE FROM sites WHERE id = 2; UPDATE notes SET text = 'dry' WHERE rowid = 1`)
		w.importAll(ImportOptions{})
		w.addUp(1)
		for range 2 {
			w.importAll(ImportOptions{})
			w.expect("SELECT name, sp, n FROM sites LEFT JOIN counts ON site = id ORDER BY 1, 2", "'ford','heron',2 'ford','rail',115 'pond',NULL,NULL 'weir','teal',4")
			w.expect("SELECT * FROM remarks ORDER BY 1", "NULL,NULL '007',1 'dry',1")
		}
		w.expect("SELECT length(id) FROM sites WHERE name = 'weir'", "15")
	})
}

func TestAWholeFilesEditsCountOnce(t *testing.T) {
	inBothFormats(t, survey, func(w whole) {
		const sums = "SELECT sum(n) FROM counts UNION ALL SELECT sum(n) FROM notes"
		const tally = "UPDATE counts SET n = n + 1 WHERE sp = 'rail'; INSERT INTO notes (text, n) VALUES ('seen', 1)"
		other := w.copyAs("other")
		w.inFile(tally)
		w.importAll(ImportOptions{})
		w.commit()
		w.copyAs("mailed").importAll(ImportOptions{})
		w.expect(sums, "21 3")
		w.inFile(tally)
		w.importAll(ImportOptions{})
		w.expect(sums, "22 4")
		other.inFile(tally)
		other.importAll(ImportOptions{})
		w.addUp(1)
		w.expect(sums, "23 5")
		w.importAll(ImportOptions{})
		w.expect(sums, "23 5")
	})
}

func TestAClashInAWholeFileIsAConflictRow(t *testing.T) {
	inBothFormats(t, survey, func(w whole) {
		w.colleague("UPDATE sites SET name = 'Ford' WHERE id = 1; INSERT INTO counts VALUES (2, 'teal', 1)")
		w.inFile("UPDATE sites SET name = 'ford 2' WHERE id = 1; DELETE FROM counts WHERE site = 2; DELETE FROM sites WHERE id = 2")
		w.importAll(ImportOptions{})
		w.expect("SELECT count(*), sum(kind = 'cell') FROM trail_conflicts", "2,1")
	})
}

func TestBadRowsOfEveryTableAreListed(t *testing.T) {
	inBothFormats(t, survey, func(w whole) {
		w.inFile(`UPDATE notes SET n = 'many' WHERE n IS NULL; UPDATE sites SET seen = 'noon' WHERE id = 2; UPDATE counts SET n = -1 WHERE sp = 'rail';
			INSERT INTO counts (site, sp, n) VALUES (9, 'teal', 1)`)
		for range 2 {
			w.refuseAll(ImportOptions{}, "2 problems", "sites, row 2: seen", "'many'")
			w.colleague("UPDATE counts SET n = n + 1 WHERE sp <> 'rail'")
		}
		w.inFile("UPDATE sites SET seen = NULL WHERE id = 2; UPDATE notes SET n = 2")
		w.importAll(ImportOptions{})
		w.expect("SELECT kind, table_name FROM trail_conflicts ORDER BY 1", "'check','counts' 'foreign_key','counts'")
		w.sql("UPDATE trail_conflicts SET take = 'ours'")
		w.expect("SELECT * FROM counts", "1,'ibis',4 1,'rail',13 2,'coot',7")
	})
}

func TestWhatAWholeFileGainsOrLoses(t *testing.T) {
	inBothFormats(t, survey, func(w whole) {
		w.inFile("DROP TABLE notes; CREATE TABLE scratch (a); ALTER TABLE sites ADD area REAL; UPDATE sites SET name = upper(name)")
		w.inFile("CREATE TEMP TABLE frame AS SELECT id, name, area FROM sites; DROP TABLE sites; CREATE TABLE sites AS SELECT * FROM frame")
		notes := fmt.Sprint(w.importAll(ImportOptions{}).Notes)
		if !strings.Contains(notes, "lost the table notes") || !strings.Contains(notes, "not shared: area") || !strings.Contains(notes, "passed over scratch") {
			w.Error(notes)
		}
		w.expect("SELECT name, seen IS NULL, (SELECT count(*) FROM notes) FROM sites", "'FORD',0,3 'MILL',1,3")
		w.inFile("DROP TABLE trail_label")
		w.refuseAll(ImportOptions{}, "has lost the table trail_label")
	})
}

func TestAFileOfAnotherSurveyIsRefused(t *testing.T) {
	w := exportedWhole(t, survey, "all.sqlite")
	other := exportedWhole(t, survey, "all.sqlite")
	w.write(w.name, other.read(other.name))
	w.refuseAll(ImportOptions{}, "another survey")
	w.refuseAll(ImportOptions{Base: BaseNow}, "another survey")
	w.write(w.name, "id,name\n")
	w.refuseAll(ImportOptions{}, "not an SQLite file")
}

func TestEditsInTheLogOfAWholeFileAreSeenAndKept(t *testing.T) {
	w := exportedWhole(t, survey, "all.gpkg")
	open := w.otherProgram(w.name, "PRAGMA journal_mode = WAL; UPDATE counts SET n = 14 WHERE sp = 'rail'")
	w.importAll(ImportOptions{})
	w.expect("SELECT sum(n) FROM counts", "21")
	if _, err := ExportFile(t.Context(), w.repo, "", w.path(w.name), ExportOptions{All: true}); err == nil || !strings.Contains(err.Error(), "open in another program") {
		t.Errorf("an export over an open file: %v", err)
	}
	w.ok(open.Close())
	if notes := fmt.Sprint(w.exportAll().Notes); !strings.Contains(notes, "kept as all-edited-") {
		t.Error(notes)
	}
	if notes := fmt.Sprint(w.exportAll().Notes); strings.Contains(notes, "kept as") {
		t.Error(notes)
	}
}

func TestNoTableIsExportedIntoAWholeFile(t *testing.T) {
	w := exportedWhole(t, survey, "all.sqlite")
	before := w.read(w.name)
	_, err := ExportFile(t.Context(), w.repo, "counts", w.path(w.name), ExportOptions{})
	if err == nil || !strings.Contains(err.Error(), "as of one commit") || w.read(w.name) != before {
		t.Error(err)
	}
}

func TestTheTablesOfAWholeFileAreImportedInTurn(t *testing.T) {
	inBothFormats(t, survey, func(w whole) {
		w.inFile("UPDATE sites SET name = 'weir' WHERE id = 2; DELETE FROM notes WHERE n IS NULL; INSERT INTO notes (text) VALUES ('new')")
		w.refuse("notes", w.name, ImportOptions{}, "already in notes")
		w.refuse("notes", w.name, update, "--replace")
		w.load("notes", w.name, replace)
		w.expect("SELECT max(name) FROM sites", "'mill'")
		w.importAll(ImportOptions{})
		w.expect("SELECT max(name) FROM sites UNION ALL SELECT text FROM notes ORDER BY 1", "'007' '007' 'new' 'weir'")
	})
}

func TestAWholeFileOfUncommittedRows(t *testing.T) {
	w := whole{newDB(t, survey), "all.gpkg"}
	w.exportAll()
	w.colleague("UPDATE sites SET lat = 3")
	w.inFile("UPDATE sites SET name = upper(name)")
	w.importAll(ImportOptions{})
	w.expect("SELECT name, lat FROM sites", "'FORD',3.0 'MILL',3.0")
}

func TestOneTableOfAWholeFileIsImportedByItself(t *testing.T) {
	inBothFormats(t, survey, func(w whole) {
		w.colleague("UPDATE counts SET n = n + 100 WHERE sp = 'rail'")
		w.inFile("UPDATE counts SET n = n + 1 WHERE sp = 'rail'")
		w.load("counts", w.name, update)
		w.addUp(1)
		w.importAll(ImportOptions{})
		w.expect("SELECT max(n) FROM counts", "114")
		copied := newDB(t, "")
		copied.load("notes", w.path(w.name), ImportOptions{})
		if copied.hash("notes") != w.hash("notes") {
			w.Error("the table reads back differently")
		}
	})
}

func TestPointsAndTheirColumnsFollowEachOther(t *testing.T) {
	const ( // at 1.0000001, 2 and, in the other byte order, at 4, 8
		first  = "x'47500001e610000001010000009bf2d71a0000f03f0000000000000040'"
		second = "x'47500000000010e6000000000140100000000000004020000000000000'"
	)
	for _, c := range [][2]string{
		{"UPDATE sites SET geom = " + first + " WHERE id = 1", "1.0,2.0 NULL,NULL"},
		{"UPDATE sites SET geom = " + second + " WHERE id = 2", "10.5,50.25 4.0,8.0"},
		{"UPDATE sites SET lat = 7 WHERE id = 1", "10.5,7.0 NULL,NULL"},
		{"UPDATE sites SET lon = 3, lat = 7 WHERE id = 2", "10.5,50.25 3.0,7.0"},
		{"UPDATE sites SET lon = NULL, lat = NULL", "NULL,NULL NULL,NULL"},
		{"UPDATE sites SET geom = NULL", "NULL,NULL NULL,NULL"},
		{"INSERT INTO sites (name, geom) VALUES ('a', " + second + ")", "10.5,50.25 NULL,NULL 4.0,8.0"},
		{"INSERT INTO sites (name, lon, lat) VALUES ('a', 1, 1)", "10.5,50.25 NULL,NULL 1.0,1.0"},
		{"UPDATE sites SET lon = 4, lat = 8, geom = " + second + " WHERE id = 1", "4.0,8.0 NULL,NULL"},
		{"UPDATE sites SET lat = 9, geom = " + second + " WHERE id = 1", "!make them agree"},
		{"UPDATE sites SET geom = x'47500001e6100000010200000000000000'", "!not a point"},
		{"UPDATE sites SET geom = " + strings.Replace(first, "e610", "110f", 1), "!system 3857"},
	} {
		w := exportedWhole(t, survey, "all.gpkg")
		w.inFile(c[0])
		if problem, ok := strings.CutPrefix(c[1], "!"); ok {
			w.refuseAll(ImportOptions{}, problem)
			continue
		}
		w.importAll(ImportOptions{})
		w.expect("SELECT lon, lat FROM sites", c[1])
	}
}

func TestNoEditOfALargeTableGoesUnseen(t *testing.T) {
	inBothFormats(t, `CREATE TABLE a (id TEXT PRIMARY KEY, n INTEGER, long TEXT); CREATE TABLE b (id TEXT PRIMARY KEY, n INTEGER, long TEXT);
		WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 3001) INSERT INTO a SELECT i, 0, hex(zeroblob(iif(i % 500, 10, 9000))) FROM s;
		INSERT INTO b SELECT * FROM a`, func(w whole) {
		for table, isLogged := range map[string]bool{"a": true, "b": false} {
			for _, edit := range []string{"n = 1 WHERE id = '1'", "n = 1 WHERE id = '999'", "long = substr(long, 2) || 'F' WHERE id = '1500'"} {
				edited := w.copyAs("edited")
				conn := must.Get(sqlite3.Open(w.path(edited.name)))
				must.Get(conn.Config(sqlite3.DBCONFIG_ENABLE_TRIGGER, isLogged))
				w.ok(conn.Exec("UPDATE " + table + " SET " + edit))
				w.ok(conn.Close())
				if done := edited.importAll(ImportOptions{DryRun: true}); done.Changed != 1 || done.Added+done.Deleted != 0 {
					w.Errorf("%s in %s: %+v", edit, table, done)
				}
			}
		}
	})
}

func TestTheSameEditsToTwoTablesEachCountOnce(t *testing.T) {
	w := exportedWhole(t, `CREATE TABLE a (id TEXT PRIMARY KEY, n COUNTER); CREATE TABLE b (id TEXT PRIMARY KEY, n COUNTER);
		INSERT INTO a VALUES ('x', 1); INSERT INTO b VALUES ('x', 1)`, "all.sqlite")
	w.inFile("UPDATE a SET n = 2; UPDATE b SET n = 2")
	for range 2 {
		w.importAll(ImportOptions{})
		w.expect("SELECT a.n, b.n FROM a, b", "2,2")
	}
}

func TestATableWithItsOwnTrailRowComesBack(t *testing.T) {
	inBothFormats(t, "CREATE TABLE k (trail_row TEXT, n INTEGER); INSERT INTO k VALUES ('a', 1)", func(w whole) {
		w.inFile("UPDATE k SET n = 2")
		w.importAll(ImportOptions{})
		w.expect("SELECT * FROM k", "'a',2")
	})
}
