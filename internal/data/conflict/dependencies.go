package conflict

import (
	"context"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/table"
)

// addBrokenDefinitions gives a conflict row to each view and foreign key that decisions have broken since the last check.
func (o *Open) addBrokenDefinitions(ctx context.Context) error {
	if !o.stale {
		return nil
	}
	return o.addDefinitionsBrokenSince(ctx, o.checked.Catalog)
}

func (o *Open) addDefinitionsBrokenSince(ctx context.Context, before *table.Catalog) error {
	now := o.editor.Catalog()
	if now.Hash() == before.Hash() {
		return nil
	}
	broken, err := record.BrokenDefinitions(o.graph.Env, now)
	if err != nil {
		return err
	}
	for _, c := range broken {
		excused, err := record.BrokenAlready(o.graph.Env, c, now, before)
		if err == nil && !excused {
			excused, err = o.conflicts.ListsOrphans(c)
		}
		if err == nil && !excused {
			err = o.addBrokenDefinition(ctx, c)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// addBrokenDefinition adds the conflict over a broken definition, unless a side has that broken too.
func (o *Open) addBrokenDefinition(ctx context.Context, c *record.Conflict) error {
	var catalogs [3]*table.Catalog
	for side := range catalogs {
		version, err := o.side(ctx, Side(side))
		if err != nil {
			return err
		}
		catalogs[side] = version.data.Catalog
	}
	if excused, err := record.BrokenAlready(o.graph.Env, c, o.editor.Catalog(), catalogs[Ours:]...); excused || err != nil {
		return err
	}
	c.Source = o.lastSource()
	c.ShowDefinitions(catalogs)
	return o.conflicts.Add(c)
}

// keepBrokenLink is for an orphan's conflict row that is going. If its foreign key is still broken, that gets a row.
func (o *Open) keepBrokenLink(ctx context.Context, orphan *record.Conflict) error {
	link := record.LinkOf(o.editor.Catalog(), orphan)
	if link == nil || link.Broken == nil {
		return nil
	}
	return o.addBrokenDefinition(ctx, record.ForBrokenLink(link))
}

// repairDefinition settles a conflict over a broken definition by taking a side.
func (o *Open) repairDefinition(ctx context.Context, c *record.Conflict, side Side) error {
	if err := o.logResolution(c, side.String(), c.Sides[side]); err != nil {
		return err
	}
	if err := o.conflicts.Remove(c); err != nil {
		return err
	}
	from, err := o.side(ctx, side)
	if err != nil {
		return err
	}
	if c.Table == nil {
		return (&viewRepairer{Open: o, conflict: c, side: side, from: from}).repair(ctx)
	}
	e := &enforcer{Open: o, from: from}
	for {
		link := c.LinkIn(o.editor.Catalog())
		if link == nil || link.Broken == nil {
			return nil
		}
		v := record.Orphan(link, nil)
		v.Key = nil
		steps := e.steps
		if err := e.step(ctx, v); err != nil || e.steps == steps {
			return err
		}
	}
}
