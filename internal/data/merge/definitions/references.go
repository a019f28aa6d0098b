package definitions

import (
	"context"
	"slices"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// A reference means the parent that it had on the side that wrote it. The merge follows parents only by the merged
// foreign keys, so it can't keep that promise for a foreign key that either side has taken away.

// misreadsReferences reports whether a side wrote references in a table that may name other parents after the merge.
func (m *merger) misreadsReferences(ctx context.Context, p *Table) (bool, error) {
	for _, side := range [...]Side{Ours, Theirs} {
		if p.Sides[Base] == nil || m.Catalogs[side.Other()].Hash() == m.Catalogs[Base].Hash() {
			continue
		}
		for _, link := range m.Catalogs[side].Links() {
			if link.Child != p.Sides[side] || link.Broken != nil {
				continue
			}
			lost, err := m.losesMeaning(ctx, p, link, side)
			if lost {
				lost, err = m.wroteReference(ctx, p, link, side)
			}
			if lost || err != nil {
				return lost, err
			}
		}
	}
	return false, nil
}

// losesMeaning is for a foreign key that a side has kept. It reports whether the other side pointed its columns elsewhere,
// or dropped it and gave the values of some parents to others.
func (m *merger) losesMeaning(ctx context.Context, child *Table, link *table.Link, side Side) (bool, error) {
	other := side.Other()
	parent := planOf(m.Align(), link.Target, side)
	_, inBase := counterpart(m.Catalogs[Base], link)
	there, kept := counterpart(m.Catalogs[other], link)
	if !inBase || kept || there != nil && keyChanger(parent.Sides) != Base { // refersByOldKey sees to a new key
		return false, nil
	}
	sources := table.MatchColumns(child.Sides[side], child.Sides[other])
	for _, newer := range m.Catalogs[other].Links() {
		if newer.Child != child.Sides[other] || newer.Broken != nil {
			continue
		}
		shares := slices.ContainsFunc(newer.ChildColumns, func(i int) bool { return slices.Contains(link.ChildColumns, sources[i]) })
		if _, old := counterpart(m.Catalogs[Base], newer); shares && !old && !widens(newer, link, sources) {
			return true, nil
		}
	}
	if parent.Sides[other] == nil {
		return false, nil // that is a conflict over the parent
	}
	return m.passesValues(ctx, parent, link, other)
}

// widens reports whether a newer foreign key refers to the table that an older one did, by its columns and more. sources
// says where the newer child's columns are in the older.
func widens(newer, older *table.Link, sources []int) bool {
	to := table.NewConverter(older.Target, newer.Target)
	if !newer.Target.CopyOf(older.Target) {
		return false
	}
	had := rowops.Pick(sources, newer.ChildColumns)
	for n, i := range older.ChildColumns {
		if at := slices.Index(had, i); at < 0 || to.Sources[newer.TargetColumns[at]] != older.TargetColumns[n] {
			return false
		}
	}
	return true
}

// passesValues reports whether a side may have changed the values by which a link of the other side refers to a parent, or
// given them to another row.
func (m *merger) passesValues(ctx context.Context, parent *Table, link *table.Link, side Side) (bool, error) {
	if moved, err := m.mayHaveMoved(ctx, parent, side); moved || err != nil {
		return moved, err
	}
	columns := rowops.Pick(table.MatchColumns(parent.Sides[side], link.Target), link.TargetColumns)
	return m.anyChange(ctx, parent, side, func(was, now *table.Row) bool {
		return was != nil && slices.ContainsFunc(columns, func(i int) bool { return i >= 0 && rowops.Wrote(was, now, i) })
	})
}

// mayHaveMoved reports whether a side may have given a row of a table another key, or its key to another row.
func (in Input) mayHaveMoved(ctx context.Context, p *Table, side Side) (bool, error) {
	if moves, err := in.Moves(ctx, p, side); len(moves) > 0 || !p.Sides[side].MayRenumber(p.Sides[Base]) || err != nil {
		return len(moves) > 0, err
	}
	changes, err := in.Changes(ctx, p, side)
	if changes.Replaced || err != nil {
		return err == nil, err
	}
	return anyOf(changes.All(), p.Sides[side], func(was, _ *table.Row) bool { return was != nil })
}
