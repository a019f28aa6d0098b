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

// markWentOn marks what a side did before it heard of a split, and that the second commit would overwrite unseen: its
// decisions about the held rows, and its edits to what the base has.
func (m Merge) markWentOn(ctx context.Context, side record.Side, review *history.Commit) error {
	if first, err := m.Common.Find(review.Parents[0]); first == nil {
		return err
	}
	held := m.Graph.Env.Trees.Open(review.Holding().Reasons)
	filter, err := filterFor(held)
	if err != nil {
		return err
	}
	commits, err := m.Common.MissingOf(filter, m.Heads[side]...)
	for i := 0; i < len(commits) && err == nil; i++ {
		var unheard bool
		if unheard, err = StillHas(m.Graph, m.Graph.Ancestry(commits[i]), review); unheard && commits[i].Holding() == nil {
			err = m.markHeldIn(ctx, commits[i], held)
		}
	}
	return err
}

// markHeldIn is markWentOn for one commit.
func (m Merge) markHeldIn(ctx context.Context, c *history.Commit, held tree.Tree) error {
	if len(c.Parents) == 1 {
		own, err := m.Graph.OwnDelta(ctx, c)
		if err != nil {
			return err
		}
		if touches, err := Touches(held, own); !touches {
			return err
		}
		return m.markOwnWork(ctx, c, showsIt)
	}
	for p, err := range Places(m.Graph, c) {
		isHeld := false
		for _, key := range append(p.Keys, nil) {
			if !isHeld && err == nil {
				isHeld, err = record.IsHeld(held, p.Name, key)
			}
		}
		if isHeld {
			p.Existence = p.Column < 0
			err = m.Marker.Mark(ctx, p.Doubt)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// filterFor returns a filter that passes all commits which may bear on some held rows.
func filterFor(held tree.Tree) (history.Filter, error) {
	const mostKeys = 1000
	var keys [][]byte
	places := held.Cursor()
	for places.Next() {
		key, whole := record.KeyIn(places.Key())
		if !whole || len(keys) == mostKeys {
			return nil, nil
		}
		keys = append(keys, bytes.Clone(key))
	}
	return history.Deciding().Or(history.EditingRows(keys...)), places.Err()
}

// Touches reports whether a change is to any row, table or view that a split's reasons name, or to any definition at all.
func Touches(reasons tree.Tree, change table.Delta) (touches bool, err error) {
	touches = change.From.Hash() != change.To.Hash()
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
