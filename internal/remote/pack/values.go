package pack

import (
	"bytes"
	"encoding/binary"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/remote/pack/column"
	"tabletrail/internal/storage/tree"
)

// An entry's shape says what its value is.
const (
	// shapeLarge is in a chunk of its own.
	shapeLarge = iota
	// shapeOpaque is neither a row nor an edit.
	shapeOpaque
	// shapeInsert is an edit without old cells.
	shapeInsert
	// shapeCells and up are a row, or an edit's old row, of 0 cells and up.
	shapeCells
)

// A valueWriter deals the cells of rows or edits out to columns. Of a row that an edit changes, it writes the old cells and those
// new ones that differ.
type valueWriter struct {
	edits  bool
	marks  markWriter
	shapes []int64
	// newShapes has 0 for each edit that deletes, and else 1 more than the number of its new cells.
	newShapes []int64
	// kept has the number of cells that stay as they were before each that changes, and after the last if there are any.
	// Before a rewording it has that number with its bits flipped, and then how many bytes stay at the start and at the end.
	kept           []int64
	largeSizes     []int64
	opaque         column.Column
	cells, changed []column.Column
}

// countCells returns how many cells a row has, or −1 if it is something else.
func countCells(row []byte) (n int) {
	for ; len(row) > 0; n++ {
		size := value.CellSize(row)
		if size == 0 {
			return -1
		}
		row = row[size:]
	}
	return n
}

// splitEdit returns the rows of an edit, and reports whether it is one.
func splitEdit(edit []byte) (c tree.Change, ok bool) {
	c, err := history.DecodeEdit(nil, edit)
	var room [2 * binary.MaxVarintLen16]byte
	lengths := appendSideLength(appendSideLength(room[:0], c.Old), c.New)
	return c, err == nil && len(lengths)+len(c.Old)+len(c.New) == len(edit) && countCells(table.Bare(c.Old)) >= 0 && countCells(table.Bare(c.New)) >= 0
}

func appendSideLength(dst, row []byte) []byte {
	if row == nil {
		return append(dst, 0)
	}
	return binary.AppendUvarint(dst, uint64(len(row))+1)
}

func (v *valueWriter) add(e tree.LeafEntry) {
	shape := shapeOpaque
	if e.Size > tree.MaxInline {
		shape = shapeLarge
		v.largeSizes = append(v.largeSizes, int64(e.Size))
	} else if v.edits {
		shape = v.addEdit(e.Value)
	} else if countCells(table.Bare(e.Value)) >= 0 {
		shape = shapeCells + v.addCells(v.marks.add(e.Value))
	}
	if shape == shapeOpaque {
		v.opaque = value.AppendCell(v.opaque, value.Blob(e.Value))
	}
	v.shapes = append(v.shapes, int64(shape))
}

func addCell(columns []column.Column, i int, cell []byte) []column.Column {
	for len(columns) <= i {
		columns = append(columns, nil)
	}
	if c := columns[i]; cap(c)-len(c) < len(cell) {
		columns[i] = slices.Grow(c, len(c)+len(cell)) // doubling copies far less than append would
	}
	columns[i] = append(columns[i], cell...)
	return columns
}

func (v *valueWriter) addCells(row []byte) (n int) {
	for ; len(row) > 0; n++ {
		size := value.CellSize(row)
		v.cells = addCell(v.cells, n, row[:size])
		row = row[size:]
	}
	return n
}

func (v *valueWriter) addEdit(edit []byte) (shape int) {
	c, ok := splitEdit(edit)
	if !ok {
		return shapeOpaque
	}
	shape = shapeInsert
	if c.Old != nil {
		shape = shapeCells + v.addCells(v.marks.add(c.Old))
	}
	newShape := 0
	if c.New != nil && c.Old != nil {
		newShape = 1 + v.addChanges(c.Old, c.New)
	} else if c.New != nil {
		newShape = 1 + v.addCells(v.marks.addInsert(c.New))
	}
	v.newShapes = append(v.newShapes, int64(newShape))
	return shape
}

func (v *valueWriter) addChanges(old, row []byte) (n int) {
	var kept int64
	row = v.marks.addChange(old, row)
	old = table.Bare(old)
	for ; len(row) > 0; n++ {
		was, cell := old[:value.CellSize(old)], row[:value.CellSize(row)]
		old, row = old[len(was):], row[len(cell):]
		if bytes.Equal(was, cell) {
			kept++
			continue
		}
		if r, ok := reword(was, cell); ok {
			v.kept = append(v.kept, ^kept, int64(r.start), int64(r.end))
			cell = value.AppendCell(nil, value.Blob(r.middle))
		} else {
			v.kept = append(v.kept, kept)
		}
		v.changed = addCell(v.changed, n, cell)
		kept = 0
	}
	if kept > 0 {
		v.kept = append(v.kept, kept)
	}
	return n
}

