package value

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"
)

// A MisfitError says that a value can't be held by a type without changing its meaning.
type MisfitError struct {
	Value string // as an SQL literal, cut short if long
	Type  Type
	Why   string
}

func (e *MisfitError) Error() string {
	return fmt.Sprintf("%s does not fit %s: %s", e.Value, e.Type, e.Why)
}

// Parse reads a value of this type from the text of a file, where a blob is hexadecimal. It may share text.
func (t Type) Parse(text []byte) (Value, error) {
	if t.Kind != KindBlob {
		return t.Coerce(TextBytes(text))
	}
	blob, err := hex.AppendDecode(nil, text)
	if err != nil {
		return Value{}, t.misfit(TextBytes(text), "it is not hexadecimal")
	}
	return Blob(blob), nil
}

// Coerce returns the one way that this type stores v, or a *MisfitError. NULL fits every type.
func (t Type) Coerce(v Value) (Value, error) {
	if v.IsNull() {
		return v, nil
	}
	var out Value
	var why string
	switch t.Kind {
	case KindInteger, KindCounter:
		out, why = toInteger(v)
	case KindReal:
		out, why = toReal(v)
	case KindDecimal:
		out, why = t.toDecimal(v)
	case KindText, KindJSON:
		out, why = t.toText(v)
	case KindBlob:
		out = Blob(v.Bytes())
		if v.class < ClassText {
			why = "it is a number"
		}
	case KindBoolean:
		out, why = toBoolean(v)
	case KindDate:
		out, why = toDate(v)
	case KindTimestamp:
		out, why = toTimestamp(v)
	case KindUUID:
		out, why = toUUID(v)
	case KindFile:
		out, why = toFile(v)
	case KindPrivate:
		return t.toSealed(v)
	}
	if why != "" {
		return Value{}, t.misfit(v, why)
	}
	return out, nil
}

func (t Type) misfit(v Value, why string) error {
	const most = 60
	if len(v.b) > most {
		v.b = strings.ToValidUTF8(v.b[:most], "") + "..."
	}
	return &MisfitError{Value: v.String(), Type: t, Why: why}
}

// toNumber reads text as an integer or a finite real. It passes numbers through.
func toNumber(v Value) (Value, string) {
	if v.class == ClassText {
		text := bytes.TrimSpace(v.Bytes())
		if n, ok := plainNumber(text); ok {
			return n, ""
		}
		if i, err := strconv.ParseInt(string(text), 10, 64); err == nil {
			return Int(i), ""
		}
		if f, err := strconv.ParseFloat(string(text), 64); err == nil && !bytes.ContainsAny(text, "xX_") {
			v = Real(f)
		}
	}
	if v.class == ClassInt || v.class == ClassReal && math.Abs(v.Real()) <= math.MaxFloat64 {
		return v, ""
	}
	return v, "it is not a number"
}

// plainNumber is the quick way for up to 15 digits with at most one point, where one division rounds rightly.
func plainNumber(text []byte) (Value, bool) {
	n := int64(0)
	point := -1
	for i, c := range text {
		switch {
		case c-'0' <= 9:
			n = n*10 + int64(c-'0')
		case c == '.' && point < 0 && i > 0:
			point = i
		default:
			return Value{}, false
		}
	}
	switch {
	case len(text) == 0 || len(text) > 15:
		return Value{}, false
	case point < 0:
		return Int(n), true
	default:
		return Real(float64(n) / powersOfTen[len(text)-1-point]), true
	}
}

func toInteger(v Value) (Value, string) {
	n, why := toNumber(v)
	if why != "" || n.class == ClassInt {
		return n, why
	}
	switch f := n.Real(); {
	case f != math.Trunc(f):
		return n, "it is not a whole number"
	case math.Abs(f) >= 1<<53:
		return n, "it is too large to be exact"
	default:
		return Int(int64(f)), ""
	}
}

func toReal(v Value) (Value, string) {
	n, why := toNumber(v)
	if why != "" || n.class == ClassReal {
		return n, why
	}
	// Text of many digits is the usual spelling of a large real, and rounds as any other spelling does.
	if f := float64(n.Int()); v.class == ClassText || f < 1<<63 && int64(f) == n.Int() {
		return Real(f), ""
	}
	return n, "it would lose digits"
}

