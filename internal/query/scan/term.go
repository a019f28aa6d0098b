package scan

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"strconv"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/query/lite"
)

// SQLite's operators that a scan applies.
const (
	opEq      = sqlite3.INDEX_CONSTRAINT_EQ
	opNe      = sqlite3.INDEX_CONSTRAINT_NE
	opGt      = sqlite3.INDEX_CONSTRAINT_GT
	opGe      = sqlite3.INDEX_CONSTRAINT_GE
	opLt      = sqlite3.INDEX_CONSTRAINT_LT
	opLe      = sqlite3.INDEX_CONSTRAINT_LE
	opIs      = sqlite3.INDEX_CONSTRAINT_IS
	opIsNull  = sqlite3.INDEX_CONSTRAINT_ISNULL
	opNotNull = sqlite3.INDEX_CONSTRAINT_ISNOTNULL
)

// A term compares a column with an operand, which is known only when the scan starts.
type term struct {
	column    int
	op        sqlite3.IndexConstraintOp
	collation lite.Collation
	class     value.Class // of the column, or ClassNull if it holds any
	// many marks an IN whose values come all at once. For a text column SQLite's own loop over them won't do, since
	// it checks each row against the value without regard to the affinity of the IN.
	many bool
}

func (t term) equality() bool { return t.op == opEq || t.op == opIs || t.op == opIsNull }
func (t term) textual() bool  { return t.class == value.ClassText || t.class == value.ClassNull }
func (t term) lower() bool    { return t.op == opGt || t.op == opGe }
func (t term) upper() bool    { return t.op == opLt || t.op == opLe }

// An offer is a term that SQLite could leave to the scan.
type offer struct {
	term
	at      int  // its place among SQLite's constraints
	literal bool // its operand is written in the query
	list    bool // it is an IN, for which SQLite would start a scan for each value
	certain bool // the scan will decide it just as SQLite would
}

// listsMarked is SQLite's limit: only for this many of a scan's constraints can it say whether they are an IN.
const listsMarked = 32

func isLiteral(info *sqlite3.IndexInfo, at int) bool {
	_, err := info.RHSValue(at)
	return err == nil
}

// offers returns the usable constraints that a scan understands.
func offers(info *sqlite3.IndexInfo, columns []table.Column) (found []offer) {
	for at, c := range info.Constraint {
		if !c.Usable || c.Column < 0 || c.Column >= len(columns) {
			continue
		}
		if o, ok := newOffer(info, at, columns[c.Column]); ok {
			found = append(found, o)
		}
	}
	return found
}

// newOffer reads one of SQLite's constraints, and reports whether a scan understands it.
func newOffer(info *sqlite3.IndexInfo, at int, column table.Column) (o offer, ok bool) {
	c := info.Constraint[at]
	o = offer{term: term{column: c.Column, op: c.Op, collation: lite.Binary}, at: at}
	if column.Type.Kind != 0 {
		o.class = column.Type.Class()
	}
	switch {
	case o.textual() && o.op == opEq && at >= listsMarked && !isLiteral(info, at):
		return o, false // it may be an IN
	case o.op == opIsNull || o.op == opNotNull:
		o.literal = true
		o.certain = true
		o.collation = lite.CollationOf(column)
	case o.equality() || o.lower() || o.upper() || o.op == opNe && !o.textual(): // SQLite misreports the collation of <>
		o.readOperand(info, lite.CollationOf(column))
	default:
		return o, false
	}
	return o, true
}

// readOperand completes the offer of a comparison, given the column's own collation.
func (o *offer) readOperand(info *sqlite3.IndexInfo, own lite.Collation) {
	operand, err := info.RHSValue(o.at)
	o.literal = err == nil
	o.list = info.In(o.at, -1)
	o.certain = true
	if o.textual() {
		o.collation = lite.Collation(strings.ToUpper(info.Collation(o.at)))
		o.certain = o.class == value.ClassText && o.literal && operand.Type() == sqlite3.TEXT && o.cutShort(operand.RawText()) == nil
	}
	// Such a bound may stand for a LIKE. If SQLite left both bounds to the scan, it would apply the LIKE after an outer join.
	if o.collation == lite.NoCase && !o.equality() {
		o.certain = false
	}
	// For a row value's IN, SQLite names the first field's collation. A type's own finds all that BINARY
	// does, and SQLite checks the rows again.
	if own.OfType() && o.collation == lite.Binary && o.op == opEq && !o.literal && !o.list {
		o.collation = own
	}
}

// A predicate is a term with its operand.
type predicate struct {
	term
	operand value.Value
	// unsure marks an operand that SQLite may convert, or convert the column for, depending on where it came from:
	// the text '07' equals an integer column that holds 7, but not the literal 7. SQLite checks such a term itself.
	unsure bool
}

