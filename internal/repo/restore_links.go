package repo

import (
	"context"
	"fmt"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// auditLinks checks the foreign keys of now, whose tables are each sound by themselves, given that before was sound.
func auditLinks(ctx context.Context, before, now table.Snapshot) error {
	alike := func(name string) bool { return table.SameSchema(before.Catalog.Table(name), now.Catalog.Table(name)) }
	for _, t := range now.Tables() {
		start := now.Env.Trees.Open(chunk.Hash{})
		if alike(t.Name) && !slices.ContainsFunc(t.ForeignKeys, func(fk table.ForeignKey) bool { return !alike(fk.Parent) }) {
			start = before.At(before.Catalog.Position(t.Name)).Rows
		}
		edits := int64(0)
		for _, err := range tree.Diff(start, t.Rows) {
			edits++
			if err != nil {
				return err
			}
		}
		if edits == 0 {
			continue
		}
		if err := now.Audit(ctx, t.Name, start, edits); err != nil {
			return err
		}
	}
	return nil
}

// auditParents is for data, which is now with some tables as they are in from. Those two are the tables of head and of c.
// Where a foreign key leads from one of those tables to one that stays, or the other way, it checks that no reference comes
// to mean another row.
func (w *Work) auditParents(ctx context.Context, head, c *history.Commit, now, from, data table.Snapshot, restoring func(*table.Layout) bool) error {
	old, err := w.unmarkedBetween(head, c)
	if err != nil {
		return err
	}
	for _, link := range data.Catalog.Links() {
		if link.Broken != nil || restoring(link.Child) == restoring(link.Target) {
			continue
		}
		meant := now
		if restoring(link.Child) {
			meant = from
		}
		check := parentCheck{data: data.Edit(), link: link}
		if check.isUnmarked, err = w.mayPassKeys(old, link.Target); err == nil {
			check.isUnmarked = check.isUnmarked || w.Facts.Refilled(link.Target.ID)
			err = check.run(ctx, meant, data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// A parentCheck looks for children whose reference has passed from one parent to another.
type parentCheck struct {
	data *table.Editor
	link *table.Link
	// isUnmarked says that any parent which differs may be another row.
	isUnmarked bool
}

// run checks the parents that differ from those which the children were written for.
func (p parentCheck) run(ctx context.Context, meant, data table.Snapshot) error {
	delta, err := table.Diff(ctx, meant, data)
	at := slices.IndexFunc(delta.Tables, func(t table.TableDelta) bool { return t.From != nil && t.To != nil && t.To.ID == p.link.Target.ID })
	if at < 0 {
		return err
	}
	for c, err := range delta.Tables[at].Rows {
		change := rowops.Change{Now: rowops.Row{Key: c.Key, Data: c.New}}
		if table.SameID(c.Old, c.New) && !p.isUnmarked {
			change.Was = rowops.Row{Key: c.Key, Data: c.Old}
		}
		if err == nil {
			err = p.refuseChildren(ctx, change)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// refuseChildren returns an error if a change gives a parent values to which a child refers.
func (p parentCheck) refuseChildren(ctx context.Context, parent rowops.Change) error {
	was, now, err := rowops.TargetsOf(p.link, parent)
	if err != nil || now == nil || rowops.HasNull(now) || rowops.EqualValues(was, now) {
		return err
	}
	for key, err := range p.data.Children(ctx, p.link, now) {
		if err != nil {
			return err
		}
		child, target := p.link.Child, p.link.Target
		return fmt.Errorf("in %s, the row with %s would belong to another row of %s, the one with %s",
			child.Name, child.DescribeKey(key), target.Name, target.DescribeKey(parent.Now.Key))
	}
	return nil
}
