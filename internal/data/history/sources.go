package history

import (
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A source is one edit tree in a list of those that are applied in turn.
type source struct {
	root chunk.Hash
	// overrides is how many sources just before this one don't count for a row that this one has.
	overrides int
}

// A sourceList gathers the edit trees that commits apply, for all the tables of a catalog in one pass.
type sourceList struct {
	graph   *Graph
	catalog *table.Catalog
	// tables has a list for each position in the catalog. The first undone of each are played backwards.
	tables [][]source
	undone []int
	// alike has, for each table of another catalog, the position of the one that is declared alike, or -1.
	alike map[chunk.Hash][]int
	// starts and lenders are for the commit that is being added.
	starts  []int
	lenders []*Commit
}

func (g *Graph) newSourceList(catalog *table.Catalog) *sourceList {
	n := len(catalog.Tables)
	return &sourceList{graph: g, catalog: catalog, tables: make([][]source, n), undone: make([]int, n), alike: map[chunk.Hash][]int{}, starts: make([]int, n)}
}

// sourcesAlong returns the list for a route. A table that a commit holds whole has only what follows that.
func (g *Graph) sourcesAlong(r route, catalog *table.Catalog) (*sourceList, error) {
	list := g.newSourceList(catalog)
	return list, list.addRoute(r)
}

func (list *sourceList) addRoute(r route) error {
	for _, c := range r.undo {
		if err := list.add(c); err != nil {
			return err
		}
	}
	if len(r.undo) > 0 { // otherwise the list may have the edits of an earlier leg
		list.count(list.undone)
	}
	for _, c := range r.redo {
		if err := list.add(c); err != nil {
			return err
		}
	}
	return nil
}

func (list *sourceList) count(lengths []int) {
	for i, sources := range list.tables {
		lengths[i] = len(sources)
	}
}

// add appends what a commit applies to the tables that it declares alike: what it borrows, and then its own.
func (list *sourceList) add(c *Commit) error {
	list.count(list.starts)
	for _, r := range c.Borrowed {
		if err := list.addRun(r); err != nil {
			return err
		}
	}
	if len(c.tables) == 0 {
		return nil
	}
	alike, err := list.alikeIn(c)
	for _, t := range c.tables {
		if t.position >= len(alike) || alike[t.position] < 0 || t.IsZero() {
			continue
		}
		at := alike[t.position]
		if t.Whole {
			list.tables[at] = nil
		} else {
			list.tables[at] = append(list.tables[at], source{t.Root, len(list.tables[at]) - list.starts[at]})
		}
	}
	return err
}

func (list *sourceList) addRun(r Run) error {
	list.lenders = list.lenders[:0]
	for h := r.Tip; len(list.lenders) < r.Count; {
		lender, err := list.graph.loadOnce(h)
		if err != nil {
			return err
		}
		list.lenders = append(list.lenders, lender)
		h = lender.Against()
	}
	for _, lender := range slices.Backward(list.lenders) {
		alike, err := list.alikeIn(lender)
		if err != nil {
			return err
		}
		for _, t := range lender.tables {
			if t.position < len(alike) && alike[t.position] >= 0 && !t.Whole && !t.IsZero() {
				list.tables[alike[t.position]] = append(list.tables[alike[t.position]], source{root: t.Root})
			}
		}
	}
	return nil
}

func (list *sourceList) alikeIn(c *Commit) ([]int, error) {
	if alike, known := list.alike[c.Catalog]; known {
		return alike, nil
	}
	catalog, err := list.graph.Catalog(c)
	if err != nil {
		return nil, err
	}
	alike := slices.Repeat([]int{-1}, len(catalog.Tables))
	for i, l := range list.catalog.Tables {
		if at := catalog.Position(l.Name); at >= 0 && table.SameSchema(catalog.Tables[at], l) {
			alike[at] = i
		}
	}
	list.alike[c.Catalog] = alike
	return alike, nil
}

// changes returns the net changes to the table at a position, or nil if nothing in the list edits it.
func (list *sourceList) changes(position int) tree.Changes {
	if len(list.tables[position]) == 0 {
		return nil
	}
	return list.graph.netChanges(list.tables[position], list.undone[position])
}
