package bases

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// A Marker makes cells and rows of a base unknown, so that the sides clash there unless they are equal.
type Marker struct {
	editor *table.Editor
	toBase *rowops.Converters
}

// MarkUnknown returns a version as mark leaves it.
func MarkUnknown(ctx context.Context, g *history.Graph, v Version, mark func(*Marker) error) (Version, error) {
	data, err := v.Snapshot(ctx, g)
	if err != nil {
		return Version{}, err
	}
	m := &Marker{data.Edit(), rowops.NewConverters(data.Catalog)}
	if err := mark(m); err != nil {
		return Version{}, err
	}
	data, err = m.editor.Snapshot(ctx)
	v.Data = &data
	return v, err
}

// Mark makes unknown the chosen cells of a row, given in the terms of any version, if the base has that row.
func (m *Marker) Mark(l *table.Layout, key []byte, chosen func(column int) bool) error {
	to := m.toBase.From(l)
	if to == nil || !to.SameKeys() || key == nil || l.NewRow().Reset(key, nil) != nil {
		return nil
	}
	rows, err := m.editor.Table(to.To.Name)
	if err != nil {
		return err
	}
	return rowops.MarkUnknown(rows, key, slices.DeleteFunc(rowops.CellColumns(rows.Layout), func(i int) bool { return !chosen(to.Sources[i]) }))
}

// Each visits a delta's changes to the tables that the base has, in the base's layouts. A row that isn't there is nil.
func (m *Marker) Each(delta table.Delta, visit func(rows *table.Rows, key []byte, was, now *table.Row) error) error {
	for _, t := range delta.Tables {
		to := m.toBase.From(t.To)
		if to == nil {
			continue
		}
		rows, err := m.editor.Table(to.To.Name)
		if err != nil {
			return err
		}
		reader := rowops.NewChangeReader(to.To)
		for change, err := range rowops.ConvertChanges(to, t.Rows) {
			was, now, err := reader.Read(change, err)
			if err == nil {
				err = visit(rows, change.Key, was, now)
			}
			if err != nil && !errors.Is(err, table.ErrRekey) { // under another key, the base has none of these rows
				return err
			}
		}
	}
	return nil
}
