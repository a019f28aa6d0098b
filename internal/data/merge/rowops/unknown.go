package rowops

import (
	"bytes"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// unknownText marks a cell of a virtual base on which the real bases disagree. No real cell equals it, so both
// sides count as having changed that cell. It is never written to real tables.
const unknownText = "\xfftabletrail: the bases disagree\x00\x9c\x51\xe2\x07"

// Unknown returns the value that equals no real cell.
func Unknown() value.Value { return value.Blob([]byte(unknownText)) }

// IsUnknown reports whether a value is Unknown.
func IsUnknown(v value.Value) bool {
	return v.Class() == value.ClassBlob && string(v.Bytes()) == unknownText
}

// HasUnknown reports whether an encoded cell or row holds an unknown cell.
func HasUnknown(cells []byte) bool { return bytes.Contains(cells, []byte(unknownText)) }

// NullIfUnknown shows a cell on which several bases disagree as NULL.
func NullIfUnknown(v value.Value) value.Value {
	if IsUnknown(v) {
		return value.Value{}
	}
	return v
}

// UnknownRow returns the cells of a row in which all are unknown. A row that is all key gets one all the same, so
// that it equals neither side's.
func UnknownRow(l *table.Layout) []byte {
	if len(CellColumns(l)) == 0 {
		return EncodeCell(Unknown())
	}
	return l.AppendCells(nil, slices.Repeat([]value.Value{Unknown()}, len(l.Columns)))
}

// MarkUnknown makes some cells of a row unknown, if the row is there.
func MarkUnknown(rows *table.Rows, key []byte, columns []int) error {
	cells, err := rows.Get(key)
	if cells == nil {
		return err
	}
	if len(CellColumns(rows.Layout)) == 0 {
		return rows.Set(key, table.WithID(key, UnknownRow(rows.Layout), table.IDOf(key, cells)))
	}
	row, err := Decode(rows.Layout, key, cells)
	if err != nil {
		return err
	}
	for _, i := range columns {
		row[i] = Unknown()
	}
	return rows.Set(key, rows.Recode(cells, row))
}
