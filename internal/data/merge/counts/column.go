package counts

import (
	"slices"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// A countColumn is a column of counts, as one version of its table declares it.
type countColumn struct {
	table  *table.Layout
	column int
}

// A columnReader reads such a column in any version of the tables. A nil one is for a version that lacks it.
type columnReader struct {
	rows   *table.Rows
	column int
	finder *tree.Finder
	row    *table.Row
	// kind is the type that the countColumn declares.
	kind value.Type
}

// in returns a reader of the column in another version. That is nil if the version lacks it, or has other keys.
func (c countColumn) in(e *table.Editor) (*columnReader, error) {
	to := rowops.NewConverters(e.Catalog()).From(c.table)
	if to == nil || !to.SameKeys() || !slices.Contains(to.Sources, c.column) {
		return nil, nil
	}
	rows, err := e.Table(to.To.Name)
	if err != nil {
		return nil, err
	}
	return &columnReader{rows, slices.Index(to.Sources, c.column), rows.Finder(), rows.NewRow(), c.table.Columns[c.column].Type}, nil
}

// read returns the cell in the row with a key, which may be nil. It is NULL if there is no such row.
func (r *columnReader) read(key []byte) (value.Value, error) {
	if r == nil || key == nil {
		return value.Value{}, nil
	}
	cells, found, err := r.finder.Get(key)
	if found {
		err = r.row.Reset(key, cells)
	}
	if !found || err != nil {
		return value.Value{}, err
	}
	v := r.row.Column(r.column).Clone()
	if fitted, err := r.kind.Coerce(v); err == nil {
		v = fitted
	}
	return v, nil
}
