package inspect

import (
	"context"
	"slices"

	"tabletrail/internal/data/lineage"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// committedKey returns the key under which a committed table has the row that a later one has under a key, or nil.
// A row with a new ID stands for the one that had its key, unless that lives on under another.
func committedKey(ctx context.Context, was, now table.Table, key []byte) ([]byte, error) {
	row, err := rowAt(now, key)
	if row == nil || err != nil {
		return nil, err
	}
	if !table.NewConverter(was.Layout, now.Layout).SameKeys() {
		key = keyIn(was.Layout, now.Layout, row)
	}
	holder, err := rowAt(was, key)
	if err != nil || holder != nil && holder.ID().Is(row.ID()) {
		return key, err
	}
	if former, err := lineage.KeyOf(ctx, was.Rows, row.ID()); former != nil || holder == nil || err != nil {
		return former, err
	}
	if elsewhere, err := lineage.KeyOf(ctx, now.Rows, holder.ID()); elsewhere != nil || err != nil {
		return nil, err
	}
	return key, nil
}

// keyIn returns the key that a row's values would have in an earlier layout, or nil.
func keyIn(was, now *table.Layout, row *table.Row) (key []byte) {
	sources := table.MatchColumns(was, now)
	for _, column := range was.KeyColumns {
		i := slices.Index(sources, column)
		if i < 0 {
			return nil
		}
		v, _ := was.Columns[column].Type.Coerce(row.Column(i)) // NULL for a misfit
		if v.IsNull() {
			return nil
		}
		key = value.AppendKey(key, v)
	}
	return key
}

// rowAt returns the row with a key, or nil.
func rowAt(t table.Table, key []byte) (*table.Row, error) {
	cells, found, err := t.Rows.Get(key)
	if !found || err != nil {
		return nil, err
	}
	row := t.NewRow()
	return row, row.Reset(key, cells)
}

func encodeKey(key []value.Value) (encoded []byte) {
	for _, v := range key {
		encoded = value.AppendKey(encoded, v)
	}
	return encoded
}
