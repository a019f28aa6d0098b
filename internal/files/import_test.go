package files

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/data/table"
)

const counts = `
CREATE TABLE species (code TEXT PRIMARY KEY, name TEXT UNIQUE);
CREATE TABLE counts (id INTEGER PRIMARY KEY, species TEXT NOT NULL REFERENCES species, n INTEGER CHECK (n >= 0), stage TEXT DEFAULT 'adult');
INSERT INTO species VALUES ('NA', 'woodrat'), ('DM', 'kangaroo rat');
INSERT INTO counts VALUES (1, 'NA', 5, 'young'), (2, 'DM', 6, 'young');`

func TestModes(t *testing.T) {
	for _, c := range []struct {
		mode       Mode
		file, rows string
		counts     Counts
	}{
		{Insert, "id,species\n3,NA\n", "1,'NA',5,'young' 2,'DM',6,'young' 3,'NA',NULL,'adult'", Counts{Rows: 1, Added: 1}},
		{Insert, "id,species,stage\n3,NA,\n4,NA,\"\"", "1,'NA',5,'young' 2,'DM',6,'young' 3,'NA',NULL,NULL 4,'NA',NULL,''", Counts{Rows: 2, Added: 2}},
		{Update, "n,id\n,1\n6,2\n", "1,'NA',NULL,'young' 2,'DM',6,'young'", Counts{Rows: 2, Changed: 1}},
		{Replace, "species,n\nDM,6\n", "2,'DM',6,'young'", Counts{Rows: 1, Deleted: 1}},
		{Replace, "id,species\n", "", Counts{Deleted: 2}},
	} {
		d := newDB(t, counts)
		dry := d.load("counts", d.write("f.csv", c.file), ImportOptions{Mode: c.mode, DryRun: true})
		d.expect("SELECT * FROM counts", "1,'NA',5,'young' 2,'DM',6,'young'")
		if done := d.load("counts", "f.csv", ImportOptions{Mode: c.mode}); done.Counts != c.counts || dry.Counts != c.counts {
			t.Errorf("%q: counted %+v, and %+v in a dry run", c.file, done.Counts, dry.Counts)
		}
		d.expect("SELECT * FROM counts", c.rows)
	}
}

func TestReplaceAsksBeforeItResetsAColumn(t *testing.T) {
	d := newDB(t, counts)
	file := d.write("f.csv", "id,species,n\n2,DM,6\n0,NA,1\n")
	o := d.choose(d.ask("counts", file, replace, AskBase, "stage", "--removed delete"), replace, "overwrites")
	dryRun := o
	dryRun.DryRun = true
	dry := d.load("counts", file, dryRun)
	d.expect("SELECT * FROM counts", "1,'NA',5,'young' 2,'DM',6,'young'")
	if done := d.load("counts", file, o); done.Counts != (Counts{Rows: 2, Added: 1, Changed: 1, Deleted: 1}) || dry.Counts != done.Counts {
		t.Errorf("counted %+v, and %+v in a dry run", done.Counts, dry.Counts)
	}
	d.expect("SELECT * FROM counts", "0,'NA',1,'adult' 2,'DM',6,'adult'")

	d = newDB(t, counts)
	d.load("counts", d.write("f.csv", "id,species,n\n2,DM,7\n"), ImportOptions{Mode: Update, Removed: DeleteRemoved})
	d.expect("SELECT * FROM counts", "2,'DM',7,'young'")
}

func TestAFileWithoutKeysIsKnownAfterACorrectionAndWhenItHasGrown(t *testing.T) {
	d := newDB(t, "CREATE TABLE log (bird TEXT, n INTEGER)")
	d.load("log", d.write("day.csv", lines("bird,n|heron,3|coot,120|rail,1")), ImportOptions{})
	d.commit()
	d.colleague("UPDATE log SET n = 12 WHERE n = 120")
	d.ask("log", d.write("copy.csv", lines("bird,n|heron,3|coot,120|rail,1|teal,2")), ImportOptions{}, AskRepeat, "heron")
	d.load("log", d.write("day.csv", lines("bird,n|heron,3|coot,9|rail,2")), ImportOptions{})
	d.expect("SELECT count(*) FROM log", "6")
}

