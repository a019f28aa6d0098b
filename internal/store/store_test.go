package store

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"testing"

	"tabletrail/internal/chunk"
	"tabletrail/internal/disk"
)

// tiny makes a few kilobytes enough to spill, roll, seal and join.
var tiny = limits{journal: 4 << 10, buffer: 2 << 10, packBytes: 24 << 10, packChunks: 150, join: 16 << 10, collect: 1 << 10}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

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
	check(Create(fsys, dir))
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
	root := must(putTree(s, from, to, others...))
	check(setRoot(s, root))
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
	if freed := must(s.Collect(t.Context())); freed.Chunks < next || freed.Bytes <= 0 {
		t.Errorf("freed %+v", freed)
	}
	again := wantWhole(t, disk.OS, dir, root)
	for n := range next {
		if got := must(again.Get(chunk.Sum(leaf(n)))); !bytes.Equal(got, leaf(n)) {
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
	check(Seed(disk.OS, dir, seeded))
	check(setRoot(wantWhole(t, disk.OS, seeded, chunk.Hash{}), root))
	wantWhole(t, disk.OS, seeded, root)
}
