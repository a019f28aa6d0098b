package files

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"tabletrail/internal/must"
	"tabletrail/internal/repo"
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
		{"cell", "PRIMARY KEY", "UPDATE sites SET name = 'dam' WHERE id = 1", edited, update, "puts name back from 'dam' to 'weir'"},
		{"counter", "PRIMARY KEY", "UPDATE sites SET n = n + 1", edited, update, "puts n back from 6 to 5"},
		{"one row and column of it", "PRIMARY KEY", "UPDATE sites SET n = 9 WHERE id = 2", "n,id\n6,2\n", update, "from 9 to 6"},
		{"deleted row", "PRIMARY KEY", "DELETE FROM sites WHERE id = 2", edited, update, "which was deleted"},
		{"new row", "PRIMARY KEY", "INSERT INTO sites VALUES (4,'pond',1)", edited, replace, "lacks the row"},
		{"renamed column", "PRIMARY KEY", "UPDATE sites SET n = 0; ALTER TABLE sites RENAME COLUMN n TO m", "id,m\n1,5\n", update, "puts m back"},
		{"no key, changed row", "", "UPDATE sites SET n = 0 WHERE id = 1", edited, replace, "as it was before"},
		{"no key, deleted row", "", "DELETE FROM sites WHERE id = 1", edited, replace, "as it was before"},
		{"no key, new row", "", "INSERT INTO sites VALUES (4,'pond',1)", edited, replace, "lacks a row"},
		{"made-up key left out", "PRIMARY KEY", "UPDATE sites SET n = 0 WHERE id = 1", "name,n\nweir,5\nmarsh,6\nford,7\n", replace, "as it was before"},
	} {
		t.Run(c.name, func(t *testing.T) {
			d := sharedSites(t, c.key)
			base := must.Get(d.repo.View()).Head.Hash.Short()
			d.colleague(c.newer)
			d.colleague("CREATE TABLE later (a INTEGER)")
			d.refuse("sites", d.write("mailed.csv", c.file), c.mode, c.words, "by colleague", "such as "+base, "--base now")
			d.load("sites", "mailed.csv", ImportOptions{Mode: c.mode.Mode, Base: BaseNow})
		})
	}
}

func TestTheBaseThatARefusalNamesKeepsBothSides(t *testing.T) {
	d := sharedSites(t, "PRIMARY KEY")
	d.colleague("UPDATE sites SET n = n + 1 WHERE id = 1")
	d.colleague("INSERT INTO sites VALUES (4,'pond',1); UPDATE sites SET n = n + 1 WHERE id = 1")
	message := d.refuse("sites", d.write("mailed.csv", strings.Replace(sitesCSV, "ford", "Ford", 1)), replace)
	_, base, _ := strings.Cut(message, "such as ")
	base, _, _ = strings.Cut(base, ",")
	d.load("sites", "mailed.csv", ImportOptions{Mode: Replace, Base: base})
	d.expect("SELECT * FROM sites", "1,'weir',7 2,'marsh',6 3,'Ford',7 4,'pond',1")
}

func TestAFileThatUndoesNothingIsTaken(t *testing.T) {
	for i, file := range []string{
		"1,dam,5\n2,marsh,9\n3,ford,7\n4,pond,1\n5,bay,1\n6,new,1\n", // new values
		"1,dam,5\n4,pond,1\n5,bay,1\n",                               // some of the first rows go
		"1,dam,5\n2,marsh,6\n3,ford,7\n5,bay,1\n",                    // it is newer than the row that it lacks
		"8,other,1\n", // nothing in common
	} {
		d := sharedSites(t, "PRIMARY KEY")
		d.colleague("UPDATE sites SET name = 'dam' WHERE id = 1; INSERT INTO sites VALUES (4,'pond',1)")
		d.colleague("INSERT INTO sites VALUES (5,'bay',1)")
		d.load("sites", d.write(fmt.Sprint(i, ".csv"), "id,name,n\n"+file), replace)
		d.expect("SELECT count(*) FROM sites", fmt.Sprint(strings.Count(file, "\n")))
	}
}

