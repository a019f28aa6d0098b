package fence

import (
	"context"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// A Place is a row's table and key.
type Place struct {
	Table table.ID
	Key   string
}

// Touched returns the places of the frozen rows that an effect changes, and of the rows above those by which they may be
// frozen. The fence must be around the catalog before it.
func (f *Fence) Touched(ctx context.Context, e Effect) (map[Place]bool, error) {
	crossings, err := f.Crossings(ctx, e)
	if err != nil {
		return nil, err
	}
	frost := f.In(e.Before)
	touched := map[Place]bool{}
	for _, c := range crossings {
		if c.Columns != nil {
			continue
		}
		for _, change := range c.Rows {
			for _, version := range versions(change) {
				if err := frost.markUp(ctx, c.Table, c.layout, version, touched); err != nil {
					return nil, err
				}
			}
		}
	}
	return touched, nil
}

// markUp marks a row of a table, if it is there, and its ancestors. The row has a layout of its own.
func (f *Frost) markUp(ctx context.Context, l, layout *table.Layout, row rowops.Row, marked map[Place]bool) error {
	if row.Data == nil {
		return nil
	}
	marked[Place{l.ID, string(row.Key)}] = true
	cells, err := rowops.Decode(layout, row.Key, row.Data)
	if err != nil {
		return err
	}
	for _, link := range f.fence.up[l] {
		values := rowops.Pick(cells, link.ChildColumns)
		if rowops.HasNull(values) {
			continue
		}
		parent, err := parentIn(ctx, f.tables, link, values)
		if err == nil && !marked[Place{link.Target.ID, string(parent.Key)}] {
			err = f.markUp(ctx, link.Target, link.Target, parent, marked)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
