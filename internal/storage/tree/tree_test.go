package tree

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"tabletrail/internal/lab/long"
	"tabletrail/internal/storage/chunk"
)

var errInjected = errors.New("injected failure")

// A watched store counts calls, fails the chosen one, and refuses a chunk that comes before its children.
type watched struct {
	chunk.Memory
	gets, puts atomic.Int64
	failIn     atomic.Int64 // the call that brings this to zero fails
}

func (w *watched) Get(h chunk.Hash) ([]byte, error) {
	w.gets.Add(1)
	if w.failIn.Add(-1) == 0 {
		return nil, errInjected
	}
	return w.Memory.Get(h)
}

func (w *watched) Put(data []byte) (chunk.Hash, error) {
	w.puts.Add(1)
	if w.failIn.Add(-1) == 0 {
		return chunk.Hash{}, errInjected
	}
	_, refs, _, err := chunk.Split(data)
	for i := range refs.Len() {
		if !w.Has(refs.At(i)) {
			err = errors.New("a chunk was stored before its child")
		}
	}
	if err != nil {
		return chunk.Hash{}, err
	}
	return w.Memory.Put(data)
}

// watch reopens t with a cold cache, over a store of its own.
func watch(t Tree) (Tree, *watched) {
	w := &watched{Memory: chunk.Memory{Under: t.Store().Chunks()}}
	return NewStore(w).Open(t.Root()), w
}

func reachable(t *testing.T, r chunk.Reader, h chunk.Hash, into map[chunk.Hash]bool) map[chunk.Hash]bool {
	if !h.IsZero() {
		data, err := r.Get(h)
		check(t, err)
		_, refs, _, err := chunk.Split(data)
		check(t, err)
		into[h] = true
		for i := range refs.Len() {
			reachable(t, r, refs.At(i), into)
		}
	}
	return into
}

func TestWorkFollowsTheChange(t *testing.T) {
	m := goldenTable(60_000, 7, 60)
	built := apply(t, emptyTree(), m)
	keys := m.keys()
	batch := model{keys[100]: nil, keys[30_000] + "+": {1}}
	const few = 12 // two paths of three nodes, and a neighbour for each; the tree has over 500

	old, w := watch(built)
	changed := apply(t, old, batch)
	if w.gets.Load() > few || w.puts.Load() > few {
		t.Errorf("Apply read %d chunks and wrote %d", w.gets.Load(), w.puts.Load())
	}
	for name, walk := range map[string]func(from, to Tree) error{
		"Diff":      func(from, to Tree) error { return streamError(Diff(from, to)) },
		"NewChunks": func(from, to Tree) error { return streamError(NewChunks(to, from)) },
	} {
		to, w := watch(changed)
		check(t, walk(to.Store().Open(old.Root()), to))
		if w.gets.Load() > 2*few {
			t.Errorf("%s read %d chunks", name, w.gets.Load())
		}
	}
}

func TestBuildingStoresLittleElse(t *testing.T) {
	empty, w := watch(emptyTree())
	tree := apply(t, empty, goldenTable(30_000, 7, 400))
	if used := len(reachable(t, w, tree.Root(), map[chunk.Hash]bool{})); int(w.puts.Load()) > used+used/100 {
		t.Errorf("%d chunks were stored for a tree of %d", w.puts.Load(), used)
	}
}

func TestNewChunksCompleteTheOldTrees(t *testing.T) {
	forEachShape(t, func(t *testing.T, s shape, r *rand.Rand) {
		m := s.fill(r, s.rows)
		olds := []Tree{emptyTree()}
		tree := apply(t, olds[0], m)
		for range 20 {
			chunks := tree.Store().Chunks()
			held := map[chunk.Hash]bool{}
			for _, old := range olds {
				reachable(t, chunks, old.Root(), held)
			}
			listed := map[chunk.Hash]bool{}
			for h, err := range NewChunks(tree, olds...) {
				check(t, err)
				data, err := chunks.Get(h)
				check(t, err)
				kind, refs, _, _ := chunk.Split(data)
				if listed[h] || held[h] && kind != chunk.KindValue {
					t.Fatalf("%s was listed needlessly", h)
				}
				for i := range refs.Len() {
					if !listed[refs.At(i)] && !held[refs.At(i)] {
						t.Fatalf("%s came before its child", h)
					}
				}
				listed[h] = true
			}
			if root := tree.Root(); !root.IsZero() && !listed[root] && !held[root] {
				t.Fatal("the root was not listed")
			}
			batch := s.batch(r, m)
			olds = []Tree{olds[len(olds)-1], tree}
			tree = apply(t, tree, batch)
			m = m.with(batch)
		}
	})
}

