package merge

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/moves"
	"tabletrail/internal/storage/chunk"
)

// findRoutes finds the moves that lead from the base to each side.
func (s *step) findRoutes(ctx context.Context) (err error) {
	commits := [3]*history.Commit{s.baseCommit(), s.ours.Commit, s.theirs.Commit}
	roots := [3]chunk.Hash{Base: s.base.Moves(), Theirs: s.theirs.Moves()}
	if roots[Ours], err = s.editor.Moves(ctx); err != nil {
		return err
	}
	var at [3]moves.Position
	for side := range at {
		if at[side], err = moves.At(s.graph, commits[side], roots[side]); err != nil {
			return err
		}
	}
	s.stops = moves.StopsFrom(s.graph, at[Base])
	for _, side := range [...]Side{Ours, Theirs} {
		if s.movedNothing(side, at[Base].Commit, at[side].Commit) {
			at[side].Commit = at[Base].Commit
		}
		if s.routes[side], err = moves.Between(s.graph, at[Base], at[side]); err != nil {
			return err
		}
	}
	return nil
}

// baseCommit returns the commit from which the base's moves start, or nil.
func (src source) baseCommit() *history.Commit {
	if len(src.bases) > 1 {
		return src.bases[0] // which the others were merged into
	}
	return src.base.Commit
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
