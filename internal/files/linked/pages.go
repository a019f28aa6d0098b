package linked

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"os"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/sqlitefile"
)

// The log of a file that has travelled is not trusted. But an export has a sum of each page of rows, and a page that still
// has its sum needn't be compared. The sums are salted with the generation, so none holds after a refresh.
const pagesTable = "trail_pages"

// SumPages adds those to a file that Create has just made of some data.
func SumPages(ctx context.Context, path string, data table.Snapshot) error {
	bytes, err := os.Open(path)
	if err != nil {
		return err
	}
	defer bytes.Close()
	f, err := Open(ctx, path)
	if err != nil {
		return err
	}
	defer f.Close()
	err = f.conn.Exec("CREATE TABLE " + pagesTable + " (tbl TEXT, sums BLOB)")
	for _, t := range Tables(data) {
		var sums []byte
		if err == nil {
			o := f.objects.table(t.Name)
			sumOf := f.summer(t.ID, o)
			err = sqlitefile.EachLeaf(bytes, o.page, func(leaf sqlitefile.Leaf) {
				if leaf.IsWhole() {
					sums = binary.LittleEndian.AppendUint64(sums, sumOf(leaf))
				}
			})
		}
		if err == nil {
			err = sqlitefile.Run(f.conn, "INSERT INTO "+pagesTable+" VALUES (?, ?)", value.Text(string(t.ID)), value.Blob(sums))
		}
	}
	if err == nil {
		err = f.conn.Exec("COMMIT")
	}
	return plain(err)
}

func (f *File) summer(id table.ID, o *object) func(sqlitefile.Leaf) uint64 {
	salt := sha256.Sum256(fmt.Appendln(nil, f.Generation, id, o.sql))
	var salted []byte
	return func(leaf sqlitefile.Leaf) uint64 {
		salted = append(append(salted[:0], salt[:]...), leaf.Bytes...)
		sum := sha256.Sum256(salted)
		return binary.LittleEndian.Uint64(sum[:])
	}
}

// A span is the rows with the rowids from first to last.
type span struct{ first, last int64 }

var everyRow = []span{{math.MinInt64, math.MaxInt64}}

func (s span) where() string {
	if s == everyRow[0] {
		return ""
	}
	return fmt.Sprintf(" WHERE _rowid_ BETWEEN %d AND %d", s.first, s.last)
}

// A division parts a table's rows by whether their pages are as they were exported.
type division struct {
	changed, intact []span
	intactRows      int64
}

// divide takes every row for changed unless it knows better.
func (s *sheet) divide() division {
	f, all := s.file, division{changed: everyRow}
	if f.bytes == nil || s.watcher == nil || s.isBulk || hasName(s.present, "_rowid_") {
		return all
	}
	if len(s.ColumnsOf(value.KindFile)) > 0 { // a photo can change while its path doesn't
		return all
	}
	sums := map[uint64]bool{}
	err := sqlitefile.Each(f.conn, "SELECT sums FROM "+pagesTable+" WHERE tbl = "+value.Text(string(s.ID)).String()+" LIMIT 1", func(stmt *sqlite3.Stmt) error {
		for packed := stmt.ColumnRawBlob(0); len(packed) >= 8; packed = packed[8:] {
			sums[binary.LittleEndian.Uint64(packed)] = true
		}
		return nil
	})
	if err != nil || len(sums) == 0 {
		return all
	}
	var d division
	o := f.objects.table(s.name)
	sumOf := f.summer(s.ID, o)
	err = sqlitefile.EachLeaf(f.bytes, o.page, func(leaf sqlitefile.Leaf) {
		if sums[sumOf(leaf)] {
			d.intact = extend(d.intact, leaf)
			d.intactRows += int64(leaf.Rows())
		} else {
			d.changed = extend(d.changed, leaf)
		}
	})
	if err != nil { // SQLite will say what is wrong
		return all
	}
	return d
}

func extend(spans []span, leaf sqlitefile.Leaf) []span {
	if n := len(spans); n > 0 && spans[n-1].last == leaf.First-1 {
		spans[n-1].last = leaf.Last
		return spans
	}
	return append(spans, span{leaf.First, leaf.Last})
}
