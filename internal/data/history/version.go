package history

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A Version is a commit's tables, of which only the parts that are asked for are built. Each edit's old cells are checked,
// but only Graph.Snapshot can check the commit's hash. It is safe for concurrent use.
type Version struct {
	Catalog *table.Catalog

	// graph and commit are nil if all tables were there from the start.
	graph  *Graph
	commit *Commit

	mu sync.Mutex
	// tables has those that have been built, and spent the steps that each one's excerpts have taken, by position.
	tables map[int]tree.Tree
	spent  map[int]int
}

// Version returns a commit's. The graph remembers the last, so that one query after another builds nothing twice.
func (g *Graph) Version(c *Commit) (*Version, error) {
	if last := g.version.Load(); last != nil && last.commit.Hash == c.Hash {
		return last, nil
	}
	catalog, err := g.Catalog(c)
	if err != nil {
		return nil, err
	}
	v := &Version{Catalog: catalog, graph: g, commit: c, tables: map[int]tree.Tree{}, spent: map[int]int{}}
	g.version.Store(v)
	return v, nil
}

// VersionOf returns the Version of tables that are built, and that no commit need have.
func VersionOf(s table.Snapshot) *Version {
	v := &Version{Catalog: s.Catalog, tables: map[int]tree.Tree{}}
	for i, t := range s.Tables() {
		v.tables[i] = t.Rows
	}
	return v
}

// Named returns the table with a name. The error wraps table.ErrNoTable.
func (v *Version) Named(ctx context.Context, name string) (table.Table, error) {
	position := v.Catalog.Position(name)
	if position < 0 {
		return table.Table{}, fmt.Errorf("%w: %s", table.ErrNoTable, name)
	}
	rows, err := v.Table(ctx, position)
	return table.Table{Layout: v.Catalog.Tables[position], Rows: rows}, err
}

// Table returns all rows of the table at a position.
func (v *Version) Table(ctx context.Context, position int) (rows tree.Tree, err error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if rows, built := v.tables[position]; built {
		return rows, nil
	}
	if rows, err = v.buildTable(ctx, position); err == nil {
		v.tables[position] = rows
	}
	return rows, err
}

// buildTable builds one table alone, unless it changed by more than edits on the way from the nearest snapshot.
func (v *Version) buildTable(ctx context.Context, position int) (tree.Tree, error) {
	g := v.graph
	from, r, err := g.nearestBuilt(v.commit)
	if err != nil {
		return tree.Tree{}, err
	}
	list := g.newSourceList(v.Catalog)
	if from == nil || !list.onlyEdits(r, position) {
		s, err := v.reshaped(ctx, from, position)
		if err != nil {
			return tree.Tree{}, err
		}
		return s.At(position).Rows, nil
	}
	s, err := g.Snapshot(ctx, from)
	if err = errors.Join(err, list.addRoute(r)); err != nil {
		return tree.Tree{}, err
	}
	t, err := s.Table(v.Catalog.Tables[position].Name)
	if err != nil {
		return tree.Tree{}, err
	}
	return v.patch(ctx, t.Rows, list.changes(position))
}

// reshaped returns a snapshot that has the table at a position, where that takes more than edits to the tables of from.
func (v *Version) reshaped(ctx context.Context, from *Commit, position int) (table.Snapshot, error) {
	if from != nil {
		return v.graph.Snapshot(ctx, v.commit)
	}
	return v.graph.tableAt(ctx, v.commit, v.Catalog, position)
}

// patch applies changes, which may be nil.
func (v *Version) patch(ctx context.Context, rows tree.Tree, changes tree.Changes) (_ tree.Tree, err error) {
	if changes == nil {
		return rows, nil
	}
	if rows, err = rows.Patch(ctx, changes); errors.Is(err, tree.ErrMismatch) {
		err = fmt.Errorf("%w: %w", chunk.ErrCorrupt, err)
	}
	if err != nil {
		return rows, fmt.Errorf("building commit %s: %w", v.commit.Hash.Short(), err)
	}
	return rows, nil
}

// onlyEdits reports whether the list's table at a position is declared alike all along a route, and is nowhere whole.
func (list *sourceList) onlyEdits(r route, position int) bool {
	in := func(c *Commit) int {
		alike, _ := list.alikeIn(c) // whoever builds all tables instead tells of the error
		return slices.Index(alike, position)
	}
	reshapes := func(c *Commit) bool {
		at := in(c)
		return at < 0 || c.ChangeAt(at).Whole
	}
	return in(r.fork) >= 0 && !slices.ContainsFunc(r.undo, reshapes) && !slices.ContainsFunc(r.redo, reshapes)
}
