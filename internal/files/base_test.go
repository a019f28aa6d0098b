package files

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"tabletrail/internal/base/must"
)

const sitesCSV = "id,name,n\n1,weir,5\n2,marsh,6\n3,ford,7\n"

// sharedSites is a table of which someone elsewhere has sitesCSV.
func sharedSites(t *testing.T, key string) *db {
	d := newDB(t, "CREATE TABLE sites (id INTEGER "+key+", name TEXT, n COUNTER); INSERT INTO sites VALUES (1,'weir',5), (2,'marsh',6), (3,'ford',7)")
	d.commit()
	return d
}

func TestAnUnknownOldCopyIsRefused(t *testing.T) {
	edited := strings.Replace(sitesCSV, "ford", "Ford", 1)
	for _, c := range []struct {
		name, key, newer, file string
		mode                   ImportOptions
		words                  string
	}{
		{"cell", "PRIMARY KEY", "UPDATE sites SET name = 'dam' WHERE id = 1", edited, update, "'weir' for name"},
		{"counter", "PRIMARY KEY", "UPDATE sites SET n = n + 1", edited, update, "5 for n"},
		{"one row and column of it", "PRIMARY KEY", "UPDATE sites SET n = 9 WHERE id = 2", "n,id\n6,2\n", update, "6 for n"},
		{"deleted row", "PRIMARY KEY", "DELETE FROM sites WHERE id = 2", edited, update, "brings back"},
		{"corrected key", "PRIMARY KEY", "UPDATE sites SET id = 9 WHERE id = 2", edited, replace, "brings back"},
		{"new row", "PRIMARY KEY", "INSERT INTO sites VALUES (4,'pond',1)", edited, replace, "deletes (id=4 name='pond'"},
		{"a key that both added", "PRIMARY KEY", "INSERT INTO sites VALUES (4,'pond',1)", edited + "4,bay,2\n", update, "'bay' for name"},
		{"renamed column", "PRIMARY KEY", "UPDATE sites SET n = 0; ALTER TABLE sites RENAME COLUMN n TO m", "id,m\n1,5\n", update, "5 for m"},
		{"new column", "PRIMARY KEY", "ALTER TABLE sites ADD depth REAL; UPDATE sites SET depth = 2", edited, replace, "NULL for depth"},
		{"no key, changed row", "", "UPDATE sites SET n = 0 WHERE id = 1", edited, replace, "deletes (id=1"},
		{"no key, deleted row", "", "DELETE FROM sites WHERE id = 1", edited, replace, "brings back"},
		{"no key, new row", "", "INSERT INTO sites VALUES (4,'pond',1)", edited, replace, "deletes (id=4 name='pond'"},
		{"made-up key left out", "PRIMARY KEY", "UPDATE sites SET n = 0 WHERE id = 1", "name,n\nweir,5\nmarsh,6\nford,7\n", replace, "deletes (id=1"},
	} {
		t.Run(c.name, func(t *testing.T) {
			d := sharedSites(t, c.key)
			d.colleague(c.newer)
			d.colleague("CREATE TABLE later (a INTEGER)")
			choices := d.ask("sites", d.write("mailed.csv", c.file), c.mode, AskBase, c.words, "by colleague")
			if last := choices[len(choices)-1]; last.Overwrites == 0 || len(last.Losses) == 0 {
				t.Errorf("%+v", choices)
			}
			d.load("sites", "mailed.csv", d.choose(choices, c.mode, "overwrites"))
		})
	}
}

func TestAnExportNeedsNoAnswer(t *testing.T) {
	d := sharedSites(t, "PRIMARY KEY")
	d.share()
	d.colleague("UPDATE sites SET n = 20 WHERE id = 1")
	d.colleague("INSERT INTO sites VALUES (4,'pond',1), (5,'bay',1)")
	d.export("sites", "sites.csv")
	d.colleague("UPDATE sites SET name = 'Marsh' WHERE id = 2")
	d.colleague("UPDATE sites SET n = n + 100 WHERE id = 1")
	d.load("sites", d.save("sites.csv", "sites.csv", "weir,20", "weir,23", "4,pond,1\n", ""), replace)
	d.addUp(1)
	d.expect("SELECT name, n FROM sites", "'weir',123 'Marsh',6 'ford',7 'bay',1")
}

