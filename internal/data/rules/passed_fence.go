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

// passedFence is PassedIn for locked columns and frozen rows. It goes by what all versions of the rules guard.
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
	if err != nil {
		return nil, err
	}
	crossings, err := r.crossingsBy(ctx, g, m.before, m.after)
	if len(crossings) == 0 || err != nil {
		return nil, err
	}
	writers, err := writersOf(ctx, g, m.delta, m.commits)
	mayBeFreed := r.Fence(g.Env, m.delta.From).IsNear(accounted.within(m.delta.From))
	var passed []Passed
	for _, c := range m.suspects {
		own := writers.crossingsOf(c, crossings)
		if len(own) > 0 && mayBeFreed && err == nil {
			own, err = r.neverFreed(ctx, g, m, c, own)
		}
		if len(own) > 0 {
			passed = append(passed, Passed{Commit: c, Breach: breachBy(own[0])})
		}
	}
	return passed, err
}

// neverFreed is for a move in which a curator wrote near the fence, and so may have freed a row for a while. It keeps those of a
// suspect's crossings that are such from its own parent too, and from each commit that main may have been at before it.
func (r Rules) neverFreed(ctx context.Context, g *history.Graph, m step, suspect *history.Commit, crossings []fence.Crossing) ([]fence.Crossing, error) {
	parent, err := g.Load(suspect.Parents[0])
	if err != nil {
		return nil, err
	}
	own, err := r.crossingsBy(ctx, g, parent, suspect)
	crossings = commonRows(crossings, own)
	for _, c := range m.commits {
		if len(crossings) == 0 || err != nil {
			break
		}
		var isLater bool
		if isLater, err = g.IsAncestor(suspect, c); isLater || slices.Contains(m.suspects, c) || err != nil {
			continue
		}
		var since []fence.Crossing
		since, err = r.crossingsBy(ctx, g, c, m.after)
		crossings = commonRows(crossings, since)
	}
	return crossings, err
}

// commonRows returns some crossings with only the rows that others have too.
func commonRows(crossings, others []fence.Crossing) []fence.Crossing {
	type place struct {
		table table.ID
		row   table.RowID
	}
	crossed := map[place]bool{}
	for _, other := range others {
		for _, row := range other.Rows {
			crossed[place{other.Table.ID, row.ID()}] = true
		}
	}
	return withRows(crossings, func(id table.ID, row table.RowChange) bool { return crossed[place{id, row.ID()}] })
}

// withRows returns the crossings that have some wanted rows, with only those.
func withRows(crossings []fence.Crossing, isWanted func(table.ID, table.RowChange) bool) (kept []fence.Crossing) {
	for _, crossing := range crossings {
		crossing.Rows = slices.DeleteFunc(slices.Clone(crossing.Rows), func(row table.RowChange) bool { return !isWanted(crossing.Table.ID, row) })
		if len(crossing.Rows) > 0 {
			kept = append(kept, crossing)
		}
	}
	return kept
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

func (r Rules) crossingsBy(ctx context.Context, g *history.Graph, from, to *history.Commit) ([]fence.Crossing, error) {
	before, err := g.Snapshot(ctx, from)
	if err != nil {
		return nil, err
	}
	after, err := g.Snapshot(ctx, to)
	if err != nil {
		return nil, err
	}
	return r.crossings(ctx, fence.Effect{Before: before, After: after})
}

// crossingsOf returns some crossings with only the rows that a commit was the last to write.
func (w lastWriters) crossingsOf(c *history.Commit, crossings []fence.Crossing) []fence.Crossing {
	return withRows(crossings, func(id table.ID, row table.RowChange) bool {
		return w[id][history.CellsDigest(row.OldKey)] == c || w[id][history.CellsDigest(row.NewKey)] == c
	})
}
