package tree

import (
	"cmp"
	"context"
	"fmt"
	"slices"
)

// Layered is a map that is kept as a base and a few runs of changes, each smaller than the one under it. Scattered
// changes rewrite only the newest run. Unlike a Tree's, its roots depend on its history, so it suits only what never
// leaves the laptop.
type Layered struct {
	Base Tree
	// Runs has the oldest first. Its elements are never changed.
	Runs []Run
}

// Layered returns t with no runs.
func (t Tree) Layered() Layered { return Layered{Base: t} }

// Flat reports whether Base is the whole map.
func (l Layered) Flat() bool { return len(l.Runs) == 0 }

// Count returns the number of entries.
func (l Layered) Count() (int64, error) { return l.Rank(nil) }

// Rank is Tree.Rank.
func (l Layered) Rank(key []byte) (int64, error) {
	rank, err := l.Base.Rank(key)
	for _, r := range l.Runs {
		added, removed, runErr := r.ranks(key)
		rank += added - removed
		err = cmp.Or(err, runErr)
	}
	return rank, err
}

// Get is Tree.Get.
func (l Layered) Get(key []byte) (value []byte, ok bool, err error) {
	for _, r := range slices.Backward(l.Runs) {
		if value, ok, err = r.Added.Get(key); ok || err != nil {
			return value, ok, err
		}
		if _, gone, err := r.Removed.locate(key); gone || err != nil {
			return nil, false, err
		}
	}
	return l.Base.Get(key)
}

// Cursor is Tree.Cursor.
func (l Layered) Cursor() *Cursor {
	c := l.Base.Cursor()
	for _, r := range l.Runs {
		if !r.Removed.root.IsZero() {
			c.cover(&storedLayer{walker: walker{tree: r.Removed}, hides: true})
		}
		if !r.Added.root.IsZero() {
			c.cover(&storedLayer{walker: walker{tree: r.Added}})
		}
	}
	return c
}

// KeyAt is Tree.KeyAt.
func (l Layered) KeyAt(rank int64) ([]byte, error) {
	if l.Flat() {
		return l.Base.KeyAt(rank)
	}
	if rows, err := l.Count(); err != nil || rank < 0 || rank >= rows {
		return nil, cmp.Or(err, fmt.Errorf("a tree of %d entries has none at rank %d", rows, rank))
	}
	search := keySearch{in: l, rank: rank}
	err := search.narrow(l.Base)
	for i := 0; i < len(l.Runs) && err == nil; i++ {
		err = search.narrow(l.Runs[i].Added)
	}
	return search.start, err
}

// A keySearch looks for the greatest key, removed or not, that has at most rank entries before it. That is the key
// of the entry at that rank. Its range holds the key, and starts with the greatest that has been met.
type keySearch struct {
	in   Layered
	rank int64
	keyRange
}

// narrow bisects the range by the keys of one of the map's trees.
func (s *keySearch) narrow(t Tree) error {
	from, fromErr := t.Rank(present(s.start))
	to, toErr := t.Rank(s.end)
	err := cmp.Or(fromErr, toErr)
	for from < to && err == nil {
		middle := from + (to-from)/2
		key, keyErr := t.KeyAt(middle)
		before, rankErr := s.in.Rank(present(key))
		err = cmp.Or(keyErr, rankErr)
		if before > s.rank {
			s.end = key
			to = middle
		} else {
			s.start = key
			from = middle + 1
		}
	}
	return err
}

// Split is Tree.Split.
func (l Layered) Split(n int) ([][]byte, error) {
	rows, err := l.Count()
	if err != nil {
		return nil, err
	}
	var keys [][]byte
	parts := min(int64(n), rows)
	for i := int64(1); i < parts; i++ {
		key, err := l.KeyAt(rows/parts*i + min(i, rows%parts))
		if err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	return keys, nil
}

// Apply is Tree.Apply, but changes only the newest run.
func (l Layered) Apply(ctx context.Context, edits Edits) (Layered, error) {
	cursor := l.Cursor()
	return l.Patch(ctx, func(yield func(Change, error) bool) {
		for e, err := range edits {
			c := Change{Key: e.Key}
			if err == nil && cursor.Find(e.Key) {
				c.Old = cursor.Value()
			}
			if !e.Delete {
				c.New = present(e.Value)
			}
			if !yield(c, cmp.Or(err, cursor.Err())) {
				return
			}
		}
	})
}

// Patch is Tree.Patch, but changes only the newest run. It reads nothing under that, and so must believe each Old.
func (l Layered) Patch(ctx context.Context, changes Changes) (Layered, error) {
	if l.Flat() {
		l = l.withNewRun()
	}
	under, newest := l.splitNewest()
	newest, err := newest.patch(ctx, changes)
	if err != nil {
		return Layered{}, err
	}
	if !newest.Empty() {
		under.Runs = append(under.Runs, newest)
	}
	return under, nil
}

func (l Layered) withNewRun() Layered {
	empty := Tree{store: l.Base.store}
	l.Runs = append(slices.Clip(l.Runs), Run{empty, empty})
	return l
}

func (l Layered) splitNewest() (under Layered, newest Run) {
	last := len(l.Runs) - 1
	return Layered{l.Base, l.Runs[:last:last]}, l.Runs[last]
}
