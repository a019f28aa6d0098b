package rules

import (
	"context"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/storage/chunk"
)

// ComesOutAlike reports whether a merge has just the tables that a clean merge of its parents gives. It then says nothing
// of its own, and needs nobody's signature. adding, unless it is nil, is called before each parent but the first is added.
func ComesOutAlike(ctx context.Context, g *history.Graph, c *history.Commit, adding func(*merge.Merger, *history.Commit) error) (bool, error) {
	if len(c.Parents) < 2 && !IsRejoining(c) {
		return false, nil
	}
	first, err := g.Load(c.Parents[0])
	if err != nil {
		return false, err
	}
	m, err := merge.Start(ctx, g, first)
	if err != nil {
		return false, err
	}
	for _, hash := range c.Parents[1:] {
		parent, err := g.Load(hash)
		if err == nil && adding != nil {
			err = adding(m, parent)
		}
		if err != nil {
			return false, err
		}
		if clashes, err := m.TryAdd(ctx, parent); clashes > 0 || err != nil {
			return false, err
		}
	}
	result, err := m.Result(ctx)
	return err == nil && result.Data.Hash() == c.Snapshot, err
}

// MergerOf merges some commits, and takes the earlier side wherever they clash.
func MergerOf(ctx context.Context, g *history.Graph, commits []chunk.Hash) (m *merge.Merger, err error) {
	for _, hash := range commits {
		c, err := g.Load(hash)
		switch {
		case err != nil:
		case m == nil:
			m, err = merge.Start(ctx, g, c)
		default:
			_, err = m.Add(ctx, c, hash.Short())
		}
		if err != nil {
			return nil, err
		}
	}
	return m, nil
}

// IsRejoining reports whether a commit is marked as a lander's merge of a backlog with the held rows that it goes on from.
func IsRejoining(c *history.Commit) bool {
	return len(c.Parents) > 0 && len(c.Fields.Tagged(history.TagJoined)) > 0 && !c.TurnsDown() && !c.IsReview() && c.Resolutions.IsZero()
}
