package files

import (
	"fmt"
	"testing"
)

func TestARealThatIsRoundedInJSON(t *testing.T) {
	const water = "CREATE TABLE t (id INTEGER PRIMARY KEY, x REAL); INSERT INTO t VALUES (1, 51.123456), (2, %v)"
	const rounded = `{"id":1,"x":51.1235,"trail_row":%q}` + "\n" + `{"id":2,"x":%v,"trail_row":%q}`
	open := func(was, is float64) *db {
		d := newDB(t, fmt.Sprintf(water, was))
		d.commit()
		d.export("t", "t.jsonl")
		labels := d.labels("t.jsonl")
		d.write("t.jsonl", fmt.Sprintf(rounded, labels[0], is, labels[1]))
		return d
	}
	for _, second := range [][2]float64{{3.141592, 3.141592}, {3.141592, 3.1416}, {2.5, 2.5}} {
		was, is := second[0], second[1]
		for choice, want := range map[string]string{"A program did": fmt.Sprint("51.123456 ", was), "as it stands": fmt.Sprint("51.1235 ", is)} {
			d := open(was, is)
			d.load("t", "t.jsonl", d.choose(d.ask("t", "t.jsonl", update, AskRespelled, "51.1235"), update, choice))
			d.expect("SELECT x FROM t", want)
		}
	}
}

func TestANewCellThatMayBeRespelledIsRefused(t *testing.T) {
	const rows = "; INSERT INTO t VALUES ('007', 1, 12), ('008', 1, 30)"
	for _, key := range []string{"", ", PRIMARY KEY (plot, day)"} {
		d := exported(t, "CREATE TABLE t (plot TEXT, day INTEGER, n INTEGER"+key+")"+rows)
		d.refuse("t", d.rewrite("t.csv", lines("plot,day,n|7,1,12|8,1,30|7,2,5")), replaceKeeping, "line 4", "007")
		d.refuse("t", d.rewrite("t.csv", lines("plot,day,n|7,1,12|8,1,30|123,1,4|19,1,5")), replaceKeeping, "line 5", "019")
		d.load("t", d.rewrite("t.csv", lines("plot,day,n|7,1,13|8,1,30|007,2,5")), replaceKeeping)
		d.expect("SELECT sum(n) FROM t WHERE plot = '007'", "18")
	}
}

func TestTwoCodesDontBecomeOneNumber(t *testing.T) {
	d := newDB(t, plain)
	d.refuse("codes", d.write("codes.csv", lines("plot,n|2.1,1|2.2,1|2.10,1")), ImportOptions{}, "2.1 and 2.10", "plot=TEXT")
	d.load("sizes", d.write("sizes.csv", lines("a,b,c|2.1,2.10,2.1|2.05,2.20,3|2.10,2.3,2.10")), ImportOptions{})
	d.expect("SELECT DISTINCT typeof(a) || typeof(b) || typeof(c) FROM sizes", "'realrealreal'")
}

func TestAnOlderFileOverANewerExportKeepsAColleaguesRow(t *testing.T) {
	const samples = "id,day,site,who|1,7,weir,ana|2,7,ford,ana|"
	d := exported(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, day INTEGER, site TEXT, who TEXT); INSERT INTO t VALUES (1, 7, 'weir', 'ana'), (2, 7, 'ford', 'ana')")
	d.colleague("INSERT INTO t VALUES (3, 8, 'mill', 'ana')")
	d.export("t", "t.csv")
	d.ask("t", d.write("t.csv", lines(samples+"3,8,pool,ben")), update, AskBase, "'pool' for site")
	d.ask("t", d.write("t.csv", lines(samples+"3,8,pool,ana")), update, AskBase, "'pool' for site")
}

func TestTheNewestRowIsCorrectedOnceTheOlderExportIsBack(t *testing.T) {
	d := exported(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, day INTEGER, site TEXT, who TEXT); INSERT INTO t VALUES (1, 7, 'weir', 'ana')")
	d.share()
	d.load("t", d.save("t.csv", "t.csv", "weir", "ford"), update)
	d.commit()
	d.colleague("INSERT INTO t VALUES (3, 8, 'mill', 'ana')")
	d.export("t", "t.csv")
	d.load("t", d.save("t.csv", "t.csv", "mill", "pool"), update)
	d.expect("SELECT site FROM t", "'ford' 'pool'")
}

