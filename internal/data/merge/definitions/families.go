package definitions

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// The rows of a table that is taken whole can't be told from the other side's. So it is merged beside its parents and its
// children only where no reference can mean two things. Otherwise they clash whole with it, as a family that takes one answer.

// clashFamilies makes a family of both ends of each foreign key whose references may mean two things, or that has
// cascaded from a table in question.
func (m *merger) clashFamilies(ctx context.Context) (err error) {
	for again := slices.ContainsFunc(m.plans, func(p *Table) bool { return p.Unmatched || p.isInQuestion() }); again; {
		if again, err = m.clashCascades(ctx); err != nil {
			return err
		}
		for child, parent := range m.links {
			if !child.Unmatched && !parent.Unmatched || child.isKinOf(parent) {
				continue
			}
			safe, err := m.refersSafely(ctx, child, parent)
			if err != nil {
				return err
			}
			if !safe {
				m.joinFamily(child, parent)
				again = true
			}
		}
	}
	return nil
}

// isInQuestion reports whether one answer decides about all of a table's rows.
func (p *Table) isInQuestion() bool { return p.Clashes&(record.OfWhole|record.OfExistence) != 0 }

// clashCascades makes a family of a table in question, and each table from which a side has taken children along with
// its rows. To keep the parents is to keep those too. It reports whether a family has grown.
func (m *merger) clashCascades(ctx context.Context) (grown bool, err error) {
	for _, keeper := range [...]Side{Ours, Theirs} {
		acted, err := m.Cascades(ctx, keeper.Other())
		if err != nil {
			return false, err
		}
		for _, cascade := range append(acted, history.CascadesOf(m.Catalogs[keeper])...) {
			link := cascade.In(m.Catalogs[keeper])
			if link == nil {
				continue
			}
			child, parent := planOf(m.plans, link.Child, keeper), planOf(m.plans, link.Target, keeper)
			if child == nil || parent == nil || !parent.isInQuestion() || child == parent || child.isKinOf(parent) {
				continue
			}
			if took, err := m.tookChildren(ctx, child, parent, link, keeper.Other()); err != nil {
				return false, err
			} else if took {
				m.joinFamily(child, parent)
				grown = true
			}
		}
	}
	return grown, nil
}

func (p *Table) isKinOf(other *Table) bool { return p.family != "" && p.family == other.family }

// tookChildren reports whether a side may have deleted parents, and has deleted children or written their references.
func (m *merger) tookChildren(ctx context.Context, child, parent *Table, link *table.Link, side Side) (bool, error) {
	if parent.Sides[Base] == nil || child.Sides[side] == nil {
		return false, nil
	}
	if parent.Sides[side] != nil {
		if disturbs, err := m.disturbs(ctx, parent, side); !disturbs {
			return false, err
		}
	}
	columns := rowops.Pick(table.MatchColumns(child.Sides[side], link.Child), link.ChildColumns)
	return m.anyChange(ctx, child, side, func(was, now *table.Row) bool {
		wrote := func(i int) bool { return i >= 0 && rowops.Wrote(was, now, i) }
		return was != nil && (now == nil || history.IsUntraced(link) || slices.ContainsFunc(columns, wrote))
	})
}

// clashDroppedOriginals makes a family of a table whose dropping is in question, and each table that the dropping side has
// filled from it. To keep both would be to have its rows twice.
func (m *merger) clashDroppedOriginals() error {
	for _, original := range m.plans {
		base := original.Sides[Base]
		if base == nil || !slices.Contains(original.Sides[:], nil) {
			continue
		}
		dropper := original.Only.Other()
		copies, err := m.Copies(base.ID, dropper)
		if err != nil {
			return err
		}
		for _, p := range m.plans {
			// An earlier release recorded a copy only in the IDs of its columns.
			if l := p.Sides[dropper]; l != nil && (slices.Contains(copies, l.ID) || p.Sides[Base] == nil && l.CopyOf(base)) {
				m.joinFamily(p, original)
			}
		}
	}
	return nil
}

// links yields the child and the parent of each side's foreign keys, if both sides have the parent.
func (m *merger) links(yield func(child, parent *Table) bool) {
	for _, side := range [...]Side{Ours, Theirs} {
		for _, link := range m.Catalogs[side].Links() {
			child, parent := planOf(m.plans, link.Child, side), planOf(m.plans, link.Target, side)
			if link.Broken == nil && child != nil && parent != nil && parent.Sides[side.Other()] != nil && !yield(child, parent) {
				return
			}
		}
	}
}

// planOf returns the plan for a side's table, or nil.
func planOf(plans []*Table, l *table.Layout, side Side) *Table {
	if at := slices.IndexFunc(plans, func(p *Table) bool { return p.Sides[side] == l }); at >= 0 {
		return plans[at]
	}
	return nil
}

// joinFamily makes two tables clash whole. Their families become one, which has the lower name.
func (m *merger) joinFamily(a, b *Table) {
	name := func(p *Table) table.ID { return cmp.Or(p.family, cmp.Or(p.Sides[Ours], p.Sides[Theirs]).ID) }
	family, other := min(name(a), name(b)), max(name(a), name(b))
	for _, p := range m.plans {
		if p != a && p != b && p.family != other {
			continue
		}
		*p = Table{env: p.env, Sides: p.Sides, Rekeyed: p.Rekeyed, Clashes: record.OfWhole, Unmatched: true, family: family}
		if p.Sides[Ours] != nil {
			p.takeWhole(Ours)
		} else {
			p.takeWhole(Theirs)
		}
	}
}

