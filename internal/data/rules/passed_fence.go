package rules

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules/fence"
	"tabletrail/internal/data/table"
)

// A step is one move of main. The suspects are those of its commits that no curator answers for.
type step struct {
	before, after     *history.Commit
	delta             table.Delta
	commits, suspects []*history.Commit
}

// passedFence is PassedIn for locked columns and frozen rows. It goes by what all versions of the rules guard. A curator
// may have freed a row for a while, so it passes over a move in which one wrote near the fence.
func (r Rules) passedFence(ctx context.Context, g *history.Graph, m step) ([]Passed, error) {
	if !r.HasFence() || !r.Fence(g.Env, m.delta.From).IsNear(m.delta) {
		return nil, nil
	}
	versions, err := versionsAt(ctx, g, m.commits)
	if err == nil {
		m.suspects, err = suspectUnderAll(ctx, g, versions, m.commits, slices.Clone(m.suspects))
	}
	if err != nil {
		return nil, err
	}
	for _, version := range versions {
		r.Locked = slices.DeleteFunc(slices.Clone(r.Locked), func(item string) bool { return !has(version.Locked, item) })
		r.Frozen = slices.DeleteFunc(slices.Clone(r.Frozen), func(t fence.Term) bool { return !slices.Contains(version.Frozen, t) })
	}
	others := slices.DeleteFunc(slices.Clone(m.commits), func(c *history.Commit) bool { return slices.Contains(m.suspects, c) })
	accounted, err := writtenBy(ctx, g, others)
	if err != nil || r.Fence(g.Env, m.delta.From).IsNear(accounted.within(m.delta.From)) {
		return nil, err
	}
	crossings, err := r.crossingsBy(ctx, g, m)
	if len(crossings) == 0 || err != nil {
		return nil, err
	}
	writers, err := writersOf(ctx, g, m.delta, m.commits)
	return writers.whoCrossed(crossings, m.suspects), err
}

// within returns a delta, without rows, of those tables of a catalog that were written.
func (w writings) within(catalog *table.Catalog) (delta table.Delta) {
	for _, l := range catalog.Tables {
		if w.have(Breach{From: l, Name: l.Name}, false) {
			delta.Tables = append(delta.Tables, table.TableDelta{From: l, To: l})
		}
	}
	return delta
}

func (r Rules) crossingsBy(ctx context.Context, g *history.Graph, m step) ([]fence.Crossing, error) {
	before, err := g.Snapshot(ctx, m.before)
	if err != nil {
		return nil, err
	}
	after, err := g.Snapshot(ctx, m.after)
	if err != nil {
		return nil, err
	}
	return r.crossings(ctx, fence.Effect{Before: before, After: after})
}

// whoCrossed returns the suspects that were the last to write a row of some crossings.
func (w lastWriters) whoCrossed(crossings []fence.Crossing, suspects []*history.Commit) (passed []Passed) {
	for _, c := range suspects {
		for _, crossing := range crossings {
			writers := w[crossing.Table.ID]
			crossing.Rows = slices.DeleteFunc(slices.Clone(crossing.Rows), func(row table.RowChange) bool {
				return writers[history.CellsDigest(row.OldKey)] != c && writers[history.CellsDigest(row.NewKey)] != c
			})
			if len(crossing.Rows) > 0 {
				passed = append(passed, Passed{Commit: c, Breach: breachBy(crossing)})
				break
			}
		}
	}
	return passed
}