// One of yesterday's cells that is left alone shows that it is today's.
func TestOneLaptopsDailyRoundNeedsNoAnswer(t *testing.T) {
	d := sharedSites(t, "PRIMARY KEY")
	for _, edits := range [][]string{
		{"weir,5", "weir,6", "marsh,6", "marsh,7"},
		{"weir,6", "weir,7", "ford,7", "ford,8"},
		{"weir,7", "weir,8", "marsh,7", "marsh,8"},
		{"weir,8", "weir,9"},
	} {
		d.export("sites", "sites.csv")
		d.load("sites", d.save("sites.csv", "sites.csv", edits...), update)
		d.commit()
	}
	d.expect("SELECT n FROM sites", "9 8 8")
	if aside := must.Get(filepath.Glob(d.path("*-edited-*"))); len(aside) > 0 {
		t.Errorf("set aside: %q", aside)
	}
}

func TestTheBaseThatARefusalNamesKeepsBothSides(t *testing.T) {
	d := sharedSites(t, "PRIMARY KEY")
	d.colleague("UPDATE sites SET n = n + 1 WHERE id = 1")
	d.colleague("INSERT INTO sites VALUES (4,'pond',1); UPDATE sites SET n = n + 1 WHERE id = 1")
	d.answer("sites", d.write("mailed.csv", strings.Replace(sitesCSV, "ford", "Ford", 1)), replace, AskBase, "just before")
	d.expect("SELECT * FROM sites", "1,'weir',7 2,'marsh',6 3,'Ford',7 4,'pond',1")
}

func TestAFileThatUndoesNothingIsTaken(t *testing.T) {
	for i, file := range []string{
		"1,dam,5\n2,marsh,9\n3,ford,7\n4,pond,1\n5,bay,1\n6,new,1\n", // new values in cells that nobody has changed
		"1,dam,5\n4,pond,1\n5,bay,1\n",                               // some of the first rows go
	} {
		d := sharedSites(t, "PRIMARY KEY")
		d.share()
		d.colleague("UPDATE sites SET name = 'dam' WHERE id = 1; INSERT INTO sites VALUES (4,'pond',1)")
		d.colleague("INSERT INTO sites VALUES (5,'bay',1)")
		d.load("sites", d.write(fmt.Sprint(i, ".csv"), "id,name,n\n"+file), replace)
		d.expect("SELECT count(*) FROM sites", fmt.Sprint(strings.Count(file, "\n")))
	}
}

func TestACountInARowThatTheFileMayNeverHaveHadIsAskedAbout(t *testing.T) {
	d := sharedSites(t, "PRIMARY KEY")
	d.share()
	d.colleague("INSERT INTO sites VALUES (5,'bay',1)")
	d.ask("sites", d.write("mailed.csv", sitesCSV+"5,bay,2\n"), update, AskBase, "2 for n")
}

func TestOwnWorkIsNotUndoneEither(t *testing.T) {
	for _, committed := range []bool{false, true} {
		d := sharedSites(t, "PRIMARY KEY")
		d.sql("UPDATE sites SET name = 'dam' WHERE id = 1")
		if committed {
			d.commit()
		}
		d.ask("sites", d.write("own.csv", sitesCSV), update, AskBase, "'weir' for name")
		d.load("sites", d.write("new.csv", "id,name\n1,lock\n"), update) // no version has left the database
	}
}

func TestAnOldCopyIsNotTakenForANewerExport(t *testing.T) {
	for _, name := range []string{"mailed.csv", "sites.csv"} {
		d := sharedSites(t, "PRIMARY KEY")
		d.colleague("UPDATE sites SET name = upper(name)")
		d.export("sites", "sites.csv")
		d.answer("sites", d.write(name, sitesCSV), update, AskBase, "overwrites")
		d.expect("SELECT name FROM sites", "'weir' 'marsh' 'ford'")
	}
}