// refersSafely reports whether each child is sure to keep its parent, whatever the answers. Without a conflict, it is if both
// sides have the same parents, or if no side disturbed those while the other changed the children. An answer may undo a
// side's work, so then no side may have disturbed the parents of any changed children.
func (m *merger) refersSafely(ctx context.Context, child, parent *Table) (bool, error) {
	if child.Clashes&parent.Clashes&record.OfWhole != 0 {
		return false, nil
	}
	ours, errOurs := m.Rows(ctx, parent, Ours)
	theirs, err := m.Rows(ctx, parent, Theirs)
	isAsked := (child.Clashes|parent.Clashes)&record.OfWhole != 0
	areAlike := ours.Root() == theirs.Root() && table.NewConverter(parent.Sides[Ours], parent.Sides[Theirs]).SameKeys()
	if err := errors.Join(errOurs, err); err != nil || areAlike && !isAsked {
		return err == nil, err
	}
	for _, side := range [...]Side{Ours, Theirs} {
		changed, err := m.changedChildren(ctx, child, side.Other())
		if !changed && err == nil && isAsked {
			changed, err = m.changedChildren(ctx, child, side)
		}
		if changed {
			changed, err = m.disturbs(ctx, parent, side)
		}
		if changed || err != nil {
			return false, err
		}
	}
	return true, nil
}

// changedChildren reports whether a side changed any row of a table. Those that are taken whole are all new.
func (m *merger) changedChildren(ctx context.Context, child *Table, side Side) (bool, error) {
	if (child.Unmatched || child.isInQuestion()) && child.Only == side {
		return true, nil
	}
	return m.changedRows(ctx, child, side)
}

// disturbs reports whether a side did anything to a parent table but edit cells to which no child can refer, and add rows
// that are sure to stay.
func (m *merger) disturbs(ctx context.Context, parent *Table, side Side) (bool, error) {
	l := parent.Sides[side]
	if parent.Sides[Base] == nil || parent.Rekeyed || !table.NewConverter(parent.Sides[Base], l).SameKeyColumns() {
		return true, nil
	}
	if moved, err := m.mayHaveMoved(ctx, parent, side); moved || err != nil {
		return moved, err
	}
	return m.anyChange(ctx, parent, side, func(was, now *table.Row) bool {
		if was == nil || now == nil || slices.Contains(m.Unmatched, parent.Sides[Base].ID) {
			return now == nil || parent.Unmatched
		}
		return slices.ContainsFunc(l.Paths, func(p *table.Path) bool {
			return p.Unique && slices.ContainsFunc(p.Columns, func(i int) bool { return rowops.Wrote(was, now, i) })
		})
	})
}

// hasNewReferences reports whether a side may have given one of a table's rows another parent, or another child. A child that
// reads as it did has another parent if the side has moved one, or has given its key or its values to another.
func (m *merger) hasNewReferences(ctx context.Context, p *Table, side Side) (found bool, err error) {
	all := m.Align()
	for _, link := range m.Catalogs[side].Links() {
		child, parent := planOf(all, link.Child, side), planOf(all, link.Target, side)
		switch {
		case link.Broken != nil || parent.Sides[Base] == nil:
		case link.Target == p.Sides[side]:
			found, err = m.wroteReference(ctx, child, link, side)
			if old, _ := counterpart(m.Catalogs[Base], link); old == nil {
				found = true
			}
		case link.Child == p.Sides[side]:
			found, err = m.handsOnValues(ctx, parent, link, side)
		}
		if found || err != nil {
			return found, err
		}
	}
	return false, nil
}

// handsOnValues reports whether a side may have given another parent the values by which its own link referred to one.
func (m *merger) handsOnValues(ctx context.Context, parent *Table, link *table.Link, side Side) (bool, error) {
	if moved, err := m.mayHaveMoved(ctx, parent, side); moved || err != nil {
		return moved, err
	}
	valuesOf := func(row *table.Row) string {
		if row == nil {
			return ""
		}
		values := rowops.Pick(row.AppendValues(nil), link.TargetColumns)
		if rowops.HasNull(values) {
			return ""
		}
		return link.AsParent(values)
	}
	lost, gained := map[string]bool{}, map[string]bool{}
	return m.anyChange(ctx, parent, side, func(was, now *table.Row) bool {
		from, to := valuesOf(was), valuesOf(now)
		if from == to {
			return false
		}
		lost[from] = from != ""
		gained[to] = to != ""
		return lost[to] || gained[from]
	})
}

// wroteReference reports whether a side wrote a reference in one of its foreign keys.
func (in Input) wroteReference(ctx context.Context, child *Table, link *table.Link, side Side) (bool, error) {
	return in.anyChange(ctx, child, side, func(was, now *table.Row) bool {
		return slices.ContainsFunc(link.ChildColumns, func(i int) bool { return rowops.Wrote(was, now, i) && !now.Column(i).IsNull() })
	})
}
