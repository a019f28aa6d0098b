package merge

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// A column that was added without a default is NULL in the rows from before it. If it has been given one since, that is
// for new rows alone.

// giveDefaults gives such a default to the rows that a side inserted without having heard of the column.
func (r *rowMerger) giveDefaults(ctx context.Context, side Side) error {
	columns := slices.DeleteFunc(slices.Clone(r.cells), func(i int) bool {
		c := r.plan.Columns[i]
		return c.Sides[Base] != nil || c.Sides[side] != nil || c.Merged.Backfilled().Equal(c.Merged.FirstDefault())
	})
	if len(columns) == 0 {
		return nil
	}
	changes, err := r.mergedChanges(ctx, r.plan, side)
	if err != nil {
		return err
	}
	inserted := map[table.Birth]bool{}
	for c, err := range table.DiffByID(changes) {
		if err == nil && c.Old == nil {
			inserted[c.ID().Birth], err = r.bore(side, c.ID().Birth)
		}
		if err != nil {
			return err
		}
	}
	if len(inserted) == 0 {
		return nil
	}
	return r.fillInserted(ctx, side, inserted, columns)
}

// fillInserted looks for the rows of these births among the merged ones, since they may have followed a parent to other keys.
func (r *rowMerger) fillInserted(ctx context.Context, side Side, inserted map[table.Birth]bool, columns []int) error {
	others, errOthers := r.definitions().MergedRows(ctx, r.plan.Table, side.Other())
	merged, err := r.rows.Tree(ctx)
	if err := errors.Join(errOthers, err); err != nil {
		return err
	}
	for c, err := range table.DiffByID(tree.Diff(others, merged)) {
		if err == nil && c.Old == nil && inserted[c.ID().Birth] {
			err = r.fillRow(rowops.Row{Key: c.NewKey, Data: c.New}, columns)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *rowMerger) fillRow(row rowops.Row, columns []int) error {
	values, err := rowops.Decode(r.rows.Layout, row.Key, row.Data)
	if err != nil {
		return err
	}
	for _, i := range columns {
		values[i] = r.rows.Columns[i].FirstDefault()
	}
	return r.rewrite(row.Key, r.rows.Recode(row.Data, values))
}
