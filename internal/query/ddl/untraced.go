package ddl

import (
	"slices"

	"github.com/zeebo/xxh3"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// A copy may be filled in a way that doesn't tell which of its rows is which of the original: from a subquery, a view or
// a staging table, for example. Its keys may then be other rows', so it is marked, and clashes whole with others' edits.
// The mark is taken off again if the copy turns out to hold nothing but rows of the original, just as they were.

// IsNewlyMade reports whether a table was made since the last commit, though it may have taken a committed one's place.
func IsNewlyMade(committed *table.Catalog, l *table.Layout) bool {
	at := slices.IndexFunc(committed.Tables, func(old *table.Layout) bool { return old.ID == l.ID })
	return at < 0 || !slices.ContainsFunc(l.Columns, func(c table.Column) bool {
		return slices.ContainsFunc(committed.Tables[at].Columns, func(old table.Column) bool { return old.Making() == c.Making() })
	})
}

// WithRekeyed returns a table with another Rekeyed, such as the mark.
func WithRekeyed(l *table.Layout, id table.ID) (*table.Layout, error) {
	schema := l.Clone()
	schema.Rekeyed = id
	return table.Compile(schema)
}

func isNewlyUntraced(committed *table.Catalog, l *table.Layout) bool {
	return l.IsUntraced() && !slices.ContainsFunc(committed.Tables, func(old *table.Layout) bool { return old.Rekeyed == l.Rekeyed })
}

// Retrace takes the mark off each copy that has taken a committed table's place, and has only rows which that has too.
// head builds the committed tables.
func Retrace(committed *table.Catalog, data table.Snapshot, head func() (table.Snapshot, error)) (table.Snapshot, error) {
	for i, source := range table.MatchTables(committed, data.Catalog) {
		now := data.At(i)
		if source < 0 || !isNewlyUntraced(committed, now.Layout) {
			continue
		}
		before, err := head()
		if err != nil {
			return data, err
		}
		was := before.At(source)
		if faithful, err := hasOnlyRowsOf(now, was); err != nil {
			return data, err
		} else if !faithful {
			continue
		}
		id := was.Rekeyed
		if !table.NewConverter(was.Layout, now.Layout).SameKeyColumns() {
			id = table.NewID()
		}
		if now.Layout, err = WithRekeyed(now.Layout, id); err != nil {
			return data, err
		}
		if data, err = data.With(now); err != nil {
			return data, err
		}
	}
	return data, nil
}

// hasOnlyRowsOf reports whether each row of a copy equals one of the original, in the columns that both have.
func hasOnlyRowsOf(copied, original table.Table) (bool, error) {
	var own, shared []int
	var types []value.Type
	for i, source := range table.MatchColumns(original.Layout, copied.Layout) {
		if source >= 0 {
			own = append(own, i)
			shared = append(shared, source)
			types = append(types, copied.Columns[i].Type)
		}
	}
	known, err := rowDigests(original, shared, types)
	if err != nil {
		return false, err
	}
	found, err := rowDigests(copied, own, types)
	return !slices.ContainsFunc(found, func(digest uint64) bool {
		_, has := slices.BinarySearch(known, digest)
		return !has
	}), err
}

// rowDigests returns, in order, a digest of what each row has in some columns, as some types would hold it.
func rowDigests(t table.Table, columns []int, types []value.Type) (digests []uint64, err error) {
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
