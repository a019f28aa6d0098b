package conflict

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
)

// The office deletes its sites and samples, and enters them again. A sample that is under its old key then was not lost with
// its site, though it may be at another one now. If its other cells differ too, only a person can tell whether it is the same.

// typedInPlaceOf returns the working set's row under the key of a child that is to come back, if the commit that deleted
// the child has put it there.
func (r *rescue) typedInPlaceOf(ctx context.Context, e ending, p *placement) (rowops.Row, error) {
	if p.Was.Data != nil || e.after == nil || e.accepted {
		return rowops.Row{}, nil
	}
	left, errLeft := e.after.row(p.table, p.Now.Key)
	older, errOlder := r.rowThen(ctx, e.before, p.table, left)
	there, err := r.rowAt(p.table, p.Now.Key)
	if err := errors.Join(errLeft, errOlder, err); err != nil || left.Data == nil || older.Data != nil || !there.Is(left.ID()) {
		return rowops.Row{}, err
	}
	return there, nil
}

// askAboutRetyped gives such a child a conflict row that shows both rows, unless the new one has all that the child had.
func (r *rescue) askAboutRetyped(ctx context.Context, e ending, p *placement, parent reference, typed rowops.Row) error {
	l := p.table
	old, errOld := rowops.Decode(l, p.Now.Key, p.Now.Data)
	now, errNow := rowops.Decode(l, typed.Key, typed.Data)
	asked, err := r.isAskedAbout(l, typed.Key, -1)
	if err := errors.Join(errOld, errNow, err); err != nil || asked {
		return err
	}
	if !slices.ContainsFunc(rowops.CellColumns(l), func(i int) bool { return !r.refers(l, i) && !old[i].Equal(now[i]) }) {
		return nil
	}
	child, err := r.underParent(ctx, e.before, l, parent, p.Now)
	if r.deleter == Theirs && err == nil { // the tables hold ours meanwhile
		_, err = r.placeAlone(ctx, []*placement{{table: l, Change: rowops.Change{Was: typed, Now: child}}}, typesFrom(e.before))
	}
	if err != nil {
		return err
	}
	m := record.Member{Table: l, Sides: [3]rowops.Row{Base: child}}
	m.Sides[r.deleter], m.Sides[r.deleter.Other()] = typed, child
	return r.inDoubt().askAboutRow(m, typed.Key)
}
