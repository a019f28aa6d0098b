package value

import (
	"fmt"
	"strconv"
	"strings"
	"unique"
)

// Kind is a column type without its size.
type Kind uint8

// The kinds of column.
const (
	KindInteger Kind = iota + 1
	KindCounter      // an integer that merges by adding both sides' changes
	KindReal
	KindDecimal
	KindText
	KindBlob
	KindBoolean
	KindDate
	KindTimestamp
	KindJSON
	KindUUID
	KindFile    // the name, size and hash of bytes that lie outside the tables
	KindPrivate // a value that is sealed for a group of readers
)

// MaxPrecision is the most digits of a DECIMAL: all that survive SQL's floating point.
const MaxPrecision = 15

var kindNames = [...]string{"", "INTEGER", "COUNTER", "REAL", "DECIMAL", "TEXT", "BLOB", "BOOLEAN", "DATE", "TIMESTAMP", "JSON", "UUID", "FILE", "PRIVATE"}

// A Type says which values a column takes. Types are comparable.
type Type struct {
	Kind Kind
	// Size is the most characters of a VARCHAR, or digits of a DECIMAL. It is 0 for all else.
	Size int
	// Scale is the number of a DECIMAL's digits that follow the point.
	Scale int

	// privacy is set for a PRIVATE. It is a handle so that a Type stays small.
	privacy unique.Handle[privacy]
}

// ParseType reads a type as CREATE TABLE spells it.
func ParseType(decl string) (Type, error) {
	name, rest, sized := strings.Cut(decl, "(")
	t := Type{Kind: kindNamed(strings.ToUpper(strings.Join(strings.Fields(name), " ")))}
	if t.Kind == 0 {
		return t, fmt.Errorf("unknown type %q: use one of %s", decl, strings.Join(kindNames[1:], ", "))
	}
	if t.Kind == KindPrivate {
		return parsePrivate(decl, rest)
	}
	if t.Kind != KindDecimal && (t.Kind != KindText || !sized) {
		return t, nil
	}
	return t.withSize(decl, rest)
}

// withSize reads the size of a TEXT or DECIMAL from rest, which is what follows the bracket in its declaration.
func (t Type) withSize(decl, rest string) (Type, error) {
	size, scale, scaled := strings.Cut(strings.TrimRight(rest, ") \t\r\n"), ",")
	var err error
	if t.Size, err = strconv.Atoi(strings.TrimSpace(size)); err == nil && scaled {
		t.Scale, err = strconv.Atoi(strings.TrimSpace(scale))
	}
	switch {
	case t.Kind == KindText && (err != nil || t.Size < 1 || scaled):
		return t, fmt.Errorf("type %q: give a length of 1 or more, as in VARCHAR(40), or use TEXT", decl)
	case t.Kind == KindDecimal && (err != nil || t.Size < 1 || t.Size > MaxPrecision || t.Scale < 0 || t.Scale > t.Size):
		return t, fmt.Errorf("type %q: give 1 to %d digits and how many follow the point, as in DECIMAL(6,2), or use REAL", decl, MaxPrecision)
	}
	return t, nil
}

func kindNamed(name string) Kind {
	switch name {
	case "INT", "BIGINT", "SMALLINT", "TINYINT", "MEDIUMINT", "INT2", "INT4", "INT8":
		return KindInteger
	case "DOUBLE", "DOUBLE PRECISION", "FLOAT":
		return KindReal
	case "NUMERIC":
		return KindDecimal
	case "VARCHAR", "CHAR", "CHARACTER", "CHARACTER VARYING", "NCHAR", "NVARCHAR", "CLOB":
		return KindText
	case "BOOL":
		return KindBoolean
	case "DATETIME":
		return KindTimestamp
	}
	for kind, known := range kindNames {
		if name == known {
			return Kind(kind)
		}
	}
	return 0
}

// String returns the type's one spelling.
func (t Type) String() string {
	switch {
	case t.Kind == KindPrivate && t.Plain().Kind == 0:
		return fmt.Sprintf("PRIVATE(%s)", t.Group())
	case t.Kind == KindPrivate:
		return fmt.Sprintf("PRIVATE(%s, %s)", t.Group(), t.Plain())
	case t.Kind == KindDecimal:
		return fmt.Sprintf("DECIMAL(%d,%d)", t.Size, t.Scale)
	case t.Size > 0:
		return fmt.Sprintf("VARCHAR(%d)", t.Size)
	default:
		return kindNames[t.Kind]
	}
}

// MarshalText writes the type as String does.
func (t Type) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText reads a type as ParseType does.
func (t *Type) UnmarshalText(text []byte) (err error) {
	*t, err = ParseType(string(text))
	return err
}

// Class returns the class of the type's values, NULL aside.
func (t Type) Class() Class {
	switch t.Kind {
	case KindInteger, KindCounter, KindBoolean:
		return ClassInt
	case KindReal, KindDecimal:
		return ClassReal
	case KindBlob:
		return ClassBlob
	default:
		return ClassText
	}
}
