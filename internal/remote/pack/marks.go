package pack

import (
	"bytes"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/remote/pack/column"
)

// Rows' marks have columns of their own, so that the cells of rows with and without one line up. Each is a blob.

// A markWriter has a cell in rows for each row that is written whole, which is NULL if it has no mark. It has one in changes
// for each that an edit changes, which is NULL if its mark stays.
type markWriter struct{ rows, changes column.Column }

// add takes a row's mark, and returns its cells.
func (m *markWriter) add(row []byte) []byte {
	mark, cells := splitRow(row)
	m.rows = appendMarkCell(m.rows, mark, len(mark) > 0)
	return cells
}

// addChange is add for the new row of an edit.
func (m *markWriter) addChange(old, row []byte) []byte {
	was, _ := splitRow(old)
	mark, cells := splitRow(row)
	m.changes = appendMarkCell(m.changes, mark, !bytes.Equal(was, mark))
	return cells
}

func splitRow(row []byte) (mark, cells []byte) {
	size := table.MarkSize(row)
	return row[:size], row[size:]
}

func appendMarkCell(c column.Column, mark []byte, isThere bool) column.Column {
	if !isThere {
		return append(c, value.NullCell...)
	}
	return value.AppendCell(c, value.Blob(mark))
}

// write leaves a column empty if it has nothing but NULLs.
func (m *markWriter) write(w *column.Writer) {
	for _, c := range [...]column.Column{m.rows, m.changes} {
		if !slices.ContainsFunc(c, func(b byte) bool { return b != value.NullCell[0] }) {
			c = nil
		}
		w.Cells(c)
	}
}

// A markReader has nil for a column that is empty.
type markReader struct{ rows, changes *column.Cells }

func newMarkReader(r *column.Reader, hasMarks bool) (m markReader) {
	if hasMarks {
		m.rows = r.CellsOrNil()
		m.changes = r.CellsOrNil()
	}
	return m
}

// appendNext appends the mark of the next row that is written whole.
func (m markReader) appendNext(dst []byte) []byte { return appendMarkFrom(dst, m.rows, nil) }

// appendChanged appends the mark of the next row that an edit changes.
func (m markReader) appendChanged(dst, old []byte) []byte {
	was, _ := splitRow(old)
	return appendMarkFrom(dst, m.changes, was)
}

func appendMarkFrom(dst []byte, marks *column.Cells, ifNull []byte) []byte {
	if marks != nil {
		if cell := marks.Next(); value.FormOf(cell) == value.FormOther {
			return append(dst, textOf(cell)...)
		}
	}
	return append(dst, ifNull...)
}
