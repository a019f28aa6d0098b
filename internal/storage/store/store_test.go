package store

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/base/disk/crashfs"
	"tabletrail/internal/base/must"
	"tabletrail/internal/storage/chunk"
)

// tiny makes a few kilobytes enough to spill, roll, seal and join.
var tiny = limits{journal: 4 << 10, buffer: 2 << 10, packBytes: 24 << 10, packChunks: 150, join: 32 << 10, collect: 1 << 10, mapped: 100, patch: 60}

func openTiny(t testing.TB, fsys disk.FS, dir string) *Store {
	t.Helper()
	s, err := open(fsys, dir, &tiny)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func newTiny(t testing.TB, fsys disk.FS, dir string) *Store {
	t.Helper()
	must.Do(Create(fsys, dir))
	return openTiny(t, fsys, dir)
}

// leaf returns chunk number n. Every other one can be compressed.
func leaf(n int) []byte {
	r := rand.New(rand.NewPCG(uint64(n), 1))
	data := order.AppendUint64(chunk.AppendHeader(nil, chunk.KindValue), uint64(n))
	for range 10 + r.IntN(20) {
		data = order.AppendUint64(data, r.Uint64())
	}
	if n%2 == 0 {
		data = append(data, data...)
	}
	return data
}

// putTree stores leaves from..to-1 under two levels of nodes, whose top also refers to others.
func putTree(s chunk.Store, from, to int, others ...chunk.Hash) (chunk.Hash, error) {
	top := append([]chunk.Hash{{}}, others...)
	for ; from < to; from += 5 {
		var refs []chunk.Hash
		for n := from; n < min(from+5, to); n++ {
			h, err := s.Put(leaf(n))
			if err != nil {
				return h, err
			}
			refs = append(refs, h)
		}
		h, err := s.Put(chunk.AppendHeader(nil, chunk.KindNode, refs...))
		if err != nil {
			return h, err
		}
		top = append(top, h)
	}
	return s.Put(chunk.AppendHeader(nil, chunk.KindNode, top...))
}

func setRoot(s *Store, root chunk.Hash) error {
	return s.Update(func(chunk.Hash) (chunk.Hash, error) { return root, nil })
}

// publishTree makes a new tree the root.
func publishTree(s *Store, from, to int, others ...chunk.Hash) chunk.Hash {
	root := must.Get(putTree(s, from, to, others...))
	must.Do(setRoot(s, root))
	return root
}

// wantWhole opens the store afresh, and checks that it has one of the roots and no damage.
func wantWhole(t testing.TB, fsys disk.FS, dir string, roots ...chunk.Hash) *Store {
	t.Helper()
	s := openTiny(t, fsys, dir)
	if !slices.Contains(roots, s.Root()) {
		t.Fatalf("root is %s, want one of %s", s.Root(), roots)
	}
	if _, damage, err := s.Verify(t.Context()); err != nil || damage != nil {
		t.Fatalf("verify: %v, %v", damage, err)
	}
	return s
}

func TestChunksLastThroughReopeningAndCollection(t *testing.T) {
	dir := t.TempDir()
	s := newTiny(t, disk.OS, dir)
	var root chunk.Hash
	next := 0
	for _, size := range []int{1, 3, 400, 2, 20, 20, 20, 20, 20, 20, 1, 1} {
		publishTree(s, 10_000+next, 10_000+next+size)
		root = publishTree(s, next, next+size, root)
		next += size
		wantWhole(t, disk.OS, dir, root)
	}
	if freed := must.Get(s.Collect(t.Context())); freed.Chunks < next || freed.Bytes <= 0 {
		t.Errorf("freed %+v", freed)
	}
	again := wantWhole(t, disk.OS, dir, root)
	for n := range next {
		if got := must.Get(again.Get(chunk.Sum(leaf(n)))); !bytes.Equal(got, leaf(n)) {
			t.Fatalf("leaf %d came back changed", n)
		}
		if _, err := again.Get(chunk.Sum(leaf(10_000 + n))); !errors.Is(err, chunk.ErrMissing) {
			t.Fatalf("dead leaf %d: %v", n, err)
		}
	}
	if err := Create(disk.OS, dir); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second Create: %v", err)
	}
	seeded := t.TempDir()
	must.Do(Seed(disk.OS, dir, seeded))
	must.Do(setRoot(wantWhole(t, disk.OS, seeded, chunk.Hash{}), root))
	wantWhole(t, disk.OS, seeded, root)
}

