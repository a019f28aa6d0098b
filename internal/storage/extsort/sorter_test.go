package extsort

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

func byKey(a, b tree.Edit) int { return bytes.Compare(a.Key, b.Key) }

func newTestSorter(t *testing.T, dir string, memory int) *Sorter {
	s := New(dir, memory)
	s.sorters = 3
	t.Cleanup(func() { must.Do(s.Close()) })
	return s
}

func checkSorted(t *testing.T, s *Sorter, want []tree.Edit) {
	t.Helper()
	i := 0
	for e, err := range s.Sorted() {
		must.Do(err)
		if i == len(want) || !bytes.Equal(e.Key, want[i].Key) || e.Value == nil || !bytes.Equal(e.Value, want[i].Value) {
			t.Fatalf("entry %d of %d is wrong", i, len(want))
		}
		i++
	}
	if i != len(want) {
		t.Fatalf("%d entries came out of %d", i, len(want))
	}
}

func randomBytes(r *rand.Rand, n int) (b []byte) {
	for len(b) < n {
		b = binary.LittleEndian.AppendUint64(b, r.Uint64())
	}
	return b[:n]
}

var shapes = []struct {
	name                  string
	entries, longestValue int
	key                   func(*rand.Rand) []byte
}{
	{"narrow", 36_000, 60, func(r *rand.Rand) []byte { return fmt.Appendf(nil, "%04d/%d", r.IntN(900), r.IntN(30)) }},
	{"index", 36_000, 0, func(r *rand.Rand) []byte { return randomBytes(r, 3) }},
	{"nested keys", 9000, 200, func(r *rand.Rand) []byte {
		key := randomBytes(r, r.IntN(14))
		for i := range key {
			key[i] = -(key[i] & 1)
		}
		return key
	}},
	{"long keys", 9000, 300, func(r *rand.Rand) []byte { return fmt.Appendf(nil, "%0*d", 300+100*r.IntN(3), r.IntN(5000)) }},
	{"large values", 1200, 2 * blockSize, func(r *rand.Rand) []byte { return fmt.Append(nil, r.IntN(600)) }},
	{"one key", 36_000, 20, func(*rand.Rand) []byte { return nil }},
	{"huge", 120, 200_000, func(r *rand.Rand) []byte { return bytes.Repeat([]byte("k"), tree.MaxKeySize-r.IntN(9)) }},
	{"empty", 0, 0, nil},
}

func TestSorterIsAStableSort(t *testing.T) {
	for i, shape := range shapes {
		t.Run(shape.name, func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(2, uint64(i)))
			input := make([]tree.Edit, shape.entries)
			for i := range input {
				input[i] = tree.Edit{Key: shape.key(r), Value: randomBytes(r, r.IntN(shape.longestValue+1))}
			}
			want := slices.SortedStableFunc(slices.Values(input), byKey)
			for _, test := range []struct {
				input  []tree.Edit
				memory int
			}{{input, 0}, {input, 4 << 20}, {input, 1 << 30}, {want, 0}} {
				s := newTestSorter(t, t.TempDir(), test.memory)
				for _, e := range test.input {
					must.Do(s.Add(e.Key, e.Value))
				}
				for _, err := range s.Sorted() {
					must.Do(err)
					break
				}
				checkSorted(t, s, want)
			}
		})
	}
}

func numbered(n int) []tree.Edit {
	edits := make([]tree.Edit, n)
	for i := range edits {
		edits[i] = tree.Edit{Key: binary.BigEndian.AppendUint64(nil, uint64(i)), Value: fmt.Appendf(nil, "%040d", i)}
	}
	return edits
}

