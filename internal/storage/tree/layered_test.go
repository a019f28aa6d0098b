package tree

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"tabletrail/internal/lab/long"
	"tabletrail/internal/storage/chunk"
)

// randomBatch adds, changes, deletes and puts back rows. Some of its edits change nothing.
func randomBatch(r *rand.Rand, s shape, first, now model) model {
	batch := model{}
	firstKeys, keys := first.keys(), now.keys()
	for range r.IntN(s.rows/8 + 4) {
		key := s.key(r)
		switch r.IntN(4) {
		case 0:
			key = firstKeys[r.IntN(len(firstKeys))]
		case 1:
			if len(keys) > 0 {
				key = keys[r.IntN(len(keys))]
			}
		}
		batch[key] = [][]byte{nil, s.value(r), first[key]}[r.IntN(3)]
	}
	return batch
}

func wantContents(t *testing.T, r *rand.Rand, cursor *Cursor, m model) {
	t.Helper()
	keys := m.keys()
	at := -1
	on := func(valid bool) bool {
		t.Helper()
		check(t, cursor.Err())
		if valid != (at >= 0 && at < len(keys)) || valid && (string(cursor.Key()) != keys[at] || !bytes.Equal(cursor.Value(), m[keys[at]])) {
			t.Fatalf("the cursor is not at entry %d of %d", at, len(keys))
		}
		return valid
	}
	for at = 0; on(cursor.Next()); {
		at++
	}
	for range min(len(keys), 40) {
		at = r.IntN(len(keys))
		valid := cursor.Seek([]byte(keys[at]))
		if r.IntN(2) == 0 {
			valid = cursor.SeekBefore([]byte(keys[at]))
			at--
		}
		for n := 0; on(valid) && n < 30; n++ {
			if r.IntN(3) == 0 {
				valid = cursor.Next()
				at++
			} else {
				valid = cursor.Prev()
				at--
			}
		}
	}
}

// wantFinds looks for some keys in any order, and for their neighbours.
func wantFinds(t *testing.T, r *rand.Rand, cursor *Cursor, keys []string, m model) {
	t.Helper()
	for _, i := range r.Perm(len(keys)) {
		for _, key := range []string{keys[i][:len(keys[i])/2], keys[i], keys[i] + "\x00"} {
			want, has := m[key]
			if found := cursor.Find([]byte(key)); found != has || found && !bytes.Equal(cursor.Value(), want) {
				t.Fatalf("finding %.20q gave %t (%v)", key, found, cursor.Err())
			}
		}
	}
}

func wantRanks(t *testing.T, r *rand.Rand, l Layered, m model) {
	t.Helper()
	keys := m.keys()
	if count, err := l.Count(); err != nil || count != int64(len(keys)) {
		t.Fatalf("%d entries, not %d (%v)", count, len(keys), err)
	}
	for n := range min(len(keys), 100) {
		i := []int{r.IntN(len(keys)), n / 3, len(keys) - 1 - n/3}[n%3]
		key, err := l.KeyAt(int64(i))
		check(t, err)
		rank, err := l.Rank([]byte(keys[i]))
		check(t, err)
		value, _, err := l.Get([]byte(keys[i]))
		if err != nil || string(key) != keys[i] || rank != int64(i) || !SameValue(value, m[keys[i]]) {
			t.Fatalf("entry %d is %.20q, and %.20q has rank %d (%v)", i, key, keys[i], rank, err)
		}
	}
	if _, err := l.KeyAt(int64(len(keys))); err == nil {
		t.Fatal("a key was found past the end")
	}
}

func TestALayeredMapAgreesWithAModel(t *testing.T) {
	for n, s := range shapes {
		t.Run(s.name, func(t *testing.T) {
			long.Sample(t)
			r := rand.New(rand.NewPCG(uint64(n), 1))
			first := model{}
			for range s.rows {
				first[s.key(r)] = s.value(r)
			}
			base := apply(t, emptyTree(), first)
			l, m := base.Layered(), first
			for round := range 12 {
				batch := randomBatch(r, s, first, m)
				m = m.with(batch)
				if round%4 > 0 && len(l.Runs) < MostRuns {
					l = l.withNewRun()
				}
				l = editLayered(t, r, l, batch, m)
				if round%4 == 3 {
					l = shrinkByHalf(t, l)
				}
				wantContents(t, r, l.Cursor(), m)
				wantRanks(t, r, l, m)
				folded, err := l.Fold(t.Context())
				if err != nil || folded.Root() != apply(t, emptyTree(), m).Root() {
					t.Fatalf("round %d: folding gives another tree (%v)", round, err)
				}
			}
		})
	}
}