func TestOwnWorkIsOverwrittenOnlyInATableThatNeverLeft(t *testing.T) {
	for _, committed := range []bool{false, true} {
		d := sharedSites(t, "PRIMARY KEY")
		change := func() {
			if d.sql("UPDATE sites SET name = 'dam' WHERE id = 1"); committed {
				d.commit()
			}
		}
		change()
		if notes := d.load("sites", d.write("own.csv", sitesCSV), update).Notes; !strings.Contains(fmt.Sprint(notes), "puts name back") {
			t.Errorf("notes: %q", notes)
		}
		if committed {
			d.commit()
		}
		change()
		d.edit(func(w *repo.Work) error {
			w.Note(func(n *repo.Notes) error { n.Remotes = map[string]repo.Remote{"origin": {}}; return nil })
			return nil
		})
		d.refuse("sites", "own.csv", update, "puts name back")
	}
}

func TestAHeavilyCutCopyOfAnExportIsRefused(t *testing.T) {
	d := sharedSites(t, "PRIMARY KEY")
	d.export("sites", "sites.csv")
	d.sql("UPDATE sites SET name = 'dam' WHERE id = 1")
	d.refuse("sites", d.write("part.csv", "id,name\n1,weir\n"), update, "undo newer work")
}

func TestAnOldCopyIsNotTakenForANewerExport(t *testing.T) {
	for _, name := range []string{"mailed.csv", "sites.csv"} {
		d := sharedSites(t, "PRIMARY KEY")
		d.colleague("UPDATE sites SET name = upper(name)")
		d.export("sites", "sites.csv")
		message := d.refuse("sites", d.write(name, sitesCSV), update, "puts name back from 'WEIR' to 'weir'", "if it began as the export of sites.csv")
		_, id, _ := strings.Cut(message, recordPrefix)
		d.load("sites", name, ImportOptions{Mode: Update, Base: recordPrefix + strings.Fields(id)[0]})
		d.expect("SELECT name FROM sites", "'weir' 'marsh' 'ford'")
	}
}

func TestAnExportMayPutACellBack(t *testing.T) {
	d := sharedSites(t, "PRIMARY KEY")
	d.colleague("UPDATE sites SET name = upper(name)")
	d.export("sites", "sites.csv")
	d.load("sites", d.write("sites.csv", strings.Replace(d.read("sites.csv"), "WEIR", "weir", 1)), update)
	d.expect("SELECT name FROM sites", "'weir' 'MARSH' 'FORD'")
}

func TestAnExportKeepsEditsThatWereNeverImported(t *testing.T) {
	d := sharedSites(t, "PRIMARY KEY")
	aside := func() []string { return must.Get(filepath.Glob(d.path("sites-edited-*.csv"))) }
	d.export("sites", "sites.csv")
	d.export("sites", "sites.csv")
	d.load("sites", d.write("sites.csv", sitesCSV+"4,pond,1\n"), update)
	if d.export("sites", "sites.csv"); len(aside()) > 0 {
		t.Fatal("a file without new edits was set aside")
	}
	d.write("sites.csv", strings.Replace(d.read("sites.csv"), "weir,5", "weir,15", 1))
	d.sql("UPDATE sites SET n = n + 1 WHERE id = 1")
	if d.export("sites", "sites.csv"); len(aside()) != 1 || !strings.Contains(d.read("sites.csv"), "weir,6") {
		t.Fatalf("set aside: %q", aside())
	}
	d.load("sites", aside()[0], update)
	d.expect("SELECT n FROM sites WHERE id = 1", "16")
}

func TestUpdateOfAMistypedTableMakesNone(t *testing.T) {
	d := sharedSites(t, "PRIMARY KEY")
	d.refuse("sties", d.write("f.csv", sitesCSV), update, "sties", "--key")
	d.load("other", "f.csv", ImportOptions{Mode: Update, Key: []string{"id"}})
}
