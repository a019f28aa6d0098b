package store

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/base/disk/crashfs"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/storage/chunk"
)

// wantClosed checks that no published chunk lacks one that it refers to.
func wantClosed(t *testing.T, fsys disk.FS) {
	t.Helper()
	s := openTiny(t, fsys, dir)
	for _, src := range s.current().all {
		for e := range src.entries() {
			for _, ref := range refsOf(must.Get(s.Get(e.hash))) {
				if !s.Has(ref) {
					t.Fatalf("%s is there without %s", e.hash.Short(), ref.Short())
				}
			}
		}
	}
}

func TestRandomWritersAndCollectors(t *testing.T) {
	type user struct {
		*Store
		known []chunk.Hash // roots that it has put or seen
	}
	for seed := range uint64(long.Size(8, 40)) {
		r := rand.New(rand.NewPCG(seed, 0))
		fsys := prepare(t, nil)
		users := make([]user, 3)
		var root chunk.Hash
		for range 120 {
			u := &users[r.IntN(len(users))]
			if u.Store == nil {
				*u = user{Store: openTiny(t, fsys.Process(), dir)}
			}
			u.known = append(u.known, u.Root())
			old := u.known[r.IntN(len(u.known))]
			from := 5 * r.IntN(40)
			switch r.IntN(12) {
			case 0, 1, 2, 3:
				u.known = append(u.known, must.Get(putTree(u, from, from+1+r.IntN(40), old)))
			case 4, 5, 6, 7:
				root = old
				must.Do(setRoot(u.Store, root))
			case 8, 9:
				must.Get(u.Collect(t.Context()))
			case 10:
				must.Do(u.Refresh())
			case 11:
				must.Do(u.Close())
				*u = user{}
			}
			after := fsys.PowerCut(r.Uint64())
			wantWhole(t, after, dir, root)
			wantClosed(t, after)
		}
	}
}

// hookFS calls before ahead of each Open and Lock.
type hookFS struct {
	disk.FS
	before func(path string)
}

func (h hookFS) Open(path string) (disk.File, error) {
	h.before(path)
	return h.FS.Open(path)
}

func (h hookFS) Lock(ctx context.Context, path string) (func(), error) {
	h.before(path)
	return h.FS.Lock(ctx, path)
}

func TestUpdateDuringMarkingRevivesDeadChunks(t *testing.T) {
	for _, extra := range []int{0, 1, 60} { // the old root itself, a journal batch, a pack
		fsys := prepare(t, []step{grow(0, 100, false), grow(500, 501, false)})
		var root chunk.Hash
		locks := 0
		collector := openTiny(t, hookFS{fsys, func(path string) {
			if !strings.HasSuffix(path, writeLock) {
				return
			}
			locks++
			if locks == 2 {
				writer := openTiny(t, fsys.Process(), dir)
				root = must.Get(putTree(writer, 0, 100, chunk.Hash{}))
				if extra > 0 {
					root = must.Get(putTree(writer, 700, 700+extra, root))
				}
				must.Do(setRoot(writer, root))
			}
		}}, dir)
		if freed := must.Get(collector.Collect(t.Context())); freed.Chunks < 100 || root.IsZero() {
			t.Fatalf("the chunks weren't dead at marking: %+v", freed)
		}
		wantWhole(t, fsys.PowerCut(0), dir, root)
	}
}

func TestOpenWhileFilesAreRemoved(t *testing.T) {
	for _, victim := range []string{journalPrefix, packSuffix} {
		fsys := prepare(t, growths(1, 40))
		writer := openTiny(t, fsys.Process(), dir)
		rounds := 0
		reader := openTiny(t, hookFS{fsys, func(path string) {
			if strings.Contains(path, victim) && rounds < 10 {
				rounds++
				publishTree(writer, rounds*100, rounds*100+40)
				must.Get(writer.Collect(t.Context()))
			}
		}}, dir)
		if _, damage, err := reader.Verify(t.Context()); reader.Root() != writer.Root() || damage != nil || err != nil {
			t.Errorf("%s: root %s, %v, %v", victim, reader.Root(), damage, err)
		}
	}
}

