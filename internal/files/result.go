package files

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
)

// A Runner runs SQL that only reads, and passes the rows of each statement that has any columns to read.
type Runner func(ctx context.Context, sql string, read func(Result) error) error

// A Result is the rows of one statement.
type Result struct {
	Names []string
	// Types are zero for the columns that come from no table.
	Types []value.Type
	// Sources name the table's column that each shows, as far as SQLite can tell.
	Sources []Source
	// Next returns the next row, which is valid until the next call, or nil.
	Next func() ([]value.Value, error)
}

// A Source is a column of a table. It is zero for a computed one.
type Source struct{ Table, Column string }

// A spool holds a result in a temporary file. Some formats must know its size and its types before they write a row.
type spool struct {
	file    *os.File
	names   []string
	sources []Source
	columns []resultColumn
	count   int64
}

// A resultColumn finds a type that holds all of a column's values.
type resultColumn struct {
	declared value.Type // zero once a value doesn't fit
	has      [value.ClassBlob + 1]bool
	hasLong  bool // an integer that no real holds
}

func (c *resultColumn) see(v value.Value) {
	c.has[v.Class()] = true
	c.hasLong = c.hasLong || v.Class() == value.ClassInt && math.Abs(float64(v.Int())) >= 1<<53
	if c.declared.Kind == 0 {
		return
	}
	if fitted, err := c.declared.Coerce(v); err != nil || !fitted.Equal(v) { // as in one half of a UNION
		c.declared = value.Type{}
	}
}

func (c *resultColumn) typeOf() value.Type {
	isNumber := c.has[value.ClassInt] || c.has[value.ClassReal]
	switch {
	case c.declared.Kind != 0:
		return c.declared
	case c.has[value.ClassBlob] && !isNumber && !c.has[value.ClassText]:
		return value.Type{Kind: value.KindBlob}
	case !isNumber || c.has[value.ClassText] || c.has[value.ClassBlob] || c.has[value.ClassReal] && c.hasLong:
		return value.Type{Kind: value.KindText}
	case c.has[value.ClassReal]:
		return value.Type{Kind: value.KindReal}
	}
	return value.Type{Kind: value.KindInteger}
}

// withResult runs a query to its end, and passes its rows to use as a table of this name.
func (e *exporter) withResult(ctx context.Context, name, sql string, use func(grid.Table) error) (err error) {
	s := new(spool)
	if s.file, err = os.CreateTemp(e.repo.Env.TempDir(), "result"); err != nil { // the database may be on a read-only disk
		s.file, err = os.CreateTemp("", "tabletrail-result")
	}
	if err != nil {
		return err
	}
	defer os.Remove(s.file.Name())
	defer s.file.Close()
	if err := e.Run(ctx, sql, s.fill); err != nil {
		return err
	}
	if s.names == nil {
		return errors.New("the SQL returns no rows to export: give a SELECT")
	}
	e.queryReveals = e.queryReveals || callsReveal(sql)
	t := grid.Table{Name: name, Names: distinct(s.names), Count: s.count}
	for _, c := range s.columns {
		t.Types = append(t.Types, c.typeOf())
	}
	types := t.Types
	t.Rows = func(visit func([]value.Value) error) error { return s.rows(ctx, types, visit) }
	if !e.All {
		e.noteComputed(t.Names, s.sources)
	}
	if !e.All && e.takesLabels(name, slices.ContainsFunc(t.Names, isLabelColumn)) {
		if err := e.labelResult(ctx, &t, s.sources); err != nil {
			return err
		}
	}
	t.Print = func(w io.Writer, appendRow func([]byte, []value.Value) []byte) error {
		out := bufio.NewWriterSize(w, spoolBuffer)
		err := t.Rows(func(row []value.Value) error {
			_, err := out.Write(appendRow(out.AvailableBuffer(), row))
			return err
		})
		return cmp.Or(err, out.Flush())
	}
	return use(t)
}

func (e *exporter) noteComputed(headings []string, sources []Source) {
	e.record.Headings = headings
	for at, heading := range headings {
		if table.Fold(sources[at].Column) != table.Fold(heading) {
			e.record.Computed = append(e.record.Computed, heading)
		}
	}
}

// distinct numbers the names that come again, as id does in a join.
func distinct(names []string) (unique []string) {
	taken := map[string]bool{}
	for _, name := range names {
		numbered := name
		for n := 2; taken[table.Fold(numbered)] || numbered == ""; n++ {
			numbered = fmt.Sprint(name, "_", n)
		}
		taken[table.Fold(numbered)] = true
		unique = append(unique, numbered)
	}
	return unique
}

const spoolBuffer = 256 << 10

func (s *spool) fill(result Result) error {
	if s.names != nil {
		return errors.New("a file takes the rows of one statement, and the SQL has several")
	}
	s.names = result.Names
	s.sources = result.Sources
	for _, t := range result.Types {
		s.columns = append(s.columns, resultColumn{declared: t})
	}
	out := bufio.NewWriterSize(s.file, spoolBuffer)
	var cells []byte
	for {
		row, err := result.Next()
		if row == nil {
			return cmp.Or(err, out.Flush())
		}
		cells = cells[:0]
		for i, v := range row {
			if v.Class() == value.ClassReal && math.IsInf(v.Real(), 0) { // which most formats have no number for
				v = value.TextBytes(v.AppendText(nil))
			}
			s.columns[i].see(v)
			cells = value.AppendCell(cells, v)
		}
		s.count++
		_, _ = out.Write(binary.AppendUvarint(out.AvailableBuffer(), uint64(len(cells)))) // a bufio.Writer repeats its error
		if _, err := out.Write(cells); err != nil {
			return err
		}
	}
}

// rows visits the rows, with each value in the class of its column's type.
func (s *spool) rows(ctx context.Context, types []value.Type, visit func([]value.Value) error) error {
	in := bufio.NewReaderSize(io.NewSectionReader(s.file, 0, math.MaxInt64), spoolBuffer)
	var cells, scratch []byte
	var row []value.Value
	for range s.count {
		size, err := binary.ReadUvarint(in)
		if err != nil {
			return err
		}
		cells = slices.Grow(cells[:0], int(size))[:size]
		if _, err := io.ReadFull(in, cells); err != nil {
			return err
		}
		scratch = scratch[:0]
		row, _ = value.DecodeCells(row[:0], cells, len(types), &scratch)
		for i, v := range row {
			row[i] = widen(v, types[i].Class())
		}
		if err := cmp.Or(ctx.Err(), visit(row)); err != nil {
			return err
		}
	}
	return nil
}

func widen(v value.Value, class value.Class) value.Value {
	switch {
	case v.IsNull() || v.Class() == class:
		return v
	case class == value.ClassReal:
		return value.Real(float64(v.Int()))
	}
	return value.TextBytes(v.AppendText(nil))
}
