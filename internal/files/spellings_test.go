package files

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"tabletrail/internal/base/must"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
	"tabletrail/internal/files/xlsx"
)

func TestFilesAsPeopleSaveThem(t *testing.T) {
	const (
		clean = "site_id,name,depth,seen_on\n1,Río,1234.5,2024-01-31\n2,b c,-0.25,2024-02-03\n"
		rows  = "1,'Río',1234.5,'2024-01-31' 2,'b c',-0.25,'2024-02-03'"
	)
	with := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(clean) }
	dates := func(a, b string) string { return with("2024-01-31", a, "2024-02-03", b) }
	d := newDB(t, "CREATE TABLE typed (site_id INTEGER PRIMARY KEY, name TEXT, depth REAL, seen_on DATE)")
	for name, c := range map[string]struct {
		text string
		o    ImportOptions
	}{
		"clean":         {text: clean},
		"bom":           {text: "\ufeff" + clean},
		"utf16":         {text: must.Get(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(with(",", "\t")))},
		"windows":       {with("í", "\xed"), ImportOptions{Hints: grid.Hints{Encoding: "windows-1252"}}},
		"crlf":          {text: with("\n", "\r\n")},
		"cr":            {text: with("\n", "\r")},
		"no last end":   {text: strings.TrimSpace(clean)},
		"semicolons":    {text: with(",", ";")},
		"sep line":      {text: "sep=;\n" + with(",", ";")},
		"decimal comma": {text: with(",", ";", "1234.5", "1.234,5", "-0.25", "\u22120,25")},
		"thin spaces":   {text: with(",", ";", "1234.5", "1\u202f234,5", ".", ",")},
		"title":         {text: "River survey,,,\n,,,\n" + clean},
		"comments":      {text: "# Exported: May 1, 2024\n# By: lab\n" + clean},
		"empty rows":    {text: with("\n2", "\n,,,\n  \n\n2") + ",,,\n"},
		"headings":      {text: with("site_id", " Site ID ", "seen_on", "SEEN.ON")},
		"padded":        {text: with(",", ", ")},
		"last column":   {text: with("\n", ",\n")},
		"all quoted":    {text: `"` + strings.TrimSuffix(with(",", `","`, "\n", "\"\n\""), `"`)},
		"row names":     {`"",` + with("\n1", "\n\"1\",1", "\n2", "\n\"2\",2"), ImportOptions{Ignore: []string{"1"}}},
		"units, totals": {with("\n1", "\n,,m,\n1") + "Total,,1234.25,\n", ImportOptions{Skip: []int64{2, 5}}},
		"day first":     {text: dates("31/01/2024", "03/02/2024")},
		"month first":   {text: dates("1/31/2024", "2/3/2024")},
		"dots":          {text: dates("31.01.2024", "3.2.2024")},
		"year first":    {text: dates("2024/01/31", "2024/2/3")},
		"month names":   {text: dates("31-Jan-2024", "Feb 3 2024")},
		"short years":   {dates("31/01/24", "03/02/24"), ImportOptions{Dates: "dmy"}},
	} {
		t.Run(name, func(t *testing.T) {
			d := &db{t, d.repo, d.dir}
			d.sql("DELETE FROM typed; DROP TABLE IF EXISTS guessed")
			for _, table := range []string{"typed", "guessed"} {
				d.load(table, d.write("f.csv", c.text), c.o)
				d.expect("SELECT * FROM "+table, rows)
			}
		})
	}
}

func TestAmbiguityIsRefusedAndAFlagSettlesIt(t *testing.T) {
	d := newDB(t, "CREATE TABLE typed (x REAL, day DATE)")
	for _, c := range []struct {
		text  string
		words []string
		o     ImportOptions
		rows  string
	}{
		{"x,day\n1,03/04/2026\n", []string{"line 2, column day", "03/04/2026", "--dates"}, ImportOptions{Dates: "mdy"}, "1.0,'2026-03-04'"},
		{"x;day\n1.234;\n", []string{"line 2, column x", "1.234", "--decimal"}, ImportOptions{Decimal: "comma"}, "1234.0,NULL"},
		{"x;day\n1,234;\n", []string{"1,234", "--decimal"}, ImportOptions{Decimal: "comma"}, "1.234,NULL"},
		{"x\tday\n1.234\t\n1,5\t\n", []string{"line 2", "line 3", "--decimal"}, ImportOptions{Decimal: "comma"}, "1234.0,NULL 1.5,NULL"},
	} {
		d.sql("DELETE FROM typed; DROP TABLE IF EXISTS guessed")
		for _, table := range []string{"typed", "guessed"} {
			d.refuse(table, d.write("f.csv", c.text), ImportOptions{}, c.words...)
			d.load(table, "f.csv", c.o)
			d.expect("SELECT 1.0 * x, day FROM "+table, c.rows)
		}
	}
	d.refuse("typed", d.write("f.csv", "x,day\n1,13/04/2026\n2,04/13/2026\n"), ImportOptions{}, "line 2", "line 3", "--dates")
	d.refuse("typed", "f.csv", ImportOptions{Dates: "dmy"}, "line 3, column day")
	d.refuse("typed", d.write("f.csv", "x,day\n1,13/04/26\n"), ImportOptions{}, "two digits", "--dates")
	d.refuse("typed", d.write("f.csv", "x,day\n1,45000\n"), ImportOptions{}, "count of days")
	d.refuse("typed", d.write("f.csv", "x;day\n1.5;\n2,5;\n"), ImportOptions{Decimal: "comma"}, "line 2, column x")
	d.refuse("new", d.write("f.csv", "a,b;c\n1,5;2\n"), ImportOptions{}, "--separator")
	d.refuse("new", d.write("f.csv", "1,2\n3,4\n"), ImportOptions{}, "--header-line")
	d.refuse("new", d.write("f.csv", "a\x00,\x00b\x00\n\x00"), ImportOptions{}, "--encoding")
}

