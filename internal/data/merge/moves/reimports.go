package moves

import (
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// An import that follows the revert of one is a refill too, if the keys of both are made up. The later file may be the
// earlier one, corrected, and nothing says which of their rows belong together.

// reimportsBy returns the stems of the births in a side's imports of that kind.
func (t *tracker) reimportsBy(side Side) (stems map[uint32]bool, err error) {
	if !rowops.HasMadeUpKey(t.Layout) {
		return nil, nil
	}
	g := t.merger.Graph
	work, err := t.merger.Commits(side, history.Tagged(history.TagWentBack, history.TagImport, history.TagHolding))
	if err == nil {
		work, err = g.WorkIn(work)
	}
	if err != nil {
		return nil, err
	}
	reverts, err := revertsOfImports(g, work, t.ID)
	stems = map[uint32]bool{}
	for _, c := range work {
		follows := false
		for i := 0; i < len(reverts) && importsUnkeyed(c, t.ID) && !follows && err == nil; i++ {
			follows, err = g.IsAncestor(reverts[i], c)
		}
		if follows {
			for _, stem := range c.Fields.Stems() {
				stems[stem] = true
			}
		}
	}
	return stems, err
}

// revertsOfImports returns those of some commits that revert such an import into a table, if it is older than they all are.
func revertsOfImports(g *history.Graph, work []*history.Commit, id table.ID) (reverts []*history.Commit, err error) {
	for _, c := range work {
		isUndone := func(other *history.Commit) bool { return other.Hash == c.Reverted() }
		if c.Reverted().IsZero() || slices.ContainsFunc(work, isUndone) {
			continue
		}
		undone, err := g.Load(c.Reverted())
		if err != nil {
			return nil, err
		}
		if only := c.RevertedTables(); importsUnkeyed(undone, id) && (only == nil || slices.Contains(only, id)) {
			reverts = append(reverts, c)
		}
	}
	return reverts, nil
}

// importsUnkeyed reports whether a commit imported rows into a table, and made up their keys.
func importsUnkeyed(c *history.Commit, id table.ID) bool {
	all, _ := c.Fields.Imports() // the search for twins refuses a record that can't be read
	return slices.ContainsFunc(all, func(i history.Import) bool { return i.Table == id && i.Unkeyed })
}
