package dispute

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// The first commit of a split takes some rows back, and the second writes them again. Whoever has their work without
// the first may go on with those rows, or decide about them. What that does can't be told from the values: it may leave
// them as the work had them, or as the first commit has.

// HeldWork knows the commits that have rows which wait on some review branches. Its zero value has read none.
type HeldWork struct {
	// commits has the reviews for each.
	commits map[chunk.Hash][]*history.Commit
	// lowest is the least height among them. Of the first few reviews, which it has taken in, the lowest are still unread.
	lowest uint64
	taken  int
	unread []*history.Commit
	// clear holds commits from which MayBeIn has found none of that work.
	clear map[chunk.Hash]bool
}

// update takes in the reviews that are new, and reads those that may have work of a height.
func (w *HeldWork) update(g *history.Graph, reviews []*history.Commit, height uint64) error {
	if w.commits == nil {
		w.commits = map[chunk.Hash][]*history.Commit{}
		w.lowest = math.MaxUint64
	}
	if w.taken < len(reviews) {
		w.unread = history.Union(w.unread, reviews[w.taken:])
		w.taken = len(reviews)
		w.clear = nil
	}
	for n := len(w.unread); n > 0 && w.unread[n-1].Height > height; n-- {
		if err := w.add(g, w.unread[n-1], w.unread[n-1]); err != nil {
			return err
		}
		w.unread = w.unread[:n-1]
	}
	return nil
}

// add enters for a review the backlog of a commit that writes held rows again, and those of any such commits in that.
func (w *HeldWork) add(g *history.Graph, review, again *history.Commit) error {
	if !again.WaitsForReview() {
		return nil
	}
	backlog, err := g.BacklogOf(again.Holding())
	for i := 0; i < len(backlog) && err == nil; i++ {
		if c := backlog[i]; !slices.Contains(w.commits[c.Hash], review) {
			w.commits[c.Hash] = append(w.commits[c.Hash], review)
			w.lowest = min(w.lowest, c.Height)
			err = w.add(g, review, c)
		}
	}
	return err
}

// MayBeIn is a quick test of whether a tip StillHas the work of any of some reviews, a list that may only grow. It looks
// no further down than a lander's merge on main at home, which has the split of every backlog that it has. A region's
// lander's has only those that were made in the region, so the work that it finds is asked about.
func (w *HeldWork) MayBeIn(g *history.Graph, reviews []*history.Commit, tip *history.Commit) (bool, error) {
	if err := w.update(g, reviews, tip.Height); err != nil {
		return false, err
	}
	seen, asked := map[chunk.Hash]bool{}, map[chunk.Hash]bool{}
	own := g.Ancestry(tip)
	for todo := []chunk.Hash{tip.Hash}; len(todo) > 0; todo = todo[1:] {
		if seen[todo[0]] || w.clear[todo[0]] {
			continue
		}
		c, err := g.Load(todo[0])
		if err == nil {
			err = w.update(g, reviews, c.Height)
		}
		if err != nil {
			return false, err
		}
		if has, err := stillHasAny(g, own, w.commits[c.Hash], asked); has || err != nil {
			return has, err
		}
		seen[c.Hash] = true
		if w.mayBeUnder(c) {
			todo = append(todo, c.Parents...)
		}
	}
	if w.clear == nil {
		w.clear = map[chunk.Hash]bool{}
	}
	if len(asked) == 0 {
		maps.Copy(w.clear, seen)
	}
	return false, nil
}

func (w *HeldWork) mayBeUnder(c *history.Commit) bool {
	landed := c.Holding() != nil && !c.TurnsDown() || c.LandedAtHome()
	return !landed && (c.Height > w.lowest || len(w.unread) > 0)
}

// stillHasAny is StillHas for those of some reviews that have not been asked about.
func stillHasAny(g *history.Graph, own *history.Ancestry, reviews []*history.Commit, asked map[chunk.Hash]bool) (has bool, err error) {
	for i := 0; i < len(reviews) && !has && err == nil; i++ {
		if !asked[reviews[i].Hash] {
			asked[reviews[i].Hash] = true
			has, err = StillHas(g, own, reviews[i])
		}
	}
	return has, err
}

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

