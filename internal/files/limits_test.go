package files

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	pq "github.com/parquet-go/parquet-go"
	"github.com/xuri/excelize/v2"

	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/long"
)

func TestGeneratedColumnsAreBounded(t *testing.T) {
	var many []string
	for i := range 100 {
		many = append(many, fmt.Sprintf("c%d AS (printf('%%.*c', n, 'x'))", i))
	}
	for columns, size := range map[string]int{
		"b AS (zeroblob(n))":     900_000_000,
		strings.Join(many, ", "): 15_000_000,
	} {
		d := newDB(t, "")
		file := whole{d, "f.sqlite"}
		file.inFile(fmt.Sprintf("CREATE TABLE t (n INTEGER); INSERT INTO t VALUES (%d)", size))
		file.inFile(fmt.Sprintf(`PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = 'CREATE TABLE t (n INTEGER, %s)'`, strings.ReplaceAll(columns, "'", "''")))
		d.refuse("t", "f.sqlite", ImportOptions{}, "limit of 16 MB")
	}
}

func TestALabelThatIsAViewIsNotRun(t *testing.T) {
	d := newDB(t, "")
	whole{d, "f.sqlite"}.inFile(`CREATE TABLE t (n INTEGER); INSERT INTO t VALUES (1);
		CREATE VIEW trail_label AS WITH RECURSIVE r (name) AS (SELECT 1 UNION ALL SELECT name + 1 FROM r) SELECT name, '{}' AS label FROM r`)
	d.load("t", "f.sqlite", ImportOptions{})
	d.expect("SELECT n FROM t", "1")
}

func TestParquetPagesAreBounded(t *testing.T) {
	long.Only(t)
	type row struct {
		Text string `parquet:"text,plain,zstd"`
	}
	var data bytes.Buffer
	w := pq.NewGenericWriter[row](&data, pq.PageBufferSize(1<<30), pq.SkipPageBounds("text"), pq.SkipPageStatistics("text"))
	text := strings.Repeat("x", 15<<20)
	for range 18 {
		must.Get(w.Write([]row{{text}}))
	}
	d := newDB(t, "")
	d.ok(w.Close())
	d.refuse("t", d.write("f.parquet", data.String()), ImportOptions{}, "pages", "256 MB")
}

func TestOneLongTextThatEveryRowSharesIsBounded(t *testing.T) {
	type row struct {
		Text string `parquet:"text,dict,zstd"`
	}
	rows := make([]row, 1200)
	text := strings.Repeat("x", 1<<20)
	for i := range rows {
		rows[i].Text = text
	}
	var data bytes.Buffer
	d := newDB(t, "")
	d.ok(pq.Write(&data, rows, pq.SkipPageBounds("text"), pq.SkipPageStatistics("text")))
	d.refuse("t", d.write("f.parquet", data.String()), ImportOptions{}, "cells", "1024 MB")
}

func TestABlobThatNoCellHoldsComesBack(t *testing.T) {
	for _, key := range []string{"PRIMARY KEY", ""} {
		d := newDB(t, "CREATE TABLE t (name TEXT "+key+", n INTEGER, photo BLOB); INSERT INTO t VALUES ('rail', 1, randomblob(20000)), ('ibis', 5, x'00ff')")
		d.commit()
		photo := d.sql("SELECT hex(photo) FROM t WHERE name = 'rail'")
		d.export("t", "t.xlsx")
		book := must.Get(excelize.OpenFile(d.path("t.xlsx")))
		row := map[string]string{"PRIMARY KEY": "3", "": "2"}[key]
		d.ok(book.SetCellValue("t", "A"+row, "water rail"))
		d.ok(book.Save())
		d.load("t", "t.xlsx", replace)
		d.expect("SELECT hex(photo) FROM t WHERE name = 'water rail'", photo)
	}
}
