package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/storage/chunk"
)

// An editor stores another edition of each leaf that it is given, as a revision of an earlier one. Edition 0 is the leaf.
type editor struct {
	*Store
	edition, earlier int
}

func editionOf(leaf []byte, edition int) []byte {
	return append(bytes.Clone(leaf), bytes.Repeat([]byte{byte(edition)}, edition)...)
}

func (e editor) Put(data []byte) (chunk.Hash, error) {
	if hasRefs(data) {
		return e.Store.Put(data)
	}
	return e.PutRevised(editionOf(data, e.edition), chunk.Sum(editionOf(data, e.earlier)), false)
}

func settle(s *Store, _ *chunk.Hash) error { return s.Settle() }

// revise publishes a tree of the next edition of some leaves.
func revise(from, to, edition int) step {
	return func(s *Store, trying *chunk.Hash) (err error) {
		if *trying, err = putTree(editor{s, edition, edition - 1}, from, to); err != nil {
			return err
		}
		return setRoot(s, *trying)
	}
}

// reviseTheDead publishes, after a collection, patches of leaves that it dropped.
func reviseTheDead(s *Store, trying *chunk.Hash) error {
	if err := collect(s, trying); err != nil {
		return err
	}
	return revise(0, 30, 1)(s, trying)
}

func patchesIn(list sources) (patches []entry) {
	for _, src := range list {
		for e := range src.entries() {
			if e.isPatch {
				patches = append(patches, e)
			}
		}
	}
	return patches
}

func TestRevisedLeavesTakeLessRoomAndOutliveTheirBases(t *testing.T) {
	fsys := prepare(t, []step{settle, grow(0, 100, false)})
	whole := openTiny(t, fsys, dir).Size()
	for edition := 1; edition < 5; edition++ {
		s := openTiny(t, fsys, dir)
		must.Do(revise(0, 100, edition)(s, new(chunk.Hash)))
		if s.Written() > whole*3/4 {
			t.Errorf("edition %d took %d bytes, and the first %d", edition, s.Written(), whole)
		}
		must.Get(s.Collect(t.Context()))
		wantWhole(t, fsys.PowerCut(0), dir, s.Root())
	}
	s := openTiny(t, fsys, dir)
	publishTree(s, 500, 501)
	must.Get(s.Collect(t.Context()))
	if s.Size() > 1000 {
		t.Errorf("%d bytes stay once the patches are dead", s.Size())
	}
}

// Writers who don't see each other store one chunk both ways, and make two chunks patches of each other.
func TestRandomRevisersAndCollectors(t *testing.T) {
	t.Parallel()
	type user struct {
		*Store
		known []chunk.Hash
	}
	twice := 0
	for seed := range uint64(long.Size(8, 60)) {
		r := rand.New(rand.NewPCG(seed, 0))
		fsys := prepare(t, []step{settle})
		users := make([]user, 3)
		var root chunk.Hash
		for range 120 {
			u := &users[r.IntN(len(users))]
			if u.Store == nil {
				*u = user{Store: openTiny(t, fsys.Process(), dir)}
			}
			u.known = append(u.known, u.Root())
			old := u.known[r.IntN(len(u.known))]
			from := 5 * r.IntN(6)
			switch r.IntN(12) {
			case 0, 1, 2, 3, 4:
				u.known = append(u.known, must.Get(putTree(editor{u.Store, r.IntN(4), r.IntN(4)}, from, from+1+r.IntN(40), old)))
			case 5, 6, 7, 8:
				root = old
				must.Do(setRoot(u.Store, root))
			case 9:
				must.Get(u.Collect(t.Context()))
			case 10:
				must.Do(u.Refresh())
			case 11:
				must.Do(u.Close())
				*u = user{}
			}
			after := fsys.PowerCut(r.Uint64())
			v := wantWhole(t, after, dir, root).current().view
			wantClosed(t, after)
			if patchesIn(sources{v.journal}) != nil {
				t.Fatal("the journal has a patch")
			}
			for _, e := range patchesIn(v.sources()) {
				if v.sources().hasWhole(e.hash) {
					twice++
				}
			}
		}
	}
	if twice == 0 {
		t.Error("no chunk was ever stored both ways")
	}
}

func TestABaseInTheJournalSurvivesAPatchOfTheSameChunk(t *testing.T) {
	fsys := prepare(t, []step{settle, grow(0, 40, false)})
	s := openTiny(t, fsys, dir)
	first := must.Get(putTree(editor{s, 1, 0}, 0, 40))
	must.Do(revise(30, 35, 1)(openTiny(t, fsys.Process(), dir), new(chunk.Hash)))
	late := openTiny(t, fsys.Process(), dir)
	second := must.Get(putTree(editor{late, 2, 1}, 0, 40))
	must.Do(errors.Join(setRoot(s, first), setRoot(late, second)))
	wantWhole(t, fsys.PowerCut(0), dir, second)
}

func TestPatchesPublishedDuringMarkingKeepTheirBases(t *testing.T) {
	fsys := prepare(t, []step{settle, grow(0, 60, false), grow(500, 501, false)})
	var root chunk.Hash
	locks := 0
	collector := openTiny(t, hookFS{fsys, func(path string) {
		if strings.HasSuffix(path, writeLock) {
			if locks++; locks == 2 {
				must.Do(revise(0, 60, 1)(openTiny(t, fsys.Process(), dir), &root))
			}
		}
	}}, dir)
	must.Get(collector.Collect(t.Context()))
	if patchesIn(wantWhole(t, fsys.PowerCut(0), dir, root).current().all) == nil {
		t.Error("no patch was published")
	}
}

func TestABadBitInAPatchOrItsBaseIsMended(t *testing.T) {
	t.Parallel()
	start := prepare(t, []step{settle, grow(0, 20, false), revise(0, 20, 1), collect})
	good := openTiny(t, start.PowerCut(0), dir)
	if len(patchesIn(good.current().all)) < 5 {
		t.Fatal("there are too few patches")
	}
	for _, name := range fileNames(good.current().view.journal.packs) {
		path := dir + "/" + name
		data := must.Get(disk.ReadFile(start, path))
		for off := 0; off < len(data); off += long.Size(23, 1) {
			fsys := start.PowerCut(0)
			overwrite(fsys, path, int64(off), []byte{data[off] ^ 1<<(off%8)})
			replaced := fsys.PowerCut(0)
			repair(t, openTiny(t, replaced, dir), good)
			wantWhole(t, replaced, dir, good.Root())
			(&patient{roots: []chunk.Hash{good.Root()}}).wantMended(t, fsys, fmt.Sprint("a flip in ", name, " at ", off))
		}
	}
}
