package moves

import (
	"context"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// versions finds one table in many commits, thousands of which may share a catalog.
type versions struct {
	graph     *history.Graph
	layout    *table.Layout
	byCatalog map[chunk.Hash]*table.Converter
}

func newVersions(g *history.Graph, l *table.Layout) *versions {
	return &versions{graph: g, layout: l, byCatalog: map[chunk.Hash]*table.Converter{}}
}

// in returns the converter from a commit's version of the table, or nil if it has none.
func (v *versions) in(c *history.Commit) (*table.Converter, error) {
	if own, known := v.byCatalog[c.Catalog]; known {
		return own, nil
	}
	catalog, err := v.graph.Catalog(c)
	if err != nil {
		return nil, err
	}
	v.byCatalog[c.Catalog] = nil
	if own := history.RefTo(v.layout).In(catalog); own != nil {
		v.byCatalog[c.Catalog] = table.NewLenientConverter(own, v.layout)
	}
	return v.byCatalog[c.Catalog], nil
}

// around is in for a commit's first parent, and for the commit.
func (v *versions) around(c *history.Commit) (was, now *table.Converter, err error) {
	if now, err = v.in(c); err != nil || len(c.Parents) == 0 {
		return nil, now, err
	}
	parent, err := v.graph.Load(c.Parents[0])
	if err == nil {
		was, err = v.in(parent)
	}
	return was, now, err
}

// editsOf yields the changes that a commit itself made to the table, unless its key had other columns then.
func (v *versions) editsOf(ctx context.Context, c *history.Commit) tree.Changes {
	return rowops.Lazily(func() (tree.Changes, error) {
		own, err := v.in(c)
		if own == nil || !own.SameKeyColumns() {
			return nil, err
		}
		return convertedEdits(ctx, v.graph, c, own), nil
	})
}

// convertedEdits yields a commit's own changes to the table from which a converter leads, but for those whose keys don't convert.
func convertedEdits(ctx context.Context, g *history.Graph, c *history.Commit, to *table.Converter) tree.Changes {
	edits := rowops.Lazily(func() (tree.Changes, error) { return ownEdits(ctx, g, c, to.From) })
	return rowops.Fitting(rowops.ConvertChanges(to, edits))
}

// ownEdits returns a commit's changes to one of its tables. The stored edits of a hold with two parents start from the
// backlog's base, and so don't show what it takes out.
func ownEdits(ctx context.Context, g *history.Graph, c *history.Commit, own *table.Layout) (tree.Changes, error) {
	from := c.Against()
	if len(c.Parents) > 1 && c.Holding() != nil && !c.WaitsForReview() {
		from = c.FirstParent()
	} else if edits, stored, err := g.StoredEdits(c, own); stored || err != nil {
		return edits, err
	}
	var parent *history.Commit
	if !from.IsZero() {
		var err error
		if parent, err = g.Load(from); err != nil {
			return nil, err
		}
	}
	delta, err := g.Delta(ctx, parent, c)
	for _, t := range delta.Tables {
		if t.To != nil && t.To.ID == own.ID {
			return t.Rows, nil
		}
	}
	return nil, err
}
