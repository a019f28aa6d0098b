package history

import (
	"cmp"
	"context"
	"errors"

	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// Counts returns how many rows each table has, by position. It adds up the inserts and deletions since the nearest
// snapshot, and builds only a table whose size doesn't follow from those, such as one that has been dropped since.
func (v *Version) Counts(ctx context.Context) (_ []int64, err error) {
	var known map[int]int64
	if v.commit != nil {
		known, err = v.graph.countAt(ctx, v.commit)
	}
	counts := make([]int64, len(v.Catalog.Tables))
	for i := 0; i < len(counts) && err == nil; i++ {
		var isKnown bool
		if counts[i], isKnown = known[i]; isKnown {
			continue
		}
		var rows tree.Tree
		if rows, err = v.Table(ctx, i); err == nil {
			counts[i], err = rows.Count()
		}
	}
	return counts, err
}

// A rowCounter follows the sizes of tables along a route.
type rowCounter struct {
	// list has the catalog that the route has reached, and sizes those of its tables that are known, by position.
	list  *sourceList
	sizes map[int]int64
}

func (g *Graph) countAt(ctx context.Context, c *Commit) (map[int]int64, error) {
	from, r, err := g.nearestBuilt(c)
	if err != nil {
		return nil, err
	}
	s, err := g.Snapshot(ctx, from)
	if err != nil {
		return nil, err
	}
	n := &rowCounter{list: g.newSourceList(s.Catalog), sizes: map[int]int64{}}
	for i := 0; i < len(s.Catalog.Tables) && err == nil; i++ {
		n.sizes[i], err = s.At(i).Rows.Count()
	}
	for i := len(r.undo) - 1; i >= 0 && err == nil; i-- {
		err = errors.Join(n.undo(r.undo[i], r.below(r.undo, i)), ctx.Err())
	}
	for i := 0; i < len(r.redo) && err == nil; i++ {
		err = errors.Join(n.redo(r.redo[i]), ctx.Err())
	}
	return n.sizes, err
}

func (n *rowCounter) undo(c, parent *Commit) error {
	for _, t := range c.tables {
		if t.Whole {
			delete(n.sizes, t.position)
		}
	}
	if err := n.addEdits(c, -1); err != nil {
		return err
	}
	return n.enter(parent, true)
}

func (n *rowCounter) redo(c *Commit) error {
	err := n.enter(c, false)
	for _, t := range c.tables {
		if t.Whole && err == nil {
			n.sizes[t.position], err = n.list.graph.Env.Trees.Open(t.Root).Count()
		}
	}
	if err != nil {
		return err
	}
	return n.addEdits(c, 1)
}

// enter takes the sizes to a commit's catalog. A table keeps its size if it keeps its keys.
func (n *rowCounter) enter(c *Commit, isEarlier bool) error {
	if c.Catalog == n.list.catalog.Hash() {
		return nil
	}
	next, err := n.list.graph.Catalog(c)
	if err != nil {
		return err
	}
	older, newer := n.list.catalog, next
	if isEarlier {
		older, newer = newer, older
	}
	sizes := map[int]int64{}
	for to, from := range table.MatchTables(older, newer) {
		if from < 0 || !table.NewConverter(older.Tables[from], newer.Tables[to]).SameKeys() {
			continue
		}
		if isEarlier {
			from, to = to, from
		}
		if size, known := n.sizes[from]; known {
			sizes[to] = size
		}
	}
	n.list = n.list.graph.newSourceList(next)
	n.sizes = sizes
	return nil
}

// addEdits adds the rows that the tables gain by a commit's edits, times a sign.
func (n *rowCounter) addEdits(c *Commit, sign int64) error {
	err := n.list.add(c)
	for i, sources := range n.list.tables {
		if len(sources) == 0 {
			continue
		}
		if _, known := n.sizes[i]; known && err == nil {
			var gain int64
			gain, err = n.list.graph.gainBy(sources)
			n.sizes[i] += sign * gain
		}
		n.list.tables[i] = sources[:0]
	}
	return err
}

// gainBy returns the inserts less the deletions in one commit's sources. They need merging only if its own override others.
func (g *Graph) gainBy(sources []source) (gain int64, err error) {
	if sources[len(sources)-1].overrides > 0 {
		for c, err := range g.netChanges(sources, 0) {
			if err != nil {
				return 0, err
			}
			gain += gainOf(c)
		}
		return gain, nil
	}
	for i := 0; i < len(sources) && err == nil; i++ {
		var more int64
		more, err = g.gainIn(sources[i].root)
		gain += more
	}
	return gain, err
}

func (g *Graph) gainIn(edits chunk.Hash) (gain int64, err error) {
	scanner := g.scanners.Get().(*tree.Scanner)
	defer g.scanners.Put(scanner)
	if _, _, err := scanner.Open(edits); err != nil {
		return 0, err
	}
	for {
		key, ok, err := scanner.Next()
		if !ok {
			return gain, err
		}
		edit, errValue := scanner.Value()
		c, errEdit := DecodeEdit(key, edit)
		if err := cmp.Or(errValue, errEdit); err != nil {
			return 0, err
		}
		gain += gainOf(c)
	}
}

func gainOf(c tree.Change) (gain int64) {
	if c.New != nil {
		gain++
	}
	if c.Old != nil {
		gain--
	}
	return gain
}
