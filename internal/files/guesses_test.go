package files

import (
	"strings"
	"testing"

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
		d.rewrite("t.csv", lines("id,species,grams|"+c.file))
		if c.want == "" {
			d.refuse("t", "t.csv", update, "column species has NA", "--null NA", "--verbatim")
			d.load("t", "t.csv", ImportOptions{Mode: Update, Null: []string{"NA"}, Respelled: KeepRespelled})
			d.expect("SELECT species FROM t WHERE id = 1", "NULL")
			continue
		}
		d.load("t", "t.csv", update)
		d.expect("SELECT species FROM t", c.want)
	}
}

func TestAnEmptiedWordIsAskedAbout(t *testing.T) {
	for choice, want := range map[string]string{"A program did": "'None' 'None' 'n/a'", "are edits": "'None' NULL NULL"} {
		d := exported(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, damage TEXT); INSERT INTO t VALUES (1, 'None'), (2, 'None'), (3, 'n/a')")
		d.answer("t", d.rewrite("t.csv", lines("id,damage|1,None|2,|3,")), update, AskRespelled, choice)
		d.expect("SELECT damage FROM t", want)
	}
}

func TestRespelledDatesFindTheirRows(t *testing.T) {
	for _, c := range []struct{ table, file, want string }{
		{"(at TEXT, sp TEXT, n INTEGER); INSERT INTO t VALUES ('1-4', 'vole', 1), ('2-4', 'rat', 2)", "at,sp,n|01/04/27,vole,5|02/04/27,rat,6", "'1-4',5 '2-4',6"},
		{"(at TIMESTAMP PRIMARY KEY, n INTEGER); INSERT INTO t VALUES ('2026-05-04 09:00:17', 1), ('2026-05-04 09:01:17', 1)",
			"at,n|5/4/26 9:00,8|5/4/26 9:01,7", "'2026-05-04 09:00:17',8 '2026-05-04 09:01:17',7"},
		{"(at DATE PRIMARY KEY, n INTEGER); INSERT INTO t VALUES ('1955-06-21', 1), ('1956-06-21', 2)", "at,n|6/21/55,3|6/21/56,4", "'1955-06-21',3 '1956-06-21',4"},
		{"(at TEXT PRIMARY KEY, n INTEGER); INSERT INTO t VALUES ('20260501T100000', 1), ('20260501T110000', 2)",
			"at,n|2026-05-01T10:00:00Z,3|2026-05-01T11:00:00Z,4", "'20260501T100000',3 '20260501T110000',4"},
	} {
		d := exported(t, "CREATE TABLE t "+c.table)
		d.load("t", d.rewrite("t.csv", lines(c.file)), ImportOptions{Mode: Replace, Dates: "mdy", Respelled: KeepRespelled})
		d.expect("SELECT at, n FROM t", c.want)
	}
}

func TestRowsThatARespellingMakesAlikeAreRefused(t *testing.T) {
	d := exported(t, "CREATE TABLE t (at TIMESTAMP, n INTEGER); INSERT INTO t VALUES ('2026-05-04 09:00:17', 1), ('2026-05-04 09:00:47', 1)")
	d.refuse("t", d.write("t.csv", lines("at,n|2026-05-04 09:00,1")), replace, "may stand for", "09:00:47")
	d = exported(t, "CREATE TABLE t (plot TEXT PRIMARY KEY, n INTEGER); INSERT INTO t VALUES ('1-4', 1)")
	d.refuse("t", d.write("t.csv", lines("plot,n|4-Jan,1|1-Apr,2")), replace, "may stand for (plot='1-4'")
}

