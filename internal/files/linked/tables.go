package linked

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"tabletrail/internal/base/progress"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/grid"
)

// Tables returns those of a snapshot that a file holds.
func Tables(data table.Snapshot) []table.Table {
	return slices.DeleteFunc(data.Tables(), func(t table.Table) bool { return t.IsReserved() })
}

// Fits says why no linked file can hold some data, if none can.
func Fits(data table.Snapshot) error {
	for _, t := range Tables(data) {
		if t.Keyless() && t.Position(grid.LabelColumn) >= 0 {
			return fmt.Errorf("%s has no key, so the file needs the name %s for a column of its own: rename that column", t.Name, grid.LabelColumn)
		}
	}
	return nil
}

// Grids returns Tables as a Describer must give them. One without a key has its hidden keys in trail_row.
func Grids(ctx context.Context, data table.Snapshot) (grids []grid.Table, err error) {
	for _, t := range Tables(data) {
		g := grid.Of(t.Layout)
		if t.Keyless() {
			g.AddLabelColumn()
		}
		if g.Count, err = t.Rows.Count(); err != nil {
			return nil, err
		}
		g.Rows = func(visit func([]value.Value) error) error { return eachRow(ctx, t, g.Count, visit) }
		grids = append(grids, g)
	}
	return grids, Fits(data)
}

func eachRow(ctx context.Context, t table.Table, count int64, visit func([]value.Value) error) error {
	task := progress.Start(ctx, "writing "+t.Name, progress.Rows, count)
	defer task.End()
	reader := t.NewRow()
	var row []value.Value
	cursor := t.Rows.Sweeper()
	for ok := cursor.Seek(nil); ok; ok = cursor.Next() {
		task.Add(1)
		if err := cmp.Or(reader.Reset(cursor.Key(), cursor.Value()), ctx.Err()); err != nil {
			return err
		}
		row = reader.AppendValues(row[:0])
		if t.Keyless() {
			row = append(row, hiddenKeyOf(reader))
		}
		if err := visit(row); err != nil {
			return err
		}
	}
	return cursor.Err()
}
