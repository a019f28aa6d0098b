package store

import (
	"slices"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/storage/chunk"
)

// A replacer stores each leaf in the place of one that it has nothing in common with, and each node as a brief one.
type replacer struct{ *Store }

func (r replacer) Put(data []byte) (chunk.Hash, error) {
	return r.PutRevised(data, chunk.Sum(leaf(0)), hasRefs(data))
}

// morning publishes the trees of so many days of history, patches of leaves 0 to 29, and some whole new leaves.
func morning(day int) step {
	return func(s *Store, trying *chunk.Hash) error {
		history, err := putTree(s, 2000, 2000+15*day)
		if err != nil {
			return err
		}
		patched, err := putTree(editor{s, day, day - 1}, 0, 30)
		if err != nil {
			return err
		}
		if *trying, err = putTree(replacer{s}, 4000+10*day, 4020+10*day, history, patched); err != nil {
			return err
		}
		return setRoot(s, *trying)
	}
}

var firstDay = []step{settle, grow(0, 30, false)}

func hasEveryLifetime(v *view) bool {
	groups := byLifetime(v.packs)
	return !slices.ContainsFunc(groups[:], func(alike []*pack) bool { return alike == nil })
}

// wantApart checks where the chunks of a morning lie.
func wantApart(t *testing.T, s *Store, day int) {
	t.Helper()
	groups := byLifetime(s.current().view.packs)
	for life, data := range map[lifetime][]byte{lasting: leaf(2000), middling: leaf(4019 + 10*day), brief: editionOf(leaf(4), day)} {
		alike := groups[life.number()]
		if !asSources(alike).has(chunk.Sum(data)) {
			t.Errorf("day %d: no pack of lifetime %d has its chunk", day, life)
		}
		if len(alike) > tooManyPacks+1 {
			t.Errorf("day %d: %d packs have lifetime %d", day, len(alike), life)
		}
	}
}

func TestLifetimesStayApartThroughJoinsAndCollections(t *testing.T) {
	const days = tooManyPacks + 6
	fsys := prepare(t, firstDay)
	s := openTiny(t, fsys, dir)
	var root chunk.Hash
	for day := 1; day <= days; day++ {
		must.Do(morning(day)(s, &root))
		wantApart(t, s, day)
	}
	wantWhole(t, fsys.PowerCut(0), dir, root)
	must.Get(s.Collect(t.Context()))
	wantApart(t, wantWhole(t, fsys.PowerCut(0), dir, root), days)
}