// toDecimal forgives the noise that floating-point sums leave in a real, but no digit that was written as text.
func (t Type) toDecimal(v Value) (Value, string) {
	n, why := toReal(v)
	if why != "" {
		return n, why
	}
	power, limit := powersOfTen[t.Scale], powersOfTen[t.Size]
	scaled := float64(n.Real() * power)
	whole := math.RoundToEven(scaled)
	noise := max(1e-6, float64(math.Abs(whole)*4e-16))
	switch {
	case math.Abs(whole) >= limit:
		return n, fmt.Sprintf("it has more than %d digits before the point", t.Size-t.Scale)
	case whole/power != n.Real() && (v.class == ClassText || math.Abs(scaled-whole) > noise):
		return n, fmt.Sprintf("it has more than %d digits after the point", t.Scale)
	default:
		return Real(whole / power), ""
	}
}

func (t Type) toText(v Value) (Value, string) {
	if v.class < ClassText {
		v = TextBytes(v.AppendText(nil))
	}
	switch {
	case v.class == ClassBlob:
		return v, "it is a blob"
	case !utf8.Valid(v.Bytes()):
		return v, "it is not UTF-8"
	case t.Size > 0 && len(v.b) > t.Size && utf8.RuneCount(v.Bytes()) > t.Size:
		return v, fmt.Sprintf("it has %d characters", utf8.RuneCount(v.Bytes()))
	case t.Kind == KindJSON && !json.Valid(v.Bytes()):
		return v, "it is not valid JSON"
	default:
		return v, ""
	}
}

func toBoolean(v Value) (Value, string) {
	switch strings.ToLower(string(bytes.TrimSpace(v.Bytes()))) {
	case "true", "t", "yes", "y":
		return Int(1), ""
	case "false", "f", "no", "n":
		return Int(0), ""
	}
	if n, why := toInteger(v); why == "" && n.n <= 1 {
		return n, ""
	}
	return v, "use true, false, 1 or 0"
}

func toDate(v Value) (Value, string) {
	if year, month, day, ok := splitDate(v.Bytes()); ok && v.class == ClassText {
		if month < 1 || month > 12 || day < 1 || day > 28 && time.Date(year, time.Month(month), day, 0, 0, 0, 0, time.UTC).Day() != day {
			return v, "there is no such day"
		}
		return v, ""
	}
	if instant, why := toTimestamp(v); why == "" {
		if day, ok := bytes.CutSuffix(instant.Bytes(), []byte(" 00:00:00")); ok {
			return TextBytes(day), ""
		}
		return v, "it has a time of day"
	}
	return v, "write a date as 2024-03-01"
}

// toTimestamp stores an instant in UTC, as SQLite's date functions write it. Text without an offset is taken as UTC.
func toTimestamp(v Value) (Value, string) {
	text := strings.TrimSuffix(strings.ToUpper(string(bytes.TrimSpace(v.Bytes()))), " UTC")
	text = strings.Replace(text, "T", " ", 1)
	for _, clock := range [...]string{" 15:04:05.999999999", " 15:04", ""} {
		for _, zone := range [...]string{"", "Z07:00", "Z0700", "Z07", " Z07:00", " Z0700"} {
			instant, err := time.Parse(time.DateOnly+clock+zone, text)
			if year := instant.UTC().Year(); err == nil && v.class == ClassText && 0 <= year && year <= 9999 {
				return TextBytes(instant.UTC().AppendFormat(nil, "2006-01-02 15:04:05.999999999")), ""
			}
		}
	}
	return v, "write an instant as 2024-03-01 14:30:00, with an offset such as +02:00 unless it is in UTC"
}

func toUUID(v Value) (Value, string) {
	if v.class == ClassBlob && len(v.b) == 16 {
		return TextBytes(appendUUID(nil, [16]byte(v.Bytes()))), ""
	}
	if _, ok := packUUID(v.Bytes()); ok {
		return TextBytes(v.Bytes()), ""
	}
	if id, ok := parseUUID(bytes.TrimSpace(v.Bytes())); ok {
		return TextBytes(appendUUID(nil, id)), ""
	}
	return v, "a UUID has 32 hexadecimal digits"
}
