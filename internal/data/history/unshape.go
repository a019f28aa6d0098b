package history

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// A commit that changes a schema can be undone too, for each table of which it lost nothing. The other tables are built
// forwards, by themselves, from the commits that edit them.

// unshape undoes some commits, of which only the first is not plain, and returns the tables of its parent.
func (g *Graph) unshape(ctx context.Context, s table.Snapshot, undo []*Commit, parent *Commit) (table.Snapshot, error) {
	catalog, err := g.Catalog(parent)
	if err != nil {
		return s, err
	}
	sources := table.MatchTables(catalog, s.Catalog)
	kept := make([]bool, len(sources))
	lost := slices.Repeat([]bool{true}, len(catalog.Tables))
	for i, source := range sources {
		if source >= 0 && !undo[0].ChangeAt(i).Whole && losesNothing(catalog.Tables[source], s.Catalog.Tables[i]) {
			kept[i] = true
			lost[source] = false
		}
	}
	carried, errCarried := g.follow(ctx, s, route{undo: undo}, kept)
	rebuilt, errRebuilt := g.tablesAt(ctx, parent, lost)
	if err := errors.Join(errCarried, errRebuilt); err != nil {
		return s, err
	}
	rows := make([]tree.Tree, len(catalog.Tables))
	for source, l := range catalog.Tables {
		if lost[source] {
			rows[source] = rebuilt.At(source).Rows
			continue
		}
		t := carried.At(slices.Index(sources, source))
		rows[source] = t.Rows
		if table.NewConverter(l, t.Layout).SameRows() {
			continue
		}
		if rows[source], err = g.Env.Carry(ctx, t, l); err != nil {
			return s, err
		}
	}
	return g.Env.NewSnapshot(catalog, rows), nil
}

// losesNothing reports whether the rows of one layout can be told from what they become in another.
func losesNothing(from, to *table.Layout) bool {
	c := table.NewConverter(from, to)
	back := table.MatchColumns(to, from)
	for i, column := range from.Columns {
		if back[i] < 0 || c.Sources[back[i]] != i || to.Columns[back[i]].Type != column.Type {
			return c.SameRows()
		}
	}
	return c.SameKeys()
}

// tableAt is tablesAt for one position in a commit's catalog.
func (g *Graph) tableAt(ctx context.Context, c *Commit, catalog *table.Catalog, position int) (table.Snapshot, error) {
	wanted := make([]bool, len(catalog.Tables))
	wanted[position] = true
	return g.tablesAt(ctx, c, wanted)
}

// tablesAt returns a snapshot that has a commit's tables at the wanted positions. The others may be anything.
func (g *Graph) tablesAt(ctx context.Context, c *Commit, wanted []bool) (s table.Snapshot, err error) {
	if !slices.Contains(wanted, true) {
		return g.Env.Empty(), nil
	}
	catalog, err := g.Catalog(c)
	if err != nil {
		return s, err
	}
	var tables []TableRef
	for i, l := range catalog.Tables {
		if wanted[i] {
			tables = append(tables, RefTo(l))
		}
	}
	shortcuts := g.Shortcuts(Editing(tables...))
	var redo []*Commit
	for isPlain := true; isPlain && !g.Built(c); {
		redo = append(redo, c)
		if c, err = g.parent(c); err != nil {
			return s, err
		}
		isPlain = plain(redo[len(redo)-1], c)
		if isPlain {
			c = shortcuts.From(c)
		}
	}
	slices.Reverse(redo)
	if c != nil && g.Built(c) {
		s, err = g.Env.Load(c.Snapshot)
	} else {
		s, err = g.tablesBelow(ctx, redo[0], c, wanted)
	}
	if len(redo) == 0 || err != nil {
		return s, err
	}
	return g.follow(ctx, s, route{redo: redo}, wanted)
}

// tablesBelow is tablesAt for the tables of a parent, which may be nil, that the wanted ones of a commit are made from.
func (g *Graph) tablesBelow(ctx context.Context, c, parent *Commit, wanted []bool) (table.Snapshot, error) {
	if parent == nil {
		return g.Env.Empty(), nil
	}
	was, errWas := g.Catalog(parent)
	now, errNow := g.Catalog(c)
	if err := errors.Join(errWas, errNow); err != nil {
		return table.Snapshot{}, err
	}
	needed := make([]bool, len(was.Tables))
	for i, source := range table.MatchTables(was, now) {
		if wanted[i] && source >= 0 && !c.ChangeAt(i).Whole {
			needed[source] = true
		}
	}
	return g.tablesAt(ctx, parent, needed)
}
