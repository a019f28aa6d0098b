package conflict

import (
	"bytes"
	"context"
	"errors"

	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/merge/counts"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// Rows that both sides insert under one key are one row. If one of them went with its parent, the merge never saw the two
// together. They meet when an answer keeps the parent, and are merged then.

// twoInserts are such rows. The rescue's deleter has removed one of them, and its keeper has the other.
type twoInserts struct {
	*rescue
	table   *table.Layout
	rows    [3]rowops.Row
	endings []ending
}

// placeOrJoin is place for one row, which becomes one with the other side's insert under its key.
func (o *Open) placeOrJoin(ctx context.Context, p *placement, types typeSource) ([]*placement, error) {
	two, err := o.insertsAt(ctx, p)
	var clashes []*record.Conflict
	if two != nil && err == nil {
		clashes, err = two.join(ctx, p)
	}
	if err != nil {
		return nil, err
	}
	placed, err := o.place(ctx, []*placement{p}, types)
	for i := 0; i < len(clashes) && err == nil; i++ {
		o.rescued = true
		err = o.conflicts.Add(clashes[i])
	}
	return placed, err
}

// insertsAt returns a row that is to come back and the one that has its key, or nil unless they are such inserts.
func (o *Open) insertsAt(ctx context.Context, p *placement) (*twoInserts, error) {
	if o.InTurn || o.refusal != nil || len(o.Parents) < 2 || p.Was.Data != nil || p.Now.Data == nil || p.table.Keyless() {
		return nil, nil
	}
	there, err := o.rowAt(p.table, p.Now.Key)
	if err != nil || there.Data == nil || there.Is(p.Now.ID()) || there.ID().First != p.Now.ID().First || hasMisfit(p.table, p.Now) {
		return nil, err
	}
	if edited, err := o.mayBeEdited(ctx, p.table, there.Key); edited || err != nil {
		return nil, err
	}
	return o.asTwoInserts(ctx, p.table, there, p.Now)
}

// asTwoInserts finds out which of two rows each side has inserted. It returns nil if that is not how they came.
func (o *Open) asTwoInserts(ctx context.Context, l *table.Layout, a, b rowops.Row) (_ *twoInserts, err error) {
	for _, keeper := range [...]Side{Ours, Theirs} {
		for _, order := range [...][2]rowops.Row{{a, b}, {b, a}} {
			two := &twoInserts{table: l}
			if two.rescue, err = o.newRescue(ctx, o.lastSource()); err != nil {
				return nil, err
			}
			two.keeper = keeper
			two.deleter = keeper.Other()
			two.rows[two.keeper] = order[0]
			two.rows[two.deleter] = order[1]
			if unaware, err := two.areUnaware(ctx); unaware || err != nil {
				return two, err
			}
		}
	}
	return nil, nil
}

// areUnaware reports whether each row is new, and unknown to the other's side. It fills in the endings.
func (t *twoInserts) areUnaware(ctx context.Context) (_ bool, err error) {
	l := t.table
	kept := t.rows[t.keeper]
	removed := t.rows[t.deleter]
	for _, side := range [...]Side{Ours, Theirs} {
		hasKept, errKept := t.rowThen(ctx, t.sides[side], l, kept)
		hasRemoved, err := t.rowThen(ctx, t.sides[side], l, removed)
		if err := errors.Join(errKept, err); err != nil || hasRemoved.Data != nil || (hasKept.Data != nil) != (side == t.keeper) {
			return false, err
		}
	}
	if t.endings, err = t.deletionsOf(ctx, l, removed); len(t.endings) == 0 || err != nil {
		return false, err
	}
	for _, e := range t.endings {
		met, err := t.meet(ctx, l, removed, e)
		if err != nil {
			return false, err
		}
		older, errOlder := met.base.row(l, []byte(removed.ID().First))
		shared, errShared := t.rowThen(ctx, met.base, l, removed)
		beside, err := t.rowThen(ctx, e.before, l, kept)
		if err := errors.Join(errOlder, errShared, err); err != nil || firstOf(older, shared, beside).Data != nil {
			return false, err
		}
	}
	return true, nil
}

// join makes a placement that of the one row, and returns the conflicts over its cells. If the deletions disagree on the
// removed row, it leaves the placement alone.
func (t *twoInserts) join(ctx context.Context, p *placement) (clashes []*record.Conflict, err error) {
	l := t.table
	if len(t.endings) > 1 {
		whole, err := t.withDeletedWork(ctx, l, t.rows[t.deleter], t.endings, false)
		if len(whole.clashes) > 0 || err != nil {
			return nil, err
		}
		if t.rows[t.deleter].Is(p.Now.ID()) { // otherwise it has that work already
			t.rows[t.deleter] = whole.Row
		}
	}
	id := rowops.JoinIDs(t.rows[Ours].ID(), t.rows[Theirs].ID())
	values, errValues := rowops.Decode(l, p.Now.Key, t.rows[Ours].Data)
	there, err := t.rowAt(l, p.Now.Key)
	if err := errors.Join(errValues, err); err != nil {
		return nil, err
	}
	for _, i := range rowops.CellColumns(l) {
		var c *record.Conflict
		if values[i], c, err = t.joinCell(ctx, i); err != nil {
			return nil, err
		}
		if c != nil {
			c.Mark = table.WithID(nil, []byte{}, id)
			clashes = append(clashes, c)
		}
	}
	p.Was = rowops.Row{Key: there.Key, Data: bytes.Clone(there.Data)}
	p.Now.Data = table.WithID(p.Now.Key, l.AppendCells(nil, values), id)
	p.restores = nothing
	return clashes, nil
}

// joinCell returns what column i of the one row holds, and the conflict over that or nil.
func (t *twoInserts) joinCell(ctx context.Context, i int) (value.Value, *record.Conflict, error) {
	l, last := t.table, t.endings[len(t.endings)-1]
	c := &record.Conflict{Kind: record.Cell, Table: l, Key: bytes.Clone(t.rows[Ours].Key), Column: i, Revision: 1}
	cell := counts.Cell{Table: l, Column: i, Inserted: true, Retyped: func() (bool, error) { return false, nil }}
	cell.Values[Base] = rowops.Unknown()
	for _, side := range [...]Side{Ours, Theirs} {
		cell.Rows[side] = l.NewRow()
		if err := cell.Rows[side].Reset(t.rows[side].Key, t.rows[side].Data); err != nil {
			return value.Value{}, nil, err
		}
		cell.Values[side] = cell.Rows[side].Column(i)
		c.Sides[side].Data = rowops.EncodeCell(cell.Values[side])
	}
	switch {
	case last.before.column(l, i) == nil:
		return cell.Values[t.keeper], nil, nil
	case t.sides[t.keeper].column(l, i) == nil:
		return cell.Values[t.deleter], nil, nil
	case !cell.Values[Ours].Equal(cell.Values[Theirs]):
		_, c.Subject = t.changingWith(l, i)
	}
	cell.Counter = l.Columns[i].Type.Kind == value.KindCounter || merge.MayBeTwoCounts(t.editor.Catalog(), l, i, cell.Values[Theirs])
	met, err := t.meet(ctx, l, t.rows[t.deleter], t.endings...)
	if err != nil {
		return value.Value{}, nil, err
	}
	outcome, err := met.cells.Merge(ctx, cell)
	if err != nil || !outcome.Clashes {
		return outcome.Value, nil, err
	}
	c.Adding = outcome.Adding
	var errKeeper error
	c.Authors[t.keeper], errKeeper = t.writerIn(ctx, t.past.heads[t.keeper][0], l, t.rows[t.keeper], i)
	c.Authors[t.deleter], err = t.writerIn(ctx, last.Before, l, t.rows[t.deleter], i)
	return cell.Values[Ours], c, errors.Join(errKeeper, err)
}
