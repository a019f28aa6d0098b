package definitions

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/table"
)

// The other side's work follows a table or a column that is renamed. But the name clashes if that work may have been meant
// for another one of the old name.

// clashTableName is for a table that the other side has joined with another of its name, or in whose place the renamer has put a copy.
func (m *merger) clashTableName(ctx context.Context, p *Table, renamer Side) error {
	base := p.Sides[Base]
	if base == nil || !aloneRenamed(base.Name, p.Sides[renamer].Name, p.Sides[renamer.Other()].Name) {
		return nil
	}
	former, errFormer := m.Former(renamer.Other())
	wasJoined := slices.ContainsFunc(former, func(catalog *table.Catalog) bool {
		return catalog.Table(base.Name) != nil && !catalog.Has(base.ID)
	})
	mayMeanCopy, err := m.mayMeanCopy(ctx, p, renamer)
	if wasJoined || mayMeanCopy {
		p.Clashes |= record.OfName
		p.schema.Name = p.Sides[Ours].Name
	}
	return errors.Join(errFormer, err)
}

// mayMeanCopy reports whether one side changed the rows of a table whose name the renamer has given to one that it filled
// from it. That may be next season's table, or this one rebuilt.
func (m *merger) mayMeanCopy(ctx context.Context, p *Table, renamer Side) (bool, error) {
	copies, err := m.tablesFilledFrom(p, renamer)
	if len(copies) == 0 || err != nil {
		return false, err
	}
	former, err := m.Former(renamer)
	namesACopy := func(catalog *table.Catalog) bool {
		namesake := catalog.Table(p.Sides[Base].Name)
		return namesake != nil && namesake.ID != p.Sides[Base].ID &&
			slices.ContainsFunc(copies, func(l *table.Layout) bool { return l.ID == namesake.ID })
	}
	if !namesACopy(m.Catalogs[renamer]) && !slices.ContainsFunc(former, namesACopy) || err != nil {
		return false, err
	}
	return m.changedRows(ctx, p, renamer.Other())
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
