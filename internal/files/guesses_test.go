package files

import (
	"fmt"
	"strings"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/repo"
)

// forgetFiles makes the database one that has only the commits, as on another laptop.
func (d *db) forgetFiles() {
	d.ok(d.repo.ChangeMetadata(func(n *repo.Metadata) error { n.Forget(origin.NoteName); return nil }))
}

func TestNAIsACodeOrNoValue(t *testing.T) {
	const catches = "CREATE TABLE t (id INTEGER PRIMARY KEY, species TEXT, grams INTEGER); INSERT INTO t VALUES "
	for _, c := range []struct{ rows, file, want string }{
		{"(1, NULL, 1), (2, NULL, 2), (3, 'DM', 3)", "1,NA,1|2,,2|3,NA,3", "'NA' NULL 'NA'"},
		{"(1, NULL, 1), (2, NULL, 2), (3, 'DM', 3)", "1,NA,1|2,NA,2|3,NA,3", ""},
		{"(1, NULL, 1), (2, NULL, 2), (3, 'DM', 3)", "1,NA,1|2,NA,2|3,DM,3", ""},
		{"(1, NULL, 1), (2, NULL, 2), (3, 'DM', 3)", `1,NA,1|2,NA,2|3,"DM",3`, "NULL NULL 'DM'"},
		{"(1, NULL, 1), (2, NULL, NULL), (3, 'DM', 3)", "1,NA,1|2,NA,NA|3,NA,3", "NULL NULL NULL"},
		{"(1, NULL, 1), (2, 'NA', 2)", "1,NA,1|2,NA,2", ""},
		{"(1, NULL, 1), (2, 'DM', NULL)", "1,NA,1|2,DM,", ""},
		{"(1, NULL, 1), (2, 'DM', 2)", "1,,NA|2,NA,2", ""},
		{"(1, NULL, NULL), (2, 'DM', 2)", "1,NA,NA|2,DM,", "NULL 'DM'"},
		{"(1, 'DM', 1), (2, 'NA', 2)", "1,NA,NA|2,NA,2", ""},
		{"(1, NULL, 1), (2, 'NA', 2)", "1,,NA|2,NA,2", "NULL 'NA'"},
		{"(1, 'DM', NULL), (2, 'NA', 2)", "1,NA,NA|2,NA,2", ""},
		{"(1, NULL, NULL), (2, 'NA', 2)", "1,NA,NA|2,NA,2", "NULL 'NA'"},
		{"(1, 'DM', NULL), (2, 'NA', 2)", `1,"NA",NA|2,NA,2`, "'NA' 'NA'"},
		{"(1, NULL, 1), (2, 'DM', 2)", "1,NA,1|2,DM,2", ""},
	} {
		d := exported(t, catches+c.rows)
		d.write("t.csv", lines("id,species,grams|"+c.file))
		if c.want == "" {
			d.refuse("t", "t.csv", update, "column species has NA", "--null NA", "--verbatim")
			d.load("t", "t.csv", ImportOptions{Mode: Update, Null: []string{"NA"}})
			d.expect("SELECT species FROM t WHERE id = 1", "NULL")
			continue
		}
		d.load("t", "t.csv", update)
		d.expect("SELECT species FROM t", c.want)
	}
}

func TestWhoEmptiedAWord(t *testing.T) {
	const trees = "CREATE TABLE t (id INTEGER PRIMARY KEY, damage TEXT); INSERT INTO t VALUES (1, 'None'), (2, 'None'), (3, 'None'), (4, 'n/a')"
	for file, want := range map[string]string{
		"1,None|2,|3,None|4,n/a":  "'None' NULL 'None' 'n/a'",
		"1,|2,|3,|4,":             "'None' 'None' 'None' 'n/a'",
		"1,None|2,None|3,None|4,": "",
		"1,None|2,|3,|4,n/a":      "",
	} {
		d := exported(t, trees)
		d.write("t.csv", lines("id,damage|"+file))
		if want == "" {
			d.ask("t", "t.csv", update, AskRespelled)
			continue
		}
		d.load("t", "t.csv", update)
		d.expect("SELECT damage FROM t", want)
	}
}

