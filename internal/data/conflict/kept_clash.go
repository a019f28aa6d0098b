package conflict

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/counts"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/value"
)

// Several deletions may have removed different values of one cell, and its conflict row has only two sides. A count joins
// the side with which it would have merged unasked. A value that merges with neither is named when the row is kept.

// An unshownCell is such a value.
type unshownCell struct {
	column int
	value  value.Value
}

// joinClash gives a count that clashes already what one more deletion removed. The deletions may have parted from the
// keeper at different numbers, so the clash loses its base.
func (r *rescue) joinClash(ctx context.Context, kept *keptRow, last ending, cell counts.Cell, guarded []int) error {
	i := cell.Column
	clash, removed := kept.clashes[i], cell.Rows[r.deleter].Column(i)
	if removed.Equal(cell.Rows[Base].Column(i)) {
		return nil
	}
	clash.Sides[Base].Data = rowops.EncodeCell(rowops.Unknown())
	clash.Adding = record.NoOneBase
	sides := []Side{r.deleter}
	if !slices.Contains(guarded, i) {
		sides = append(sides, r.deleter.Other())
	}
	for _, side := range sides {
		outcome, err := r.mergeWithSide(ctx, kept, side, last, cell)
		if err != nil {
			return err
		}
		if outcome.Clashes {
			continue
		}
		clash.Sides[side].Data = rowops.EncodeCell(outcome.Value)
		if side != r.deleter {
			kept.values[i] = outcome.Value
		}
		kept.enter(i, side, last)
		return nil
	}
	kept.unshown = append(kept.unshown, unshownCell{i, removed})
	return nil
}

// mergeWithSide merges the count that a deletion removed with one side of its clash.
func (r *rescue) mergeWithSide(ctx context.Context, kept *keptRow, side Side, last ending, cell counts.Cell) (counts.Outcome, error) {
	l, i := kept.table, cell.Column
	var keepers []*history.Commit
	if side != r.deleter {
		keepers = r.past.heads[side]
	}
	met, err := r.meetWith(ctx, keepers, l, kept.Row, append(slices.Clip(kept.merged[i][side]), last))
	if err != nil {
		return counts.Outcome{}, err
	}
	base, err := r.rowInPresentTerms(ctx, met.base, l, kept.Row)
	if base.Data == nil || err != nil {
		return counts.Outcome{Clashes: true}, err
	}
	cell.Rows[Base] = l.NewRow()
	if err := cell.Rows[Base].Reset(base.Key, base.Data); err != nil {
		return counts.Outcome{}, err
	}
	was := cell.Rows[Base].Column(i)
	has := cellsOf(kept.clashes[i])[side]
	removed := cell.Rows[r.deleter].Column(i)
	switch {
	case was.Equal(has):
		return counts.Outcome{Value: removed}, nil
	case was.Equal(removed):
		return counts.Outcome{Value: has}, nil
	}
	cell.Values[Base] = was
	cell.Values[r.deleter.Other()] = has
	cell.Values[r.deleter] = removed
	cell.Counter = l.Columns[i].Type.Kind == value.KindCounter
	return met.cells.Merge(ctx, cell)
}

// noteMerged enters the side that mergeCell gave a deletion's cell to, and the value of an earlier clash that this replaced.
func (r *rescue) noteMerged(kept *keptRow, last ending, cell counts.Cell, earlier *record.Conflict) {
	i := cell.Column
	if kept.clashes[i] == earlier {
		kept.enter(i, r.deleter.Other(), last)
		return
	}
	kept.enter(i, r.deleter, last)
	if earlier != nil && !cellsOf(earlier)[r.deleter].Equal(cell.Rows[Base].Column(i)) {
		kept.unshown = append(kept.unshown, unshownCell{i, cellsOf(earlier)[r.deleter]})
	}
}

func (kept *keptRow) enter(column int, side Side, e ending) {
	merged := kept.merged[column]
	merged[side] = append(merged[side], e)
	kept.merged[column] = merged
}

// noteUnshownCells enters those of the rows that an answer keeps.
func (o *Open) noteUnshownCells(ctx context.Context, c *record.Conflict, a Answer) error {
	side, isSide := a.side()
	if !isSide || side == Base {
		return nil
	}
	for _, m := range c.Rows() {
		kept, err := o.keptSide(ctx, c, m, side)
		for n := 0; n < len(kept.unshown) && err == nil; n++ {
			cell := kept.unshown[n]
			clash := kept.clashes[cell.column]
			if clash != nil && !cell.value.Equal(cellsOf(clash)[Ours]) && !cell.value.Equal(cellsOf(clash)[Theirs]) {
				err = o.overrule(kept.table, kept.Key, "loses its %s of %s, which clashes with two other values",
					kept.table.Columns[cell.column].Name, record.Brief(cell.value))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
