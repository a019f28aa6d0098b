package inspect

import (
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// A Follower finds one table in each commit of a log, through renames and rebuilds. It reads no row.
type Follower struct {
	graph *history.Graph
	name  string
	// found is the newest layout of the table, once a commit has had it.
	found *table.Layout
	// layouts has the table, or nil, for each catalog that has been met.
	layouts map[chunk.Hash]*table.Layout
}

// Follow follows the table that has a name in the newest commit that has one, in the history of a head.
func Follow(g *history.Graph, head *history.Commit, name string) (*Follower, error) {
	f := &Follower{graph: g, name: name, layouts: map[chunk.Hash]*table.Layout{}}
	if _, err := f.Changed(head); err != nil {
		return nil, err
	}
	for c, err := range g.LogOf(history.Reshaping(), head) {
		if err == nil {
			_, err = f.Changed(c)
		}
		if err != nil {
			return nil, err
		}
	}
	return f, nil
}

// Filter returns one that passes each commit which changed the table.
func (f *Follower) Filter() history.Filter {
	var tables []history.TableRef
	for _, l := range f.layouts {
		if l != nil {
			tables = append(tables, history.RefTo(l))
		}
	}
	return history.Editing(tables...)
}

// Found reports whether any commit has had the table.
func (f *Follower) Found() bool { return f.found != nil }

// HadID reports whether the table has had an ID. A merge of two tables that were made side by side may give it another.
func (f *Follower) HadID(id table.ID) bool {
	for _, l := range f.layouts {
		if l != nil && l.ID == id {
			return true
		}
	}
	return false
}

// Changed returns the table's name in a commit, if that changed its rows or its definition, and otherwise nothing. A merge
// changes a table only with edits of its own.
func (f *Follower) Changed(c *history.Commit) (name string, err error) {
	catalog, err := f.graph.Catalog(c)
	if err != nil {
		return "", err
	}
	now, known := f.layouts[c.Catalog]
	if !known {
		now = f.find(catalog)
	}
	var before *table.Layout
	inherited := false
	for _, h := range c.Parents {
		if before, err = f.inParent(h, catalog, now); err != nil {
			return "", err
		}
		inherited = inherited || before == now || before != nil && now != nil && table.SameSchema(before, now)
	}
	switch {
	case now != nil && (!inherited || !c.ChangeAt(catalog.Position(now.Name)).IsZero()):
		return now.Name, nil
	case before != nil && !inherited:
		return before.Name, nil
	}
	return "", nil
}

// find looks for the table in a catalog whose children lack it.
func (f *Follower) find(catalog *table.Catalog) (l *table.Layout) {
	if f.found == nil {
		l = catalog.Table(f.name)
		f.found = l
	} else if at := slices.IndexFunc(catalog.Tables, func(t *table.Layout) bool { return t.ID == f.found.ID }); at >= 0 {
		l = catalog.Tables[at]
	}
	f.layouts[catalog.Hash()] = l
	return l
}

// inParent returns the table in a parent, given what it is in the child's catalog.
func (f *Follower) inParent(h chunk.Hash, child *table.Catalog, now *table.Layout) (*table.Layout, error) {
	parent, err := f.graph.Load(h)
	if err != nil {
		return nil, err
	}
	if l, known := f.layouts[parent.Catalog]; known {
		return l, nil
	}
	catalog, err := f.graph.Catalog(parent)
	if err != nil {
		return nil, err
	}
	if now == nil {
		return f.find(catalog), nil
	}
	f.layouts[parent.Catalog] = nil
	if at := table.MatchTables(catalog, child)[child.Position(now.Name)]; at >= 0 {
		f.layouts[parent.Catalog] = catalog.Tables[at]
	}
	return f.layouts[parent.Catalog], nil
}
