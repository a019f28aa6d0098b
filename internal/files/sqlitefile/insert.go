package sqlitefile

import (
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/base/async"
	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/value"
	"tabletrail/internal/query/lite"
)

// An inserter adds rows several to a statement, which takes less time than one by one. It does so on another core,
// while the next are read.
type inserter struct {
	one, many *sqlite3.Stmt
	// filling takes the rows that are read, while task inserts those of full.
	filling, full batch
	task          *async.Task[struct{}]
}

// A batch has the values of some rows, and texts their bytes.
type batch struct {
	values []value.Value
	texts  []byte
}

func insertRows(conn *sqlite3.Conn, name string, columns []string, rows func(func([]value.Value) error) error) (err error) {
	const mostParameters = 256
	in := new(inserter)
	if in.one, err = lite.Prepare(conn, insertSQL(name, columns, 1)); err != nil {
		return err
	}
	defer in.one.Close()
	if in.many, err = lite.Prepare(conn, insertSQL(name, columns, max(mostParameters/len(columns), 1))); err != nil {
		return err
	}
	defer in.many.Close()
	defer func() { in.task.Join() }()
	if err := rows(in.add); err != nil {
		return err
	}
	if _, err := async.Take(&in.task); err != nil {
		return err
	}
	return in.insert(in.filling.values)
}

// insertSQL says OR FAIL so that SQLite need keep no journal for the statement.
func insertSQL(name string, columns []string, rows int) string {
	row := "(?" + strings.Repeat(", ?", len(columns)-1) + ")"
	return "INSERT OR FAIL INTO " + sqltext.Quote(name) + " (" + quoted(columns) + ") VALUES " + row + strings.Repeat(", "+row, rows-1)
}

func (in *inserter) add(row []value.Value) error {
	const mostValues, mostBytes = 1 << 16, 1 << 20
	in.filling.add(row)
	if len(in.filling.values) < mostValues && len(in.filling.texts) < mostBytes {
		return nil
	}
	if _, err := async.Take(&in.task); err != nil {
		return err
	}
	in.full, in.filling = in.filling, batch{in.full.values[:0], in.full.texts[:0]}
	in.task = async.Start(func() (struct{}, error) { return struct{}{}, in.insert(in.full.values) })
	return nil
}

func (b *batch) add(row []value.Value) {
	for _, v := range row {
		start := len(b.texts)
		b.texts = append(b.texts, v.Bytes()...)
		switch v.Class() {
		case value.ClassText:
			v = value.TextBytes(b.texts[start:])
		case value.ClassBlob:
			v = value.Blob(b.texts[start:])
		}
		b.values = append(b.values, v)
	}
}

func (in *inserter) insert(values []value.Value) error {
	for _, stmt := range []*sqlite3.Stmt{in.many, in.one} {
		for size := stmt.BindCount(); len(values) >= size; values = values[size:] {
			if err := execute(stmt, values[:size]); err != nil {
				return err
			}
		}
	}
	return nil
}

func execute(stmt *sqlite3.Stmt, args []value.Value) error {
	for i, v := range args {
		if err := lite.Bind(stmt, i+1, v); err != nil {
			return err
		}
	}
	return stmt.Exec()
}