func TestAColumnThatWasCutShortIsAskedAbout(t *testing.T) {
	shown := strings.NewReplacer("|", "' '", "3.19E+01", "31.9", "3.29E+01", "32.9")
	const rows = "; INSERT INTO t VALUES (1, 31.938182, -109.08288, '2026-05-04 09:30'), (2, 32.938596, -108.08311, '2026-05-05 10:30')"
	for _, key := range []string{"", " PRIMARY KEY"} {
		for file, column := range map[string]string{
			"1,31.94,-109.08,2026-05-04 09:30|2,32.94,-108.08,2026-05-05 10:30":             "lat",
			"1,3.19E+01,-109.08288,2026-05-04 09:30|2,3.29E+01,-108.08311,2026-05-05 10:30": "lat",
			"1,31.938182,-109.08288,2026-05-04|2,32.938596,-108.08311,2026-05-05":           "at",
		} {
			d := exported(t, "CREATE TABLE t (id INTEGER"+key+", lat REAL, lon REAL, at TIMESTAMP)"+rows)
			before := d.sql("SELECT * FROM t")
			choices := d.ask("t", d.rewrite("t.csv", lines("id,lat,lon,at|"+file)), replace, AskRespelled, "--ignore "+column)
			d.expect("SELECT * FROM t", before)
			d.load("t", "t.csv", d.choose(choices, replace, "as it stands"))
			d.expect("SELECT concat_ws(',', id, lat, lon, replace(substr(at, 1, 16), ' 00:00', '')) FROM t ORDER BY id", "'"+shown.Replace(file)+"'")
		}
	}
	d := exported(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, x REAL, n INTEGER); INSERT INTO t VALUES (1, 1.26, 100000), (2, 2.34, 123456), (3, 3.45, 7)")
	d.refuse("t", d.rewrite("t.csv", lines("id,x,n|1,1.26,1.00E+05|2,2.34,1.23E+05|3,3.45,7.00E+00")), update, "line 3", "digits")
	d.load("t", d.rewrite("t.csv", lines("id,x,n|1,1.3,1.00E+05|2,2.3,123456|3,3.45,7")), update)
	d.expect("SELECT x, n FROM t", "1.3,100000 2.3,123456 3.45,7")
}

func TestEveryFormulaInATextIsGuarded(t *testing.T) {
	d := exported(t, `CREATE TABLE t (x TEXT);
		INSERT INTO t VALUES ('a;=1+1'), ('a;''=1+1'), ('a;''''=1'), ('''x'',''=y'''), ('a' || char(10) || '=1,-f(2)'), ('+ve'), (char(39) || '-ve'), ('a, -ve'), ('a;"=1"'), (' ;=1')`)
	for _, guarded := range []string{`"a;'=1+1"`, `"a;''=1+1"`, "\"a\n''=1,''-f(2)\"", `"'+ve"`, `"''-ve"`, `"a, -ve"`, `"a;''""=1"""`} {
		if !strings.Contains(d.read("t.csv"), guarded+",v") {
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
			o, labels := replace, d.labels("t.csv")
			save := func(name, text string) string {
				rows := strings.Split(text, "|")
				for i, row := range rows {
					rows[i] += map[string]string{"id": ",trail_row", "1": "," + labels[0], "2": "," + labels[1], "3": "," + labels[2]}[strings.Split(row, ",")[0]]
				}
				return d.write(name, strings.Join(rows, "\n")+"\n")
			}
			d.load("t", save("t.csv", saves[0]), o)
			d.commit()
			save("v2.csv", saves[1])
			if isElsewhere {
				d.forgetFiles()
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
	d.ask("t", "t.csv", update, AskBase, "now called old")
	d.ask("t", d.save("t.csv", "mailed.csv", ",b", ",x"), update, AskBase, "now called old")
	d.load("t", d.write("new.csv", lines("id,n,note|1,5,new")), ImportOptions{Mode: Update, Base: BaseNow, DryRun: true})
	d.forgetFiles()
	d.ask("t", "t.parquet", update, AskBase, "now called old")

	d = exported(t, plain)
	d.colleague("ALTER TABLE t RENAME n TO adults; ALTER TABLE t ADD n INTEGER")
	d.load("t", d.save("t.csv", "t.csv", "3,5,c\n", "3,5,c\n4,1,d\n"), update)
	d.expect("SELECT adults, n FROM t WHERE id = 4", "1,NULL")

	d = exported(t, plain)
	d.colleague("ALTER TABLE t ALTER COLUMN n TYPE TEXT")
	d.load("t", d.save("t.csv", "t.csv", "1,5", "1,005"), update)
	d.expect("SELECT n FROM t", "'005' '5' '5'")
}
