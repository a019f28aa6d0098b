package rowops

import (
	"bytes"
	"math"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// Fits reports whether a value that was written for one type says the same in another. If exact, it must also come
// back as it was.
func Fits(v value.Value, from, to value.Type, exact bool) bool {
	if from.Kind == value.KindFile && to.Kind == value.KindBlob { // the cell has none of the bytes
		return v.IsNull()
	}
	if from.Kind == value.KindPrivate && to.Kind != value.KindPrivate && value.LooksSealed(v) { // only a reader can open it
		return false
	}
	fitted, err := to.Coerce(v)
	switch {
	case err != nil:
		return false
	case from == to:
		return true
	case exact:
		back, err := from.Coerce(fitted)
		return err == nil && back.Equal(v)
	case v.Class() == value.ClassText:
		return keepsText(v.Bytes(), to, fitted)
	case v.Class() == value.ClassReal && to.Kind == value.KindDecimal:
		back, err := from.Coerce(fitted)
		return err == nil && math.Abs(back.Real()-v.Real()) <= realNoise*math.Abs(v.Real())
	default:
		return true
	}
}

// keepsText reports whether a text says no more than the number or the time that a type has read it as.
func keepsText(text []byte, t value.Type, fitted value.Value) bool {
	if fitted.Class() == value.ClassInt || fitted.Class() == value.ClassReal {
		return t.Kind == value.KindBoolean || plainNumber(text, fitted)
	}
	return t.KeepsTime(text, fitted) == nil
}

// realNoise is the share of a real that lies beyond its 15th digit.
const realNoise = 1e-15

// LosesMeaning reports whether a value is text that a type would read as a number which says less, as 7 does for 007,
// or as another time.
func LosesMeaning(v value.Value, t value.Type) bool {
	return v.Class() == value.ClassText && !Fits(v, value.Type{Kind: value.KindText}, t, false)
}

// WithMisfits returns a row's cells with those values of the row as it was written that its columns refuse or misread,
// and that a table therefore doesn't hold.
func WithMisfits(l *table.Layout, cells []byte, written Row) ([]byte, error) {
	from, err := Decode(l, written.Key, written.Data)
	if from == nil {
		return cells, err
	}
	row, err := Decode(l, written.Key, cells)
	if row == nil {
		return nil, err
	}
	for i, v := range from {
		if _, err := l.Columns[i].Type.Coerce(v); err != nil || LosesMeaning(v, l.Columns[i].Type) {
			row[i] = v
		}
	}
	return l.Recode(cells, row), nil
}

// plainNumber reports whether text says no more than the number that it was read as. A code such as 007 does, and
// so do digits that a real can't hold.
func plainNumber(text []byte, number value.Value) bool {
	digits := func(text []byte) []byte {
		if end := bytes.IndexAny(text, "eE"); end >= 0 {
			text = text[:end]
		}
		return bytes.Trim(bytes.ReplaceAll(text, []byte("."), nil), "0+- \t")
	}
	text = bytes.TrimLeft(text, "+- \t")
	padded := len(text) > 1 && text[0] == '0' && text[1] != '.'
	return !padded && bytes.Equal(digits(text), digits(number.AppendText(nil)))
}

// FillFor returns a column's Fill for another type. One that doesn't fit becomes NULL.
func FillFor(fill []byte, t value.Type) []byte {
	if v, err := t.Coerce(DecodeCell(fill)); err == nil && !v.IsNull() {
		return EncodeCell(v)
	}
	return nil
}
