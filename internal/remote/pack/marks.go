package pack

import (
	"bytes"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/remote/pack/column"
	"tabletrail/internal/storage/tree"
)

// Rows' marks have columns of their own, so that the cells of rows with and without one line up. Each is a blob.

// A markWriter has a cell in rows for each row that is written whole, which is NULL if it has no mark. It has one in changes
// for each that an edit changes, which is NULL if its mark stays.
type markWriter struct {
	rows, changes column.Column
	// usual is the leaf's usual mark, which NULL stands for in a row that an edit inserts.
	usual []byte
}

// add takes a row's mark, and returns its cells.
func (m *markWriter) add(row []byte) []byte {
	mark, cells := splitRow(row)
	m.rows = appendMarkCell(m.rows, mark, len(mark) > 0)
	return cells
}

// addInsert is add for a row that an edit inserts.
func (m *markWriter) addInsert(row []byte) []byte {
	mark, cells := splitRow(row)
	m.rows = appendMarkCell(m.rows, mark, !bytes.Equal(m.usual, mark))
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
		if isAllNull(c) {
			c = nil
		}
		w.Cells(c)
	}
}

func isAllNull(c column.Column) bool {
	return !slices.ContainsFunc(c, func(b byte) bool { return b != value.NullCell[0] })
}

// usualMark returns the mark of the first row that a leaf inserts. All of a commit's new rows mostly share one.
func usualMark(leaf tree.Node) (mark []byte, inserts bool) {
	for e := range leaf.Entries() {
		if c, ok := splitEdit(e.Value); ok && c.Old == nil && c.New != nil {
			mark, _ = splitRow(c.New)
			return mark, true
		}
	}
	return nil, false
}

// writeUsualMarks writes a cell for each leaf, which is NULL if the mark before it will do. If all are, it writes nothing.
func writeUsualMarks(w *column.Writer, pieces []piece, layouts []layout) {
	var cells column.Column
	var last []byte
	for _, p := range pieces {
		if p.sort < sortLeaf {
			continue
		}
		before := last
		if layouts[p.sort-sortLeaf].edits {
			if mark, inserts := usualMark(p.node); inserts {
				last = mark
			}
		}
		cells = appendMarkCell(cells, last, !bytes.Equal(before, last))
	}
	if !isAllNull(cells) {
		w.Cells(cells)
	}
}

// usualMarks reads what writeUsualMarks wrote.
type usualMarks struct {
	cells *column.Cells
	last  []byte
}

func newUsualMarks(r *column.Reader) (u usualMarks) {
	if r.More() {
		u.cells = r.Cells()
	}
	return u
}

// next returns the next leaf's.
func (u *usualMarks) next() []byte {
	if u.cells == nil {
		return nil
	}
	if cell := u.cells.Next(); value.FormOf(cell) == value.FormOther {
		u.last = append(u.last[:0], textOf(cell)...)
	}
	return u.last
}

// A markReader has nil for a column that is empty.
type markReader struct {
	rows, changes *column.Cells
	usual         []byte
}

func newMarkReader(r *column.Reader, hasMarks bool) (m markReader) {
	if hasMarks {
		m.rows = r.CellsOrNil()
		m.changes = r.CellsOrNil()
	}
	return m
}

// appendNext appends the mark of the next row that is written whole.
func (m *markReader) appendNext(dst []byte) []byte { return appendMarkFrom(dst, m.rows, nil) }

// appendInserted appends the mark of the next row that an edit inserts.
func (m *markReader) appendInserted(dst []byte) []byte { return appendMarkFrom(dst, m.rows, m.usual) }

// appendChanged appends the mark of the next row that an edit changes.
func (m *markReader) appendChanged(dst, old []byte) []byte {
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
