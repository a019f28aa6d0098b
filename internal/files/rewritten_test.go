package files

import (
	"fmt"
	"strings"
	"testing"

	"tabletrail/internal/files/grid"
)

const tenRows = "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER, note TEXT); INSERT INTO t SELECT value, iif(value <= %d, value, NULL), 'a' FROM generate_series(1, 10)"

// shifted returns the lines of that table, with 100 added to the first few numbers.
func shifted(filled, edits int) string {
	text := "id,n,note\n"
	for id := 1; id <= 10; id++ {
		n := ""
		if id <= edits {
			n = fmt.Sprint(100 + id)
		} else if id <= filled {
			n = fmt.Sprint(id)
		}
		text += fmt.Sprintf("%d,%s,a\n", id, n)
	}
	return text
}

func TestAColumnIsAskedAboutIfMostOfItAndMoreThanThreeCellsDiffer(t *testing.T) {
	for _, c := range []struct {
		filled, edits int
		isAsked       bool
	}{{10, 5, false}, {10, 6, true}, {3, 3, false}, {4, 4, true}, {7, 4, true}, {8, 4, false}, {0, 10, false}, {3, 10, false}} {
		d := exported(t, fmt.Sprintf(tenRows, c.filled))
		d.rewrite("t.csv", shifted(c.filled, c.edits))
		if c.isAsked {
			d.answer("t", "t.csv", update, AskRespelled, "those edits")
		} else {
			d.load("t", "t.csv", update)
		}
		d.expect("SELECT count(*) FROM t WHERE n = 100 + id", fmt.Sprint(c.edits))
	}
}

func TestARewrittenColumnCanBeLeftAsItWas(t *testing.T) {
	for _, o := range []ImportOptions{update, replace} {
		d := exported(t, fmt.Sprintf(tenRows, 9))
		d.rewrite("t.csv", strings.Replace(shifted(9, 10), "101,a", "101,b", 1)+"11,7,c\n")
		d.load("t", "t.csv", d.choose(d.ask("t", "t.csv", o, AskRespelled, "whole column n", "has 101 for 1"), o, "A program did"))
		d.expect("SELECT n, note FROM t", "1,'b' 2,'a' 3,'a' 4,'a' 5,'a' 6,'a' 7,'a' 8,'a' 9,'a' NULL,'a' 7,'c'")
	}
}

func TestAFilteredExportIsJudgedByItsOwnRowsAndAListByTheTables(t *testing.T) {
	d := exported(t, fmt.Sprintf(tenRows, 10))
	const four = "id,n|1,101|2,102|3,103|4,104"
	d.ask("t", d.rewrite("t.csv", lines(four)), update, AskRespelled, "whole column n")
	d.ask("t", d.write("plain.csv", shifted(10, 10)), update, AskRespelled, "whole column n")
	d.load("t", d.write("list.csv", lines(four)), update)
	d.expect("SELECT sum(n) FROM t", "455")
}

func TestAListMayChangeAllOfATableThatWasNeverExported(t *testing.T) {
	d := newDB(t, fmt.Sprintf(tenRows, 10))
	d.commit()
	d.share()
	d.load("t", d.write("list.csv", shifted(10, 10)), ImportOptions{Mode: Update, Base: BaseNow})
	d.expect("SELECT sum(n) FROM t", "1055")
}

// spoil saves an export's rows in a format, after some SQL has changed them.
func (d *db) spoil(format Format, sql string) string {
	other := newDB(d.TB, "CREATE TABLE x (id INTEGER, note TEXT, trail_row TEXT)")
	other.load("x", d.path("t.csv"), ImportOptions{Hints: grid.Hints{Verbatim: true}})
	other.sql(sql)
	name := d.path("back." + string(format))
	_, err := ExportFile(d.Context(), other.repo, "x", name, ExportOptions{Plain: true})
	d.ok(err)
	return name
}

