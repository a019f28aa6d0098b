package counts

import (
	"bytes"
	"context"
	"errors"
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
	// back leads to the countColumn's table. It is nil if that has the version's keys.
	back *table.Converter
	// all returns the version's rows.
	all func() (tree.Tree, error)
	// byFirstKey has the version's keys by the first keys of their rows. It is nil until one is needed.
	byFirstKey map[string][][]byte
	// stored has the version's keys by those that back gives their rows. It is nil until one is needed.
	stored map[string][]byte
}

// in returns a reader of the column in another version. That is nil if the version lacks it.
func (c countColumn) in(ctx context.Context, e *table.Editor) (*columnReader, error) {
	to := rowops.NewConverters(e.Catalog()).From(c.table)
	if to == nil || !slices.Contains(to.Sources, c.column) {
		return nil, nil
	}
	rows, err := e.Table(to.To.Name)
	if err != nil {
		return nil, err
	}
	r := &columnReader{rows: rows, column: slices.Index(to.Sources, c.column), finder: rows.Finder(), row: rows.NewRow()}
	r.kind = c.table.Columns[c.column].Type
	if !to.SameKeys() {
		r.back = table.NewLenientConverter(to.To, c.table)
	}
	r.all = func() (tree.Tree, error) { return rowops.TreeOf(ctx, e, to.To.Name) }
	return r, nil
}

// storedKey returns the version's key for a key of the countColumn's table, or nil if no one row stands for that.
func (r *columnReader) storedKey(key []byte) ([]byte, error) {
	switch {
	case r == nil || key == nil:
		return nil, nil
	case r.back == nil:
		return key, nil
	case r.stored == nil:
		if err := r.listKeys(); err != nil {
			return nil, err
		}
	}
	return r.stored[string(key)], nil
}

func (r *columnReader) listKeys() error {
	all, err := r.all()
	if err != nil {
		return err
	}
	r.stored = map[string][]byte{}
	cursor := all.Cursor()
	for cursor.Next() {
		key, _, err := r.back.Row(cursor.Key(), cursor.Value())
		_, shared := r.stored[string(key)]
		switch {
		case errors.Is(err, table.ErrRekey):
		case err != nil:
			return err
		case shared:
			r.stored[string(key)] = nil
		default:
			r.stored[string(key)] = bytes.Clone(cursor.Key())
		}
	}
	return cursor.Err()
}

// keyOf returns the version's key of the row with an ID, or nil. The first call reads the whole table.
func (r *columnReader) keyOf(id table.RowID) ([]byte, error) {
	if r.byFirstKey == nil {
		if err := r.listFirstKeys(); err != nil {
			return nil, err
		}
	}
	for _, key := range r.byFirstKey[id.First] {
		if cells, _, err := r.finder.Get(key); err != nil {
			return nil, err
		} else if table.IDOf(key, cells).Is(id) {
			return key, nil
		}
	}
	return nil, nil
}

func (r *columnReader) listFirstKeys() error {
	all, err := r.all()
	if err != nil {
		return err
	}
	r.byFirstKey = map[string][][]byte{}
	cursor := all.Cursor()
	for cursor.Next() {
		first := table.IDOf(cursor.Key(), cursor.Value()).First
		r.byFirstKey[first] = append(r.byFirstKey[first], bytes.Clone(cursor.Key()))
	}
	return cursor.Err()
}

// declaredKey is the reverse of storedKey, for a version with other keys. For any other it returns nil.
func (r *columnReader) declaredKey(stored []byte) ([]byte, error) {
	if r == nil || r.back == nil {
		return nil, nil
	}
	cells, found, err := r.finder.Get(stored)
	if !found || err != nil {
		return nil, err
	}
	key, _, err := r.back.Row(stored, cells)
	if errors.Is(err, table.ErrRekey) {
		return nil, nil
	}
	return bytes.Clone(key), err
}

// read returns the cell in the row with a key, which may be nil. It is NULL if there is no such row.
func (r *columnReader) read(key []byte) (value.Value, error) {
	v, _, err := r.readWithID(key)
	return v, err
}

// readWithID is read, and returns the row's ID too. That is zero if there is no such row.
func (r *columnReader) readWithID(key []byte) (_ value.Value, _ table.RowID, err error) {
	if key, err = r.storedKey(key); key == nil {
		return value.Value{}, table.RowID{}, err
	}
	cells, found, err := r.finder.Get(key)
	if found {
		err = r.row.Reset(key, cells)
	}
	if !found || err != nil {
		return value.Value{}, table.RowID{}, err
	}
	v := r.row.Column(r.column).Clone()
	if fitted, err := r.kind.Coerce(v); err == nil {
		v = fitted
	}
	return v, r.row.ID(), nil
}
