package linked

import (
	"errors"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/value"
	"tabletrail/internal/query/lite"
)

// list writes each name into a pattern in place of @, and joins the results. An empty name is NULL.
func list(names []string, pattern, between string) string {
	return strings.Join(seq.Map(names, func(name string) string {
		if name == "" {
			return "NULL"
		}
		return strings.ReplaceAll(pattern, "@", sqltext.Quote(name))
	}), between)
}

func commas(names []string) string { return list(names, "@", ", ") }

func pick[T any](all []T, positions []int) []T {
	return seq.Map(positions, func(i int) T { return all[i] })
}

func bind(stmt *sqlite3.Stmt, args []value.Value) error {
	for i, v := range args {
		if err := lite.Bind(stmt, i+1, v); err != nil {
			return err
		}
	}
	return nil
}

func execute(stmt *sqlite3.Stmt, args []value.Value) error {
	if err := bind(stmt, args); err != nil {
		return err
	}
	return stmt.Exec()
}

// query passes each row to visit, where it is valid during the call.
func query(stmt *sqlite3.Stmt, args []value.Value, visit func([]value.Value) error) error {
	err := bind(stmt, args)
	var row []value.Value
	for err == nil && stmt.Step() {
		row = lite.AppendRow(row[:0], stmt)
		err = visit(row)
	}
	return errors.Join(err, stmt.Reset())
}

// kept returns a copy of a row that shares no memory with it.
func kept(row []value.Value) []value.Value { return seq.Map(row, value.Value.Clone) }

// A packed row takes a fraction of the memory of its values. Equal values give equal bytes. Nil is no row.
type packed []byte

func pack(row []value.Value) packed {
	return slices.Clone(value.AppendCells(make([]byte, 0, 256), row))
}

func (p packed) values() (row []value.Value) {
	for len(p) > 0 {
		row, p = value.DecodeCells(row, p, 1, new([]byte))
	}
	return row
}

// same reports whether SQLite holds two values alike.
func same(a, b value.Value) bool { return a.Class() == b.Class() && a.Equal(b) }

// ErrLocked means that another program is in the middle of reading or writing the file.
var ErrLocked = errors.New("another program has it locked")

// plain returns one of SQLite's errors in its own words, and any other as it is.
func plain(err error) error {
	if errors.Is(err, sqlite3.BUSY) {
		return ErrLocked
	}
	if _, ok := errors.AsType[*sqlite3.Error](err); ok {
		return errors.New(lite.Message(err))
	}
	return err
}