func TestRespelledDatesFindTheirRows(t *testing.T) {
	for _, c := range []struct{ table, file, want string }{
		{"(at TEXT, sp TEXT, n INTEGER); INSERT INTO t VALUES ('1-4', 'vole', 1), ('2-4', 'rat', 2)", "at,sp,n|01/04/27,vole,5|02/04/27,rat,6", "'1-4',5 '2-4',6"},
		{"(at TIMESTAMP PRIMARY KEY, n INTEGER); INSERT INTO t VALUES ('2026-05-04 09:00:17', 1), ('2026-05-04 09:01:17', 1)",
			"at,n|5/4/26 9:01,7|5/4/26 9:00,8", "'2026-05-04 09:00:17',8 '2026-05-04 09:01:17',7"},
		{"(at DATE PRIMARY KEY, n INTEGER); INSERT INTO t VALUES ('1955-06-21', 1), ('1956-06-21', 2)", "at,n|6/21/55,3|6/21/56,4", "'1955-06-21',3 '1956-06-21',4"},
		{"(at TEXT PRIMARY KEY, n INTEGER); INSERT INTO t VALUES ('20260501T100000', 1), ('20260501T110000', 2)",
			"at,n|2026-05-01T10:00:00Z,3|2026-05-01T11:00:00Z,4", "'20260501T100000',3 '20260501T110000',4"},
	} {
		d := exported(t, "CREATE TABLE t "+c.table)
		d.load("t", d.write("t.csv", lines(c.file)), ImportOptions{Mode: Replace, Dates: "mdy"})
		d.expect("SELECT at, n FROM t", c.want)
	}
}

func TestRowsThatARespellingMakesAlikeAreRefused(t *testing.T) {
	d := exported(t, "CREATE TABLE t (at TIMESTAMP, n INTEGER); INSERT INTO t VALUES ('2026-05-04 09:00:17', 1), ('2026-05-04 09:00:47', 1)")
	d.refuse("t", d.write("t.csv", lines("at,n|2026-05-04 09:00,1")), replace, "line 2", "another row like it")
	d = exported(t, "CREATE TABLE t (plot TEXT PRIMARY KEY, n INTEGER); INSERT INTO t VALUES ('1-4', 1)")
	d.refuse("t", d.write("t.csv", lines("plot,n|4-Jan,1|1-Apr,2")), replace, "4-Jan", "1-Apr")
}

func TestAColumnThatWasCutShortIsRefused(t *testing.T) {
	const rows = "; INSERT INTO t VALUES (1, 31.938182, -109.08288, '2026-05-04 09:30'), (2, 32.938596, -108.08311, '2026-05-05 10:30')"
	for _, key := range []string{"", " PRIMARY KEY"} {
		for file, column := range map[string]string{
			"1,31.94,-109.08,2026-05-04 09:30|2,32.94,-108.08,2026-05-05 10:30":             "lat",
			"1,3.19E+01,-109.08288,2026-05-04 09:30|2,3.29E+01,-108.08311,2026-05-05 10:30": "lat",
			"1,31.938182,-109.08288,2026-05-04|2,32.938596,-108.08311,2026-05-05":           "at",
		} {
			d := exported(t, "CREATE TABLE t (id INTEGER"+key+", lat REAL, lon REAL, at TIMESTAMP)"+rows)
			d.refuse("t", d.write("t.csv", lines("id,lat,lon,at|"+file)), replace, "--ignore "+column, "--verbatim")
		}
	}
	d := exported(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, x REAL, n INTEGER); INSERT INTO t VALUES (1, 1.26, 100000), (2, 2.34, 123456), (3, 3.45, 7)")
	d.refuse("t", d.write("t.csv", lines("id,x,n|1,1.26,1.00E+05|2,2.34,1.23E+05|3,3.45,7.00E+00")), update, "line 3", "digits")
	d.load("t", d.write("t.csv", lines("id,x,n|1,1.3,1.00E+05|2,2.3,123456|3,3.45,7")), update)
	d.expect("SELECT x, n FROM t", "1.3,100000 2.3,123456 3.45,7")
}

func TestEveryFormulaInATextIsGuarded(t *testing.T) {
	d := exported(t, `CREATE TABLE t (x TEXT);
		INSERT INTO t VALUES ('a;=1+1'), ('a;''=1+1'), ('a;''''=1'), ('''x'',''=y'''), ('a' || char(10) || '=1,-f(2)'), ('+ve'), (char(39) || '-ve'), ('a, -ve'), ('a;"=1"'), (' ;=1')`)
	for _, guarded := range []string{`"a;'=1+1"`, `"a;''=1+1"`, "\"a\n''=1,''-f(2)\"", `"'+ve"`, `"''-ve"`, `"a, -ve"`, `"a;''""=1"""`} {
		if !strings.Contains(d.read("t.csv"), guarded+"\n") {
			t.Errorf("%s is not in %s", guarded, d.read("t.csv"))
		}
	}
	d.load("copy", "t.csv", ImportOptions{})
	d.expect("SELECT x FROM copy", d.sql(sheetRows))
}

