package files

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/base/must"
	"tabletrail/internal/repo"
)

// keptByExport exports t to a file, and returns the names under which that kept what was there.
func (d *db) keptByExport(name string) []string {
	d.Helper()
	d.export("t", name)
	return must.Get(filepath.Glob(d.path("*-edited-*")))
}

func TestAnExportKeepsEditsThatWereNeverImported(t *testing.T) {
	d := exported(t, tallies)
	d.export("t", "t.csv")
	d.load("t", d.save("t.csv", "t.csv", "3,5,c\n", "3,5,c\n4,1,d\n"), update)
	d.commit()
	d.sql("UPDATE t SET note = 'newer' WHERE id = 2")
	if kept := d.keptByExport("t.csv"); len(kept) > 0 {
		t.Fatal("a file without new edits was set aside")
	}
	d.save("t.csv", "t.csv", "1,5", "1,15")
	d.sql("UPDATE t SET n = n + 1 WHERE id < 3")
	kept := d.keptByExport("t.csv")
	if len(kept) != 1 || !strings.Contains(d.read("t.csv"), "1,6") {
		t.Fatalf("set aside: %q", kept)
	}
	d.load("t", kept[0], update)
	d.addUp(1)
	d.expect("SELECT n FROM t WHERE id = 1", "16")
}

func TestAnExportKeepsWhatTheDatabaseLacks(t *testing.T) {
	for name, spoil := range map[string]func(d *db){
		"restored": func(d *db) {
			d.load("t", d.save("t.csv", "t.csv", ",a", ",mine"), update)
			d.discard()
		},
		"exported, and then restored": func(d *db) {
			d.sql("UPDATE t SET note = 'mine'")
			d.export("t", "t.csv")
			d.discard()
		},
		"exported, and then undone": func(d *db) {
			before := must.Get(d.repo.View()).Head
			d.colleague("UPDATE t SET note = 'mine'")
			d.export("t", "t.csv")
			d.edit(func(w *repo.Work) error { return w.MoveTo(t.Context(), before) })
		},
		"overwritten before its commit": func(d *db) {
			d.load("t", d.save("t.csv", "t.csv", ",a", ",mine"), update)
			d.colleague("UPDATE t SET note = 'other'")
		},
		"aborted": func(d *db) {
			d.colleague("UPDATE t SET note = 'theirs'")
			d.load("t", d.save("t.csv", "t.csv", ",a", ",mine"), update)
			d.edit(func(w *repo.Work) error { return w.AbortMerge(t.Context()) })
		},
		"a trial": func(d *db) {
			d.load("t", d.save("t.csv", "t.csv", ",a", ",mine"), ImportOptions{Mode: Update, DryRun: true})
		},
		"an ignored column": func(d *db) {
			d.load("t", d.write("t.csv", strings.ReplaceAll(d.read("t.csv"), "\n", ",mine\n")), ImportOptions{Mode: Update, Ignore: []string{"mine"}})
		},
		"a title": func(d *db) { d.load("t", d.write("t.csv", "mine\n"+d.read("t.csv")), update) },
		"the same size and time": func(d *db) {
			was := must.Get(os.Stat(d.path("t.csv")))
			d.save("t.csv", "t.csv", "note", "mine")
			d.ok(os.Chtimes(d.path("t.csv"), was.ModTime(), was.ModTime()))
		},
		"never an export": func(d *db) {
			d.ok(d.repo.ChangeMetadata(func(n *repo.Metadata) error { clear(n.Records); return nil }))
			d.write("t.csv", "mine")
		},
	} {
		d := exported(t, plain)
		spoil(d)
		if kept := d.keptByExport("t.csv"); len(kept) != 1 || !strings.Contains(d.read(kept[0]), "mine") {
			t.Errorf("%s: kept %q", name, kept)
		}
	}
}

// Where the file system ignores case, this is one file. Elsewhere a hard link stands in for that.
func TestANameInAnotherCase(t *testing.T) {
	d := exported(t, plain)
	d.colleague("UPDATE t SET n = 6")
	d.save("t.csv", "t.csv", ",a", ",mine")
	if _, err := os.Stat(d.path("T.csv")); err != nil {
		d.ok(os.Link(d.path("t.csv"), d.path("T.csv")))
	}
	d.load("t", "T.csv", ImportOptions{Mode: Update, DryRun: true}) // which would ask, if it took this for another file
	if kept := d.keptByExport("T.csv"); len(kept) != 1 || !strings.Contains(d.read(kept[0]), "mine") {
		t.Errorf("kept %q", kept)
	}
}

func TestAWorkbookThatWasSavedIsKept(t *testing.T) {
	d := exported(t, plain)
	d.export("t", "t.xlsx")
	d.sql("UPDATE t SET n = 6")
	if kept := d.keptByExport("t.xlsx"); len(kept) > 0 {
		t.Fatalf("kept %q", kept)
	}
	d.export("t", "other.xlsx")
	d.load("t", d.save("other.xlsx", "t.xlsx"), update)
	if kept := d.keptByExport("t.xlsx"); len(kept) != 1 {
		t.Fatalf("kept %q", kept)
	}
}

func TestEditsInAnSQLiteFileAreKept(t *testing.T) {
	d := exported(t, plain+"CREATE TABLE u (a INTEGER)")
	d.export("t", "f.sqlite")
	d.export("u", "f.sqlite")
	if kept := d.keptByExport("f.sqlite"); len(kept) > 0 {
		t.Fatalf("kept %q", kept)
	}
	conn := must.Get(sqlite3.Open(d.path("f.sqlite")))
	d.ok(conn.Exec("UPDATE t SET note = 'mine'; DROP TABLE u"))
	d.ok(conn.Close())
	d.export("u", "f.sqlite")
	kept := d.keptByExport("f.sqlite")
	if len(kept) != 1 {
		t.Fatalf("kept %q", kept)
	}
	d.load("t", kept[0], update)
	d.expect("SELECT DISTINCT note FROM t", "'mine'")
}

func TestAnExportWhoseRowsWereCommittedIsWrittenOver(t *testing.T) {
	d := exported(t, plain)
	d.sql("UPDATE t SET note = 'draft'")
	d.export("t", "t.csv")
	d.commit()
	d.colleague("UPDATE t SET note = 'final'")
	if kept := d.keptByExport("t.csv"); len(kept) > 0 {
		t.Fatalf("set aside: %q", kept)
	}
}
