package conflict

import (
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// The foreign key by which children went with a parent may be gone from every side. So besides those that the working
// set declares, a rescue goes by those that the deleter's commits record.

// sideCascades has the records of the cascades that one side has and the other has not seen.
type sideCascades struct {
	records [3]history.Fields
	all     []history.Cascade
}

// readCascades fills in o.cascades, once.
func (o *Open) readCascades() (err error) {
	if o.cascades != nil {
		return nil
	}
	var heads [3][]*history.Commit
	theirs := o.Sources[o.lastSource()].Theirs.Commit
	ours := slices.DeleteFunc(slices.Clone(o.Parents), func(h chunk.Hash) bool { return h == theirs })
	for side, hashes := range [...][]chunk.Hash{Ours: append(ours, o.Ours.Commit), Theirs: {theirs}} {
		if heads[side], err = o.graph.LoadAll(slices.DeleteFunc(hashes, chunk.Hash.IsZero)); err != nil {
			return err
		}
	}
	var records [3]history.Fields
	for _, side := range [...]Side{Ours, Theirs} {
		own, err := o.graph.Ancestry(heads[side.Other()]...).MissingOf(history.Cascading(), heads[side]...)
		if err == nil {
			records[side], err = o.graph.CascadeRecords(own)
		}
		if err != nil {
			return err
		}
	}
	records[Ours] = records[Ours].With(o.additions...) // an import is merged into uncommitted work
	o.cascades = &sideCascades{records, records[Ours].With(records[Theirs]...).Cascades()}
	return nil
}

// takesChildrenAlong reports whether deleting a row of a table may change other rows.
func takesChildrenAlong(catalog *table.Catalog, l *table.Layout) bool {
	return slices.ContainsFunc(catalog.Links(), func(link *table.Link) bool { return link.ActsOnDelete() && link.Target.ID == l.ID })
}

// isRepointed reports whether the columns of a former foreign key now refer only to other tables.
func isRepointed(catalog *table.Catalog, former *table.Link) (elsewhere bool) {
	isItsColumn := func(i int) bool { return slices.Contains(former.ChildColumns, i) }
	for _, link := range catalog.Links() {
		if link.Child != former.Child || !slices.ContainsFunc(link.ChildColumns, isItsColumn) {
			continue
		}
		if link.Target == former.Target {
			return false
		}
		elsewhere = true
	}
	return elsewhere
}

// mayHaveCascaded reports whether a side's deletion from a table may have changed other rows.
func (o *Open) mayHaveCascaded(l *table.Layout) (bool, error) {
	if err := o.readCascades(); err != nil {
		return false, err
	}
	catalog := o.editor.Catalog()
	isFrom := func(c history.Cascade) bool { return c.Parent().In(catalog) == l }
	return takesChildrenAlong(catalog, l) || slices.ContainsFunc(o.cascades.all, isFrom), nil
}

// A rescueLink is a foreign key by which a deletion may have reached children.
type rescueLink struct {
	history.Cascade
	// then is in the keeper's terms.
	then *table.Link
}

// links returns the foreign keys that have acted for the deleter, and those that act in the working set.
func (r *rescue) links() []rescueLink {
	keeper := r.sides[r.keeper]
	if keeper.rescueLinks != nil {
		return keeper.rescueLinks
	}
	records := r.cascades.records[r.deleter]
	if r.keeper == Base {
		records = records.With(r.cascades.records[r.deleter.Other()]...)
	}
	for _, link := range r.editor.Catalog().Links() {
		if link.ActsOnDelete() {
			records = records.WithCascade(link)
		}
	}
	for _, c := range records.Cascades() {
		if then := c.In(keeper.editor.Catalog()); then != nil {
			keeper.rescueLinks = append(keeper.rescueLinks, rescueLink{c, then})
		}
	}
	return keeper.rescueLinks
}