// bind gives a term its operand, which shares SQLite's memory.
func (t term) bind(arg sqlite3.Value) predicate {
	if t.op == opIsNull || t.op == opNotNull {
		return predicate{term: t}
	}
	if t.class == value.ClassInt || t.class == value.ClassReal {
		arg.NumericType() // converts text that looks like a number
	}
	v := lite.Read(arg)
	if t.class != value.ClassText && t.class != value.ClassNull {
		return predicate{term: t, operand: v}
	}
	if v.Class() == value.ClassText {
		v = value.TextBytes(t.collation.Normal(v.Bytes()))
	}
	convertible := rank(v) == rankNumber || t.class == value.ClassNull && rank(v) == rankText && looksNumeric(v.Bytes())
	return predicate{t, v, convertible || t.cutShort(v.Bytes()) != nil}
}

// cutShort returns the part of a text that SQLite compares, or nil if that is all of it. NOCASE stops at a NUL.
func (t term) cutShort(text []byte) []byte {
	if t.collation != lite.NoCase {
		return nil
	}
	if end := bytes.IndexByte(text, 0); end >= 0 {
		return text[:end+1]
	}
	return nil
}

// passesNull is passes where the row's value or else the operand is NULL.
func (t *predicate) passesNull(valueIsNull bool) bool {
	if !valueIsNull {
		return t.op == opNotNull
	}
	return (t.op == opIs || t.op == opIsNull) && t.operand.IsNull()
}

// passes reports whether a row with v in the term's column may match.
func (t *predicate) passes(v value.Value) bool {
	switch {
	case t.unsure:
		return true
	case v.IsNull() || t.operand.IsNull():
		return t.passesNull(v.IsNull())
	}
	if t.collation != lite.Binary && v.Class() == value.ClassText {
		v = value.TextBytes(t.collation.Normal(v.Bytes()))
	}
	switch order := compare(v, t.operand); {
	case order < 0:
		return t.upper() || t.op == opNe
	case order > 0:
		return t.lower() || t.op == opNe
	default:
		return t.op != opLt && t.op != opGt && t.op != opNe
	}
}

// SQLite sorts values of different classes in this order.
const (
	rankNull = iota
	rankNumber
	rankText
	rankBlob
)

func rank(v value.Value) int {
	return [...]int{rankNull, rankNumber, rankNumber, rankText, rankBlob}[v.Class()]
}

// compare orders two values as SQLite does, texts by their bytes.
func compare(a, b value.Value) int {
	switch {
	case a.Class() == value.ClassInt && b.Class() == value.ClassInt:
		return cmp.Compare(a.Int(), b.Int())
	case rank(a) != rank(b):
		return cmp.Compare(rank(a), rank(b))
	case rank(a) != rankNumber:
		return bytes.Compare(a.Bytes(), b.Bytes())
	case a.Class() == b.Class():
		return cmp.Compare(a.Real(), b.Real())
	case a.Class() == value.ClassReal:
		return -compare(b, a)
	case b.Real() >= 1<<63:
		return -1
	default:
		return cmp.Or(cmp.Compare(float64(a.Int()), b.Real()), cmp.Compare(a.Int(), truncate(b.Real())))
	}
}

// truncate returns the integer that is nearest to f on the side of zero.
func truncate(f float64) int64 {
	if f >= 1<<63 {
		return math.MaxInt64
	}
	return int64(max(f, -1<<63))
}

// nearest returns the value of a class that has no other between it and v, which must be of the same rank.
func nearest(v value.Value, class value.Class) (near value.Value, ok bool) {
	switch {
	case v.Class() == value.ClassInt && class == value.ClassReal:
		return value.Real(float64(v.Int())), true
	case v.Class() == value.ClassReal && class == value.ClassInt:
		return value.Int(truncate(v.Real())), true
	default:
		return v, v.Class() == class
	}
}

// asNumber returns the number that SQLite may read a text as, or may have spelled so.
func asNumber(text []byte) (float64, bool) {
	if !looksNumeric(text) && !bytes.EqualFold(bytes.TrimPrefix(text, []byte("-")), []byte("Inf")) {
		return 0, false
	}
	f, err := strconv.ParseFloat(string(bytes.TrimSpace(text)), 64)
	return value.Real(f).Real(), err == nil || errors.Is(err, strconv.ErrRange)
}

// looksNumeric reports whether SQLite might read text as a number.
func looksNumeric(text []byte) bool {
	for i, c := range text {
		sign := (c == '-' || c == '+') && (i == 0 || text[i-1]-'0' > 9)
		if c-'0' > 9 && c != '.' && c|0x20 != 'e' && c > ' ' && !sign {
			return false
		}
	}
	return len(text) > 0
}
