package bases

import (
	"cmp"
	"context"
	"math"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
	"tabletrail/internal/storage/wire"
)

// The first commit of a split stands for the base of the rows that wait. Format 2 also put back rows whose base was
// unknown. No commit can hold a cell that equals nothing, so it only listed them. As a base it has those cells unknown.

// Of returns a commit as the base of a merge.
func Of(ctx context.Context, g *history.Graph, c *history.Commit) (Version, error) {
	return withUnknownCellsOf(ctx, g, c, Version{Commit: c})
}

// withUnknownCellsOf returns a base in which the cells that a commit lists are unknown. The commit is the base, or one of
// those that were merged into it: another of them may have the backlog's value, which must not count as the old one.
func withUnknownCellsOf(ctx context.Context, g *history.Graph, c *history.Commit, base Version) (Version, error) {
	h := c.Holding()
	if h == nil || h.Waits || h.Unknown.IsZero() {
		return base, nil
	}
	own, err := g.Catalog(c)
	if err != nil {
		return base, err
	}
	return MarkUnknown(ctx, g, base, func(m *Marker) error {
		for entry, err := range tree.Diff(rowops.EmptyTree(g.Env), g.Env.Trees.Open(h.Unknown)) {
			if err == nil {
				err = m.markListed(own, wire.NewReader(entry.New))
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// markListed marks the cells of one row that an entry lists, in the terms of a catalog. If the base lacks the row, all
// of it is unknown.
func (m *Marker) markListed(catalog *table.Catalog, entry *wire.Reader) error {
	l := catalog.Table(entry.Text())
	key := []byte(entry.Text())
	var listed []int
	for entry.More() {
		listed = append(listed, entry.Below(math.MaxInt32))
	}
	entry.Require(l != nil)
	if err := entry.End("a list of unknown cells"); err != nil {
		return err
	}
	to := m.toBase.From(l)
	if to == nil || !to.SameKeys() {
		return nil
	}
	rows, err := m.editor.Table(to.To.Name)
	if err != nil {
		return err
	}
	cells, err := rows.Get(key)
	if cells == nil && err == nil {
		return rows.Set(key, rowops.UnknownRow(rows.Layout))
	}
	unlisted := func(i int) bool { return !slices.Contains(listed, to.Sources[i]) }
	return cmp.Or(err, rowops.MarkUnknown(rows, key, slices.DeleteFunc(rowops.CellColumns(rows.Layout), unlisted)))
}
