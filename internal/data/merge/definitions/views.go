package definitions

import (
	"maps"
	"slices"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/schemaops"
	"tabletrail/internal/data/table"
)

// newlyViewed reports whether a side has a view that reads a table, or the named column of it, and that the base lacks.
func (m *merger) newlyViewed(p *Table, side Side, column string) (bool, error) {
	catalog := m.Catalogs[side]
	l := p.Sides[side]
	for _, v := range catalog.Views {
		if same, err := schemaops.SameViewIn(m.Env, m.Catalogs[Base], catalog, v.Name); err != nil {
			return false, err
		} else if same {
			continue
		}
		// The view reads the thing if renaming that changes the view.
		schemas := schemaops.SchemasOf(catalog)
		probe := &schemas[catalog.Position(l.Name)]
		*probe = l.Clone()
		if column == "" {
			probe.Name = schemaops.SpareName(l.ID)
		} else {
			probe.Columns[l.Position(column)].Name = schemaops.SpareName(l.ID)
		}
		renamed, followed, err := schemaops.NewRenaming(catalog, schemas).FollowView(m.Env, v)
		if err != nil || !followed && schemaops.Mentions(v, l.Name) || schemaops.NormalSQL(renamed.SQL) != schemaops.NormalSQL(v.SQL) {
			return err == nil, err
		}
	}
	return false, nil
}

// mergeViews merges the views, each as a whole, after following every renamed table and column through them.
// stranded has a conflict, not yet recorded, for each new view that couldn't follow.
func (m *merger) mergeViews(renamings [3]*schemaops.Renaming) (merged []table.View, stranded []*record.Conflict, err error) {
	byName := map[string][3]table.View{}
	leftBehind := map[table.View]bool{}
	for side, catalog := range m.Catalogs {
		for _, v := range catalog.Views {
			sides := byName[table.Fold(v.Name)]
			var followed bool
			if sides[side], followed, err = renamings[side].FollowView(m.Env, v); err != nil {
				return nil, nil, err
			}
			leftBehind[v] = leftBehind[v] || !followed && Side(side) != Base
			byName[table.Fold(v.Name)] = sides
		}
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		kept, clash := m.mergeView(name, byName[name])
		if kept.SQL != "" {
			merged = append(merged, kept)
		}
		if clash {
			m.found = append(m.found, viewConflict(name, byName[name]))
		} else if leftBehind[kept] && kept.SQL != byName[name][Base].SQL {
			stranded = append(stranded, viewConflict(name, byName[name]))
		}
	}
	return merged, stranded, nil
}

// recordStranded records the conflicts of the stranded views that still work, since the old name may stand for another
// column now. A broken one gets its conflict when the merged definitions are checked.
func (m *merger) recordStranded(views []table.View, stranded []*record.Conflict) error {
	if len(stranded) == 0 {
		return nil
	}
	var layouts []*table.Layout
	for _, p := range m.plans {
		layouts = append(layouts, p.Layout)
	}
	merged, err := table.NewCatalog(layouts, views)
	if err != nil {
		return err
	}
	for _, c := range stranded {
		broken, err := c.BrokenIn(m.Env, merged)
		if err != nil {
			return err
		}
		if !broken {
			m.found = append(m.found, c)
		}
	}
	return nil
}

// mergeView chooses among the sides' views of one name. A view without SQL is none.
func (m *merger) mergeView(name string, sides [3]table.View) (kept table.View, clash bool) {
	base := new(schemaops.NormalSQL(sides[Base].SQL))
	ours := schemaops.NormalSQL(sides[Ours].SQL)
	theirs := schemaops.NormalSQL(sides[Theirs].SQL)
	if m.isUnknown(record.NamedID(name)) {
		base = nil
	}
	keep, clash := choose(base, ours, theirs)
	if ours == theirs && chooseSpelling(sides[Base].SQL, sides[Ours].SQL, sides[Theirs].SQL) != sides[Ours].SQL {
		keep = Theirs
	}
	tableHasName := slices.ContainsFunc(m.plans, func(p *Table) bool { return table.Fold(p.schema.Name) == name })
	if tableHasName && sides[keep].SQL != "" {
		return table.View{}, true
	}
	return sides[keep], clash
}

func viewConflict(name string, sides [3]table.View) *record.Conflict {
	c := &record.Conflict{Kind: record.Schema, Column: -1, Aspects: record.OfView, Subject: name}
	for side, v := range sides {
		if v.SQL != "" {
			c.Sides[side] = record.Define(v, v.SQL)
		}
	}
	return c
}