func TestSplitIsEven(t *testing.T) {
	for _, rows := range []int{0, 1, 5, 10_000} {
		m := goldenTable(rows, 7, 60)
		tree := apply(t, emptyTree(), m)
		keys := m.keys()
		for _, n := range []int{-1, 0, 1, 2, 7, 64} {
			cuts, err := tree.Split(n)
			if err != nil || len(cuts) != max(min(n, rows)-1, 0) {
				t.Fatalf("%d rows in %d: %d keys, %v", rows, n, len(cuts), err)
			}
			start := 0
			for _, cut := range cuts {
				end := slices.Index(keys, string(cut))
				if size := end - start; size < max(rows/n, 1) || size > rows/n+1 {
					t.Fatalf("%d rows in %d: a range of %d", rows, n, size)
				}
				start = end
			}
		}
	}
}

func TestBadChangesAreRefusedWhereverTheyAre(t *testing.T) {
	long.Only(t)
	m := goldenTable(300, 7, 3000)
	tree := apply(t, emptyTree(), m)
	keys := m.keys()
	for i, key := range keys {
		if i > 2*minSegment && i < len(keys)-2 {
			continue
		}
		for _, test := range []struct {
			bad  []Change
			want error
		}{
			{[]Change{{Key: []byte(key), New: []byte{1}}}, ErrMismatch},
			{[]Change{{Key: []byte(key), Old: append(slices.Clone(m[key]), 0)}}, ErrMismatch},
			{[]Change{{Key: []byte(key + "+"), Old: []byte{}}}, ErrMismatch},
			{[]Change{{Key: []byte(key + "+")}, {Key: []byte(key + "+")}}, ErrOrder},
			{[]Change{{Key: []byte(key + "+")}, {Key: []byte(key), Old: m[key]}}, ErrOrder},
			{[]Change{{Key: []byte(key + strings.Repeat("+", MaxKeySize))}}, ErrTooLarge},
		} {
			changes := make([]Change, len(keys))
			for j, key := range keys {
				changes[j] = Change{Key: []byte(key), Old: m[key]}
			}
			_, err := tree.Patch(t.Context(), changeStream(slices.Replace(changes, i, i+1, test.bad...)...))
			if !errors.Is(err, test.want) {
				t.Fatalf("at change %d: got %v, want %v", i, err, test.want)
			}
		}
	}
}

func TestLongestKeyAndValue(t *testing.T) {
	long.Only(t)
	e := emptyTree().Edit()
	key := make([]byte, MaxKeySize+1)
	value := make([]byte, MaxValueSize+1)
	for _, err := range []error{e.Put(key, nil), e.Delete(key), e.Put(nil, value)} {
		if !errors.Is(err, ErrTooLarge) {
			t.Errorf("got %v", err)
		}
	}
	check(t, e.Put(key[1:], value[1:]))
	tree, err := e.Flush(t.Context())
	check(t, err)
	if got, _, err := tree.Get(key[1:]); err != nil || !bytes.Equal(got, value[1:]) {
		t.Errorf("got %d bytes back, and %v", len(got), err)
	}
}

