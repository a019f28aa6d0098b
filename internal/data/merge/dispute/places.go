package dispute

import (
	"iter"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// A Place is what a commit's resolution is about, in the terms of the tables as they were then.
type Place struct {
	record.Resolution
	Commit *history.Commit
	// Name is that of the table or view, and Table is nil for a view. Column is -1 unless just one is involved.
	Name   string
	Table  *table.Layout
	Column int
}

// Places yields the place of each of some notes of a commit.
func Places(g *history.Graph, c *history.Commit, notes iter.Seq2[record.Resolution, error]) iter.Seq2[Place, error] {
	return func(yield func(Place, error) bool) {
		layouts := map[string]*table.Layout{}
		for r, err := range notes {
			if err != nil {
				yield(Place{}, err)
				return
			}
			p := Place{Resolution: r, Commit: c, Name: rowops.TextOf(r.Get("table_name")), Column: -1}
			if layouts[p.Name] == nil {
				layouts[p.Name], err = layoutIn(g, c, p.Name)
			}
			p.Table = layouts[p.Name]
			if p.Table != nil {
				p.Column = p.Table.Position(rowops.TextOf(r.Get("column_name")))
			}
			if !yield(p, err) || err != nil {
				return
			}
		}
	}
}

// layoutIn returns a table as a commit has it or, if that dropped it, as a parent does.
func layoutIn(g *history.Graph, merge *history.Commit, name string) (*table.Layout, error) {
	for _, h := range append([]chunk.Hash{merge.Hash}, merge.Parents...) {
		c, err := g.Load(h)
		if err != nil {
			return nil, err
		}
		catalog, err := g.Catalog(c)
		if err != nil {
			return nil, err
		}
		if l := catalog.Table(name); l != nil {
			return l, nil
		}
	}
	return nil, nil
}
