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
		if lost, err := m.leftReferencesBehind(ctx, p, side); lost || err != nil {
			return lost, err
		}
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

// leftReferencesBehind reports whether a side wrote references and dropped their foreign key, while the other side gave
// the values of some parents to others, or added a parent with the values of one that this side added.
func (m *merger) leftReferencesBehind(ctx context.Context, child *Table, side Side) (bool, error) {
	if slices.Contains(child.Sides[:], nil) || child.Sides[side] == child.Sides[Base] {
		return false, nil
	}
	for _, link := range m.Catalogs[Base].Links() {
		if link.Child != child.Sides[Base] || link.Broken != nil || m.keeps(child, link, side) {
			continue
		}
		parent := planOf(m.Align(), link.Target, Base)
		own := &table.Link{ChildColumns: rowops.Pick(table.MatchColumns(child.Sides[side], link.Child), link.ChildColumns)}
		if slices.Contains(parent.Sides[:], nil) || slices.Contains(own.ChildColumns, -1) {
			continue
		}
		lost, err := m.passesValues(ctx, parent, link, side.Other())
		if !lost && err == nil {
			lost, err = m.bothAddParent(ctx, parent, link)
		}
		if lost {
			lost, err = m.wroteReference(ctx, child, own, side)
		}
		if lost || err != nil {
			return lost, err
		}
	}
	return false, nil
}

// bothAddParent reports whether each side added a parent, and one of the base's links refers to both by the same values.
func (m *merger) bothAddParent(ctx context.Context, parent *Table, link *table.Link) (bool, error) {
	adders := map[string]Side{}
	for _, side := range [...]Side{Ours, Theirs} {
		columns := rowops.Pick(table.MatchColumns(parent.Sides[side], link.Target), link.TargetColumns)
		if slices.Contains(columns, -1) {
			return false, nil
		}
		both, err := m.anyChange(ctx, parent, side, func(was, now *table.Row) bool {
			if was != nil {
				return false
			}
			values := link.AsParent(rowops.Pick(now.AppendValues(nil), columns))
			adder, added := adders[values]
			adders[values] = side
			return added && adder != side
		})
		if both || err != nil {
			return both, err
		}
	}
	return false, nil
}

// keeps reports whether a side still has one of the base's foreign keys, or a wider one in its place.
func (m *merger) keeps(child *Table, link *table.Link, side Side) bool {
	there, _ := counterpart(m.Catalogs[side], link)
	sources := table.MatchColumns(link.Child, child.Sides[side])
	return there != nil || slices.ContainsFunc(m.Catalogs[side].Links(), func(newer *table.Link) bool {
		return newer.Child == child.Sides[side] && newer.Broken == nil && widens(newer, link, sources)
	})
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
	if parent.Sides[side].Rekeyed != parent.Sides[Base].Rekeyed && parent.Sides[side].IsUntraced() {
		return true, nil
	}
	if moves, err := m.Moves(ctx, parent, side); len(moves) > 0 || err != nil {
		return err == nil, err
	}
	columns := rowops.Pick(table.MatchColumns(parent.Sides[side], link.Target), link.TargetColumns)
	return m.anyChange(ctx, parent, side, func(was, now *table.Row) bool {
		return was != nil && slices.ContainsFunc(columns, func(i int) bool { return i >= 0 && rowops.Wrote(was, now, i) })
	})
}
