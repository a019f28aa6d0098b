package definitions

import (
	"context"
	"slices"

	"tabletrail/internal/data/table"
)

// A side that gives a table's name to a copy, and keeps the original, has made two tables of one. That may be a rebuild with
// a backup or a new season, and neither the statements nor the rows tell which. So the other side's changes to the table's
// rows clash. They are merged into the one that has its ID, and the conflict names the rival.

// clashRival makes that conflict, if one side has a rival for a table in which the other has changed rows.
func (m *merger) clashRival(ctx context.Context, p *Table, side Side) error {
	if p.Sides[Base] == nil {
		return nil
	}
	rival, err := m.rivalByName(p, side)
	if rival == nil {
		rival = m.keptOriginal(p, side)
	}
	if rival == nil || err != nil {
		return err
	}
	changed, err := m.changedRows(ctx, p, side.Other())
	if changed {
		p.rivals[side] = rival
		p.clashName()
	}
	return err
}

// keptOriginal returns an earlier making of a table that a side has rebuilt, if the side still has one.
func (m *merger) keptOriginal(p *Table, side Side) *table.Layout {
	base := p.Sides[Base]
	if shareAMaking(base, p.Sides[side]) {
		return nil
	}
	for _, l := range m.Catalogs[side].Tables {
		isOlder := m.Catalogs[Base].Has(l.ID) && !shareAMaking(base, l)
		if l != p.Sides[side] && l.CopyOf(base) && !isOlder {
			return l
		}
	}
	return nil
}

// rivalByName returns the table to which a side has given the name of one that it renamed, if either was copied from the other.
func (m *merger) rivalByName(p *Table, side Side) (*table.Layout, error) {
	base, own := p.Sides[Base], p.Sides[side]
	if !aloneRenamed(base.Name, own.Name, p.Sides[side.Other()].Name) {
		return nil, nil
	}
	former, err := m.Former(side)
	if err != nil {
		return nil, err
	}
	for _, l := range m.Catalogs[side].Tables {
		givesName := func(catalog *table.Catalog) bool {
			return catalog.Table(base.Name) != nil && catalog.Table(base.Name).ID == l.ID
		}
		if l == own || !givesName(m.Catalogs[side]) && !slices.ContainsFunc(former, givesName) {
			continue
		}
		if areKin, err := m.EverCopied(own.ID, l.ID, side); areKin || l.CopyOf(base) || err != nil {
			return l, err
		}
	}
	return nil, nil
}
