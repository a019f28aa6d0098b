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
		if err := s.skipIdleMoves(side); err != nil {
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

// startFromTheirs is for a merge that was made in the other direction. Its moves start from their commit, which
// spares it from repeating a large change of keys.
func (m *Merger) startFromTheirs(ctx context.Context, src source) error {
	if len(src.bases) == 1 && src.bases[0].Movers() == src.theirs.Commit.Movers() && src.bases[0].Movers() == m.ours.Commit.Movers() ||
		src.theirs.Commit.Movers()+m.ours.Commit.Movers() == 0 {
		return nil
	}
	return m.editor.StartMovesFrom(ctx, src.theirs.Commit.Hash)
}

// retraceTheirTables records the moves of the tables that a step takes whole from theirs.
func (s *step) retraceTheirTables() error {
	route := s.routes[Ours].Reversed().Then(s.routes[Theirs])
	for _, p := range s.plans {
		if p.Only != Theirs {
			continue
		}
		if err := route.Repeat(s.merged, p.Layout); err != nil {
			return err
		}
	}
	return nil
}

// oursIsLong reports whether ours has weeks of commits that the base lacks, and reading their log would serve few sources.
func (s *step) oursIsLong() bool {
	const long = 10_000
	const manySources = 64
	base := s.baseCommit()
	return len(s.sources) < manySources && base != nil && s.ours.Commit != nil && s.ours.Commit.Height > base.Height+long
}

// logOf returns a log of the keys that a side has deleted since the base. Ours is kept from one source to the next.
func (s *step) logOf(side Side) (*moves.Log, error) {
	if s.logs[side] != nil {
		return s.logs[side], nil
	}
	if side == Ours && len(s.bases) > 0 {
		s.logs[side] = s.deletions
		return s.deletions, s.deletions.Reach(s.graph, s.bases[0], s.heads)
	}
	commits, err := s.commitsOf(side, moves.MayDelete())
	s.logs[side] = moves.LogOf(commits)
	return s.logs[side], err
}
