package history

import (
	"cmp"
	"context"

	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A Graft is a commit whose tables are known only by how they differ from those of one parent.
type Graft struct {
	// Draft has no tables. The commit has the catalog of the parent at Against.
	Draft
	Against int
	// Changes lead from that parent to the commit. They are by position in the catalog, and nil where nothing changes.
	Changes []tree.Changes
	// Row returns the cells that the same parent has under a key, or nil.
	Row func(position int, key []byte) ([]byte, error)
}

// WriteGraft stores a lifted commit that names no tables, and builds none. A merge borrows its other parents' edits, as
// it does in Write. Nothing is replayed, so the caller answers for the old cells of its changes.
func (g *Graph) WriteGraft(ctx context.Context, d Graft) (*Commit, error) {
	start := d.Parents[d.Against]
	c, err := g.header(d.Draft, start.Catalog)
	if err != nil {
		return nil, err
	}
	c.against = d.Against
	if len(d.Parents) > 1 {
		brought, err := g.Ancestry(start).Missing(d.Parents...)
		if err != nil {
			return nil, err
		}
		c.borrow(brought)
	}
	catalog, err := g.Catalog(start)
	if err != nil {
		return nil, err
	}
	borrowed, err := g.sourcesAlong(route{redo: []*Commit{c}}, catalog)
	records := make([]tableRecord, len(catalog.Tables))
	for i := 0; i < len(records) && err == nil; i++ {
		if d.Changes[i] != nil || len(borrowed.tables[i]) > 0 {
			records[i], err = g.graftTable(ctx, d, i, borrowed.tables[i])
		}
	}
	if err := cmp.Or(err, g.enterRecords(c, catalog, records, table.Counts{})); err != nil {
		return nil, err
	}
	return g.put(c, d.Draft)
}

// graftTable returns a graft's own edits to one table.
func (g *Graph) graftTable(ctx context.Context, d Graft, position int, borrowed []source) (t tableRecord, err error) {
	changes := d.Changes[position]
	if changes == nil {
		changes = func(func(tree.Change, error) bool) {}
	}
	row := func(key []byte) ([]byte, error) { return d.Row(position, key) }
	own := t.shifts.noting(counted(overridesOf(changes, row, g.steps(borrowed), &t.shifts), &t.rows))
	edits, err := g.Env.Trees.Open(chunk.Hash{}).Apply(ctx, func(yield func(tree.Edit, error) bool) {
		for change, err := range own {
			t.weight++
			if !yield(tree.Edit{Key: change.Key, Value: appendEdit(nil, change)}, err) {
				return
			}
		}
	})
	t.Root = edits.Root()
	return t, err
}