func TestReaderNeverWaitsAndKeepsItsChunks(t *testing.T) {
	fsys := prepare(t, growths(1, 100))
	reader := openTiny(t, fsys.Process(), dir)
	writer := openTiny(t, fsys, dir)
	must.Do(writer.Update(func(current chunk.Hash) (chunk.Hash, error) {
		must.Do(reader.Refresh())
		wantWhole(t, fsys.Process(), dir, current)
		return chunk.Hash{}, nil
	}))
	must.Get(writer.Collect(t.Context()))
	if used := fsys.Used(); used > 200 {
		t.Errorf("an empty store takes %d bytes", used)
	}
	must.Do(reader.Refresh())
	must.Get(reader.Get(chunk.Sum(leaf(1050))))

	h := must.Get(reader.Put(leaf(1050)))
	must.Do(setRoot(reader, chunk.Hash{}))
	if !openTiny(t, fsys, dir).Has(h) {
		t.Error("a chunk that was put after the collection wasn't published")
	}
}

func TestCollectWithAMissingChunkDropsNothing(t *testing.T) {
	fsys := prepare(t, growths(1, 50))
	s := openTiny(t, fsys, dir)
	publishTree(s, 0, 3, chunk.Sum([]byte("absent")))
	if _, err := s.Collect(t.Context()); !errors.Is(err, chunk.ErrMissing) {
		t.Fatal(err)
	}
	must.Get(openTiny(t, fsys, dir).Get(chunk.Sum(leaf(1000))))
}

func TestCollectLeavesMostlyLivePacksButHidesTheirDead(t *testing.T) {
	fsys := crashfs.New()
	s := newTiny(t, fsys, dir)
	dead := must.Get(s.Put(leaf(999)))
	root := publishTree(s, 0, 60)
	before := s.current().view.journal.packs[0].ID
	if !s.Grown(33) {
		t.Error("no collection is due after a large update")
	}
	if freed := must.Get(s.Collect(t.Context())); freed != (Freed{Chunks: 1}) || s.Grown(33) {
		t.Errorf("freed %+v; due again: %t", freed, s.Grown(33))
	}
	must.Do(Seed(fsys, dir, "/seeded"))
	for _, s := range []*Store{wantWhole(t, fsys, dir, root), openTiny(t, fsys, "/seeded")} {
		if s.Has(dead) || s.Grown(33) || s.current().view.packs[0].ID != before {
			t.Errorf("%s: has the dead chunk: %t; due: %t", s.dir, s.Has(dead), s.Grown(33))
		}
	}
}

func TestTrimCopiesOnlyTheEmptiestPacks(t *testing.T) {
	fsys := prepare(t, unevenPacks)
	s := openTiny(t, fsys, dir)
	before := s.current().view.journal.packs
	stays := func(age int) bool {
		return slices.ContainsFunc(s.current().view.journal.packs, func(p packInfo) bool { return p.ID == before[age].ID })
	}
	must.Get(s.Trim(t.Context()))
	if oldest := len(before) - 1; !stays(oldest) || stays(oldest-1) {
		t.Errorf("the fuller pack stays: %t; the emptier one: %t", stays(oldest), stays(oldest-1))
	}
	if after := wantWhole(t, fsys, dir, s.Root()); after.Has(chunk.Sum(leaf(70))) || after.Grown(0) {
		t.Error("a dead chunk can be found, or another collection is due")
	}
}

func TestCancelledCollectChangesNothing(t *testing.T) {
	fsys := prepare(t, []step{grow(0, 50, false), grow(50, 99, false)})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	s := openTiny(t, hookFS{fsys, func(path string) {
		if strings.HasSuffix(path, writeLock) {
			cancel()
		}
	}}, dir)
	if _, err := s.Collect(ctx); !errors.Is(err, context.Canceled) || !openTiny(t, fsys, dir).Has(chunk.Sum(leaf(0))) {
		t.Fatal(err)
	}
}

func TestPacksStayFew(t *testing.T) {
	roomy := tiny
	roomy.packBytes = 1 << 30
	roomy.packChunks = 1 << 20
	fsys := prepare(t, nil)
	s := must.Get(open(fsys, dir, &roomy))
	var counts []int
	for i := range 4000 {
		publishTree(s, i, i+1, s.Root())
		counts = append(counts, len(s.current().view.packs))
	}
	if most := slices.Max(counts); most > tooManyPacks+1 || len(s.current().retired) > 0 {
		t.Errorf("up to %d packs, and %d retired", most, len(s.current().retired))
	}
	if err := s.Settle(); err != nil || len(s.current().view.packs) > settledPacks {
		t.Errorf("settling left %d packs: %v", len(s.current().view.packs), err)
	}
	wantWhole(t, fsys, dir, s.Root())
}
