package repo

import (
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// A copy may take the name of an original that is kept. This file decides which of the two has the table's history. That
// says nothing about others' late work: while both tables are there, a merge asks.

// wasOnlyRenamed reports whether a name's former owner is kept, and is to keep its ID from the new one.
func (w *Work) wasOnlyRenamed(former *table.Layout, now table.Snapshot, owner table.Table) (bool, error) {
	at := now.Catalog.PositionOf(former.ID)
	if at < 0 {
		return false, nil
	}
	replaces, err := w.replacesKept(owner, now.At(at))
	return !replaces, err
}

// replacesKept reports whether a table was filled from a kept one, and has not left all its rows or a column's values behind.
func (w *Work) replacesKept(copied, kept table.Table) (bool, error) {
	if !slices.ContainsFunc(w.copiesOf(kept.ID), func(f history.Field) bool { return f.Table == copied.ID }) {
		return false, nil
	}
	first := copied.Rows.Cursor()
	if !first.Next() {
		return kept.Rows.Root().IsZero(), first.Err()
	}
	given, err := rowops.Decode(copied.Layout, first.Key(), first.Value())
	if err != nil {
		return false, err
	}
	for _, i := range rowops.CellColumns(copied.Layout) {
		at := kept.Position(copied.Columns[i].Name)
		if at < 0 {
			continue
		}
		hasOthers, errHas := hasOtherValue(copied, i, copied.Columns[i].Type, given[i])
		hadOthers, err := hasOtherValue(kept, at, copied.Columns[i].Type, given[i])
		if err := errors.Join(errHas, err); err != nil {
			return false, err
		}
		if hasOthers || !hadOthers {
			continue
		}
		if isFiltered, err := originalsHave(copied, kept, at, given[i]); !isFiltered || err != nil {
			return false, err
		}
	}
	return true, nil
}

// originalsHave reports whether a kept table has a row under each key of its copy, with one value in a column.
func originalsHave(copied, kept table.Table, column int, v value.Value) (bool, error) {
	cursor := copied.Rows.Cursor()
	for cursor.Next() {
		cells, found, err := kept.Rows.Get(cursor.Key())
		if !found || err != nil {
			return false, err
		}
		if row, err := rowops.Decode(kept.Layout, cursor.Key(), cells); err != nil || !row[column].Equal(v) {
			return false, err
		}
	}
	return true, cursor.Err()
}

// hasOtherValue reports whether a column, read as some type, holds anything but NULL and one value.
func hasOtherValue(t table.Table, column int, as value.Type, v value.Value) (bool, error) {
	row := t.NewRow()
	cursor := t.Rows.Cursor()
	for cursor.Next() {
		if err := row.Reset(cursor.Key(), cursor.Value()); err != nil {
			return false, err
		}
		if own, misfit := as.Coerce(row.Column(column)); misfit != nil || !own.IsNull() && !own.Equal(v) {
			return true, nil
		}
	}
	return false, cursor.Err()
}