func TestACutTextOrAnErrorIsAskedAboutInEveryFormat(t *testing.T) {
	note := strings.Repeat("The bank has slipped. ", 5)
	for _, format := range append(formats, GeoPackage) {
		for spoiled, words := range map[string]string{"substr(note, 1, 50)": "cut short", "'#N/A'": "spreadsheet's error"} {
			d := exported(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO t VALUES (1, '"+note+"'), (2, 'dry pool'), (3, '#REF!')")
			back := d.spoil(format, "UPDATE x SET note = "+spoiled+" WHERE id = 1; UPDATE x SET note = 'dry' WHERE id = 2")
			d.refuse("t", back, update, words)
			d.load("t", back, updateKeeping)
			d.expect("SELECT note FROM t", "'"+note+"' 'dry' '#REF!'")
		}
	}
}

func TestALimitThatFallsBetweenWordsIsAskedAbout(t *testing.T) {
	for _, second := range [][2]string{{"Esox lucius", "Esox luciu"}, {"Perca fluviatilis", "Perca fluv"}} {
		d := exported(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO t VALUES (1, 'Brown moth larva'), (2, '"+second[0]+"'), (3, 'eel')")
		d.ask("t", d.rewrite("t.csv", lines("id,name|1,Brown moth|2,"+second[1]+"|3,eel")), updateKeeping, AskRespelled, "'Brown moth' for", "cut short")
	}
}

func TestAnErrorInANewRowIsRefused(t *testing.T) {
	d := exported(t, plain)
	d.refuse("t", d.write("t.csv", d.read("t.csv")+"4,1,#WERT!,\n"), updateKeeping, "line 5", "#WERT!")
	d.refuse("names", d.write("names.csv", lines("id,name|1,eel|2,#N/A")), ImportOptions{}, "line 3", `--null "#N/A"`, "--verbatim")
	d.load("names", "names.csv", ImportOptions{Null: []string{"#N/A"}})
	d.load("texts", "names.csv", ImportOptions{Hints: grid.Hints{Verbatim: true}})
	d.expect("SELECT name FROM names UNION ALL SELECT name FROM texts", "'eel' NULL 'eel' '#N/A'")
}

func TestAWholeExportIsAskedAboutToo(t *testing.T) {
	for sql, column := range map[string]string{
		"UPDATE t SET n = n + 100":                    "n",
		"UPDATE t SET note = '#VALUE!' WHERE id = 1":  "note",
		"UPDATE t SET note = 'Oncorhyn' WHERE id = 2": "note",
	} {
		w := exportedWhole(t, fmt.Sprintf(tenRows, 10)+"; UPDATE t SET note = 'Oncorhynchus'", "all.sqlite")
		w.inFile(sql)
		o := w.choose(w.ask("t", w.name, update, AskRespelled, "column "+column), update, "those edits")
		w.load("t", w.name, o)
		w.expect("SELECT group_concat(n || note) FROM t", "'"+w.inFile("SELECT group_concat(n || note) FROM t")+"'")
	}
}

func TestALastLineThatSeemsCutIsAskedAbout(t *testing.T) {
	d := exported(t, plain)
	whole := strings.TrimRight(d.read("t.csv"), "\r\n")
	d.load("t", d.write("t.csv", strings.Replace(whole, "5,a", "6,a", 1)), update)
	d.commit()
	d.export("t", "t.csv")
	d.answer("t", d.write("t.csv", d.read("t.csv")+"4,1,we"), update, AskRespelled, "is whole")
	d.load("t", d.write("list.csv", "id,n,note\n5,1,dry"), ImportOptions{})
	d.expect(sheetRows, "1,6,'a' 2,5,'b' 3,5,'c' 4,1,'we' 5,1,'dry'")
}

func TestNoCutOfAnExportChangesAValue(t *testing.T) {
	d := exported(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, note TEXT, n INTEGER); INSERT INTO t SELECT value, 'a, b', 1000 + value FROM generate_series(1, 40)")
	whole, before := d.read("t.csv"), d.hash("t")
	for size := len(whole) - 120; size < len(whole); size++ {
		_, _ = ImportFile(t.Context(), d.repo, "t", d.path(d.write("cut.csv", whole[:size])), update) // it may be refused
		if d.hash("t") != before {
			t.Fatalf("a copy that ends in %q has changed the table", whole[size-40:size])
		}
	}
}

func TestADownloadIsAskedAboutOnceItLacksItsLineEnd(t *testing.T) {
	d := newDB(t, "SELECT 1")
	d.download("KEY,goats a,12", fromServer)
	d.answer("", d.write("cut.csv", "KEY,goats\na,12\nb,3"), fromServer, AskRespelled, "is whole")
	d.commit()
	d.load("", d.write("next.csv", "KEY,goats\na,12\nb,3\nc,45"), fromServer)
	d.expect("SELECT goats FROM people", "12 3 45")
}

func TestValuesThatHaveMovedBetweenRowsAreAskedAbout(t *testing.T) {
	for name, c := range map[string]struct {
		column, was, is string
		isAsked         bool
	}{
		"mostly zeros, sorted":    {"n", "iif(id % 10 = 1, id, 0)", "iif(id > 36, (id - 37) * 10 + 1, 0)", true},
		"sorted, and then edited": {"n", "iif(id % 10 = 1, id, 0)", "iif(id > 36, (id - 37) * 10 + 1, id = 2)", true},
		"two values, sorted":      {"n", "id % 2", "id > 20", true},
		"shifted up":              {"n", "id * 7", "iif(id < 33, id, nullif(id, 40) + 1) * 7", true},
		"the key, sorted":         {"id", "id * 7", "41 - id", true},
		"the key, renumbered":     {"id", "id * 7", "100 + id", true},
		"two values, corrected":   {"n", "id % 2", "(id + (id <= 4)) % 2", false},
		"zeros, counted again":    {"n", "iif(id % 10 = 1, id, 0)", "iif(id % 10 < 3, id + 50, 0)", false},
		"two cells, swapped":      {"n", "id * 7", "iif(id < 3, 3 - id, id) * 7", false},
	} {
		t.Run(name, func(t *testing.T) {
			d := exported(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO t SELECT id, "+c.was+" FROM (SELECT value AS id FROM generate_series(1, 40))")
			other := newDB(t, "CREATE TABLE x (id INTEGER, n INTEGER, trail_row TEXT)")
			other.load("x", d.path("t.csv"), ImportOptions{Hints: grid.Hints{Verbatim: true}})
			other.sql("UPDATE x SET " + c.column + " = " + c.is)
			_, err := ExportFile(t.Context(), other.repo, "x", d.path("back.csv"), ExportOptions{Plain: true})
			d.ok(err)
			o := update
			if c.isAsked {
				o = d.choose(d.ask("t", "back.csv", update, AskRespelled, "whole column "+c.column), update, "those edits")
			}
			d.load("t", "back.csv", o)
			d.expect("SELECT id, n FROM t", other.sql("SELECT id, n FROM x ORDER BY id"))
		})
	}
}

func TestRewrittenColumnsAreAskedAboutWithoutKeysOrLabels(t *testing.T) {
	const keyless = "CREATE TABLE t (id INTEGER, n INTEGER, note TEXT); INSERT INTO t SELECT value, value, 'a' FROM generate_series(1, 10)"
	for edits, isAsked := range map[int]bool{5: false, 6: true, 10: true} {
		for _, note := range []string{"a", "b"} {
			d := exported(t, keyless)
			d.write("t.csv", strings.Replace(shifted(10, edits), ",a", ","+note, edits))
			o := replace
			if isAsked {
				o = d.choose(d.ask("t", "t.csv", o, AskRespelled, "replaces most of its rows"), o, "are meant")
			}
			d.load("t", "t.csv", o)
			d.expect("SELECT count(*), sum(n), max(note) FROM t", fmt.Sprint("10,", 55+100*edits, ",'", note, "'"))
		}
	}
	d := exported(t, keyless)
	d.load("t", d.write("t.csv", shifted(10, 10)), ImportOptions{Mode: Replace, Respelled: "edited:n"})
	d.expect("SELECT count(*), sum(n) FROM t", "10,1055")
}

func TestARewrittenKeyIsAskedAboutWithoutLabels(t *testing.T) {
	const sites = "CREATE TABLE t (id TEXT PRIMARY KEY, n INTEGER); INSERT INTO t SELECT 'S-' || value, %s FROM generate_series(1, 6)"
	const rewritten = "id,n|s_1,7|s_2,14|s_3,21|s_4,28|s_5,35|s_6,40"
	for _, c := range []struct {
		n, file, rows string
		o             ImportOptions
		isAsked       bool
	}{
		{"value * 7", rewritten, "12,292", update, true},
		{"value * 7", rewritten, "6,145", replace, true},
		{"value * 7", "id,n|S-7,1|S-8,2|S-9,3|S-10,4|S-11,7|S-12,14", "12,178", update, false},
		{"value % 2", "id,n|S-7,1|S-8,0|S-9,1|S-10,0|S-11,1|S-12,0", "12,6", update, false},
		{"value * 7", "id,n|S-1,7|S-2,14|S-3,21|s_4,28|s_5,35|s_6,42", "6,147", replace, false},
	} {
		d := exported(t, fmt.Sprintf(sites, c.n))
		name, o := d.write("back.csv", lines(c.file)), c.o
		if c.isAsked {
			o = d.choose(d.ask("t", name, o, AskRespelled, "may have been rewritten"), o, "are meant")
		}
		d.load("t", name, o)
		d.expect("SELECT count(*), sum(n) FROM t", c.rows)
	}
}

func TestRewrittenKeysAreAskedAboutInTheExportsOwnFile(t *testing.T) {
	const sites = "CREATE TABLE t (id TEXT PRIMARY KEY, n INTEGER); INSERT INTO t SELECT 'S-' || value, value FROM generate_series(1, 10)"
	const kept = "id,n|S-1,1|S-2,2|S-3,3|S-4,4|S-5,5|"
	for _, c := range []struct {
		file, rows string
		isAsked    bool
	}{
		{"id,n|s_1,1|s_2,2|s_3,3|s_4,4", "14,65", true},
		{"id,n|s_1,10|s_2,20|s_3,30|s_4,40|s_5,50|s_6,60", "16,265", true},
		{kept + "S-11,1|S-12,1|S-13,1|S-14,1", "14,59", false},
	} {
		d := exported(t, sites)
		name, o := d.write("t.csv", lines(c.file)), update
		if c.isAsked {
			o = d.choose(d.ask("t", name, o, AskRespelled, "may have been rewritten"), o, "are meant")
		}
		d.load("t", name, o)
		d.expect("SELECT count(*), sum(n) FROM t", c.rows)
	}
}
