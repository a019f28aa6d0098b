package files

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/xuri/excelize/v2"

	"tabletrail/internal/files/grid"
)

func hinted(hints grid.Hints) ImportOptions { return ImportOptions{Hints: hints} }

// tabs returns a file whose lines are divided by bars here, and its fields by spaces.
func tabs(text string) string { return lines(strings.ReplaceAll(text, " ", "\t")) }

func TestStrayQuotesSwallowNoRows(t *testing.T) {
	d := newDB(t, "")
	for _, text := range []string{
		lines(`id,by,n|1,Ana,3|2,",4|3,",5|4,Ben,6`),
		lines(`id;by|1;Ana|2;"|3;"|4;Ben`),
		lines(`by,n|Ana,3|",4|",5|Ben,6`),
		lines(`site,gear|ford,"net|mill,trap|weir,pipe 12"|pond,net`),
		lines(`by|Ana|"|"|Ben`),
		tabs(`id place n|1 "Old 3|2 ford 4|3 12" 5|4 weir 6`),
		tabs(`id place n|1 "Old 3|2 a""b 4|3 12" 5|4 weir 6`),
		strings.ReplaceAll(lines(`id,by,n|1,Ana,3|2,",4|3,",5|4,Ben,6`), "\n", "\r\n"),
	} {
		d.refuse("t", d.write("f.csv", text), ImportOptions{}, "may be rows", "--quotes none")
		d.load("t", "f.csv", hinted(grid.Hints{Quotes: grid.NoQuotes}))
		d.expect("SELECT count(*) FROM t; DROP TABLE t", "4")
		if done := d.load("t", "f.csv", hinted(grid.Hints{Quotes: grid.StandardQuotes})); done.Rows >= 4 {
			t.Errorf("%q has %d rows", text, done.Rows)
		}
		d.sql("DROP TABLE t")
	}
}

func TestQuotesAreReadAsTheirWriterMeantThem(t *testing.T) {
	d := newDB(t, "")
	for text, want := range map[string]string{
		tabs(`id x|1 "Old"mill|2 "ford"`):             `'"Old"mill' '"ford"'`,
		tabs(`id x|1 "Old|2 ford`):                    `'"Old' 'ford'`,
		tabs(`id x|1 "Old|2 "New|3 12"`):              `'"Old' '"New' '12"'`,
		tabs(`id x|1 12"|2 "ford"`):                   `'12"' '"ford"'`,
		tabs(`id x|1 "12"""|2 "ford"`):                `'12"' 'ford'`,
		tabs(`id x|1 "a|b"|2 ""`):                     "'a\nb' ''",
		tabs(`"id" "x"|1 "a"|2 12"`):                  `'a' '12"'`,
		lines(`x,n|"High St|London, UK",1`):           "'High St\nLondon, UK'",
		lines(`name,x|Ana,"High St|London, UK"`):      "'High St\nLondon, UK'",
		lines(`id,x|1,"seen|mayfly,snail"|2,5" pipe`): "'seen\nmayfly,snail' '5\" pipe'",
	} {
		d.load("t", d.write("f.txt", text), ImportOptions{})
		d.expect("SELECT x FROM t; DROP TABLE t", want)
	}
	d.load("late", d.write("f.tsv", "id\tx\n"+strings.Repeat("1\t"+strings.Repeat("ford", 250)+"\n", 5000)+"2\t\"Old\" mill\n"), ImportOptions{})
	d.expect("SELECT x FROM late WHERE id = 2", `'"Old" mill'`)
	d.refuse("t", d.write("f.tsv", tabs(`id x|1 "007"|2 12"`)), ImportOptions{}, "line 2", "line 3", "--quotes")
	d.refuse("t", d.write("f.csv", lines(`id,x|1,"Old" mill`)), ImportOptions{}, "line 2", "--quotes none")
}

