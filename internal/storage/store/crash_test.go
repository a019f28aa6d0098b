package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/base/disk/crashfs"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/storage/chunk"
)

const dir = "/laptop/chunks"

// A step changes a store. It tells trying of a root before it publishes it.
type step func(s *Store, trying *chunk.Hash) error

// grow publishes a tree of new leaves, which keeps the tree before it alive or not.
func grow(from, to int, keep bool) step {
	return func(s *Store, trying *chunk.Hash) (err error) {
		var old chunk.Hash
		if keep {
			old = s.Root()
		}
		if *trying, err = putTree(s, from, to, old); err != nil {
			return err
		}
		return setRoot(s, *trying)
	}
}

func collect(s *Store, _ *chunk.Hash) error {
	_, err := s.Collect(context.Background())
	return err
}

func trim(s *Store, _ *chunk.Hash) error {
	_, err := s.Trim(context.Background())
	return err
}

// unevenPacks leave a pack that is mostly alive, then one that is mostly dead.
var unevenPacks = []step{grow(0, 75, false), grow(100, 175, false), grow(0, 60, false), grow(100, 125, true), grow(200, 260, true)}

func growths(n, size int) (steps []step) {
	for i := range n {
		steps = append(steps, grow(1000+i*size, 1000+(i+1)*size, true))
	}
	return steps
}

// revive publishes, after a collection, a tree that Put found before it.
func revive(s *Store, trying *chunk.Hash) error {
	err := collect(s, trying)
	if err == nil {
		*trying = must.Get(putTree(&chunk.Memory{}, 0, 30, chunk.Hash{}))
		err = setRoot(s, *trying)
	}
	return err
}

var scenarios = []struct {
	name        string
	setup, work []step
}{
	{"small updates", nil, growths(3, 1)},
	{"big update", growths(1, 1), []step{grow(0, 170, true)}},
	{"sealing and joining", growths(9, 4), []step{
		grow(0, 4, true), grow(4, 8, true), grow(8, 12, true), grow(12, 16, true), grow(16, 20, true), grow(20, 24, true), grow(24, 28, true),
	}},
	{"collect", []step{grow(0, 100, false), grow(200, 240, false), grow(0, 98, false), grow(200, 210, true)}, []step{collect}},
	{"trim", unevenPacks, []step{trim}},
	{"revive", []step{grow(0, 30, false), grow(50, 52, false)}, []step{revive}},
	{"patches", []step{settle, grow(0, 40, false)}, []step{revise(0, 40, 1), revise(0, 30, 2), collect}},
	{"patches of the dead", []step{settle, grow(0, 30, false), grow(50, 52, false)}, []step{reviseTheDead}},
	{"lifetimes", firstDay, []step{morning(1), morning(2), collect}},
}

// prepare returns a disk on which the steps have run, all durable.
func prepare(t *testing.T, steps []step) *crashfs.FS {
	fsys := crashfs.New()
	s := newTiny(t, fsys, dir)
	for _, do := range steps {
		must.Do(do(s, new(chunk.Hash)))
	}
	must.Do(s.Close())
	return fsys.PowerCut(0)
}

// run does steps until one fails, and returns the last root that was acknowledged and the last that was tried.
func run(s *Store, steps []step) (saved, trying chunk.Hash, left []step, err error) {
	saved = s.Root()
	for i, do := range steps {
		trying = saved
		if err := do(s, &trying); err != nil {
			return saved, trying, steps[i:], err
		}
		saved = trying
	}
	return saved, saved, nil, nil
}

// wantUsable checks the roots, then that the next writer's update is durable, and that it clears away all leftovers.
func wantUsable(t *testing.T, fsys *crashfs.FS, roots ...chunk.Hash) {
	t.Helper()
	s := wantWhole(t, fsys, dir, roots...)
	root := publishTree(s, 9000, 9001, s.Root())
	wantWhole(t, fsys.PowerCut(0), dir, root)
	v := s.current().view
	must.Do(s.Close())
	want := append(fileNames(v.journal.packs), journalName(v.number), mirrorOf(journalName(v.number)), writeLock, tidyLock, tempFolder)
	for _, name := range must.Get(fsys.ReadDir(dir)) {
		if !slices.Contains(want, name) {
			t.Errorf("%s was left behind", name)
		}
	}
	if names, _ := fsys.ReadDir(dir + "/" + tempFolder); len(names) > 0 {
		t.Errorf("temporary files were left behind: %s", names)
	}
}