func TestACopyOfAnUncommittedExport(t *testing.T) {
	d := newDB(t, plain)
	d.export("t", "t.csv")
	d.sql("UPDATE t SET n = 6 WHERE id = 1")
	d.load("t", d.save("t.csv", "copy.csv", ",b", ",x"), update)
	d.expect(sheetRows, "1,6,'a' 2,5,'x' 3,5,'c'")
}

func TestAChangeUnderAnEarlierKey(t *testing.T) {
	d := sharedSites(t, "")
	d.colleague("UPDATE sites SET name = 'dam' WHERE id = 1")
	d.colleague(`CREATE TABLE keyed (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO keyed SELECT * FROM sites;
		DROP TABLE sites; ALTER TABLE keyed RENAME TO sites`)
	d.ask("sites", d.write("mailed.csv", sitesCSV), update, AskBase, "'weir' for name")
}

func TestUpdateOfAMistypedTableMakesNone(t *testing.T) {
	d := sharedSites(t, "PRIMARY KEY")
	d.refuse("sties", d.write("f.csv", sitesCSV), update, "sties", "--key")
	d.load("other", "f.csv", ImportOptions{Mode: Update, Key: []string{"id"}})
}

func TestAHeavilyCutCopyOfAnExportIsRefused(t *testing.T) {
	d := sharedSites(t, "PRIMARY KEY")
	d.export("sites", "sites.csv")
	d.sql("UPDATE sites SET name = 'dam' WHERE id = 1")
	d.ask("sites", d.write("part.csv", "id,name\n1,weir\n"), update, AskBase, "'weir' for name")
}

func TestAnExportMayPutACellBack(t *testing.T) {
	d := sharedSites(t, "PRIMARY KEY")
	d.colleague("UPDATE sites SET name = upper(name)")
	d.export("sites", "sites.csv")
	d.load("sites", d.save("sites.csv", "sites.csv", "WEIR", "weir"), update)
	d.expect("SELECT name FROM sites", "'weir' 'MARSH' 'FORD'")
}

// Each file would delete a colleague's new row, which it may never have had.
func TestAFileThatLacksNewRowsReplacesThemOnRequest(t *testing.T) {
	for _, file := range []string{"1,dam,5\n2,marsh,6\n3,ford,7\n5,bay,1\n", "8,other,1\n"} {
		d := sharedSites(t, "PRIMARY KEY")
		d.colleague("UPDATE sites SET name = 'dam' WHERE id = 1; INSERT INTO sites VALUES (4,'pond',1)")
		d.colleague("INSERT INTO sites VALUES (5,'bay',1)")
		d.answer("sites", d.write("f.csv", "id,name,n\n"+file), replace, AskBase, "overwrites")
		d.expect("SELECT count(*) FROM sites", fmt.Sprint(strings.Count(file, "\n")))
	}
}

func TestACopyFromBeforeTwoNamesWereSwapped(t *testing.T) {
	d := exported(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, lat REAL, lon REAL, n INTEGER); INSERT INTO t VALUES (1, 1.5, 50.5, 1)")
	d.colleague("ALTER TABLE t RENAME lat TO x; ALTER TABLE t RENAME lon TO lat; ALTER TABLE t RENAME x TO lon")
	d.load("t", d.save("t.csv", "mailed.csv", "50.5,1", "50.5,9"), update)
	d.expect("SELECT lat, lon, n FROM t", "50.5,1.5,9")

	d = exported(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, a TEXT, b TEXT, n INTEGER); INSERT INTO t VALUES (1, 'x', 'y', 1)")
	d.colleague("ALTER TABLE t RENAME a TO x; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME x TO b")
	d.load("t", d.write("new.csv", "id,b,a,n\n1,x,y,2\n"), update)
	d.expect("SELECT a, b, n FROM t", "'y','x',2")
}