func TestUnpublishedChunksArePrivateAndDropped(t *testing.T) {
	fsys := crashfs.New()
	s := newTiny(t, fsys, dir)
	empty := fsys.Used()
	root := must.Get(putTree(s, 0, 300))
	must.Do(disk.WriteAtomic(fsys, s.TempDir()+"/spill", []byte("rows")))
	refusal := errors.New("no")
	if err := s.Update(func(chunk.Hash) (chunk.Hash, error) { return root, refusal }); !errors.Is(err, refusal) {
		t.Fatal(err)
	}
	other := openTiny(t, fsys.Process(), dir)
	if err := setRoot(other, root); !errors.Is(err, chunk.ErrMissing) {
		t.Errorf("a root that only another store has: %v", err)
	}
	must.Get(disk.ReadFile(fsys, s.TempDir()+"/spill")) // the other writer left it alone
	must.Get(s.Get(chunk.Sum(leaf(0))))
	must.Do(s.Close())
	if fsys.Used() != empty {
		t.Errorf("%d bytes are left", fsys.Used()-empty)
	}
	_, getErr := s.Get(root)
	_, putErr := s.Put(nil)
	_, collectErr := s.Collect(t.Context())
	for _, err := range []error{getErr, putErr, collectErr, s.Refresh(), setRoot(s, root)} {
		if !errors.Is(err, ErrClosed) {
			t.Errorf("after Close: %v", err)
		}
	}
}

func TestChunkSizes(t *testing.T) {
	fsys := crashfs.New()
	s := newTiny(t, fsys, dir)
	huge := make([]byte, chunk.MaxSize+1)
	if _, err := s.Put(huge); err == nil {
		t.Error("a chunk over the limit was taken")
	}
	for _, data := range [][]byte{{}, {7}, huge[1:]} {
		h := must.Get(s.Put(data))
		must.Do(setRoot(s, h))
		if got := must.Get(openTiny(t, fsys, dir).Get(h)); !bytes.Equal(got, data) {
			t.Errorf("a chunk of %d bytes came back changed", len(data))
		}
	}
}

func TestReadingWritesNothing(t *testing.T) {
	fsys := prepare(t, growths(5, 9))
	s := must.Get(Open(fsys, dir))
	count, damage, err := s.Verify(t.Context())
	must.Do(errors.Join(err, s.Refresh(), s.Close()))
	if count != 5*(9+2+1) || damage != nil || fsys.Points() != 0 {
		t.Errorf("%d chunks, damage %v, %d writes", count, damage, fsys.Points())
	}
	if _, err := Open(fsys, "/laptop"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a folder without a store: %v", err)
	}
}

type noLinks struct{ disk.FS }

func (noLinks) Link(string, string) error { return errors.ErrUnsupported }

func TestSeededAndCopiedStoresGoTheirOwnWays(t *testing.T) {
	for name, duplicate := range map[string]func(from, to string) error{
		"links":    func(from, to string) error { return Seed(disk.OS, from, to) },
		"no links": func(from, to string) error { return Seed(noLinks{disk.OS}, from, to) },
		"cp -r":    func(from, to string) error { return os.CopyFS(to, os.DirFS(from)) },
	} {
		from := t.TempDir()
		to := t.TempDir()
		first := newTiny(t, disk.OS, from)
		shared := publishTree(first, 100, 101, publishTree(first, 0, 50))
		must.Do(duplicate(from, to))
		for _, file := range []string{first.current().view.packs[0].files()[0], journalName(first.current().view.number)} {
			copied, _ := os.Stat(filepath.Join(to, file))
			linked := os.SameFile(must.Get(os.Stat(filepath.Join(from, file))), copied)
			if linked != (name == "links" && filepath.Ext(file) == packSuffix) {
				t.Errorf("%s: %s is linked: %t", name, file, linked)
			}
		}
		ours := publishTree(first, 200, 201)
		theirs := publishTree(openTiny(t, disk.OS, to), 300, 301, shared)
		must.Get(first.Collect(t.Context()))
		wantWhole(t, disk.OS, from, ours)
		wantWhole(t, disk.OS, to, theirs)
	}
}

func TestSearchCopesWithUnevenHashes(t *testing.T) {
	p := &pack{check: func() error { return nil }}
	name := func(i int) (h chunk.Hash) {
		order.PutUint64(h[:], uint64(i/8)<<(i/40)) // runs of equal prefixes, far from evenly spread
		order.PutUint64(h[8:], uint64(i))
		return h
	}
	for i := 0; i < 2000; i += 2 {
		p.index = entry{hash: name(i)}.appendTo(p.index)
	}
	for i := range 2000 {
		if at, _, ok := p.search(name(i)); ok != (i%2 == 0) || ok && at != i/2 {
			t.Fatalf("search %d: %d, %t", i, at, ok)
		}
	}
}