func TestCrashAtEveryWritePoint(t *testing.T) {
	long.Only(t)
	for _, sc := range scenarios {
		t.Run(sc.name, func(t *testing.T) {
			t.Parallel()
			start := prepare(t, sc.setup)
			for n, crashed := 1, true; crashed; n++ {
				crashed = false
				t.Run(fmt.Sprint("point ", n), func(t *testing.T) {
					fsys := start.PowerCut(0)
					s := openTiny(t, fsys, dir)
					fsys.CrashAt(n)
					saved, trying, _, err := run(s, sc.work)
					if crashed = fsys.Crashed(); !crashed {
						must.Do(err)
						fsys.Kill()
					}
					for seed := range 8 {
						wantUsable(t, fsys.PowerCut(uint64(seed*n)), saved, trying)
					}
					// The process died but the power stayed on. The next writer builds on what may not be synced.
					next := fsys.Process()
					after := wantWhole(t, next, dir, saved, trying)
					_ = after.Update(func(chunk.Hash) (chunk.Hash, error) { return saved, errors.New("only sweep") })
					for seed := range 16 {
						wantWhole(t, next.PowerCut(uint64(seed*n)), dir, saved, trying)
					}
					if n%2 == 0 {
						must.Do(setRoot(after, after.Root()))
						wantWhole(t, next.PowerCut(0), dir, after.Root())
					}
					must.Do(after.Close())
					wantUsable(t, next, saved, trying)
				})
			}
		})
	}
}

func TestScenariosReachWhatTheyAreNamedFor(t *testing.T) {
	for _, sc := range scenarios {
		s := openTiny(t, prepare(t, sc.setup), dir)
		before := s.current().view
		_, _, _, err := run(s, sc.work)
		must.Do(err)
		after := s.current().view
		gone := slices.ContainsFunc(before.journal.packs, func(p packInfo) bool { return after.pack(p) == nil })
		reached := map[string]bool{
			"small updates":       after.number == before.number,
			"big update":          len(after.packs) > 1,
			"sealing and joining": gone,
			"collect":             gone && strings.Contains(fmt.Sprint(fileNames(after.journal.packs)), maskSuffix),
			"trim":                gone && strings.Contains(fmt.Sprint(fileNames(after.journal.packs)), maskSuffix),
			"revive":              gone && len(s.current().retired) > 0,
			"patches":             gone && patchesIn(after.sources()) != nil,
			"patches of the dead": gone && patchesIn(after.sources()) != nil,
			"lifetimes":           gone && hasEveryLifetime(after),
		}
		if !reached[sc.name] {
			t.Errorf("%s: went from %s to %s", sc.name, fileNames(before.journal.packs), fileNames(after.journal.packs))
		}
	}
}

// wantRecovery runs steps on a disk with a fault, mends it, and checks that the same Store can finish them.
func wantRecovery(t *testing.T, fsys *crashfs.FS, steps []step, cause error, mend func()) (failed bool) {
	t.Helper()
	s := openTiny(t, fsys, dir)
	saved, trying, left, err := run(s, steps)
	if err != nil && !errors.Is(err, cause) {
		t.Fatalf("got %v, want %v", err, cause)
	}
	mend()
	wantWhole(t, fsys.Process(), dir, saved, trying)
	for seed := range uint64(3) {
		wantUsable(t, fsys.PowerCut(seed), saved, trying)
	}
	saved, trying, _, again := run(s, left)
	if again != nil && !slices.ContainsFunc(s.current().drafts, func(d *draft) bool { return d.lost != nil }) {
		t.Fatalf("after %v: %v", err, again)
	}
	wantUsable(t, fsys.PowerCut(0), saved, trying)
	return err != nil
}

func TestErrorAtEveryWritePoint(t *testing.T) {
	for _, sc := range scenarios {
		t.Run(sc.name, func(t *testing.T) {
			long.Sample(t)
			t.Parallel()
			start := prepare(t, sc.setup)
			for n, reached := 1, true; reached; n++ {
				fsys := start.PowerCut(0)
				fsys.FailAt(n)
				wantRecovery(t, fsys, sc.work, crashfs.ErrFailed, func() {
					reached = fsys.Points() >= n
					fsys.FailAt(0)
				})
			}
		})
	}
}

