package lite

import (
	"bytes"
	"fmt"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/query/syntax"
)

// A Collation is the name, in upper case, of a way to compare texts. Each has a normal form for any text, and
// compares the bytes of those. Dates, instants and UUIDs have their own, in which all spellings of a value are equal.
type Collation string

// SQLite's collations, and those of the types.
const (
	Binary Collation = "BINARY"
	NoCase Collation = "NOCASE"
	RTrim  Collation = "RTRIM"

	dateOrder      Collation = "TRAIL_DATE"
	timestampOrder Collation = "TRAIL_TIMESTAMP"
	uuidOrder      Collation = "TRAIL_UUID"
)

// CollationOf returns how a column's values are compared.
func CollationOf(c table.Column) Collation {
	switch {
	case c.Type.Kind == value.KindDate:
		return dateOrder
	case c.Type.Kind == value.KindTimestamp:
		return timestampOrder
	case c.Type.Kind == value.KindUUID:
		return uuidOrder
	case c.Collate != table.Binary && c.Type.Class() == value.ClassText:
		return Collation(c.Collate)
	default:
		return Binary
	}
}

// Affinity returns the SQLite type whose affinity suits the values of t. The zero Type has none.
func Affinity(t value.Type) string {
	if t.Kind == 0 {
		return ""
	}
	return [...]string{value.ClassInt: "INTEGER", value.ClassReal: "REAL", value.ClassText: "TEXT", value.ClassBlob: "BLOB"}[t.Class()]
}

// Typed returns a result column that has the name of c, and whose value, given by expr, compares as those of c do.
func Typed(expr string, c table.Column) string {
	if c.Type.Kind != 0 {
		expr = "CAST(" + expr + " AS " + Affinity(c.Type) + ") COLLATE " + string(CollationOf(c))
	}
	return expr + " AS " + sqltext.Quote(c.Name)
}

// columnMark is the second argument of a ColumnCall.
const columnMark = "'trail_column'"

// ColumnCall returns a call of a function that gives a row's value in column i. Its other arguments are only there for
// CalledColumn.
func ColumnCall(function string, i int, c table.Column) string {
	return fmt.Sprintf("%s(%d, %s, %s, %s)", function, i, columnMark, value.Text(c.Type.String()).AppendLiteral(nil), value.Text(c.Name))
}

// CalledColumn returns the name and the type of the column that a ColumnCall reads, even from within Typed.
func CalledColumn(e *syntax.Expr) (c table.Column, ok bool) {
	if e = e.Uncollated(); e.Kind == syntax.Cast {
		e = e.Args[0]
	}
	if e.Kind != syntax.Function || len(e.Args) != 4 || e.Args[1].Token.Text != columnMark {
		return c, false
	}
	t, err := value.ParseType(string(literal(e.Args[2])))
	return table.Column{Name: string(literal(e.Args[3])), Type: t}, err == nil
}

// OfType reports whether c belongs to a type, whose columns hold only texts in normal form.
func (c Collation) OfType() bool { return c == dateOrder || c == timestampOrder || c == uuidOrder }

// Compare orders two texts.
func (c Collation) Compare(a, b []byte) int {
	if bytes.Equal(a, b) {
		return 0
	}
	return bytes.Compare(c.Normal(a), c.Normal(b))
}

// Normal returns the one text that stands for all that are equal to this one. It may be the same slice.
func (c Collation) Normal(text []byte) []byte {
	switch c {
	case NoCase:
		lower := bytes.Clone(text)
		for i, b := range lower {
			if b-'A' < 26 {
				lower[i] |= 0x20
			}
		}
		return lower
	case RTrim:
		return bytes.TrimRight(text, " ")
	case dateOrder:
		if len(text) == len("2024-03-01") {
			return text
		}
		return bytes.TrimSuffix(timestampOrder.Normal(text), []byte(" 00:00:00"))
	case timestampOrder:
		if len(text) == len("2024-03-01 14:30:00") && text[10] == ' ' && text[13] == ':' && text[16] == ':' && text[0] != ' ' {
			return text
		}
		return spell(value.KindTimestamp, text)
	case uuidOrder:
		return spell(value.KindUUID, text)
	default:
		return text
	}
}

// spell returns text as a column of this kind would store it, or as it is if it doesn't fit.
func spell(kind value.Kind, text []byte) []byte {
	if v, err := (value.Type{Kind: kind}).Coerce(value.TextBytes(text)); err == nil {
		return v.Bytes()
	}
	return text
}