func TestOneColumnsMarkMultipliesNoOther(t *testing.T) {
	d := newDB(t, "CREATE TABLE typed (lat REAL, mass REAL); CREATE TABLE whole (n INTEGER, mass REAL)")
	for text, want := range map[string]string{
		lines("lat;mass|52.123;1,5"):         "52.123,1.5",
		lines("lat;mass|52.123;1|52,5;2"):    "52.123,1.0 52.5,2.0",
		lines("lat;mass|52.123;1.234,5"):     "",
		lines("lat;mass|52.1234;1,5"):        "52.1234,1.5",
		tabs("lat mass|52,123 1.5"):          "52.123,1.5",
		lines("lat;mass|52,123;0.5|1,000;2"): "52.123,0.5 1.0,2.0",
	} {
		for _, table := range []string{"typed", "guessed"} {
			d.refuse(table, d.write("f.csv", text), ImportOptions{}, "line 2, column lat", "--decimal either")
			if want != "" {
				d.load(table, "f.csv", ImportOptions{Decimal: "either"})
				d.expect("SELECT 1.0 * lat, 1.0 * mass FROM "+table+"; DELETE FROM typed; DROP TABLE IF EXISTS guessed", want)
			}
		}
	}
	d.load("typed", d.write("f.csv", lines("lat;mass|1.234;1|1.234,5;2")), ImportOptions{})
	d.expect("SELECT lat FROM typed", "1234.0 1234.5")
	d.refuse("whole", d.write("f.csv", tabs("n mass|12.000 1")), ImportOptions{}, "12.000", "--decimal")
	d.load("whole", d.write("f.csv", tabs("n mass|12.000 1,5")), ImportOptions{})
	d.refuse("whole", d.write("f.csv", tabs("n mass|12.000 1.5")), ImportOptions{}, "12.000", "--decimal")
	d.load("whole", "f.csv", ImportOptions{Decimal: "point"})
	d.expect("SELECT n FROM whole", "12000 12")
}

func TestNoRowIsTakenForTheHeaderOrATitle(t *testing.T) {
	d := newDB(t, "CREATE TABLE known (site TEXT, gear TEXT); CREATE TABLE list (species TEXT)")
	for _, c := range []struct{ table, text, hint string }{
		{"new", "species|Ardea alba|Ardea cinerea Linnaeus, 1758|Fulica atra Linnaeus, 1758|Grus grus L., 1758", "--separator tab"},
		{"new", "species|Ardea cinerea L.,1758|Fulica atra L.,1758", "--separator tab"},
		{"new", "species||Ardea cinerea L., 1758|Fulica atra L., 1758", "--separator tab"},
		{"new", "name|Smith, Ana|Jones, Ben", "--separator tab"},
		{"new", "name|Smith; Ana|Jones; Ben", "--separator tab"},
		{"new", "ford,3|mill,5", "--header-line 1"},
		{"new", "ford,2024-01-31,3|mill,2024-02-01,5", "--header-line 1"},
		{"new", "ford,,|mill,net,5|weir,net,6", "--header-line 2"},
		{"new", "Birds||species|Ardea alba", "--header-line"},
		{"new", "site,n|ford,1|site,n|mill,2", "line 3 repeats the header"},
		{"known", "ford,net|mill,trap|site,gear|weir,net", "--header-line 3"},
		{"known", "site,gear|ford,net|site,gear|mill,net", "--skip 3"},
		{"new", "Counts,|site,gear|ford,net", "--header-line 2"},
		{"list", "Ardea alba|species|Turdus merula", "--header-line 2"},
		{"list", "species|Ardea alba|Ardea cinerea L., 1758", "--separator tab"},
	} {
		d.refuse(c.table, d.write("f.csv", lines(c.text)), ImportOptions{}, c.hint)
	}
	d.load("list", "f.csv", hinted(grid.Hints{Separator: '\t'}))
	d.expect("SELECT * FROM list", "'Ardea alba' 'Ardea cinerea L., 1758'")
}

func TestHeadersThatAreClear(t *testing.T) {
	d := newDB(t, "")
	for text, want := range map[string]string{
		"Counts|site,n|ford,3":            "site TEXT,n INTEGER",
		"Counts,|,|site,gear|ford,net":    "site TEXT,gear TEXT",
		"site,2023,2024|ford,3,4":         "site TEXT,2023 INTEGER,2024 INTEGER",
		"site,1,2,3|ford,3,4,5":           "site TEXT,1 INTEGER,2 INTEGER,3 INTEGER",
		"# From the lab|species|Ardea":    "species TEXT",
		"# From the lab|site,gear|ford,a": "site TEXT,gear TEXT",
	} {
		done := d.load("t", d.write("f.csv", lines(text)), ImportOptions{})
		if got := strings.Join(done.Columns, ","); got != want || done.Rows != 1 {
			t.Errorf("%s: %d rows of %s", text, done.Rows, got)
		}
		d.sql("DROP TABLE t")
	}
}

func TestTextThatCannotBeDecodedIsRefused(t *testing.T) {
	d := newDB(t, "")
	d.refuse("t", d.write("f.csv", "a\nR\xedo\n"), ImportOptions{}, "line 2", "--encoding")
	d.refuse("t", d.write("f.csv", "\ufeffa\nR\xedo\n"), ImportOptions{}, "line 2", "--encoding")
	d.refuse("t", d.write("f.csv", "a\nb\n\x81 \n"), hinted(grid.Hints{Encoding: "shift_jis"}), "line 3", "--encoding")
	d.refuse("t", d.write("f.csv", "\xff\xfe\x00\x00a\x00\x00\x00\n\x00\x00\x00"), ImportOptions{}, "--encoding") // UTF-32
}

