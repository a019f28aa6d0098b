package tabletrail

import (
	"regexp"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/spelling"
	"tabletrail/internal/query"
)

// A Value is one cell, as SQLite has it: a BOOLEAN is an integer, and a DATE is text. The zero Value is NULL.
type Value value.Value

// A Class is one of SQLite's five storage classes.
type Class uint8

// The classes of a Value.
const (
	ClassNull    = Class(value.ClassNull)
	ClassInteger = Class(value.ClassInt)
	ClassReal    = Class(value.ClassReal)
	ClassText    = Class(value.ClassText)
	ClassBlob    = Class(value.ClassBlob)
)

// ValueOf converts nil, a number, a bool, a string, a []byte or a time.Time.
func ValueOf(x any) (Value, error) {
	v, err := query.ValueOf(x)
	return Value(v), err
}

// Class returns the value's storage class.
func (v Value) Class() Class { return Class(value.Value(v).Class()) }

// IsNull reports whether the value is NULL.
func (v Value) IsNull() bool { return value.Value(v).IsNull() }

// IsSealed reports whether the value is the cell of a private column as it is stored. Rows, diffs, blame and conflicts have
// that only where this laptop can't read it. SQL always has, unless it calls reveal.
func (v Value) IsSealed() bool {
	_, ok := value.SealedOf(value.Value(v))
	return ok
}

// Equal reports whether two values have the same class and content. NULL equals NULL.
func (v Value) Equal(other Value) bool { return value.Value(v).Equal(value.Value(other)) }

// Any returns nil, an int64, a float64, a string or a []byte, which the caller may keep.
func (v Value) Any() any { return value.Value(v).Any() }

// Bytes returns the bytes of a text or a blob, which the caller must not change.
func (v Value) Bytes() []byte { return value.Value(v).Bytes() }

// Text returns the value as a file holds it: empty for NULL, and hexadecimal for a blob. [Column.Parse] reads it back.
func (v Value) Text() string { return string(value.Value(v).AppendText(nil)) }

// String returns the value as an SQL literal.
func (v Value) String() string { return value.Value(v).String() }

// AppendLiteral appends what String returns.
func (v Value) AppendLiteral(dst []byte) []byte { return value.Value(v).AppendLiteral(dst) }

// MarshalJSON writes a blob as a hexadecimal string, and infinity as a number that is too large to hold.
func (v Value) MarshalJSON() ([]byte, error) { return value.Value(v).AppendJSON(nil), nil }

// publicValues converts a row into the memory of dst. A nil row stays nil.
func publicValues(dst []Value, row []value.Value) []Value {
	if row == nil {
		return nil
	}
	dst = dst[:0]
	if cap(dst) < len(row) {
		dst = make([]Value, 0, len(row))
	}
	for _, v := range row {
		dst = append(dst, Value(v))
	}
	return dst
}

// shownValues is publicValues for a whole row, with the values of the private cells that this laptop can read.
func shownValues(env *table.Env, l *table.Layout, dst []Value, row []value.Value) []Value {
	dst = publicValues(dst, row)
	for i := range row {
		if l.Columns[i].Type.Kind == value.KindPrivate { // elsewhere, a reader's edit would publish a cell that somebody has copied
			dst[i] = Value(env.Shown(row[i]))
		}
	}
	return dst
}

func storedValues(row []Value) []value.Value {
	return seq.Map(row, func(v Value) value.Value { return value.Value(v) })
}

// namedMonth matches the dates in which a year of two digits is plainly the year, such as 1-May-26.
var namedMonth = regexp.MustCompile(`^\s*(\d{1,2}[ -]?)?\pL{3}`)

// DateReadings reads a date as Import does, such as 31/01/2026 or 1-May-26, and spells it and any time of day after it
// in ISO 8601. It gives the reading with the day first and that with the month first. One that is no date is empty.
func DateReadings(text string) (dayFirst, monthFirst string) {
	read := func(order spelling.Order) string {
		iso, ok := spelling.AppendDate(nil, []byte(text), order, namedMonth.MatchString(text))
		if !ok {
			return ""
		}
		return string(iso)
	}
	return read(spelling.DayFirst), read(spelling.MonthFirst)
}

// EndOfSpan returns 15:30 for a text such as 2026-05-01 14:30-15:30, which SQL and Import refuse as a TIMESTAMP since its
// offset is more likely the time at which something ended. For any other text it returns "".
func EndOfSpan(text string) string { return value.EndOfSpan([]byte(text)) }