func TestMadeUpKeys(t *testing.T) {
	d := newDB(t, counts+"CREATE TABLE visits (id UUID PRIMARY KEY DEFAULT (uuid()), note TEXT); CREATE TABLE log (note TEXT)")
	d.load("counts", d.write("c.csv", "id,species,n\n,NA,9\n7,NA,7\n,NA,8\n"), ImportOptions{})
	d.expect("SELECT length(id), n FROM counts WHERE id > 2", "1,7 15,9 15,8")
	d.write("v.csv", "note\nsame\nsame\nfirst\n")
	for _, name := range []string{"visits", "log"} {
		d.load(name, "v.csv", ImportOptions{})
		d.answer(name, "v.csv", ImportOptions{}, AskRepeat, "separate")
		d.expect("SELECT count(*) FROM "+name, "6")
		if done := d.load(name, "v.csv", replace); done.Counts != (Counts{Rows: 3, Deleted: 3}) {
			t.Errorf("%s: %+v", name, done.Counts)
		}
	}
	d.expect("SELECT * FROM log", "'same' 'same' 'first'")
	d.refuse("log", "v.csv", update, "no key", "--replace")
	d.refuse("new", d.write("n.csv", "id,x\n1,a\n,b\n"), ImportOptions{Key: []string{"id"}}, "line 3, column id")
}

// Constraints are checked one by one after a small change, and by a scan after a large one.
func TestBadRowsAreRefusedByLine(t *testing.T) {
	for _, padding := range []int{0, 1000} {
		d := newDB(t, counts+fmt.Sprintf(`CREATE TABLE pad AS WITH RECURSIVE s(i) AS (SELECT 100 UNION ALL SELECT i+1 FROM s WHERE i < 100+%d) SELECT i FROM s;
			INSERT INTO species SELECT i, i FROM pad; INSERT INTO counts SELECT i, i, 1, '' FROM pad`, padding))
		for _, c := range []struct {
			table, file string
			mode        Mode
			words       []string
		}{
			{"counts", "id,species\n3,NA\n4,\"x\ny\"\n5,NA\n", Insert, []string{"line 3", "FOREIGN KEY", "species = 'x\ny'"}},
			{"counts", "id,species\n3,NA\n\n4,\n", Insert, []string{"line 4", "NOT NULL", "species"}},
			{"counts", "id,n\n2,1\n1,-1\n", Update, []string{"line 3", "CHECK", "n >= 0"}},
			{"counts", "id,species,n\n3,\"N\r\nA\",1\r\n4,NA,many\n", Insert, []string{"line 4, column n", "'many'"}},
			{"counts", "id,species,n\n3,NA,NA\n", Insert, []string{"line 2, column n", "--null 'NA'"}},
			{"counts", "id,species\n1.23457E+14,NA\n", Insert, []string{"line 2, column id", "dropped"}},
			{"counts", "id,species\n9,NA\n8,NA\n9,NA\n8,NA\n9,NA\n", Update, []string{"lines 2 and 4", "id = 9"}},
			{"counts", "id,species\n9,NA\n2,NA\n1,NA\n", Insert, []string{"line 3", "id = 2", "--update"}},
			{"counts", "id,species\n3,NA,1\n", Insert, []string{"line 2 has 3 fields"}},
			{"counts", "id,species,n\n3,NA,1\n4,N", Insert, []string{"line 3 has 2 fields"}},
			{"counts", "id,species\n3,\"NA\n4,NA\n", Insert, []string{"line 2", "never closes"}},
			{"counts", "id,species,colour\n3,NA,red\n", Insert, []string{`no column "colour"`, "--ignore"}},
			{"counts", "id,species,\n3,NA,red\n", Insert, []string{"line 2", "column 3", "--ignore 3"}},
			{"counts", "id,species,ID\n3,NA,3\n", Insert, []string{"both name"}},
			{"counts", "species,n\nNA,3\n", Update, []string{"no column id"}},
			{"counts", "", Replace, []string{"empty"}},
			{"species", "code,name\nA,a\nB,a\n", Insert, []string{"lines 2 and 3", "UNIQUE"}},
			{"species", "code,name\nA,woodrat\n", Insert, []string{"line 2", "UNIQUE", "'NA'"}},
			{"species", "code,name\nNA,woodrat\n", Replace, []string{"FOREIGN KEY", "in counts"}},
			{"species", "code,name\nA,a\nB,caf\xe9\n", Insert, []string{"line 3", "--encoding"}},
		} {
			d.refuse(c.table, d.write("f.csv", c.file), ImportOptions{Mode: c.mode}, c.words...)
		}
	}
}