func TestASheetsNumbersAreWhatItShows(t *testing.T) {
	d := newDB(t, "CREATE TABLE t (n INTEGER, d DECIMAL(5,2), code TEXT, r REAL)")
	sheet := func(numbers ...string) string {
		book := excelize.NewFile()
		defer book.Close()
		d.ok(book.SetSheetRow("Sheet1", "A1", &[]string{"n", "d", "code", "r"}))
		for i, number := range numbers {
			d.ok(book.SetCellDefault("Sheet1", string(rune('A'+i))+"2", number))
		}
		var data bytes.Buffer
		d.ok(book.Write(&data))
		return d.write("f.xlsx", data.String())
	}
	d.load("t", sheet("7.000000000000001", "0.30000000000000004", "7.000000000000001", "0.30000000000000004"), ImportOptions{})
	d.expect("SELECT * FROM t", "7,0.3,'7',0.30000000000000004")
	d.refuse("t", sheet("7.5"), ImportOptions{}, "column n")
	d.refuse("t", sheet("12345678901234600"), ImportOptions{}, "column n", "15 digits")
	d.refuse("t", sheet("1", "1", "1.23456789012346E+16"), ImportOptions{}, "column code", "15 digits")
	d.load("t", sheet("999999999999999", "1", "1", "1E+20"), ImportOptions{})
}

func TestUnitsAndRemarksBecomeNoRows(t *testing.T) {
	d := newDB(t, "")
	for text, line := range map[string]int64{
		"site,n|,-|ford,3|mill,5":              2,
		"site,n,mass|name,count,g|a,3,1|b,5,2": 2,
		"n,site|3,ford|5,mill|Source: lab,":    4,
	} {
		d.refuse("t", d.write("f.csv", lines(text)), ImportOptions{}, fmt.Sprint("--skip ", line))
		d.load("t", "f.csv", ImportOptions{Skip: []int64{line}})
		d.expect("SELECT sum(n), typeof(n) FROM t; DROP TABLE t", "8,'integer'")
	}
	for _, text := range []string{"site,n|ford,many|mill,3|weir,5", "n,m|NA,NA|1,5|7,2", "id,n,m|1,<1,<1|2,3,4|3,5,7"} {
		d.load("t", d.write("f.csv", lines(text)), ImportOptions{})
		d.expect("SELECT count(*) FROM t; DROP TABLE t", "3")
	}
}

func TestEmptyQuotesAreNoValueWhereEverythingIsQuoted(t *testing.T) {
	d := newDB(t, "")
	for text, want := range map[string]string{
		`"id","x"|"1",""|"2","a"`: "NULL 'a'",
		`"id","x"|"1",""|"2",`:    "'' NULL",
		`"id","x"|1,""|2,"a"`:     "'' 'a'",
		`"#id","x="|"1",""`:       "''",
	} {
		d.load("t", d.write("f.csv", lines(text)), ImportOptions{Ignore: []string{"1"}})
		d.expect("SELECT * FROM t; DROP TABLE t", want)
	}
}

// Whether or not its writer quotes fields, a file gives all of its rows or an error.
func TestNoQuotesChangeTheNumberOfRows(t *testing.T) {
	d := newDB(t, "")
	random := rand.New(rand.NewPCG(5, 6))
	plain := []string{"ford", "old mill", `"`, `"old`, `12"`, `"old" mill`, `""`, `"weir"`, ""}
	quoted := []string{"ford", `"a, b"`, `"12"""`, "\"a\nb\"", "\"a\tb\"", "\"a,b\nc,d\"", "\"a\n\"", ""}
	read := 0
	for i := range 600 {
		fields, separator := [][]string{plain, quoted}[i%2], []string{",", "\t", ";"}[i%3]
		row := []string{"id", "a", "b", "c"}[:2+random.IntN(3)]
		text := strings.Join(row, separator) + "\n"
		rows := 2 + random.IntN(4)
		for n := range rows {
			row[0] = fmt.Sprint(n)
			for at := 1; at < len(row); at++ {
				row[at] = fields[random.IntN(len(fields))*random.IntN(2)]
			}
			text += strings.Join(row, separator) + "\n"
		}
		done, err := Import(t.Context(), d.repo, "t", strings.NewReader(text), ImportOptions{DryRun: true})
		if err != nil {
			continue
		}
		read++
		if done.Rows != int64(rows) {
			t.Errorf("%q gave %d rows", text, done.Rows)
		}
	}
	if read < 400 {
		t.Errorf("only %d files were read", read)
	}
}
