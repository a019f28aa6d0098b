package history

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// Snapshot returns a commit's tables; nil stands for none. If they are not in the store it builds them, by applying
// the net edits from the nearest snapshot that is, once, and checks the result against the commit's hash.
func (g *Graph) Snapshot(ctx context.Context, c *Commit) (table.Snapshot, error) {
	if c == nil {
		return g.Env.Empty(), nil
	}
	if g.Built(c) {
		return g.Env.Load(c.Snapshot)
	}
	if built, known := g.unnamed.Load(c.Hash); known && g.Env.Trees.Chunks().Has(built.(chunk.Hash)) {
		return g.Env.Load(built.(chunk.Hash))
	}
	from, r, err := g.nearestBuilt(c)
	if err != nil {
		return table.Snapshot{}, err
	}
	s, err := g.Snapshot(ctx, from)
	if err == nil {
		s, err = g.travel(ctx, s, r)
	}
	if err == nil {
		err = g.matches(s, c)
	}
	if err == nil {
		_, err = s.Save()
	}
	if err != nil {
		return table.Snapshot{}, fmt.Errorf("building commit %s: %w", c.Hash.Short(), err)
	}
	if c.namesNoTables() {
		g.unnamed.Store(c.Hash, s.Hash())
	}
	g.Anchor(c.Hash)
	return s, nil
}

// travel applies any route to a snapshot. A table's edits are joined until a commit changes its schema or brings it whole.
func (g *Graph) travel(ctx context.Context, s table.Snapshot, r route) (_ table.Snapshot, err error) {
	for i := len(r.undo) - 1; i >= 0; i-- {
		if parent := r.below(r.undo, i); !plain(r.undo[i], parent) {
			if s, err = g.unshape(ctx, s, r.undo[i:], parent); err != nil {
				return s, err
			}
			r.undo = r.undo[:i]
		}
	}
	if len(r.undo)+len(r.redo) == 0 {
		return s, nil
	}
	return g.followLegs(ctx, s, r)
}

// below returns the commit that one of the route's two lists has, or would have, before a position.
func (r route) below(list []*Commit, position int) *Commit {
	if position == 0 {
		return r.fork
	}
	return list[position-1]
}

func (g *Graph) matches(s table.Snapshot, c *Commit) error {
	if s.Hash() != c.Snapshot && !c.namesNoTables() {
		return fmt.Errorf("%w: its edits don't give the tables that it names", chunk.ErrCorrupt)
	}
	return nil
}

// Replay applies one commit's edits to the snapshot of its Against parent, checking old values and the resulting hash.
func (g *Graph) Replay(ctx context.Context, from table.Snapshot, c *Commit) (table.Snapshot, error) {
	return g.ReplayFrom(ctx, from, c.Against(), c)
}

// ReplayFrom is Replay from the snapshot of any commit that c is built on, or from the empty one if that is zero.
func (g *Graph) ReplayFrom(ctx context.Context, s table.Snapshot, from chunk.Hash, c *Commit) (_ table.Snapshot, err error) {
	var r route
	for at, err := range g.Line(c, (*Commit).Against) {
		if err != nil {
			return table.Snapshot{}, fmt.Errorf("replaying commit %s: %w", c.Hash.Short(), err)
		}
		r.redo = append(r.redo, at)
		if at.Against() == from {
			break
		}
	}
	slices.Reverse(r.redo)
	s, err = g.travel(ctx, s, r)
	if err == nil {
		err = g.matches(s, c)
	}
	if err != nil {
		return table.Snapshot{}, fmt.Errorf("replaying commit %s: %w", c.Hash.Short(), err)
	}
	return s, nil
}

// follow applies a route to a snapshot, all tables at once. Every commit on it must be plain, except that a route
// with nothing to undo may start with any. If only is set, the tables at its false positions come out empty.
func (g *Graph) follow(ctx context.Context, s table.Snapshot, r route, only []bool) (_ table.Snapshot, err error) {
	list, err := g.listFor(s, r)
	if err == nil {
		err = list.addRoute(r)
	}
	if err != nil {
		return s, err
	}
	return g.applyList(ctx, s, r.first(), list, only)
}

// applyList is follow, once the route's edits have been listed.
func (g *Graph) applyList(ctx context.Context, s table.Snapshot, first *Commit, list *sourceList, only []bool) (_ table.Snapshot, err error) {
	catalog := list.catalog
	sources := table.MatchTables(s.Catalog, catalog)
	rows := slices.Repeat([]tree.Tree{g.Env.Trees.Open(chunk.Hash{})}, len(sources))
	var due []int
	for i, l := range catalog.Tables {
		switch {
		case only != nil && !only[i]:
		case isAt(s, sources[i], l) && len(list.tables[i]) == 0 && !first.ChangeAt(i).Whole:
			rows[i] = s.At(sources[i]).Rows
		default:
			due = append(due, i)
		}
	}
	// Each patch works on all cores, so more of them at once would only take memory.
	turns := make(chan struct{}, max(2, runtime.GOMAXPROCS(0)/2))
	err = table.Each(ctx, len(due), func(ctx context.Context, n int) (err error) {
		turns <- struct{}{}
		defer func() { <-turns }()
		i := due[n]
		rows[i], err = g.startingRows(ctx, s, sources[i], catalog.Tables[i], first.ChangeAt(i))
		if changes := list.changes(i); changes != nil && err == nil {
			rows[i], err = table.Table{Layout: catalog.Tables[i], Rows: rows[i]}.Patch(ctx, changes)
		}
		return err
	})
	if errors.Is(err, tree.ErrMismatch) || errors.Is(err, table.ErrRekey) {
		err = fmt.Errorf("%w: %w", chunk.ErrCorrupt, err)
	}
	if err != nil {
		return s, err
	}
	return g.Env.NewSnapshot(catalog, rows), nil
}

// isAt reports whether a snapshot has a layout at a position, which may be -1.
func isAt(s table.Snapshot, position int, l *table.Layout) bool {
	return position >= 0 && s.Catalog.Tables[position] == l
}

// startingRows returns the rows to which a table's edits are applied. It comes from a position in s, unless that is -1.
func (g *Graph) startingRows(ctx context.Context, s table.Snapshot, source int, l *table.Layout, own TableChange) (tree.Tree, error) {
	switch {
	case own.Whole:
		return g.Env.Trees.Open(own.Root), nil
	case source < 0:
		return g.Env.Trees.Open(chunk.Hash{}), nil
	}
	return g.Env.Carry(ctx, s.At(source), l)
}
