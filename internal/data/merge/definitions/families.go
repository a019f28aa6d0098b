package definitions

import (
	"context"
	"slices"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// The rows of a table that is taken whole can't be told from the other side's. Its children, or its parents, can then
// be merged only while every reference means the same on all sides.

// clashFamilies makes whole-table conflicts of both ends of each foreign key whose references may not.
func (m *merger) clashFamilies(ctx context.Context) error {
	for again := slices.ContainsFunc(m.plans, func(p *Table) bool { return p.unmatched }); again; {
		again = false
		for _, side := range [...]Side{Ours, Theirs} {
			for _, link := range m.Catalogs[side].Links() {
				news, err := m.clashEnds(ctx, link, side)
				if err != nil {
					return err
				}
				again = again || news
			}
		}
	}
	return nil
}

// clashEnds is for one of a side's foreign keys. It reports whether that has made a new conflict.
func (m *merger) clashEnds(ctx context.Context, link *table.Link, side Side) (news bool, err error) {
	child, parent := m.sharedPlan(link.Child, side), m.sharedPlan(link.Target, side)
	if link.Broken != nil || child == nil || parent == nil || !parent.unmatched && !child.unmatched {
		return false, nil
	}
	if disturbs, err := m.disturbs(ctx, parent, side, link); !disturbs {
		return false, err
	}
	for _, p := range [...]*Table{child, parent} {
		news = news || p.Clashes != record.OfWhole
		*p = Table{env: p.env, Sides: p.Sides, Rekeyed: p.Rekeyed, Clashes: record.OfWhole, unmatched: true}
		p.takeWhole(Ours)
	}
	return news, nil
}

// sharedPlan returns the plan for a side's table, or nil unless both sides have it.
func (m *merger) sharedPlan(l *table.Layout, side Side) *Table {
	at := slices.IndexFunc(m.plans, func(p *Table) bool { return p.Sides[side] == l && p.Sides[side.Other()] != nil })
	if at < 0 {
		return nil
	}
	return m.plans[at]
}

// disturbs reports whether a side moved or removed a parent, or changed the values that a link refers to.
func (m *merger) disturbs(ctx context.Context, parent *Table, side Side, link *table.Link) (bool, error) {
	if parent.Sides[Base] == nil || parent.Rekeyed {
		return true, nil
	}
	if moves, err := m.Moves(ctx, parent, side); len(moves) > 0 || err != nil {
		return err == nil, err
	}
	if !table.NewConverter(parent.Sides[Base], parent.Sides[side]).SameKeyColumns() {
		return true, nil
	}
	return m.anyChange(ctx, parent, side, func(was, now *table.Row) bool {
		if was == nil || now == nil { // a key that is used again is among the moves
			return !slices.Equal(link.TargetColumns, link.Target.KeyColumns)
		}
		return slices.ContainsFunc(link.TargetColumns, func(i int) bool { return rowops.Wrote(was, now, i) })
	})
}

// mayHaveOtherParents reports whether a side moved one of a table's parents, or used its key again. A child that reads
// as it did may then have been given a new parent.
func (m *merger) mayHaveOtherParents(ctx context.Context, child *table.Layout, side Side) (bool, error) {
	for _, parent := range m.Align() {
		isLink := func(link *table.Link) bool { return link.Child == child && link.Target == parent.Sides[side] }
		if parent.Sides[Base] == nil || parent.Sides[side] == nil || !slices.ContainsFunc(m.Catalogs[side].Links(), isLink) {
			continue
		}
		if moves, err := m.Moves(ctx, parent, side); len(moves) > 0 || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}