// markWentOn marks what a side has done in the held rows, and that the second commit of a split would overwrite unseen.
// That is its decisions before it heard of the split, and the edits which left a place as the base has it, if those
// were made before then or by the held work's own authors.
func (m Merge) markWentOn(ctx context.Context, side record.Side, review *history.Commit) error {
	first, err := m.Common.Find(review.Parents[0])
	if first == nil {
		return err
	}
	if landed, err := m.Graph.IsAncestor(first, m.Heads[side]); !landed { // the split is only being tried
		return err
	}
	filter, err := filterFor(m.Graph.Env.Trees.Open(review.Holding().Reasons))
	if err != nil {
		return err
	}
	held, err := HoldingsOf(m.Graph, review)
	if err != nil {
		return err
	}
	commits, err := m.Own(side, filter)
	if side == record.Ours { // its decisions are known already
		decisions := slices.DeleteFunc(slices.Clone(m.Commits[side]), func(c *history.Commit) bool { return c.Resolutions.IsZero() })
		commits = history.Union(commits, decisions)
	}
	var heard []*history.Commit
	for i := 0; i < len(commits) && err == nil; i++ {
		var unheard bool
		if unheard, err = m.wentOn(commits[i], review); unheard {
			err = m.eachWrite(ctx, commits[i], m.markIfHeld(held))
		} else {
			heard = append(heard, commits[i])
			err = cmp.Or(err, m.markAnsweredRows(ctx, commits[i], review, held))
		}
	}
	if err != nil {
		return err
	}
	return m.markLaterWords(ctx, held, review, heard)
}

// markAnsweredRows marks the held rows that a merge settled whole, if one of its sides had not heard of their split.
func (m Merge) markAnsweredRows(ctx context.Context, c, review *history.Commit, held *Holdings) error {
	if len(c.Parents) != 2 || c.Resolutions.IsZero() {
		return nil
	}
	if unheard, err := m.anyWentOn(c.Parents, review); !unheard {
		return err
	}
	return m.eachWrite(ctx, c, func(ctx context.Context, w write) error {
		if w.Column >= 0 {
			return nil
		}
		return m.markIfHeld(held)(ctx, w)
	})
}

func (m Merge) anyWentOn(hashes []chunk.Hash, review *history.Commit) (did bool, err error) {
	commits, err := m.Graph.LoadAll(hashes)
	for i := 0; i < len(commits) && !did && err == nil; i++ {
		did, err = m.wentOn(commits[i], review)
	}
	return did, err
}

// wentOn reports whether a commit StillHas the work that a review holds.
func (m Merge) wentOn(c, review *history.Commit) (bool, error) {
	return remember(&m.Memory.unheard, [2]chunk.Hash{c.Hash, review.Hash}, func() (bool, error) {
		if len(c.Parents) > 2 { // a review has too many to look at each
			if has, err := StillHas(m.Graph, m.Graph.Ancestry(c), review); !has {
				return false, err
			}
		}
		work, _ := remember(&m.Memory.behind, review.Hash, func() (*HeldWork, error) { return &HeldWork{}, nil })
		if near, err := work.MayBeIn(m.Graph, []*history.Commit{review}, c); !near {
			return false, err
		}
		return StillHas(m.Graph, m.Graph.Ancestry(c), review)
	})
}

// markIfHeld passes over what a split doesn't hold.
func (m Merge) markIfHeld(h *Holdings) marking {
	return func(ctx context.Context, w write) error {
		held, err := h.has(ctx, w.Doubt)
		if !held {
			return err
		}
		return m.markIfLikeBase(ctx, w)
	}
}

// filterFor returns a filter that passes all commits which may edit some held rows.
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
	return history.EditingRows(keys...), places.Err()
}
