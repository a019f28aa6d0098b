package definitions

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// A side may write references and then drop their foreign key. Nothing then leads them to their parents. If the other
// side has given those parents' values to other rows, the two tables clash whole, as a family.

// clashDroppedLinks makes such a family for each foreign key that a side has had since the base, and no longer has.
func (m *merger) clashDroppedLinks(ctx context.Context) error {
	for _, side := range [...]Side{Ours, Theirs} {
		catalogs, err := m.Former(side)
		if err != nil {
			return err
		}
		for _, catalog := range append(catalogs, m.Catalogs[Base]) {
			if catalog.Hash() == m.Catalogs[side].Hash() {
				continue
			}
			for _, link := range catalog.Links() {
				if err := m.clashIfDropped(ctx, link, side); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (m *merger) clashIfDropped(ctx context.Context, link *table.Link, side Side) error {
	if link.Broken != nil {
		return nil
	}
	own := m.Catalogs[side]
	childThere, parentThere := history.RefTo(link.Child).In(own), history.RefTo(link.Target).In(own)
	if childThere == nil || parentThere == nil {
		return nil
	}
	child, parent := planOf(m.plans, childThere, side), planOf(m.plans, parentThere, side)
	if child == nil || parent == nil || parent.Sides[side.Other()] == nil || m.keeps(child, link, side) {
		return nil
	}
	lost, err := m.leftReferencesBehind(ctx, child, parent, link, side)
	if lost {
		m.joinFamily(child, parent)
	}
	return err
}

// leftReferencesBehind reports whether a side wrote references in a foreign key that it has dropped, while the other side
// gave the values of some parents to others, or added a parent with the values of one that this side added.
func (m *merger) leftReferencesBehind(ctx context.Context, child, parent *Table, link *table.Link, side Side) (bool, error) {
	own := &table.Link{ChildColumns: rowops.Pick(table.MatchColumns(child.Sides[side], link.Child), link.ChildColumns)}
	if slices.Contains(own.ChildColumns, -1) {
		return false, nil
	}
	lost, err := m.bothAddParent(ctx, parent, link)
	if !lost && err == nil && parent.Sides[Base] != nil {
		lost, err = m.passesValues(ctx, parent, link, side.Other())
	}
	if !lost {
		return false, err
	}
	return m.wroteReference(ctx, child, own, side)
}

// bothAddParent reports whether the sides added unlike parents, to which a link refers by the same values.
func (m *merger) bothAddParent(ctx context.Context, parent *Table, link *table.Link) (bool, error) {
	added := map[string]string{}
	for _, side := range [...]Side{Ours, Theirs} {
		columns := rowops.Pick(table.MatchColumns(parent.Sides[side], link.Target), link.TargetColumns)
		if slices.Contains(columns, -1) {
			return false, nil
		}
		both, err := m.anyChange(ctx, parent, side, func(was, now *table.Row) bool {
			if was != nil {
				return false
			}
			row := now.AppendValues(nil)
			values := link.AsParent(rowops.Pick(row, columns))
			cells := string(parent.Sides[side].AppendCells(nil, row))
			other, found := added[values]
			if side == Ours {
				added[values] = cells
			}
			return side == Theirs && found && other != cells
		})
		if both || err != nil {
			return both, err
		}
	}
	return false, nil
}

// keeps reports whether a side still has a foreign key, or a wider one in its place.
func (m *merger) keeps(child *Table, link *table.Link, side Side) bool {
	there, _ := counterpart(m.Catalogs[side], link)
	sources := table.MatchColumns(link.Child, child.Sides[side])
	return there != nil || slices.ContainsFunc(m.Catalogs[side].Links(), func(newer *table.Link) bool {
		return newer.Child == child.Sides[side] && newer.Broken == nil && widens(newer, link, sources)
	})
}