func TestApplyStopsWithItsInput(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for want, stop := range map[error]func() error{
		errInjected:      func() error { return errInjected },
		context.Canceled: func() error { cancel(); return nil },
	} {
		in := t.Context()
		if errors.Is(want, context.Canceled) {
			in = ctx
		}
		_, err := emptyTree().Apply(in, func(yield func(Edit, error) bool) {
			for i, err := 0, error(nil); yield(Edit{Key: countKey(nil, i), Value: make([]byte, 200)}, err); i++ {
				if i == 10_000 {
					err = stop()
				}
			}
		})
		if !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

// No operation may succeed with a wrong answer because the store failed under it.
func TestEveryStoreFailureIsReported(t *testing.T) {
	m := goldenTable(150, 300, 2500)
	batch := goldenTable(110, 300, 2400)
	built := apply(t, emptyTree(), m)
	changed := apply(t, built, batch)
	keys := m.keys()
	scan := func(move func(*Cursor) bool) func(Tree) (bool, error) {
		return func(tree Tree) (bool, error) {
			e := tree.Edit()
			got := model{}
			check(t, e.Put([]byte(keys[70]), m[keys[70]]))
			c := e.Cursor()
			for move(c) {
				got[string(c.Key())] = c.Value()
			}
			return maps.EqualFunc(got, m, sameBytes), c.Err()
		}
	}
	for name, run := range map[string]func(Tree) (right bool, err error){
		"Next": scan((*Cursor).Next),
		"Prev": scan((*Cursor).Prev),
		"Get": func(tree Tree) (bool, error) {
			value, _, err := tree.Get([]byte(keys[70]))
			return sameBytes(value, m[keys[70]]), err
		},
		"Apply": func(tree Tree) (bool, error) {
			got, err := tree.Apply(t.Context(), batch.edits)
			return got.Root() == changed.Root(), err
		},
		"Patch and Diff": func(tree Tree) (bool, error) {
			got, err := tree.Patch(t.Context(), Diff(tree, tree.Store().Open(changed.Root())))
			return got.Root() == changed.Root(), err
		},
		"NewChunks": func(tree Tree) (bool, error) { return true, streamError(NewChunks(changed, tree)) },
	} {
		for call := int64(1); ; call++ {
			tree, w := watch(built)
			w.failIn.Store(call)
			right, err := run(tree)
			if w.failIn.Load() > 0 {
				if !right || err != nil {
					t.Fatalf("%s with no failure: right is %v, error is %v", name, right, err)
				}
				break
			}
			if !errors.Is(err, errInjected) {
				t.Fatalf("%s with call %d failing: got %v", name, call, err)
			}
		}
	}
}

func TestScansKeepInnerNodesAndDoNotAllocate(t *testing.T) {
	m := goldenTable(20_000, 7, 60)
	tree, w := watch(apply(t, emptyTree(), m))
	scan := func() (gets int64) {
		before := w.gets.Load()
		for c := tree.Cursor(); c.Next(); {
		}
		return w.gets.Load() - before
	}
	first := scan()
	second := scan()
	if allocs := testing.AllocsPerRun(1, func() { scan() }); second >= first || allocs > float64(3*second) {
		t.Errorf("scans read %d and then %d chunks, with %v allocations", first, second, allocs)
	}
	if tree.store.leaves.Load().size > 32<<10 {
		t.Errorf("scans left %d bytes of leaves in the cache", tree.store.leaves.Load().size)
	}
}

func TestOneSmallCacheServesManyGoroutines(t *testing.T) {
	m := goldenTable(10_000, 40, 60)
	tree, _ := watch(apply(t, emptyTree(), m))
	const budget = 20 << 10
	tree.store.inner.Load().budget = budget
	tree.store.leaves.Load().budget = budget
	e := tree.Edit()
	check(t, e.Delete([]byte("absent")))
	var users sync.WaitGroup
	for part := range slices.Chunk(m.keys(), 1250) {
		users.Go(func() {
			mine := e.Clone()
			c := e.Cursor()
			for _, key := range part {
				value, _, err := e.Get([]byte(key))
				if err != nil || !sameBytes(value, m[key]) || !c.Seek([]byte(key)) || mine.Put(c.Key(), c.Value()) != nil {
					t.Errorf("key %s: %v", key, err)
				}
			}
			if same, err := mine.Flush(t.Context()); err != nil || same.Root() != tree.Root() {
				t.Errorf("writing the same values changed the root (%v)", err)
			}
		})
	}
	users.Wait()
	if tree.store.inner.Load().size > budget || tree.store.leaves.Load().size > budget {
		t.Errorf("the caches hold %d and %d bytes", tree.store.inner.Load().size, tree.store.leaves.Load().size)
	}
}
