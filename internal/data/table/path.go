package table

import (
	"bytes"
	"fmt"
	"slices"

	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
)

// A Path is an order in which a table's rows can be found: the table's own tree, or a secondary index.
//
// An index entry has no value. Its key is the indexed columns' parts, then those parts of the row's key that are
// not among them. A column outside the row's key may be NULL, so its part follows a marker: 0 for NULL, else 1.
// For a very long entry, see EntryHead.
type Path struct {
	Name    string // of a declared index
	Columns []int
	Unique  bool

	layout     *Layout
	collations []Collation // how each column is compared here
	carried    []int       // for each part of the row's key, its place among an entry's parts; nil for the table itself
	id         string      // all that the entries depend on
}

func newIndexPath(l *Layout, name string, columns []int, unique bool) *Path {
	p := &Path{Name: name, Columns: columns, Unique: unique, layout: l}
	shape := fmt.Appendf(nil, "%d", l.keyClasses)
	for _, i := range columns {
		p.collations = append(p.collations, l.collation(i))
		shape = fmt.Appendf(shape, " %d:%d%s", l.slots[i], l.Columns[i].Type.Class(), l.collation(i))
	}
	p.id = string(l.ID) + " " + string(shape)
	next := len(columns)
	for part := range l.keyClasses {
		at := slices.IndexFunc(columns, func(i int) bool { return l.slots[i] == part && l.collation(i) == Binary })
		if at < 0 {
			at, next = next, next+1
		}
		p.carried = append(p.carried, at)
	}
	return p
}

// Primary reports whether the path is the table itself, whose entries are the rows.
func (p *Path) Primary() bool { return p.carried == nil }

// Collation returns how the path compares its column n. The table itself always compares bytes.
func (p *Path) Collation(n int) Collation { return p.collations[n] }

// Folded reports whether the path takes some different texts as equal.
func (p *Path) Folded() bool {
	return slices.ContainsFunc(p.collations, func(c Collation) bool { return c != Binary })
}

// AppendPart appends v as the path's column n. v must be of that column's class, or NULL if the column is outside
// the row's key. The parts of the leading columns make the prefix of all entries that hold those values.
func (p *Path) AppendPart(dst []byte, n int, v value.Value) []byte {
	if !p.layout.InKey(p.Columns[n]) {
		if v.IsNull() {
			return append(dst, 0)
		}
		dst = append(dst, 1)
	}
	return value.AppendKey(dst, p.collations[n].fold(v))
}

// Equal reports whether the collation takes two values as equal.
func (c Collation) Equal(a, b value.Value) bool {
	return a.Equal(b) || a.Class() == value.ClassText && b.Class() == value.ClassText && c.fold(a).Equal(c.fold(b))
}

// fold returns the one text that stands for all those that the collation takes as equal to v.
func (c Collation) fold(v value.Value) value.Value {
	switch c {
	case NoCase:
		return value.Text(Fold(string(v.Bytes())))
	case RTrim:
		return value.TextBytes(bytes.TrimRight(v.Bytes(), " "))
	default:
		return v
	}
}

// AppendEntry appends the row's entry in this index.
func (p *Path) AppendEntry(dst []byte, row *Row) []byte {
	for n, i := range p.Columns {
		if p.layout.InKey(i) && p.collations[n] == Binary {
			dst = append(dst, row.Raw(i)...)
		} else {
			dst = p.AppendPart(dst, n, row.Column(i))
		}
	}
	for part, at := range p.carried {
		if at >= len(p.Columns) {
			dst = append(dst, row.keyPart(part)...)
		}
	}
	return dst
}

// AppendRowKey appends the key of the row that an entry of this path stands for.
func (p *Path) AppendRowKey(dst, entry []byte) ([]byte, error) {
	if p.Primary() {
		return append(dst, entry...), nil
	}
	l, ok := p.layout, true
	parts := make([][]byte, 0, 8)
	take := func(class value.Class) {
		size := value.KeySize(entry, class)
		parts = append(parts, entry[:size])
		entry = entry[size:]
		ok = ok && size > 0
	}
	for _, i := range p.Columns {
		if !l.InKey(i) && len(entry) > 0 {
			null := entry[0] == 0
			entry = entry[1:]
			if null {
				parts = append(parts, nil)
				continue
			}
		}
		take(l.Columns[i].Type.Class())
	}
	for part, at := range p.carried {
		if at >= len(p.Columns) {
			take(l.keyClasses[part])
		}
		dst = append(dst, parts[at]...)
	}
	if !ok {
		return dst, fmt.Errorf("%w: a malformed entry in an index of %s", chunk.ErrCorrupt, l.Name)
	}
	return dst, nil
}

// Nullable reports whether the path's column n can be NULL.
func (p *Path) Nullable(n int) bool { return !p.layout.InKey(p.Columns[n]) }

// Holds reports whether the value in column i can be read from the path's entries alone.
func (p *Path) Holds(i int) bool {
	n := slices.Index(p.Columns, i)
	return p.Primary() || p.layout.InKey(i) || n >= 0 && p.collations[n] == Binary
}

// DecodeEntry sets the indexed columns of row from an entry that AppendRowKey has accepted. Texts come as they are
// compared, and share memory as value.DecodeKey's do.
func (p *Path) DecodeEntry(row []value.Value, entry []byte, scratch *[]byte) {
	for n, i := range p.Columns {
		if p.Nullable(n) {
			null := entry[0] == 0
			entry = entry[1:]
			if null {
				row[i] = value.Value{}
				continue
			}
		}
		class := p.layout.Columns[i].Type.Class()
		size := value.KeySize(entry, class)
		row[i] = value.DecodeKey(entry[:size], class, scratch)
		entry = entry[size:]
	}
}

// PrefixEnd returns the least key that is greater than all keys with this prefix, or nil if there is none.
func PrefixEnd(prefix []byte) []byte {
	for i, b := range slices.Backward(prefix) {
		if b != 0xff {
			return append(slices.Clone(prefix[:i]), b+1)
		}
	}
	return nil
}