func TestQuotedSignsKeepTheirApostrophes(t *testing.T) {
	d := newDB(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, x TEXT)")
	d.load("t", d.write("t.csv", lines("id,x|1,'-ish' suffix|2,'+ve'|3,\"marked 'x','=y'\"|4,\"a;'=1\"")), ImportOptions{})
	d.expect("SELECT length(x) FROM t", "13 5 15 5")
}

func TestAColleaguesEditClashesWithARowThatWasPairedByGuess(t *testing.T) {
	const colonies = `CREATE TABLE t (plot INTEGER, stake INTEGER, sp TEXT, n INTEGER, flag INTEGER);
		INSERT INTO t VALUES (4, 21, 'a', 1, NULL), (4, 31, 'a', 1, NULL), (4, 41, 'a', 1, NULL), (5, 21, 'b', 2, NULL), (5, 31, 'b', 2, NULL), (6, 7, 'c', 3, NULL)`
	for _, c := range []struct {
		file, flagged string
		conflicts     int64
	}{
		{"4,11,a,1,|4,21,a,1,|4,31,a,1,|5,21,b,2,|5,31,b,2,|6,7,c,3,", "plot = 4 AND stake = 31", 1},
		{"4,31,a,1,|4,41,a,1,|4,51,a,1,|5,31,b,2,|5,41,b,2,|6,7,c,3,", "plot = 5 AND stake = 31", 1},
		{"9,9,z,9,|4,31,a,1,|4,41,a,1,|4,51,a,1,|5,31,b,2,|5,41,b,2,", "plot = 5 AND stake = 31", 1},
		{"4,41,a,1,|4,31,a,1,|4,61,a,1,|5,21,b,2,|5,31,b,2,|6,7,c,3,", "stake = 41", 1},
		{"4,21,a,1,|4,31,a,1,|4,41,a,1,|5,31,b,2,|6,7,c,3,|5,99,b,2,", "plot = 5 AND stake = 21", 1},
		{"4,121,a,1,|4,131,a,1,|4,141,a,1,|5,21,b,2,|5,31,b,2,|6,7,c,3,", "stake = 31", 1},
		{"4,21,a,1,|4,41,a,1,|5,21,b,2,|5,31,b,2,|6,8,c,4,", "plot = 6 OR stake = 41", 1},
		{"4,21,a,1,|4,41,a,1,|5,21,b,2,|5,31,b,2,|6,7,c,4,", "plot = 6 OR stake = 41", 1},
		{"4,21,a,1,|4,41,a,1,|5,21,b,2,|5,31,b,2,|6,7,c,4,", "stake = 41", 0},
		{"4,21,a,1,|4,35,a,1,|4,41,a,1,|4,51,a,1,|5,21,b,2,|5,31,b,2,|6,7,c,3,", "stake IN (21, 41)", 0},
		{"4,31,a,1,|4,21,a,1,|4,41,a,1,|5,21,b,2,|5,31,b,2,|6,7,c,3,", "stake = 31", 1},
		{"4,31,a,1,|4,21,a,1,|4,41,a,1,|5,21,b,2,|5,31,b,2,|6,7,c,3,", "stake = 41", 0},
		{"4,21,a,1,|4,31,a,1,|4,41,a,1,|5,21,b,2,|5,31,b,2,|6,7,c,,", "plot = 6", 1},
		{"6,7,c,3,|5,31,b,2,|5,21,b,2,|4,51,a,1,|4,41,a,1,|4,31,a,1,", "stake = 31", 1},
		{"4,410,a,1,|4,310,a,1,|4,210,a,1,|5,21,b,2,|5,31,b,2,|6,7,c,3,", "plot = 4 AND stake = 21", 1},
		{"6,7,c,3,|5,31,b,2,|5,21,b,2,|4,41,a,1,|4,31,a,1,|4,21,a,1,|7,7,d,7,", "stake = 31", 0},
	} {
		d := exported(t, colonies)
		d.colleague("UPDATE t SET flag = 8 WHERE " + c.flagged)
		d.write("t.csv", lines("plot,stake,sp,n,flag|"+c.file))
		if done := d.load("t", "t.csv", d.exportedBase(Replace)); done.Conflicts != c.conflicts {
			t.Errorf("%s left %d conflicts, and %s", c.file, done.Conflicts, d.sql(sheetRows))
		}
	}
}