func TestFullDisk(t *testing.T) {
	for _, sc := range scenarios {
		t.Run(sc.name, func(t *testing.T) {
			long.Sample(t)
			t.Parallel()
			start := prepare(t, sc.setup)
			for room, failed := int64(0), true; failed; room += 37 + room/10 {
				fsys := start.PowerCut(0)
				fsys.SetCapacity(fsys.Used() + room)
				failed = wantRecovery(t, fsys, sc.work, crashfs.ErrFull, func() { fsys.SetCapacity(-1) })
				if room == 0 && !failed {
					t.Fatal("the work needed no room")
				}
			}
		})
	}
}

func TestCreateAndSeedAreWholeOrAbsent(t *testing.T) {
	start := prepare(t, scenarios[3].setup)
	root := openTiny(t, start, dir).Root()
	for name, makeStore := range map[string]func(*crashfs.FS) error{
		"create": func(fsys *crashfs.FS) error { return Create(fsys, "/new/chunks") },
		"seed":   func(fsys *crashfs.FS) error { return Seed(fsys, dir, "/new/chunks") },
	} {
		for n, crashed := 1, true; crashed; n++ {
			fsys := start.PowerCut(0)
			fsys.CrashAt(n)
			crashed = makeStore(fsys) != nil
			for seed := range 6 {
				after := fsys.PowerCut(uint64(seed * n))
				if _, err := Open(after, "/new/chunks"); err != nil && crashed {
					must.Do(makeStore(after))
				}
				s := wantWhole(t, after, "/new/chunks", chunk.Hash{})
				if name == "seed" {
					must.Do(setRoot(s, root))
					wantWhole(t, after, "/new/chunks", root)
				}
			}
		}
	}
}

func TestSmallUpdateSyncsOnce(t *testing.T) {
	fsys := prepare(t, growths(1, 1))
	publishTree(openTiny(t, fsys, dir), 0, 2)
	if fsys.Syncs() != 1 {
		t.Errorf("%d syncs", fsys.Syncs())
	}
}

// failingSync makes the sync of an edited file call before, then fail.
type failingSync struct {
	disk.FS
	before func()
}

type failingSyncFile struct {
	disk.File
	before func()
}

func (f failingSync) Edit(path string) (disk.File, error) {
	file, err := f.FS.Edit(path)
	return failingSyncFile{file, f.before}, err
}

func (f failingSyncFile) Sync() error {
	f.before()
	return crashfs.ErrFailed
}

func TestBuildingOnAnUpdateThatWasTakenBack(t *testing.T) {
	for _, looksBetween := range []bool{false, true} {
		fsys := prepare(t, growths(1, 1))
		reader := openTiny(t, fsys, dir)
		before := reader.Root()
		unlucky := openTiny(t, failingSync{fsys, func() { must.Do(reader.Refresh()) }}, dir)
		root := must.Get(putTree(unlucky, 0, 1))
		if err := setRoot(unlucky, root); err == nil || reader.Root() != root {
			t.Fatalf("the reader didn't see the update before it failed: %v", err)
		}
		if looksBetween {
			must.Do(reader.Refresh())
		}
		publishTree(wantWhole(t, fsys, dir, before), 10, 13)
		must.Do(setRoot(reader, root))
		wantWhole(t, fsys.PowerCut(0), dir, root)
	}
}

func TestASmallUpdateFollowsALargeWriteThatFilledTheDisk(t *testing.T) {
	start := prepare(t, growths(1, 1))
	for room := int64(600); room < 9000; room += 211 {
		fsys := start.PowerCut(0)
		fsys.SetCapacity(fsys.Used() + room)
		s := openTiny(t, fsys, dir)
		if _, err := putTree(s, 0, 100); !disk.IsFull(err) {
			t.Fatal(err)
		}
		root := publishTree(s, 0, 0, s.Root())
		wantWhole(t, fsys.PowerCut(0), dir, root)
		fsys.SetCapacity(-1)
		wantWhole(t, fsys, dir, publishTree(s, 0, 100, root))
	}
}

func TestASmallUpdateNeedsLittleRoomWhateverTheJournalHolds(t *testing.T) {
	for n := range 12 {
		for _, torn := range []bool{false, true} {
			fsys := crashfs.New()
			s := newTiny(t, fsys, dir)
			_, _, _, err := run(s, growths(n, 1))
			must.Do(err)
			if torn {
				j := s.current().view.journal
				overwrite(fsys, j.file, int64(len(j.data)), []byte{0})
			}
			fsys.SetCapacity(fsys.Used() + 1000)
			wantWhole(t, fsys, dir, publishTree(s, 1, 2, s.Root()))
		}
	}
}
