package files

import (
	"fmt"
	"strings"
	"testing"

	"github.com/xuri/excelize/v2"

	"tabletrail/internal/files/grid"
)

// lines returns a file whose lines are divided by bars here.
func lines(text string) string { return strings.ReplaceAll(text, "|", "\n") + "\n" }

func TestRowsOfTotalsAreRefused(t *testing.T) {
	d := newDB(t, "")
	for text, line := range map[string]int64{
		"site,n|ford,3|mill,5|Grand Total,8":                                                         4,
		"site,n|ford,3|mill,5|the lot,8":                                                             4,
		"site,n|ford,3|mill,5|,8":                                                                    4,
		"area,site,n|a,ford,3|a,mill,5|a,weir,4|a,,12":                                               5,
		"site,n|ford,3|mill,5|SUMME:,8":                                                              4,
		"site,n|Итого,8|ford,3|mill,5":                                                               2,
		"site,n|ford,3|mill,5|weir,4|the lot,12":                                                     5,
		"site,n|ford,3|mill,5|weir,4|,12":                                                            5,
		"site,n|ford,9|mill,-5|weir,3|net,7":                                                         5,
		"site,n,m|ford,3,1|mill,5,6|both,8,7":                                                        4,
		"site,n,depth|ford,3,1.5|mill,5,2.5|weir,4,2|season,12,2":                                    5,
		"site,n|ford,3|mill,NA|weir,5|Total,8":                                                       5,
		"site,n|a,1|b,2|everywhere,15|f,3|g,4|h,5":                                                   4,
		"plot,site,n|1,ford,3|2,mill,5|,Total,8":                                                     4,
		"site,mass|ford,10.2|mill,20.3|Total,30.6":                                                   4,
		"site,n|ford,3|ford,5|ford Total,8|mill,1|mill,2|mill Total,3":                               4,
		"site,sp,n|ford,rail,3|ford,ibis,4|ford,,7|mill,rail,1|mill,ibis,8|mill,,9":                  4,
		"site,sp,n|ford,,7|ford,rail,3|ford,ibis,4|mill,,9|mill,rail,1|mill,ibis,8":                  2,
		"site,sp,n|ford,rail,3|ford,ibis,4|ford,both,7|mill,rail,1|mill,ibis,8|mill,both,9|,both,16": 4,
		"site,sp,n|ford,rail,3|ford,ibis,4|ford,Sub-total,7|mill,rail,1":                             4,
		"site,n|ford,3|mill,0|weir,7|Mean,3.33":                                                      5,
		"site,n|north,8|ford,3|mill,5|south,3|weir,3|Grand Total,11":                                 7,
	} {
		d.refuse("t", d.write("f.csv", lines(text)), ImportOptions{}, fmt.Sprintf("line %d is a row of totals", line))
		d.load("t", "f.csv", ImportOptions{Hints: grid.Hints{Verbatim: true}})
		d.export("t", "f.xlsx")
		d.refuse("again", "f.xlsx", ImportOptions{}, "row of totals")
		d.sql("DROP TABLE t")
	}
}

func TestRowsThatAddUpByChanceAreRead(t *testing.T) {
	d := newDB(t, "")
	for _, text := range []string{
		"site,n|ford,1|mill,2|weir,3",
		"site,n|ford,20|mill,10|weir,30",
		"site,species,n|ford,rail,1|mill,ibis,3|weir,coot,4",
		"site,n|ford,4|mill,4|weir,8",
		"site,n|ford,3|mill,5|weir,4|ford,12",
		"site,n|ford,1|mill,3|weir,1|pond,1",
		"site,a,b,c|ford,1,2,5|mill,1,7,1|weir,1,3,2|pond,3,4,4",
		"site,sp,n|ford,rail,3|ford,ibis,4|ford,other,7|mill,rail,1|mill,ibis,8|mill,other,2",
		"what,n|nitrate,3|nitrite,5|total phosphorus,2",
	} {
		d.load("t", d.write("f.csv", lines(text)), ImportOptions{})
		d.expect("SELECT count(*) FROM t; DROP TABLE t", fmt.Sprint(strings.Count(text, "|")))
	}
}

func TestTotalsBelowManyBlocksAreRefused(t *testing.T) {
	const rows = 200_000
	d := newDB(t, "CREATE TABLE t (site TEXT, n INTEGER)")
	d.write("f.csv", "site,n\n"+strings.Repeat("ford,2\n", rows)+fmt.Sprint("whatever,", 2*rows))
	d.refuse("t", "f.csv", ImportOptions{}, fmt.Sprint("--skip ", rows+2))
	d.load("t", "f.csv", ImportOptions{Skip: []int64{rows + 2}})
	d.expect("SELECT sum(n) FROM t", fmt.Sprint(2*rows))
}

func TestARowWithAKnownLabelIsNoTotal(t *testing.T) {
	for _, schema := range []string{
		"CREATE TABLE t (species TEXT, n INTEGER); INSERT INTO t VALUES ('coot', 1)",
		"CREATE TABLE s (name TEXT PRIMARY KEY); INSERT INTO s VALUES ('rail'), ('ibis'), ('teal'), ('coot'); CREATE TABLE t (species TEXT REFERENCES s, n INTEGER)",
	} {
		d := newDB(t, schema)
		d.refuse("t", d.write("f.csv", lines("species,n|rail,3|ibis,5|teal,4|birds,12")), ImportOptions{}, "line 5")
		d.load("t", d.write("f.csv", lines("species,n|rail,3|ibis,5|teal,4|coot,12")), ImportOptions{})
	}
}