func TestSorterTakesManyWritersAndLeavesNoFile(t *testing.T) {
	dir := t.TempDir()
	want := numbered(40_000)
	s := newTestSorter(t, dir, 0)
	var writers sync.WaitGroup
	for part := range slices.Chunk(rand.New(rand.NewPCG(3, 0)).Perm(len(want)), len(want)/5) {
		writers.Go(func() {
			w := s.Writer()
			for _, i := range part {
				if err := w.Add(want[i].Key, want[i].Value); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
	checkSorted(t, s, want)
	if s.spill.file == nil {
		t.Fatal("nothing was spilled")
	}
	must.Do(s.Close())
	if left, err := os.ReadDir(dir); err != nil || len(left) > 0 {
		t.Fatalf("left behind: %v, %v", left, err)
	}
	if err := streamError(s.Sorted()); !errors.Is(err, errSorterClosed) {
		t.Fatalf("reading a closed sorter: %v", err)
	}
}

func streamError(stream tree.Edits) error {
	for _, err := range stream {
		if err != nil {
			return err
		}
	}
	return nil
}

func TestSorterNeedsItsFolderOnlyToSpill(t *testing.T) {
	s := newTestSorter(t, filepath.Join(t.TempDir(), "absent"), 0)
	want := numbered(40_000)
	for _, e := range want[:5000] {
		must.Do(s.Add(e.Key, e.Value))
	}
	checkSorted(t, s, want[:5000])
	for _, e := range want[5000:] {
		if err := s.Add(e.Key, e.Value); err != nil && !errors.Is(err, os.ErrNotExist) {
			t.Fatal(err)
		}
	}
	if err := streamError(s.Sorted()); !errors.Is(err, os.ErrNotExist) {
		t.Fatalf("got %v", err)
	}
}

func TestSorterNoticesADamagedFile(t *testing.T) {
	s := newTestSorter(t, t.TempDir(), 0)
	want := numbered(40_000)
	for _, e := range want {
		must.Do(s.Add(e.Key, e.Value))
	}
	checkSorted(t, s, want)
	_, err := s.spill.file.WriteAt([]byte("damage"), s.spill.size-10)
	must.Do(err)
	if err := streamError(s.Sorted()); !errors.Is(err, chunk.ErrCorrupt) {
		t.Fatalf("got %v", err)
	}
}

func TestSorterRefusesAKeyThatNoTreeHolds(t *testing.T) {
	if err := newTestSorter(t, "", 0).Add(make([]byte, tree.MaxKeySize+1), nil); !errors.Is(err, tree.ErrTooLarge) {
		t.Errorf("got %v", err)
	}
}

func BenchmarkSort(b *testing.B) {
	const entries, writers = 1_000_000, 4
	for name, spread := range map[string]uint64{"sorted": 1, "shuffled": 0x9e3779b97f4a7c15} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				s := New(b.TempDir(), 256<<20)
				var running sync.WaitGroup
				for part := range uint64(writers) {
					running.Go(func() {
						w := s.Writer()
						var entry [32]byte
						for i := entries * part / writers; i < entries*(part+1)/writers; i++ {
							binary.BigEndian.PutUint64(entry[:], i*spread)
							must.Do(w.Add(entry[:19], entry[19:]))
						}
					})
				}
				running.Wait()
				must.Do(streamError(s.Sorted()))
				must.Do(s.Close())
			}
		})
	}
}

func TestLargeEntriesDontMultiplyTheMemory(t *testing.T) {
	const memory, entries = 8 << 20, 40
	live := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	value := make([]byte, 4<<20)
	s := newTestSorter(t, t.TempDir(), memory)
	s.sorters, s.turns = maxSorters, make(chan struct{}, maxSorters)
	most := live() + memory + 3*len(value)
	for i := range entries {
		must.Do(s.Add([]byte{byte(i * 7 % entries)}, value))
	}
	next := byte(0)
	for e, err := range s.Sorted() {
		must.Do(err)
		if over := live() - most; over > 0 || e.Key[0] != next || len(e.Value) != len(value) {
			t.Fatalf("entry %d has the key %d and %d bytes, and memory is %d bytes over its bound", next, e.Key, len(e.Value), over)
		}
		next++
	}
	if next != entries {
		t.Fatalf("%d entries came out", next)
	}
}
