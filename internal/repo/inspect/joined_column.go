package inspect

import (
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// If two people add a column of one name, their merge has one column, with one of the two IDs.

// mostCommitsBack is how far back a column that has gone is looked for.
const mostCommitsBack = 5000

// ColumnNow returns the ID under which a column that was seen goes on. The table lacks that ID if the column is gone.
func (w *Witness) ColumnNow(id table.ID) (table.ID, error) {
	for tried := []table.ID{}; columnWith(w.now.Layout, id) == nil && !slices.Contains(tried, id); {
		tried = append(tried, id)
		next, err := w.joinedBy(w.head, id)
		if err != nil {
			return id, err
		}
		id = next
	}
	return id, nil
}

// joinedBy returns the column that took the place of one in a commit or its ancestors, or else id.
func (w *Witness) joinedBy(tip *history.Commit, id table.ID) (table.ID, error) {
	merge, parent, err := w.lastHad(tip, id)
	if merge == nil || err != nil {
		return id, err
	}
	return w.joinedIn(merge, parent, id)
}

func columnWith(l *table.Layout, id table.ID) *table.Column {
	for i := 0; l != nil && i < len(l.Columns); i++ {
		if l.Columns[i].ID == id {
			return &l.Columns[i]
		}
	}
	return nil
}

// layoutIn returns the table as a commit has it, or nil. The commit may be nil.
func (w *Witness) layoutIn(c *history.Commit) (*table.Layout, error) {
	if c == nil {
		return nil, nil
	}
	catalog, err := w.graph.Catalog(c)
	if err != nil {
		return nil, err
	}
	return history.RefTo(w.now.Layout).In(catalog), nil
}

// lastHad returns the newest commit up to a tip that has a column, and a child of it. The child is nil if either isn't found.
func (w *Witness) lastHad(tip *history.Commit, id table.ID) (child, parent *history.Commit, _ error) {
	children := map[chunk.Hash]*history.Commit{}
	for c, err := range w.graph.Ancestry().Outside(nil, tip) {
		if err != nil || len(children) > mostCommitsBack {
			return nil, nil, err
		}
		if l, err := w.layoutIn(c); err != nil || columnWith(l, id) != nil {
			return children[c.Hash], c, err
		}
		for _, h := range c.Parents {
			children[h] = c
		}
	}
	return nil, nil, nil
}

// joinedIn returns the column that a merge has in the place of one that this parent has, or else id.
func (w *Witness) joinedIn(merge, parent *history.Commit, id table.ID) (table.ID, error) {
	if len(merge.Parents) < 2 || !merge.Resolutions.IsZero() || merge.Holding() != nil {
		return id, nil
	}
	other, err := w.sideThatLost(merge, parent, id)
	if err != nil {
		return id, err
	}
	if other != nil {
		return w.joinedBy(other, id)
	}
	before, err := w.layoutIn(parent)
	if err != nil {
		return id, err
	}
	after, err := w.layoutIn(merge)
	if after == nil {
		return id, err
	}
	was := columnWith(before, id)
	at := after.Position(was.Name)
	if at < 0 || after.Columns[at].Type != was.Type || columnWith(before, after.Columns[at].ID) != nil {
		return id, nil
	}
	return after.Columns[at].ID, nil
}

// sideThatLost returns another parent of a merge that once had a column too, or nil.
func (w *Witness) sideThatLost(merge, parent *history.Commit, id table.ID) (*history.Commit, error) {
	for _, h := range merge.Parents {
		if h == parent.Hash {
			continue
		}
		other, err := w.graph.Load(h)
		if err != nil {
			return nil, err
		}
		base, err := w.graph.Ancestry(parent).FirstBase(other)
		if err != nil {
			return nil, err
		}
		if l, err := w.layoutIn(base); err != nil || columnWith(l, id) != nil {
			return other, err
		}
	}
	return nil, nil
}
