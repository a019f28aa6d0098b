package conflict

import (
	"bytes"
	"context"
	"errors"

	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/merge/counts"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/value"
)

// A new key clashes with an addition, which may have been meant for what the old key stood for. TakeAdd says that it was not.

// moverOf returns the side that gave a row another key, while the other kept the row and its key. Otherwise it is Base.
func moverOf(c *record.Conflict) Side {
	base := c.Sides[Base]
	if c.Kind != record.Delete || base.Data == nil || !c.Sides[Ours].Is(base.ID()) || !c.Sides[Theirs].Is(base.ID()) {
		return Base
	}
	for _, side := range [...]Side{Ours, Theirs} {
		if !bytes.Equal(c.Sides[side].Key, base.Key) && bytes.Equal(c.Sides[side.Other()].Key, base.Key) {
			return side
		}
	}
	return Base
}

// movedSum returns the row under its new key with both sides' changes to its counts, or why TakeAdd is no answer.
func (o *Open) movedSum(ctx context.Context, c *record.Conflict) (rowops.Row, record.Adding, error) {
	mover, l := moverOf(c), c.Table
	row := c.Sides[mover]
	if rowops.HasUnknown(c.Sides[Base].Data) {
		return row, record.NoOneBase, nil
	}
	cell := counts.Cell{Table: l, Moved: true, Counter: true}
	for side, own := range c.Sides {
		cell.Rows[side] = l.NewRow()
		if err := cell.Rows[side].Reset(own.Key, own.Data); err != nil {
			return row, record.NoCount, err
		}
	}
	for _, i := range rowops.CellColumns(l) {
		if !rowops.Wrote(cell.Rows[Base], cell.Rows[mover.Other()], i) {
			continue
		}
		cell.Column = i
		sum, adding, err := o.sumBesideMove(ctx, c, cell)
		if adding != record.CanAdd || err != nil {
			return row, adding, err
		}
		if row.Data, err = rowops.WithCell(l, row, i, sum); err != nil {
			return row, adding, err
		}
	}
	return row, record.CanAdd, nil
}

// sumBesideMove is movedSum for one cell that the side with the old key has changed.
func (o *Open) sumBesideMove(ctx context.Context, c *record.Conflict, cell counts.Cell) (value.Value, record.Adding, error) {
	for side, row := range cell.Rows {
		cell.Values[side] = row.Column(cell.Column)
	}
	sum, fits := counts.Sum(cell.Values)
	switch {
	case c.Table.Columns[cell.Column].Type.Kind != value.KindCounter:
		return sum, record.NoCount, nil
	case cell.Values[moverOf(c)].Equal(cell.Values[Base]):
		return cell.Values[moverOf(c).Other()], record.CanAdd, nil
	case !fits:
		return sum, record.NoSum, nil
	}
	past, err := o.pastsAgainst(c.Source)
	if err != nil {
		return sum, record.NoCount, err
	}
	bases, errBases := o.graph.Ancestry(past.heads[Ours]...).Bases(past.heads[Theirs]...)
	lines := [3][]merge.Line{Ours: {{Heads: past.heads[Ours], Bases: bases}}, Theirs: {{Heads: past.heads[Theirs], Bases: bases}}}
	outcome, err := past.meetings.Cells(lines, o.checked.Catalog).Merge(ctx, cell)
	if !outcome.Clashes {
		return outcome.Value, record.CanAdd, errors.Join(errBases, err)
	}
	return sum, outcome.Adding, errors.Join(errBases, err)
}
