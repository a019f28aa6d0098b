package table

import (
	"slices"

	"github.com/zeebo/xxh3"

	"tabletrail/internal/data/value"
)

// HasOnlyRowsOf reports whether each row of a copy equals one of the original, in the columns that both have. It says no
// if the copy may hold one of the original's other columns under a new name, since that may be what tells the rows apart.
func (t Table) HasOnlyRowsOf(original Table) (bool, error) {
	var own, shared, added []int
	for i, source := range MatchColumns(original.Layout, t.Layout) {
		if source >= 0 {
			own = append(own, i)
			shared = append(shared, source)
		} else if !t.Columns[i].HasLateDefault() {
			added = append(added, i)
		}
	}
	if len(shared) < len(original.Columns) {
		digests, err := rowDigests(t, added, t.typesOf(added))
		if len(slices.Compact(digests)) > 1 || err != nil {
			return false, err
		}
	}
	types := t.typesOf(own)
	known, err := rowDigests(original, shared, types)
	if err != nil {
		return false, err
	}
	found, err := rowDigests(t, own, types)
	return !slices.ContainsFunc(found, func(digest uint64) bool {
		_, has := slices.BinarySearch(known, digest)
		return !has
	}), err
}

func (l *Layout) typesOf(columns []int) (types []value.Type) {
	for _, i := range columns {
		types = append(types, l.Columns[i].Type)
	}
	return types
}

// rowDigests returns, in order, a digest of what each row has in some columns, as some types would hold it.
func rowDigests(t Table, columns []int, types []value.Type) (digests []uint64, err error) {
	cursor := t.Rows.Cursor()
	row := t.NewRow()
	var cells []byte
	for cursor.Next() {
		if err := row.Reset(cursor.Key(), cursor.Value()); err != nil {
			return nil, err
		}
		cells = cells[:0]
		for n, i := range columns {
			v := row.Column(i)
			if fitted, err := types[n].Coerce(v); err == nil {
				v = fitted
			}
			cells = value.AppendCell(cells, v)
		}
		digests = append(digests, xxh3.Hash(cells))
	}
	slices.Sort(digests)
	return digests, cursor.Err()
}
