package merge

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/counts"
	"tabletrail/internal/data/table"
)

// Meetings compares lines of history, for a caller that merges single cells and no whole tables.
type Meetings struct{ memory *memory }

// NewMeetings returns one that has read nothing yet.
func NewMeetings(g *history.Graph) Meetings { return Meetings{newMemory(g)} }

// Base returns the base of lines that have these nearest ancestors.
func (m Meetings) Base(ctx context.Context, ancestors []*history.Commit) (Version, error) {
	return m.memory.finder.Base(ctx, ancestors)
}

// A Line is the commits that some heads have, and some bases lack.
type Line struct{ Heads, Bases []*history.Commit }

// Cells returns what decides the cells that both sides' lines have changed. Those are given as the catalog declares them.
func (m Meetings) Cells(lines [3][]Line, catalog *table.Catalog) *counts.Comparison {
	return counts.Compare(m.memory.book, catalog, nil, func(side Side) (work counts.Work, err error) {
		for _, line := range lines[side] {
			commits, err := m.memory.graph.Ancestry(line.Bases...).Missing(line.Heads...)
			if err != nil {
				return work, err
			}
			work.Commits = history.Union(work.Commits, commits)
			work.Bases = line.Bases
		}
		return work, nil
	})
}

// Removed is the tables just before an ending, and as far as the other side has heard of those.
type Removed struct{ Last, Shared table.Snapshot }

// Before returns what an ending found. The other side has merged what some earlier ones found.
func (m Meetings) Before(ctx context.Context, e history.Ending, other *history.Ancestry, earlier ...history.Ending) (removed Removed, err error) {
	g := m.memory.graph
	ancestors, err := g.BasesOf(e, other, earlier...)
	if err != nil {
		return removed, err
	}
	base, err := m.Base(ctx, ancestors)
	if err == nil {
		removed.Shared, err = base.Snapshot(ctx, g)
	}
	if err == nil {
		removed.Last, err = g.Snapshot(ctx, e.Before)
	}
	return removed, err
}

// Unchanged reports whether a line of work has a table as it was when that parted from a drop. Whatever the line wrote
// there since, it has taken back.
func (m Meetings) Unchanged(ctx context.Context, line *history.Commit, drop history.Ending, ref history.TableRef) (bool, error) {
	versions, err := m.Before(ctx, history.Ending{Before: line}, m.memory.graph.Ancestry(drop.Before))
	if err != nil {
		return false, err
	}
	delta, err := table.Diff(ctx, versions.Shared, versions.Last)
	l := ref.In(versions.Last.Catalog)
	return !slices.ContainsFunc(delta.Tables, func(t table.TableDelta) bool { return t.To != nil && t.To.ID == l.ID }), err
}