// editLayered makes a batch of edits through an Editor, which must read as want before they are written.
func editLayered(t *testing.T, r *rand.Rand, l Layered, batch, want model) Layered {
	t.Helper()
	editor := l.Edit()
	for e, err := range batch.edits {
		check(t, err)
		check(t, editor.set(e.Key, e.Value, e.Delete))
	}
	wantContents(t, r, editor.Cursor(), want)
	wantFinds(t, r, editor.Cursor(), batch.keys(), want)
	if count, err := editor.Count(); err != nil || count != int64(len(want)) {
		t.Fatalf("the editor has %d entries, not %d (%v)", count, len(want), err)
	}
	next, err := editor.Write(t.Context())
	if err != nil || next.Base != l.Base {
		t.Fatalf("writing changed the base (%v)", err)
	}
	for key := range batch {
		if value, _, err := next.Edit().Finder().Get([]byte(key)); err != nil || !SameValue(value, want[key]) {
			t.Fatalf("%.20q has another value (%v)", key, err)
		}
	}
	return next
}

func shrinkByHalf(t *testing.T, l Layered) Layered {
	t.Helper()
	size, err := sizeOf(l.Runs...)
	check(t, err)
	l, err = l.Shrink(t.Context(), size/2)
	check(t, err)
	if left, err := sizeOf(l.Runs...); err != nil || left > size/2 {
		t.Fatalf("%d of %d entries are left in the delta (%v)", left, size, err)
	}
	return l
}

func TestShrinkingRewritesOnlyAShareOfTheBase(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	rows := func(n int) model {
		m := model{}
		for range n {
			m[string(randomBytes(r, 16))] = []byte{}
		}
		return m
	}
	chunks := func(tree Tree, olds ...Tree) (n int) {
		for _, err := range NewChunks(tree, olds...) {
			check(t, err)
			n++
		}
		return n
	}
	l := apply(t, emptyTree(), rows(60_000)).Layered()
	for round := range 16 {
		grown, err := l.Apply(t.Context(), rows(1500).edits)
		check(t, err)
		l, err = grown.Shrink(t.Context(), 7500)
		check(t, err)
		if written, all := chunks(l.Base, grown.Base), chunks(l.Base); written > all/4 {
			t.Errorf("round %d rewrote %d of %d chunks", round, written, all)
		}
	}
}

func TestSmallBatchesDoNotRewriteALargeRun(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	const large, small = 80_000, 200
	const batches = 120
	l := emptyTree().Layered()
	written, mostRuns := 0, 0
	for _, size := range append([]int{large}, slices.Repeat([]int{small}, batches)...) {
		batch := model{}
		for range size {
			batch[string(randomBytes(r, 16))] = []byte{}
		}
		var olds []Tree
		for _, run := range l.Runs {
			olds = append(olds, run.Added)
		}
		ready, err := l.ReadyFor(int64(size))
		check(t, err)
		grown, err := ready.Apply(t.Context(), batch.edits)
		check(t, err)
		l, err = grown.Shrink(t.Context(), 2*large)
		check(t, err)
		mostRuns = max(mostRuns, len(l.Runs))
		for _, run := range l.Runs {
			for _, err := range NewChunks(run.Added, olds...) {
				check(t, err)
				written++
			}
		}
	}
	if count, err := l.Count(); err != nil || count != large+small*batches || mostRuns != MostRuns || written > small*batches/5 {
		t.Errorf("%d entries in up to %d runs took %d chunks (%v)", count, mostRuns, written, err)
	}
}

func TestADeltaThatDoesNotFitIsFound(t *testing.T) {
	l := apply(t, emptyTree(), model{"a": {1}}).Layered()
	patch := func(l Layered, changes ...Change) (Layered, error) {
		return l.Patch(t.Context(), func(yield func(Change, error) bool) {
			slices.Values(changes)(func(c Change) bool { return yield(c, nil) })
		})
	}
	for _, wrong := range []Change{{Key: []byte("a"), New: []byte{2}}, {Key: []byte("b"), Old: []byte{2}}} {
		misled, err := patch(l, wrong)
		check(t, err)
		if _, err := misled.Fold(t.Context()); !errors.Is(err, ErrMismatch) {
			t.Errorf("folding after %v: %v", wrong, err)
		}
		if _, err := patch(misled, wrong); !errors.Is(err, ErrMismatch) {
			t.Errorf("%v, twice: %v", wrong, err)
		}
	}
}

func TestPuttingBackDeletedKeysReadsEachLeafAFewTimes(t *testing.T) {
	m, deletions := goldenTable(4000, 7, 60), model{}
	for key := range m {
		deletions[key] = nil
	}
	base, w := watch(apply(t, emptyTree(), m))
	most := int64(10 * len(reachable(t, w, base.Root(), map[chunk.Hash]bool{})))
	emptied, err := base.Layered().Apply(t.Context(), deletions.edits)
	check(t, err)
	for name, use := range map[string]func(*Editor) error{
		"Count": func(e *Editor) error { _, err := e.Count(); return err },
		"Write": func(e *Editor) error { _, err := e.Write(t.Context()); return err },
	} {
		cold := NewStore(w)
		run := Run{Added: cold.Open(chunk.Hash{}), Removed: cold.Open(emptied.Runs[0].Removed.Root())}
		editor := Layered{cold.Open(base.Root()), []Run{run}}.Edit()
		for key, value := range m {
			check(t, editor.Put([]byte(key), value))
		}
		w.gets.Store(0)
		check(t, use(editor))
		if w.gets.Load() > most {
			t.Errorf("%s read %d chunks, and %d are enough", name, w.gets.Load(), most)
		}
	}
}