func TestAShiftAmongVeryManyRowsClashes(t *testing.T) {
	const rows = 21_000
	text := func(step, n int) string {
		all := fmt.Appendf(nil, "stake,sp,n,flag\n%d,a,0,\n%d,a,0,\n", 1+step, 2+step)
		for i := range rows {
			all = fmt.Appendf(all, "%d,b,%d,\n", 100+i, n)
		}
		return string(all)
	}
	d := newDB(t, "CREATE TABLE t (stake INTEGER, sp TEXT, n INTEGER, flag INTEGER)")
	d.load("t", d.write("first.csv", text(0, 1)), ImportOptions{})
	d.commit()
	d.colleague("UPDATE t SET flag = 8 WHERE stake IN (2, 200)")
	if done := d.load("t", d.write("t.csv", text(1, 2)), d.exportedBase(Replace)); done.Conflicts != 2 {
		t.Errorf("%+v", done)
	}
}

func TestAFileThatTakesBackAnEditAsks(t *testing.T) {
	const start = "id,n,note|1,5,a|2,5,b|3,5,c"
	for _, saves := range [][2]string{
		{"id,n,note|1,9,a|2,5,b|3,5,c", "id,n,note|1,5,a|2,9,b|3,5,c"},
		{"id,n,note|1,5,a|3,5,c", "id,n,note|1,5,a|2,5,b"},
		{start + "|30,1,d", start + "|4,1,d"},
		{start + "|4,1,d", start},
	} {
		for _, isElsewhere := range []bool{false, true} {
			d := exported(t, plain)
			o := ImportOptions{Mode: Replace, Base: must.Get(d.repo.View()).Head.Hash.Short()}
			d.load("t", d.write("t.csv", lines(saves[0])), o)
			d.commit()
			d.write("v2.csv", lines(saves[1]))
			if isElsewhere {
				d.forgetFiles()
				d.answer("t", "v2.csv", o, AskRepeat, "separate")
				continue
			}
			d.answer("t", "v2.csv", o, AskRepeat, "later save")
			d.expect("SELECT 'id,n,note|' || group_concat(id || ',' || n || ',' || note, '|') FROM t", "'"+saves[1]+"'")
		}
	}
}

func TestAnotherExportsImportIsNoReasonToAsk(t *testing.T) {
	d := exported(t, plain)
	d.export("t", "ben.csv")
	d.load("t", d.save("t.csv", "t.csv", "1,5", "1,6"), update)
	d.commit()
	d.load("t", d.save("ben.csv", "ben.csv", "2,5", "2,7"), update)
	d.expect("SELECT n FROM t", "6 7 5")
}

func TestAnExportStaysWithItsTableAndColumns(t *testing.T) {
	d := exported(t, plain)
	d.export("t", "t.parquet")
	d.colleague("ALTER TABLE t RENAME TO old")
	d.colleague("CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER, note TEXT); INSERT INTO t VALUES (1, 1, 'new')")
	d.ask("t", "t.csv", update, AskBase, "renamed to old")
	d.ask("t", d.save("t.csv", "mailed.csv", ",b", ",x"), update, AskBase, "renamed to old")
	d.load("t", d.write("new.csv", lines("id,n,note|1,5,new")), ImportOptions{Mode: Update, DryRun: true})
	d.forgetFiles()
	d.ask("t", "t.parquet", update, AskBase, "renamed to old")

	d = exported(t, plain)
	d.colleague("ALTER TABLE t RENAME n TO adults; ALTER TABLE t ADD n INTEGER")
	d.refuse("t", d.write("t.csv", lines("id,n,note|4,1,d")), ImportOptions{}, "renamed to adults")

	d = exported(t, plain)
	d.colleague("ALTER TABLE t ALTER COLUMN n TYPE TEXT")
	d.load("t", d.save("t.csv", "t.csv", "1,5", "1,005"), update)
	d.expect("SELECT n FROM t", "'005' '5' '5'")
}
