package history

import (
	"context"

	"tabletrail/internal/data/table"
)

// A leg is as much of a route as has one catalog, and no whole table after its start. Scattered edits rewrite most of a
// table, so those of a table that the next leg starts without touching are put off until then.

// followLegs applies a route whose commits to undo are all plain.
func (g *Graph) followLegs(ctx context.Context, s table.Snapshot, r route) (table.Snapshot, error) {
	list, err := g.listFor(s, r)
	for list != nil && err == nil {
		var leg route
		var next *sourceList
		leg, r = r.cutLeg()
		if err = list.addRoute(leg); err == nil && len(r.redo) > 0 {
			next, err = list.putOff(r.redo[0])
		}
		if err == nil {
			s, err = g.applyList(ctx, s, leg.first(), list, nil)
		}
		list = next
	}
	return s, err
}

func (r route) cutLeg() (leg, rest route) {
	n := 0
	if len(r.undo) == 0 {
		n = 1
	}
	for n < len(r.redo) && plain(r.redo[n], r.below(r.redo, n)) {
		n++
	}
	return route{undo: r.undo, redo: r.redo[:n]}, route{redo: r.redo[n:]}
}

// first returns the one commit of a leg that need not be plain, or an empty one if there is none.
func (r route) first() *Commit {
	if len(r.undo) > 0 {
		return &Commit{}
	}
	return r.redo[0]
}

// listFor returns an empty list for the first leg of a route from a snapshot.
func (g *Graph) listFor(s table.Snapshot, r route) (*sourceList, error) {
	if len(r.undo) > 0 {
		return g.newSourceList(s.Catalog), nil
	}
	catalog, err := g.Catalog(r.redo[0])
	if err != nil {
		return nil, err
	}
	return g.newSourceList(catalog), nil
}

// putOff begins the list for the leg that starts with a commit, and moves there the edits of each table that can wait.
func (list *sourceList) putOff(first *Commit) (*sourceList, error) {
	catalog, err := list.graph.Catalog(first)
	if err != nil {
		return nil, err
	}
	next := list.graph.newSourceList(catalog)
	for i, source := range table.MatchTables(list.catalog, catalog) {
		if source >= 0 && !first.ChangeAt(i).Whole && table.SameSchema(list.catalog.Tables[source], catalog.Tables[i]) {
			next.tables[i] = list.tables[source]
			next.undone[i] = list.undone[source]
			list.tables[source] = nil
		}
	}
	return next, nil
}
