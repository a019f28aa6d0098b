package dispute

import (
	"bytes"
	"context"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// The first commit of a split takes some rows back, and the second writes them again. Whoever has their work without
// the first may go on with those rows, or decide about them. What that does can't be told from the values: it may leave
// them as the work had them, or as the first commit has.

// StillHas reports whether a history has work whose rows a review holds, without the commit that takes them back.
func StillHas(g *history.Graph, own *history.Ancestry, review *history.Commit) (bool, error) {
	if !review.WaitsForReview() {
		return false, nil
	}
	if first, err := own.Find(review.Parents[0]); first != nil || err != nil {
		return false, err
	}
	backlog, err := g.BacklogOf(review.Holding())
	if err != nil {
		return false, err
	}
	return showsAny(g, own, backlog)
}

// showsAny reports whether a history has any of some commits, or still has the work of one that writes held rows again.
func showsAny(g *history.Graph, own *history.Ancestry, work []*history.Commit) (shows bool, err error) {
	for i := 0; i < len(work) && !shows && err == nil; i++ {
		if shows, err = own.Contains(work[i]); !shows && err == nil {
			shows, err = StillHas(g, own, work[i])
		}
	}
	return shows, err
}

// BearsOn reports whether a commit decides anything, or edits what a split holds.
func BearsOn(ctx context.Context, g *history.Graph, review, c *history.Commit) (bool, error) {
	if len(c.Parents) != 1 || c.Holding() != nil {
		return !c.Resolutions.IsZero(), nil
	}
	own, err := g.OwnDelta(ctx, c)
	if err != nil {
		return false, err
	}
	return Touches(g, review, own)
}

// wentOn reports whether a side went on with the rows that a split holds, before it heard of that.
func (m Merge) wentOn(ctx context.Context, side record.Side, review *history.Commit) (bears bool, err error) {
	if first, err := m.Common.Find(review.Parents[0]); first == nil {
		return false, err
	}
	filter, err := m.filterFor(review)
	if err != nil {
		return false, err
	}
	commits, err := m.Common.MissingOf(filter, m.Heads[side]...)
	for i := 0; i < len(commits) && !bears && err == nil; i++ {
		if bears, err = StillHas(m.Graph, m.Graph.Ancestry(commits[i]), review); bears {
			bears, err = BearsOn(ctx, m.Graph, review, commits[i])
		}
	}
	return bears, err
}

// filterFor returns a filter that passes all commits which may bear on a split.
func (m Merge) filterFor(review *history.Commit) (history.Filter, error) {
	const mostKeys = 1000
	var keys [][]byte
	places := m.Graph.Env.Trees.Open(review.Holding().Reasons).Cursor()
	for places.Next() {
		key, whole := record.KeyIn(places.Key())
		if !whole || len(keys) == mostKeys {
			return nil, nil
		}
		keys = append(keys, bytes.Clone(key))
	}
	return history.Deciding().Or(history.EditingRows(keys...)), places.Err()
}

// Touches reports whether a change is to any row, table or view that a split holds, or to any definition at all.
func Touches(g *history.Graph, review *history.Commit, change table.Delta) (touches bool, err error) {
	touches = change.From.Hash() != change.To.Hash()
	reasons := g.Env.Trees.Open(review.Holding().Reasons)
	for i := 0; i < len(change.Tables) && !touches && err == nil; i++ {
		touches, err = holdsAnyIn(reasons, change.Tables[i].Layout().Name, change.Tables[i].Rows)
	}
	return touches, err
}

// holdsAnyIn reports whether a split's reasons name any of some rows of a table, or all of it.
func holdsAnyIn(reasons tree.Tree, name string, rows tree.Changes) (bool, error) {
	_, whole, err := reasons.Get(record.RowPlace(name, nil))
	if err != nil {
		return false, err
	}
	finder := reasons.Edit().Finder()
	for change, err := range rows {
		held := whole
		if err == nil && !whole {
			_, held, err = finder.Get(record.RowPlace(name, change.Key))
		}
		if held || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}