func TestAHeaderThatIsARowOfWords(t *testing.T) {
	d := newDB(t, "")
	d.refuse("t", d.write("f.csv", lines("weir,sedge|marsh,rush|weir,reed")), ImportOptions{}, "line 3", `"weir"`, "--header-line 1")
	d.load("t", "f.csv", ImportOptions{Hints: grid.Hints{HeaderLine: 1}})
}

func TestEverySubtotalMustBeLeftOut(t *testing.T) {
	d := newDB(t, "")
	group := "ford,rail,3\nford,ibis,4\nford,,7\n"
	d.write("f.csv", "site,sp,n\n"+strings.Repeat(group, 3))
	d.refuse("t", "f.csv", ImportOptions{Skip: []int64{4}}, "--skip 7,10")
	d.load("t", "f.csv", ImportOptions{Skip: []int64{4, 7, 10}})
	d.expect("SELECT sum(n) FROM t", "21")
	d.refuse("large", d.write("f.csv", "site,sp,n\n"+strings.Repeat(group, 9000)), ImportOptions{}, "delete all such rows")
}

func TestAFormulaThatSumsUpSomeRowsIsRefused(t *testing.T) {
	for formula, sums := range map[string]bool{
		"SUM(B2:B3)": true, "B2+B3": true, "ROUND(SUM($B$2,B3),0)": true, "SUBTOTAL(109,Table1[n])": true, `SUMIF(A2:A4,"rail",B2:B4)`: true,
		"B4+1": false, "B4+C5": false, "SUM(C2:C3)": false, "SUM(Other!B2:B3)": false, "MAX(B2:B4)+1": false,
		"MIN(B2:B4)": true, "_xlfn.STDEV.S(B2:B4)": true, "COUNTA(B2:B4)": true, "ROUND(MEDIAN(B2:B4),1)": true, "MAX(C2:C4)": false,
	} {
		d := newDB(t, "")
		book := excelize.NewFile()
		for i, row := range [][]any{{"species", "n", "twice"}, {"rail", 3, 6}, {"rail", 4, 8}, {"ibis", 9, 18}, {"rails", 7}} {
			d.ok(book.SetSheetRow("Sheet1", fmt.Sprint("A", i+1), &row))
		}
		d.ok(book.SetCellFormula("Sheet1", "C4", "SUM(B4:B4)"))
		d.ok(book.SetCellFormula("Sheet1", "B5", formula))
		d.ok(book.SaveAs(d.path("f.xlsx")))
		var o ImportOptions
		if sums {
			d.refuse("t", "f.xlsx", o, "row 5 is a row of totals", "--skip 5")
			o.Skip = []int64{5}
		}
		d.load("t", "f.xlsx", o)
	}
}

func TestAHeaderBelowLabelledLines(t *testing.T) {
	d := newDB(t, "")
	for _, top := range []string{"Site: ford|Day: 2024-01-02", "Site:,ford|Observer:,Ana", "Site: ford,Observer: Ana", "Survey|Observer: Lee, Ana"} {
		d.load("t", d.write("f.csv", lines(top+"|sp,n|rail,3|ibis,4")), ImportOptions{})
		d.expect("SELECT sp, n FROM t; DROP TABLE t", "'rail',3 'ibis',4")
	}
	for _, text := range []string{"Site,ford|Day,2024-01-02||sp,n|rail,3", "Site,ford|Observer,Ana|By,Ben|sp,n|rail,3", "Site: ford|By: Ana|On: foot|sp|rail"} {
		d.refuse("t", d.write("f.csv", lines(text)), ImportOptions{}, "--header-line 4")
	}
	for _, text := range []string{"Site:,Count:|ford,3|mill,4", "Q1: site,Q2: count|ford,3|mill,4"} {
		d.load("t", d.write("f.csv", lines(text)), ImportOptions{})
		d.expect("SELECT count(*) FROM t; DROP TABLE t", "2")
	}
}

func TestRowsOfStatisticsAreRefusedTogether(t *testing.T) {
	const readings = "08:00,7.1,0|08:01,7.4,2|08:02,7.2,5|08:03,7.9,1"
	for rows, skip := range map[string]string{
		readings + "|Min,7.1,0|Max,7.9,5|Average,7.4,2": "6,7,8",
		readings + "|MAX:,7.9,5":                        "6",
		readings + "|Median,7.3,1.5|SD,0.36,2.16":       "6,7",
		readings + "|count,4,4":                         "6",
		readings + "|Minimum,,0":                        "6",
		"min,7.1,0|max,7.9,5|" + readings:               "2,3",
		"a,1,2|b,3,5|Max,3,5|c,7,1|d,9,4|Max,9,4":       "4",
	} {
		d := newDB(t, "")
		d.refuse("t", d.write("f.csv", lines("time,ph,n|"+rows)), ImportOptions{}, "row of totals", "--skip "+skip+",")
	}
	d := newDB(t, "")
	d.load("people", d.write("f.csv", lines("who,n|Ana,3|Ben,9|Max,5|Min,4")), ImportOptions{})
	d.load("long", d.write("f.csv", lines("statistic,n|min,1|median,4|max,9|min,2|median,3|max,7")), ImportOptions{})
}