func TestAGuessedTypeChangesNoValue(t *testing.T) {
	d := newDB(t, "")
	for fields, want := range map[string]string{
		"1|-2|0":                      "INTEGER 1 -2 0",
		"1|2.5|1e+05":                 "REAL 1.0 2.5 100000.0",
		"0.30000000000000004":         "REAL 0.30000000000000004",
		"9007199254740993":            "INTEGER 9007199254740993",
		"9007199254740993|0.5":        "TEXT '9007199254740993' '0.5'",
		"99999999999999999999":        "TEXT '99999999999999999999'",
		"0.1234567890123456789":       "TEXT '0.1234567890123456789'",
		"1e+999":                      "TEXT '1e+999'",
		"007|8":                       "TEXT '007' '8'",
		"+4412|1":                     "TEXT '+4412' '1'",
		"1E5":                         "TEXT '1E5'",
		"555 123":                     "TEXT '555 123'",
		"10.200.100.100":              "TEXT '10.200.100.100'",
		`"1,2"|3`:                     "TEXT '1,2' '3'",
		`"1"|2`:                       "TEXT '1' '2'",
		`""|2`:                        "TEXT '' '2'",
		"NA|1":                        "TEXT 'NA' '1'",
		"true|false":                  "TEXT 'true' 'false'",
		"2024-02-29":                  "DATE '2024-02-29'",
		"2023-02-29":                  "TEXT '2023-02-29'",
		"1.2.10|2001/2019":            "TEXT '1.2.10' '2001/2019'",
		"2024-03-01T10:00:00Z":        "TIMESTAMP '2024-03-01 10:00:00'",
		"31/01/2024 2:30 PM":          "TIMESTAMP '2024-01-31 14:30:00'",
		"2024-03-01T10:00:00+02:00":   "TEXT '2024-03-01T10:00:00+02:00'",
		"2024-03-01|2024-03-01 10:00": "TEXT '2024-03-01' '2024-03-01 10:00'",
	} {
		done := d.load("t", d.write("f.csv", "a,x\nw,"+strings.ReplaceAll(fields, "|", "\nw,")), ImportOptions{})
		if got := done.Columns[1][2:] + " " + d.sql("SELECT x FROM t; DROP TABLE t"); got != want {
			t.Errorf("%s: got %s, want %s", fields, got, want)
		}
	}
	d.load("t", d.write("f.csv", "\"code\",\"n\"\n\"NA\",NA\nNA,2\n"), ImportOptions{Null: []string{"NA"}, Types: map[string]string{"n": "decimal(4,1)"}})
	d.expect("SELECT * FROM t", "'NA',NULL NULL,2.0")
}

// A spreadsheet that expects months first turns 03/04 into 4 March, and leaves 13/04 as text.
func TestHalfConvertedDatesAreRefused(t *testing.T) {
	var book bytes.Buffer
	days := grid.Table{Name: "days", Names: []string{"day"}, Types: []value.Type{{Kind: value.KindDate}}, Rows: func(visit func([]value.Value) error) error {
		return errors.Join(visit([]value.Value{value.Text("2026-03-04")}), visit([]value.Value{value.Text("13/04/2026")}))
	}}
	d := newDB(t, "CREATE TABLE t (day DATE)")
	_, err := xlsx.Write(&book, days)
	d.ok(err)
	d.refuse("t", d.write("f.xlsx", book.String()), ImportOptions{}, "row 3", "row 2", "swapped", "--dates")
	d.load("t", "f.xlsx", ImportOptions{Dates: "dmy"})
	d.expect("SELECT * FROM t", "'2026-03-04' '2026-04-13'")
}
