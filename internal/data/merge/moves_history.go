package merge

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// Each commit's moves start from one parent, a merge's too: it repeats the moves that it took from the others. So
// those parents make a tree, and one route leads through it from any commit to any other. The moves of a split's
// first commit may start from the backlog's base, so that the route passes by those which it takes back.

// A moveRecord is the tree of moves of one commit, or of uncommitted work.
type moveRecord struct {
	root chunk.Hash
	// undone says that the moves are played backwards.
	undone bool
}

func appendRecord(records []moveRecord, root chunk.Hash, undone bool) []moveRecord {
	if root.IsZero() {
		return records
	}
	return append(records, moveRecord{root, undone})
}

// startOfMoves returns the commit from which a tree of moves starts, which is usual unless the tree names another.
func startOfMoves(g *history.Graph, root, usual chunk.Hash) (*history.Commit, error) {
	start, err := g.Env.MovesStart(root)
	if start.IsZero() {
		start = usual
	}
	if err != nil || start.IsZero() {
		return nil, err
	}
	return g.Load(start)
}

// recordsBetween returns the records that lead from one commit to another. Either may be nil, if it is not known.
func recordsBetween(g *history.Graph, from, to *history.Commit) (records []moveRecord, err error) {
	var redo []moveRecord
	for from != nil && to != nil && from.Hash != to.Hash && from.Movers()+to.Movers() > 0 {
		if from.Height >= to.Height {
			records = appendRecord(records, from.Fields.Moves(), true)
			from, err = commitBeforeMoves(g, from)
		} else {
			redo = appendRecord(redo, to.Fields.Moves(), false)
			to, err = commitBeforeMoves(g, to)
		}
		if err != nil {
			return nil, err
		}
	}
	slices.Reverse(redo)
	return append(records, redo...), nil
}

func commitBeforeMoves(g *history.Graph, c *history.Commit) (*history.Commit, error) {
	if len(c.Parents) == 0 {
		return nil, nil
	}
	parent, err := startOfMoves(g, c.Fields.Moves(), c.Parents[0])
	if err == nil && !slices.Contains(c.Parents, parent.Hash) && c.Holding() == nil {
		return g.Load(c.Parents[0]) // the merge that it began as was not committed as one
	}
	return parent, err
}

// A position is where a version's rows are: as in a commit, and then moved as a tree says.
type position struct {
	commit *history.Commit
	moves  chunk.Hash
}

func positionOf(g *history.Graph, c *history.Commit, moves chunk.Hash) (p position, err error) {
	var usual chunk.Hash
	if c != nil {
		usual = c.Hash
	}
	p.moves = moves
	p.commit, err = startOfMoves(g, moves, usual)
	return p, err
}

// findMoves finds the records that lead from the base to each side.
func (s *step) findMoves(ctx context.Context) (err error) {
	commits := [3]*history.Commit{s.base.Commit, s.ours.Commit, s.theirs.Commit}
	if len(s.bases) > 1 {
		commits[Base] = s.bases[0] // which the others were merged into
	}
	moves := [3]chunk.Hash{Base: s.base.Moves(), Theirs: s.theirs.Moves()}
	if moves[Ours], err = s.editor.Moves(ctx); err != nil {
		return err
	}
	var at [3]position
	for side := range at {
		if at[side], err = positionOf(s.graph, commits[side], moves[side]); err != nil {
			return err
		}
	}
	for _, side := range [...]Side{Ours, Theirs} {
		var route []moveRecord
		if !s.movedNothing(side, at[Base].commit, at[side].commit) {
			if route, err = recordsBetween(s.graph, at[Base].commit, at[side].commit); err != nil {
				return err
			}
		}
		s.moves[side] = appendRecord(append(appendRecord(nil, at[Base].moves, true), route...), at[side].moves, false)
	}
	return nil
}

// movedNothing reports whether a side's commit is known, without a walk, to have no moves that the base lacks.
func (s *step) movedNothing(side Side, base, c *history.Commit) bool {
	if len(s.bases) != 1 || base == nil || c == nil || base.Hash != s.bases[0].Hash || base.Movers() != c.Movers() {
		return false
	}
	// The counts tell only if the base is an ancestor, and it may have come with an earlier source.
	return side == Theirs || base.Movers() == 0 || c.Hash == s.ours.Commit.Hash && !slices.ContainsFunc(s.sources, func(src source) bool {
		return slices.ContainsFunc(src.brought, func(brought *history.Commit) bool { return brought.Hash == base.Hash })
	})
}

// startFromTheirs is for a merge that was made in the other direction. Its moves start from their commit, which
// spares it from repeating a large change of keys.
func (m *Merger) startFromTheirs(ctx context.Context, src source) error {
	if len(src.bases) == 1 && src.bases[0].Movers() == src.theirs.Commit.Movers() && src.bases[0].Movers() == m.ours.Commit.Movers() ||
		src.theirs.Commit.Movers()+m.ours.Commit.Movers() == 0 {
		return nil
	}
	return m.editor.StartMovesFrom(ctx, src.theirs.Commit.Hash)
}

// trailOf returns the moves that a side made in a table, or nil if there are none.
func (s *step) trailOf(p *tablePlan, side Side) (t *moveTrail, err error) {
	if len(s.moves[side]) == 0 || p.Sides[Base] == nil || p.Sides[side] == nil || p.Realigned(side) {
		return nil, nil
	}
	if p.trails[side] == nil {
		var spaces []table.KeySpace
		for _, version := range [...]Side{Base, side} {
			if l := p.Sides[version]; l == p.Layout || p.Converter(version).SameKeys() {
				spaces = append(spaces, l.KeySpace())
			}
		}
		if p.trails[side], err = newMoveTrail(s.graph.Env, s.moves[side], slices.Compact(spaces)); err != nil {
			return nil, err
		}
	}
	if len(p.trails[side].legs) == 0 {
		return nil, nil
	}
	return p.trails[side], nil
}
