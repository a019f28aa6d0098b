package conflict

import (
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// The foreign key by which children went with a parent may be gone from every side. So besides those that the working
// set declares, a rescue goes by those that the deleter's commits record.

// sideCascades has the records of the cascades that one side has and the other has not seen.
type sideCascades struct {
	records [3]history.Fields
	all     []history.Cascade
	// taken is filled in as answers need it.
	taken map[sideTable]*takenRows
}

type sideTable struct {
	side  Side
	table table.ID
}

// takenRows are the rows that cascades reached in a table, by the digests of their first keys.
type takenRows struct {
	digests  map[uint32]bool
	unlisted bool
}

// takenFrom returns what a side's cascades reached in a table. A table that is gone may have been a step in its rebuild.
func (s *sideCascades) takenFrom(catalog *table.Catalog, l *table.Layout, side Side) *takenRows {
	if taken := s.taken[sideTable{side, l.ID}]; taken != nil {
		return taken
	}
	taken := &takenRows{digests: map[uint32]bool{}}
	for _, c := range s.records[side].Cascades() {
		if child := c.Child().In(catalog); child != l && child != nil {
			continue
		}
		digests := c.Taken()
		taken.unlisted = taken.unlisted || len(digests) == 0
		for _, digest := range digests {
			taken.digests[digest] = true
		}
	}
	s.taken[sideTable{side, l.ID}] = taken
	return taken
}

// mayHaveTaken reports whether the deleter may have lost a child, or its reference, by a cascade and not by hand.
func (r *rescue) mayHaveTaken(l *table.Layout, child rowops.Row) bool {
	if len(r.Parents) == 0 { // a file or a revert doesn't say why a row has gone
		return true
	}
	taken := r.cascades.takenFrom(r.editor.Catalog(), l, r.deleter)
	mayBeCopy := len(taken.digests) > 0 && child.ID().ByQuery() // of a listed row
	return taken.unlisted || mayBeCopy || taken.digests[history.KeyDigest([]byte(child.ID().First))]
}

// startAt reports whether one of them is from a table of a catalog.
func (s *sideCascades) startAt(catalog *table.Catalog, l *table.Layout) bool {
	return slices.ContainsFunc(s.all, func(c history.Cascade) bool { return c.Parent().In(catalog) == l })
}

// cascadesAgainst returns those of the source with this position as theirs, and all others as ours.
func (o *Open) cascadesAgainst(source int) (_ *sideCascades, err error) {
	var heads [3][]*history.Commit
	theirs := o.Sources[source].Theirs.Commit
	ours := slices.DeleteFunc(slices.Clone(o.Parents), func(h chunk.Hash) bool { return h == theirs })
	for side, hashes := range [...][]chunk.Hash{Ours: append(ours, o.Ours.Commit), Theirs: {theirs}} {
		if heads[side], err = o.graph.LoadAll(slices.DeleteFunc(hashes, chunk.Hash.IsZero)); err != nil {
			return nil, err
		}
	}
	var records [3]history.Fields
	for _, side := range [...]Side{Ours, Theirs} {
		own, err := o.graph.Ancestry(heads[side.Other()]...).MissingOf(history.Cascading(), heads[side]...)
		if err == nil {
			records[side], err = o.graph.CascadeRecords(own)
		}
		if err != nil {
			return nil, err
		}
	}
	records[Ours] = records[Ours].With(o.additions...) // an import is merged into uncommitted work
	return &sideCascades{records, records[Ours].With(records[Theirs]...).Cascades(), map[sideTable]*takenRows{}}, nil
}

// takesChildrenAlong reports whether deleting a row of a table may change other rows.
func takesChildrenAlong(catalog *table.Catalog, l *table.Layout) bool {
	return slices.ContainsFunc(catalog.Links(), func(link *table.Link) bool { return link.ActsOnDelete() && link.Target.ID == l.ID })
}

// mayHaveCascaded reports whether a side's deletion from a table may have changed other rows.
func (o *Open) mayHaveCascaded(l *table.Layout) (may bool, err error) {
	if o.cascades == nil {
		if o.cascades, err = o.cascadesAgainst(o.lastSource()); err != nil {
			return false, err
		}
	}
	catalog := o.editor.Catalog()
	return takesChildrenAlong(catalog, l) || o.cascades.startAt(catalog, l), nil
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
	declared := history.CascadesOf(r.editor.Catalog())
	for _, c := range history.ForeignKeysOf(append(records.Cascades(), declared...)) {
		if then := c.In(keeper.editor.Catalog()); then != nil {
			keeper.rescueLinks = append(keeper.rescueLinks, rescueLink{c, then})
		}
	}
	return keeper.rescueLinks
}