func (v *valueWriter) write(w *column.Writer) {
	v.marks.write(w)
	w.Numbers(v.shapes)
	w.Numbers(v.newShapes)
	w.Numbers(v.kept)
	w.Numbers(v.largeSizes)
	w.Cells(v.opaque)
	for _, columns := range [][]column.Column{v.cells, v.changed} {
		w.Count(len(columns))
		for _, c := range columns {
			w.Cells(c)
		}
	}
}

type valueReader struct {
	r                                   *column.Reader
	edits                               bool
	shapes, newShapes, kept, largeSizes *column.Numbers
	marks                               markReader
	opaque                              *column.Cells
	cells, changed                      []*column.Cells
	value, old, row                     []byte
}

// rowRoom is the capacity that a row starts with. It is never nil, which would mean no row.
const rowRoom = 128

func newValueReader(r *column.Reader, hasMarks bool) *valueReader {
	v := &valueReader{r: r, marks: newMarkReader(r, hasMarks), shapes: r.Numbers(), newShapes: r.Numbers(), kept: r.Numbers(), largeSizes: r.Numbers(), opaque: r.Cells()}
	v.edits = v.newShapes.Len() > 0
	v.cells = readColumns(r)
	v.changed = readColumns(r)
	v.row = make([]byte, 0, rowRoom)
	v.old = make([]byte, 0, rowRoom)
	return v
}

func readColumns(r *column.Reader) (columns []*column.Cells) {
	for n := r.Below(tree.MaxInline + 1); n > 0 && r.OK(); n-- {
		columns = append(columns, r.Cells())
	}
	return columns
}

// next returns an entry's value, unless it is large, and its size.
func (v *valueReader) next() ([]byte, int) {
	shape := v.shapes.Below(shapeCells + len(v.cells) + 1)
	switch {
	case shape == shapeLarge:
		return nil, v.largeSizes.Below(tree.MaxValueSize + 1)
	case shape == shapeOpaque:
		cell := v.opaque.Next()
		if !v.r.Require(value.FormOf(cell) == value.FormOther) {
			return nil, 0
		}
		opaque := value.DecodeCell(cell, nil).Bytes()
		return opaque, len(opaque)
	case v.edits:
		v.nextEdit(shape)
		return v.value, len(v.value)
	default:
		v.row = v.appendCells(v.marks.appendNext(v.row[:0]), shape-shapeCells)
		return v.row, len(v.row)
	}
}

// appendCells gives up once the row is too long for a leaf.
func (v *valueReader) appendCells(dst []byte, n int) []byte {
	return column.AppendRow(dst, v.cells[:max(n, 0)], tree.MaxInline)
}

func (v *valueReader) nextEdit(shape int) {
	var c tree.Change
	if shape != shapeInsert {
		v.old = v.appendCells(v.marks.appendNext(v.old[:0]), shape-shapeCells)
		c.Old = v.old
	}
	switch n := v.newShapes.Below(max(len(v.cells), len(v.changed))+2) - 1; {
	case n < 0:
	case shape == shapeInsert:
		v.row = v.appendCells(v.marks.appendInserted(v.row[:0]), min(n, len(v.cells)))
		c.New = v.row
	default:
		v.row = v.appendChanged(v.marks.appendChanged(v.row[:0], c.Old), table.Bare(c.Old), n)
		c.New = v.row
	}
	v.value = append(appendSideLength(v.value[:0], c.Old), c.Old...)
	v.value = append(appendSideLength(v.value, c.New), c.New...)
}

func (v *valueReader) appendChanged(dst, old []byte, n int) []byte {
	for i := 0; i < n && len(dst) <= tree.MaxInline; i++ {
		number := v.kept.Next()
		kept := max(number, ^number)
		if !v.r.Require(kept <= int64(min(n-i, len(old)))) {
			break
		}
		for range kept {
			size := value.CellSize(old)
			dst = append(dst, old[:size]...)
			old = old[size:]
			i++
		}
		if i == n || !v.r.Require(i < len(v.changed)) {
			break
		}
		was := old[:value.CellSize(old)]
		old = old[len(was):]
		if number < 0 {
			dst = v.appendReworded(dst, textOf(was), v.changed[i].Next())
		} else {
			dst = append(dst, v.changed[i].Next()...)
		}
	}
	return dst
}

func (v *valueReader) appendReworded(dst, old, middle []byte) []byte {
	r := rewording{start: v.kept.Below(len(old) + 1), middle: textOf(middle)}
	r.end = v.kept.Below(len(old) - r.start + 1)
	return r.appendCell(dst, old)
}
