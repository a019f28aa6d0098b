package merge

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// Many backlogs delete a row, and hardly any deletes the duplicate of one that ours did. A Merger tells that from a
// list, so that it need not join our edits again for each source.

// A formerRows holds the rows of one table that ours has changed or removed since the bases of the sources so far.
type formerRows struct {
	layout *table.Layout
	// keys holds the keys of those rows, by a hash of the cells that they had.
	keys map[uint64][][]byte
	// incomplete says that rows may have gone which it doesn't have.
	incomplete bool
	// These say what has been read: the commits, and how many sources.
	commits map[chunk.Hash]bool
	sources int
}

// mayHaveRemoved reports whether ours may have removed a row with one of these contents.
func (r *rowMerger) mayHaveRemoved(ctx context.Context, contents map[uint64]bool) (bool, error) {
	bases, err := r.basesBehindOurs()
	hasUUID := func(i int) bool { return r.rows.Columns[i].DefaultsToUUID() } // two copies then differ in their contents
	if bases == nil || slices.ContainsFunc(r.cells, hasUUID) {
		return true, err
	}
	list, err := r.listFormerRows(ctx, bases, contents)
	if err != nil || list.incomplete {
		return true, err
	}
	ours, err := r.unmerged.Table(r.rows.Name)
	if err != nil {
		return false, err
	}
	for cells := range contents {
		for _, key := range list.keys[cells] {
			if now, err := ours.Get(key); now == nil || err != nil {
				return true, err
			}
		}
	}
	return false, nil
}

// basesBehindOurs returns the commits from which ours made all its changes, or nil if it didn't make them by commits.
func (s *step) basesBehindOurs() ([]*history.Commit, error) {
	if s.base.Data != nil {
		return nil, nil
	}
	if s.bases != nil || s.base.Commit == nil || s.ours.Commit == nil || s.ours.Data != nil {
		return s.bases, nil
	}
	if behind, err := s.graph.IsAncestor(s.base.Commit, s.ours.Commit); !behind {
		return nil, err
	}
	return []*history.Commit{s.base.Commit}, nil
}

// listFormerRows makes the table's list complete down to some bases, for rows with some contents.
func (r *rowMerger) listFormerRows(ctx context.Context, bases []*history.Commit, contents map[uint64]bool) (list *formerRows, err error) {
	list = r.former[r.rows.ID]
	if list == nil || !table.SameSchema(list.layout, r.rows.Layout) {
		list = &formerRows{layout: r.rows.Layout, keys: map[uint64][][]byte{}, commits: map[chunk.Hash]bool{}}
		r.former[r.rows.ID] = list
	}
	unread, err := r.since.Overwriting(r.rows.Layout, maps.Keys(contents), r.graph.Ancestry(bases...), r.graph.Ancestry(r.ours.Commit))
	if err != nil {
		return nil, err
	}
	for _, src := range r.sources[list.sources:] {
		unread = append(unread, src.brought...)
	}
	for _, c := range unread {
		if err := cmp.Or(list.read(r.graph, c), ctx.Err()); err != nil {
			return nil, err
		}
	}
	list.sources = len(r.sources)
	return list, nil
}

func (list *formerRows) read(g *history.Graph, c *history.Commit) error {
	if list.incomplete || list.commits[c.Hash] {
		return nil
	}
	catalog, err := g.Catalog(c)
	if err != nil {
		return err
	}
	l := history.RefTo(list.layout).In(catalog)
	if l == nil {
		return nil
	}
	edits, ok, err := g.StoredEdits(c, l)
	if err != nil {
		return err
	}
	to := table.NewLenientConverter(l, list.layout)
	if !ok || !to.SameKeys() {
		list.incomplete = true
		return nil
	}
	if c.OnlyAdds() {
		return nil
	}
	for change, err := range rowops.ConvertChanges(to, edits) {
		if err != nil {
			return err
		}
		if change.Old != nil {
			hash := history.CellsDigest(change.Old)
			list.keys[hash] = append(list.keys[hash], bytes.Clone(change.Key))
		}
	}
	list.commits[c.Hash] = true
	return nil
}