func TestForeignKeysOfEveryShape(t *testing.T) {
	d := newDB(t, `CREATE TABLE p (a TEXT COLLATE NOCASE, b INTEGER, PRIMARY KEY (a, b)); INSERT INTO p VALUES ('x', 1);
		CREATE TABLE exact (id INTEGER PRIMARY KEY, b INTEGER, a TEXT, FOREIGN KEY (a, b) REFERENCES p); CREATE INDEX turned ON exact (b, a);
		CREATE TABLE folded (id INTEGER PRIMARY KEY, b INTEGER, a TEXT COLLATE NOCASE, FOREIGN KEY (a, b) REFERENCES p);
		CREATE TABLE taxa (id INTEGER PRIMARY KEY, parent INTEGER REFERENCES taxa)`)
	for _, name := range []string{"exact", "folded"} {
		d.refuse(name, d.write("f.csv", "id,a,b\n1,x,1\n2,,9\n3,x,2\n"), ImportOptions{}, "line 4", "('x', 2)")
		d.load(name, d.write("f.csv", "id,a,b\n1,X,1\n2,,9\n3,y,\n"), ImportOptions{})
	}
	d.load("taxa", d.write("f.csv", "id,parent\n1,2\n2,\n"), ImportOptions{})
	d.refuse("taxa", d.write("f.csv", "id,parent\n1,2\n"), replace, "line 2", "parent = 2")
}

func TestALargeFileInAnyOrder(t *testing.T) {
	d := newDB(t, counts)
	lines := make([]string, 60_000)
	for i := range lines {
		lines[i] = fmt.Sprintf("%d,DM,%d,\"a \"\"long\"\",\nnote\"\n", i, i%7)
	}
	d.load("counts", d.write("f.csv", "id,species,n,stage\n"+strings.Join(lines, "")), replace)
	want := d.hash("counts")
	must.Get(ExportFile(t.Context(), d.repo, "counts", d.path("out.csv"), ExportOptions{Plain: true}))
	if d.read("out.csv") != d.read("f.csv") {
		t.Fatal("the export differs from what was imported")
	}
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
	d.load("other", d.write("f.csv", "id,species,n,stage\n"+strings.Join(lines, "")), ImportOptions{Key: []string{"id"}})
	if d.hash("other") != want {
		t.Fatal("another order gave another hash")
	}
	lines[30_000] = "a,DM,1,\n"
	lines[59_000] = "b,DM,1,\n"
	d.refuse("counts", d.write("f.csv", "id,species,n,stage\n"+strings.Join(lines, "")), update, "line 60002, column id", "'a'")
}

func TestAStoppedImportChangesNothing(t *testing.T) {
	d := newDB(t, counts)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := Import(ctx, d.repo, "counts", strings.NewReader("id,species\n3,NA\n"), ImportOptions{}); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	no := errors.New("no")
	o := ImportOptions{Preview: func(_ *Imported, _, _ table.Snapshot) error { return no }}
	if _, err := Import(t.Context(), d.repo, "counts", strings.NewReader("id,species\n3,NA\n"), o); !errors.Is(err, no) {
		t.Fatal(err)
	}
	d.expect("SELECT count(*) FROM counts", "2")
}

func TestOptionsThatCantApply(t *testing.T) {
	d := newDB(t, counts)
	d.write("f.csv", "id,species\n3,NA\n")
	for word, o := range map[string]ImportOptions{
		"its key is id": {Key: []string{"species"}},
		"ALTER TABLE":   {Types: map[string]string{"id": "TEXT"}},
		"--ignore":      {Ignore: []string{"3"}},
		"--decimal":     {Decimal: "dot"},
		"--dates":       {Dates: "dm"},
		"not a format":  {Format: "xls"},
	} {
		d.refuse("counts", "f.csv", o, word)
	}
	d.load("counts", "f.csv", ImportOptions{Key: []string{"ID"}, Types: map[string]string{"id": "BIGINT"}})
}

func TestARowOfTotalsIsNotCountedTwice(t *testing.T) {
	d := newDB(t, "")
	file := d.write("counts.csv", "species,n,mass\nmayfly,12,0.1\nsnail,4,0.2\nTotal,,0.3\n")
	d.refuse("counts", file, ImportOptions{}, "line 4 is a row of totals", "--skip 4")
	d.load("counts", file, ImportOptions{Skip: []int64{4}})
	keep := ImportOptions{}
	keep.Verbatim = true
	d.load("kept", file, keep)
	d.load("named", d.write("firms.csv", "firm,n\nShell,12\nTotal,4\nBP,3\n"), ImportOptions{})
	d.expect("SELECT (SELECT count(*) FROM counts), (SELECT count(*) FROM kept), count(*) FROM named", "2,3,3")
}
