package definitions

import (
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/table"
)

// The other side's work follows a table or a column that is renamed. But the name clashes if that work may have been meant
// for another one of the old name.

// clashTableName is for a table that the other side has joined with another of its name.
func (m *merger) clashTableName(p *Table, renamer Side) error {
	base := p.Sides[Base]
	if base == nil || !aloneRenamed(base.Name, p.Sides[renamer].Name, p.Sides[renamer.Other()].Name) {
		return nil
	}
	former, err := m.Former(renamer.Other())
	wasJoined := slices.ContainsFunc(former, func(catalog *table.Catalog) bool {
		return catalog.Table(base.Name) != nil && !catalog.Has(base.ID)
	})
	if wasJoined {
		p.clashName()
	}
	return err
}

func (p *Table) clashName() {
	p.Clashes |= record.OfName
	p.schema.Name = p.Sides[Ours].Name
}

// clashColumnNames is for the columns that the other side has joined with others of their names.
func (m *merger) clashColumnNames(p *Table, renamer Side) error {
	for _, c := range p.Columns {
		base := c.Sides[Base]
		if slices.Contains(c.Sides[:], nil) || !aloneRenamed(base.Name, c.Sides[renamer].Name, c.Sides[renamer.Other()].Name) {
			continue
		}
		former, err := m.Former(renamer.Other())
		if err != nil {
			return err
		}
		for _, catalog := range former {
			if hasOnlyANamesake(history.RefTo(p.Sides[Base]).In(catalog), base) {
				c.Clashes |= record.OfName
				c.Merged.Name = c.Sides[Ours].Name
			}
		}
	}
	return nil
}

func hasOnlyANamesake(l *table.Layout, c *table.Column) bool {
	return l != nil && l.Position(c.Name) >= 0 && !slices.ContainsFunc(l.Columns, func(own table.Column) bool { return own.ID == c.ID })
}

func aloneRenamed(base, own, other string) bool {
	return table.Fold(own) != table.Fold(base) && table.Fold(other) == table.Fold(base)
}
