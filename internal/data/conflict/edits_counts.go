package conflict

import (
	"context"
	"errors"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/counts"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// What is added to a count by hand is in no answer's way. It counts on top of whatever the answer gives the cell,
// unless that is a value, which was typed with the addition in sight.

// UseAdditions tells the answers that follow what the working set has recorded of additions to counts.
func (o *Open) UseAdditions(facts history.Fields) { o.additions = facts }

// withAddition takes column i of a row as the merge made it, as it is now, and as an answer wants it. If additions by hand
// are all the difference between the first two, it returns the third with those. keys are what the row has had meanwhile.
func (o *Open) withAddition(l *table.Layout, i int, cells [3]value.Value, keys ...[]byte) (sum value.Value, carried bool, err error) {
	sum, fits := counts.Sum(cells)
	if !fits || cells[Base].Equal(cells[Ours]) {
		return sum, false, nil
	}
	amount, err := counts.AmountAdded(o.graph.Env, o.additions, l, i, keys...)
	return sum, cells[Base].Int()+amount == cells[Ours].Int(), err
}

// carryAddition is withAddition for a cell of the working set, which an answer wants to be v.
func (o *Open) carryAddition(ctx context.Context, l *table.Layout, key []byte, i int, v value.Value) (sum value.Value, carried bool, err error) {
	if !o.Edited || l.Columns[i].Type.Kind != value.KindCounter {
		return sum, false, nil
	}
	version, err := o.mergedReader(ctx)
	if err != nil {
		return sum, false, err
	}
	then, errThen := o.counterpart(ctx, version, l, key)
	merged, errMerged := rowops.Decode(l, then.Key, then.Data)
	now, errNow := o.readRow(l, key)
	if err := errors.Join(errThen, errMerged, errNow); err != nil || merged == nil || now == nil {
		return sum, false, err
	}
	return o.withAddition(l, i, [3]value.Value{merged[i], now[i], v}, key, then.Key)
}

// carryAdditions is carryAddition for each cell that an answer changes in a row. It returns the row as it is to be, and
// what remains of the change if those counts are left out.
func (o *Open) carryAdditions(ctx context.Context, l *table.Layout, c rowops.Change) (now rowops.Row, rest rowops.Change, err error) {
	if !o.Edited || c.Was.Data == nil || c.Now.Data == nil {
		return c.Now, c, nil
	}
	was, errWas := rowops.Decode(l, c.Was.Key, c.Was.Data)
	row, errRow := rowops.Decode(l, c.Now.Key, c.Now.Data)
	if err := errors.Join(errWas, errRow); err != nil {
		return now, rest, err
	}
	now, rest = c.Now, c
	for _, i := range rowops.CellColumns(l) {
		sum, carried, err := o.carryAddition(ctx, l, c.Was.Key, i, row[i])
		if carried && err == nil && !was[i].Equal(row[i]) {
			now.Data, errRow = rowops.WithCell(l, now, i, sum)
			rest.Now.Data, errWas = rowops.WithCell(l, rest.Now, i, was[i])
		}
		if err := errors.Join(err, errRow, errWas); err != nil {
			return now, rest, err
		}
	}
	return now, rest, nil
}

// withAdditionsByHand returns a conflict over a count with each side as taking it would give it.
func (o *Open) withAdditionsByHand(ctx context.Context, c *record.Conflict) (*record.Conflict, error) {
	if !o.Edited || !isCount(c) || !o.asChecked().hasLayout(c.Table) {
		return c, nil
	}
	view := o.asChecked()
	view.additions = o.additions
	row, err := view.rowOf(ctx, c)
	if row.Data == nil {
		return c, err
	}
	shown := *c
	for _, side := range [...]Side{Base, Theirs} {
		sum, carried, err := view.carryAddition(ctx, c.Table, row.Key, c.Column, rowops.DecodeCell(c.Sides[side].Data))
		if err != nil {
			return c, err
		}
		if carried {
			shown.Sides[side].Data = rowops.EncodeCell(sum)
		}
	}
	return &shown, nil
}
