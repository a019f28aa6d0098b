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
		{"deleted row", "PRIMARY KEY", "DELETE FROM sites WHERE id = 2", edited, update, "which was deleted"},
		{"corrected key", "PRIMARY KEY", "UPDATE sites SET id = 9 WHERE id = 2", edited, replace, "which was deleted"},
		{"new row", "PRIMARY KEY", "INSERT INTO sites VALUES (4,'pond',1)", edited, replace, "lacks the row"},
		{"a key that both added", "PRIMARY KEY", "INSERT INTO sites VALUES (4,'pond',1)", edited + "4,bay,2\n", update, "may be a new row"},
		{"renamed column", "PRIMARY KEY", "UPDATE sites SET n = 0; ALTER TABLE sites RENAME COLUMN n TO m", "id,m\n1,5\n", update, "5 for m"},
		{"new column", "PRIMARY KEY", "ALTER TABLE sites ADD depth REAL; UPDATE sites SET depth = 2", edited, replace, "NULL for depth"},
		{"no key, changed row", "", "UPDATE sites SET n = 0 WHERE id = 1", edited, replace, "5 for n"},
		{"no key, deleted row", "", "DELETE FROM sites WHERE id = 1", edited, replace, "which was deleted"},
		{"no key, new row", "", "INSERT INTO sites VALUES (4,'pond',1)", edited, replace, "lacks the row"},
		{"made-up key left out", "PRIMARY KEY", "UPDATE sites SET n = 0 WHERE id = 1", "name,n\nweir,5\nmarsh,6\nford,7\n", replace, "which was changed"},
	} {
		t.Run(c.name, func(t *testing.T) {
			d := sharedSites(t, c.key)
			base := must.Get(d.repo.View()).Head.Hash.Short()
			if strings.Contains(c.name, "both") { // which leaves no sign, so some version must have left
				d.share()
			}
			d.colleague(c.newer)
			d.colleague("CREATE TABLE later (a INTEGER)")
			choices := d.ask("sites", d.write("mailed.csv", c.file), c.mode, AskBase, c.words, "by colleague")
			first, last := choices[0], choices[len(choices)-1]
			if first.Answer.Base != base || first.Who != "colleague" || first.When.IsZero() || last.Overwrites == 0 || len(last.Losses) == 0 {
				t.Errorf("%+v", choices)
			}
			d.load("sites", "mailed.csv", d.choose(choices, c.mode, "overwrites"))
		})
	}
}

// Such a file has no value that history has seen, and would once have overwritten.
func TestAnOldCopyWithNoSignOfItsAge(t *testing.T) {
	for _, c := range [][3]string{
		{"UPDATE sites SET name = 'dam' WHERE id = 1", "weir", "Weir"},
		{"UPDATE sites SET n = n + 7 WHERE id = 1", "weir,5", "weir,6"},
		{"UPDATE sites SET n = n + 1 WHERE id = 1", "weir,5", "weir,6"},
	} {
		for _, name := range []string{"mailed.csv", "sites.csv"} {
			d := sharedSites(t, "PRIMARY KEY")
			d.share()
			d.colleague(c[0])
			d.export("sites", "sites.csv")
			file := strings.Replace(sitesCSV, c[1], c[2], 1)
			if name != "sites.csv" || file != d.read(name) { // otherwise it is that export, byte for byte
				d.ask("sites", d.write(name, file), update, AskBase)
			}
		}
	}
}

func TestANewerFileSavedOverAnExport(t *testing.T) {
	for _, tally := range []string{"weir,10", "weir,12"} {
		d := sharedSites(t, "PRIMARY KEY")
		d.share()
		d.export("sites", "sites.csv")
		d.colleague("UPDATE sites SET n = 10 WHERE id = 1")
		d.answer("sites", d.save("sites.csv", "sites.csv", "weir,5", tally), update, AskBase, "just after")
		d.expect("SELECT name || ',' || n FROM sites WHERE id = 1", "'"+tally+"'")
	}
}

func TestAnExportThatItsRowsBearOutNeedsNoAnswer(t *testing.T) {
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

// The file has 9 for a count that was exported as 5, and then as 6. Nothing else tells the two apart.
func TestACopyOfAnExportThatWasWrittenOver(t *testing.T) {
	for choice, want := range []string{"9 6 7", "10 6 7"} {
		d := sharedSites(t, "PRIMARY KEY")
		d.export("sites", "sites.csv")
		d.save("sites.csv", "stray.csv", "weir,5", "weir,9")
		d.load("sites", d.save("sites.csv", "sites.csv", "weir,5", "weir,6"), update)
		d.commit()
		d.export("sites", "sites.csv")
		o := update
		o.Answer(d.ask("sites", d.save("stray.csv", "sites.csv"), o, AskBase)[choice].Answer)
		o.SameAs = SameAsNone
		d.load("sites", "sites.csv", o)
		if choice == 1 {
			d.addUp(1)
		}
		d.expect("SELECT n FROM sites", want)
	}
}

// The export and the file are the same, byte for byte. One brings nothing, and the other its tally again.
func TestAFileWhoseEditsWereExportedAndDiscarded(t *testing.T) {
	for choice, want := range []string{"5 6 7", "8 6 7"} {
		d := sharedSites(t, "PRIMARY KEY")
		d.export("sites", "sites.csv")
		d.load("sites", d.save("sites.csv", "sites.csv", "weir,5", "weir,8"), update)
		d.export("sites", "sites.csv")
		d.discard()
		o := update
		o.Answer(d.ask("sites", "sites.csv", o, AskBase, "taken back")[choice].Answer)
		d.load("sites", "sites.csv", o)
		d.expect("SELECT n FROM sites", want)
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
	d.ask("sites", d.write("mailed.csv", sitesCSV+"5,bay,2\n"), update, AskBase, "new row")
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
		d.answer("sites", d.write(name, sitesCSV), update, AskBase, "the export to sites.csv")
		d.expect("SELECT name FROM sites", "'weir' 'marsh' 'ford'")
	}
}

func TestACopyOfAnUncommittedExport(t *testing.T) {
	d := newDB(t, plain)
	d.export("t", "t.csv")
	d.sql("UPDATE t SET n = 6 WHERE id = 1")
	d.answer("t", d.save("t.csv", "copy.csv", ",b", ",x"), update, AskBase, "with uncommitted changes")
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

// It may as well be an older copy, in which someone made the other two changes before they were imported elsewhere.
func TestAnExportMayPutACellBack(t *testing.T) {
	d := sharedSites(t, "PRIMARY KEY")
	d.colleague("UPDATE sites SET name = upper(name)")
	d.export("sites", "sites.csv")
	d.answer("sites", d.save("sites.csv", "sites.csv", "WEIR", "weir"), update, AskBase, "the export")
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
	d.answer("t", d.save("t.csv", "mailed.csv", "50.5,1", "50.5,9"), update, AskBase, "the other names")
	d.expect("SELECT lat, lon, n FROM t", "50.5,1.5,9")

	d = exported(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, a TEXT, b TEXT, n INTEGER); INSERT INTO t VALUES (1, 'x', 'y', 1)")
	d.colleague("ALTER TABLE t RENAME a TO x; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME x TO b")
	d.load("t", d.write("new.csv", "id,b,a,n\n1,x,y,2\n"), update)
	d.expect("SELECT a, b, n FROM t", "'y','x',2")
}