func TestACopyInWhichEveryRowWasEditedKeepsAColleaguesRow(t *testing.T) {
	const many = "; INSERT INTO t (id) SELECT value FROM generate_series(10, 30)"
	for _, c := range []struct{ why, since, file string }{
		{"a copy", "", "id,site,n|1,weir,5|2,ford,6|3,mill,9"},
		{"a copy of a table that has grown", many, "id,site,n|1,weir,5|2,ford,6|3,mill,9"},
		{"a copy that lacks a new column", "; ALTER TABLE t ADD COLUMN note TEXT", "id,site,n|1,weir,5|2,ford,6|3,mill,9"},
		{"a part of a copy", many, "id,site,n|1,weir,1|3,mill,9"},
		{"one correction", "", "id,site,n|3,mill,9"},
		{"a few corrections", "", "id,site,n|1,weir,5|3,mill,9"},
		{"a new column of results", "", "id,n|1,5|2,6|3,9"},
	} {
		t.Run(c.why, func(t *testing.T) {
			d := newDB(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, site TEXT, n COUNTER); INSERT INTO t VALUES (1, 'weir', 1), (2, 'ford', 2)")
			d.commit()
			d.share()
			d.colleague("INSERT INTO t VALUES (3, 'mill', 20)" + c.since)
			d.write("mailed.csv", lines(c.file))
			d.ask("t", "mailed.csv", update, AskBase, "9 for n")
			d.answer("t", "mailed.csv", update, AskBase, "overwrites")
			d.expect("SELECT n FROM t WHERE id = 3", "9")
		})
	}
}

func TestARefilledExportIsNoLaterSave(t *testing.T) {
	for _, today := range []string{",weir,0,ana|,mill,7,ana|,pool,8,ana", ",weir,0,ana|,ford,7,ana|,bank,8,ana"} {
		d := exported(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, site TEXT, n INTEGER, who TEXT)")
		d.load("t", d.write("t.csv", lines("id,site,n,who|,weir,0,ana|,ford,3,ana|,bank,4,ana")), ImportOptions{Mode: Update, Base: "HEAD"})
		d.commit()
		d.ask("t", d.write("t.csv", lines("id,site,n,who|"+today)), d.exportedBase(Update), AskRepeat)
	}
}

func TestALoneCodeThatBecomesANumberIsAskedAbout(t *testing.T) {
	for was, is := range map[string]string{"10L": "10", "12e": "12", "1,2": "12"} {
		d := exported(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, code TEXT); INSERT INTO t VALUES (1, '"+was+"'), (2, '007')")
		d.ask("t", d.write("t.csv", lines("id,code|1,"+is+"|2,007")), update, AskRespelled)
		d.answer("t", d.write("t.csv", lines("id,code|1,"+is+"|2,7")), update, AskRespelled, "A program did")
		d.expect("SELECT code FROM t", "'"+was+"' '007'")
	}
}

func TestSeveralCodesThatBecomeNumbersAreAskedAbout(t *testing.T) {
	for _, columns := range []string{"plot TEXT PRIMARY KEY, n INTEGER", "plot TEXT, n INTEGER PRIMARY KEY", "plot TEXT, n INTEGER"} {
		t.Run(columns, func(t *testing.T) {
			d := exported(t, "CREATE TABLE t ("+columns+"); INSERT INTO t VALUES ('12E', 1), ('13E', 2), ('14E', 3), ('gate', 4)")
			d.answer("t", d.rewrite("t.csv", lines("plot,n|12,1|13,2|14E,3|gate,4")), replace, AskRespelled, "are edits")
			d.expect("SELECT plot FROM t ORDER BY n", "'12' '13' '14E' 'gate'")
		})
	}
}

func TestAnOlderFileThatCameBackOnceKeepsAnUnlikeRow(t *testing.T) {
	d := exported(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, day INTEGER, site TEXT, who TEXT); INSERT INTO t VALUES (1, 7, 'weir', 'ana')")
	d.share()
	d.load("t", d.save("t.csv", "t.csv", "weir", "ford"), update)
	d.commit()
	d.colleague("INSERT INTO t VALUES (3, 8, 'mill', 'ana')")
	d.export("t", "t.csv")
	d.ask("t", d.write("t.csv", lines("id,day,site,who|1,7,ford,ana|3,8,pool,ben")), update, AskBase, "'pool' for site")
}

func TestVerbatimTakesAnEndWithoutAColonForAnOffset(t *testing.T) {
	d := newDB(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, taken TIMESTAMP)")
	var verbatim ImportOptions
	verbatim.Verbatim = true
	d.load("t", d.write("t.csv", lines("id,taken|1,2026-05-01 03:00-05|2,2026-05-01 04:00-0500")), verbatim)
	d.expect("SELECT taken FROM t", "'2026-05-01 08:00:00' '2026-05-01 09:00:00'")
}

func TestAnExportsOwnSpanIsNoEditAfterAChangeOfType(t *testing.T) {
	d := exported(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, began TEXT, site TEXT); INSERT INTO t VALUES (1, '2026-05-01 10:30-11:30', 'weir')")
	d.colleague("UPDATE t SET began = '2026-05-01 10:30'")
	d.colleague("ALTER TABLE t ALTER COLUMN began TYPE TIMESTAMP")
	d.load("t", d.save("t.csv", "t.csv", "weir", "ford"), update)
	d.expect("SELECT began FROM t WHERE site = 'ford'", "'2026-05-01 10:30:00'")
}
