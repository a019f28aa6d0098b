package table

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// scatter adds, changes and deletes rows of counts. A few have entries that are too long for a key.
func scatter(t *testing.T, r *rand.Rand, s Snapshot, changes int) Snapshot {
	editor := s.Edit()
	rows := sure(editor.Table("counts"))
	for range changes {
		stage := string(rune('a' + r.IntN(20)))
		if r.IntN(100) == 0 {
			stage = strings.Repeat("x", EntryHead) + stage
		}
		c := put(rows, value.Text(stage), value.Int(r.Int64N(60)), value.Text(string(rune('A'+r.IntN(50)))), value.Value{})
		if r.IntN(4) == 0 {
			sure(0, rows.Set(c.Key, nil))
		}
	}
	return sure(editor.Snapshot(t.Context()))
}

// wantCurrent checks that the indexes are those of s, without letting them catch up, and returns their stamps.
func wantCurrent(t *testing.T, s Snapshot) []Stamp {
	t.Helper()
	counts := s.At(0)
	fresh := NewEnv(s.Env.Trees.Chunks(), t.TempDir, nil)
	for _, p := range counts.Paths[1:] {
		b := s.Env.Indexes.entry(p.id)
		want := sure(fresh.Indexes.Entries(t.Context(), p, counts.Rows)).Base.Root()
		if b.stamp.Rows != counts.Rows.Root() || sure(b.entries().Fold(t.Context())).Root() != want {
			t.Fatalf("%s is not the index of the rows", p.Name)
		}
	}
	return s.Env.Indexes.Stamps(s.Catalog)
}

func TestIndexesFollowChangesInTheirDeltas(t *testing.T) {
	r := rand.New(rand.NewPCG(5, 6))
	s := scatter(t, r, snapshotOf(t, countsSchema), 4000)
	x := s.Env.Indexes
	sure(0, x.Refresh(t.Context(), s))
	for round := range 20 {
		before := x.Stamps(s.Catalog)
		from := scatter(t, r, s, round%3) // an index may be a little behind
		s = scatter(t, r, from, 60)
		if round%2 == 0 {
			sure(0, x.Follow(t.Context(), from, s, sure(Diff(t.Context(), from, s))))
		} else {
			sure(0, x.Refresh(t.Context(), s))
		}
		for i, stamp := range wantCurrent(t, s) {
			if stamp.Index != before[i].Index || stamp.Added.IsZero() {
				t.Fatalf("round %d: a small change did not go to the delta", round)
			}
		}
		sure(0, x.Shrink(t.Context(), s))
		for _, stamp := range wantCurrent(t, s) {
			size := func(root chunk.Hash) int64 { return sure(s.Env.Trees.Open(root).Count()) }
			if delta := size(stamp.Added) + size(stamp.Removed); delta > size(stamp.Index)/8 {
				t.Fatalf("round %d: the delta has grown to %d entries", round, delta)
			}
		}
	}
	s = scatter(t, r, s, 4000)
	sure(0, x.Refresh(t.Context(), s))
	for _, stamp := range wantCurrent(t, s) {
		if !stamp.Added.IsZero() || !stamp.Removed.IsZero() {
			t.Error("a change of most rows left a delta")
		}
	}
}

func TestIndexesFollowABuildThatTheyOverhear(t *testing.T) {
	r := rand.New(rand.NewPCG(9, 10))
	s := scatter(t, r, snapshotOf(t, countsSchema), 2000)
	sure(0, s.Env.Indexes.Refresh(t.Context(), s))
	for behind := range 3 {
		from := scatter(t, r, s, behind)
		other := scatter(t, r, from, 60)
		s = scatter(t, r, from, 60)
		ctx, listener := from.Listen(t.Context())
		for _, start := range []Table{other.At(0), from.At(0)} { // the first is none of its business
			sure(start.Patch(ctx, tree.Diff(start.Rows, s.At(0).Rows)))
		}
		sure(0, listener.Follow(t.Context()))
		listener.Close()
		wantCurrent(t, s)
	}
}

func TestAStoredStampKeepsEveryRun(t *testing.T) {
	var roots []chunk.Hash
	var names []any
	for i := range byte(2 + 2*tree.MostRuns) {
		roots = append(roots, chunk.Sum([]byte{i}))
		names = append(names, roots[i].String())
	}
	ofFormat4 := fmt.Sprintf(`{"ID":"a","Rows":%q,"Index":%q,"Added":%q,"Removed":%q`, names[:4]...)
	newer := fmt.Sprintf(`,"Newer":[{"Added":%q,"Removed":%q},{"Added":%q,"Removed":%q}]`, names[4:]...)
	for runs, stored := range map[int]string{1: ofFormat4 + "}", tree.MostRuns: ofFormat4 + newer + "}"} {
		b := &builtIndex{env: NewEnv(&chunk.Memory{}, t.TempDir, nil)}
		sure(0, json.Unmarshal([]byte(stored), &b.stamp))
		index := b.entries()
		b.set(b.env.Trees.Open(roots[0]), index)
		again := string(sure(json.Marshal(b.stamp)))
		if len(index.Runs) != runs || again != stored || !slices.Equal(b.stamp.Roots(), roots[:2+2*runs]) {
			t.Errorf("%s has %d runs, and comes back as %s", stored, len(index.Runs), again)
		}
	}
}

func TestALaggingIndexSkipsAChangeOfOtherColumns(t *testing.T) {
	r := rand.New(rand.NewPCG(7, 8))
	s := scatter(t, r, snapshotOf(t, countsSchema), 2000)
	sure(0, s.Env.Indexes.Refresh(t.Context(), s))
	s = scatter(t, r, s, 20)
	for _, mass := range []float64{1.5, 2.5} {
		editor := s.Edit()
		rows := sure(editor.Table("counts"))
		row := rows.NewRow()
		for c, err := range tree.Diff(s.Env.Trees.Open(zeroRoot), s.At(0).Rows) {
			sure(0, err)
			sure(0, row.Reset(c.Key, c.New))
			cells := rows.AppendCells(nil, []value.Value{row.Column(0), row.Column(1), row.Column(2), value.Real(mass)})
			sure(0, rows.Amend(c.Key, cells, []int{3}))
		}
		s = sure(editor.Snapshot(t.Context()))
	}
	sure(0, s.Env.Indexes.Refresh(t.Context(), s))
	wantCurrent(t, s)
}

func TestSearchesDoNotStepOverEveryDeletedEntryAgain(t *testing.T) {
	const count = 10_000
	birds := Schema{Name: "birds", Key: []string{"id"}, Columns: []Column{column("id", "INTEGER"), column("ring", "TEXT")},
		Indexes: []Index{{Name: "rings", Columns: []string{"ring"}}}}
	rows := sure(snapshotOf(t, birds).Edit().Table("birds"))
	var keys []string
	for id := range int64(count) {
		keys = append(keys, string(put(rows, value.Int(id), value.Text("none")).Key))
	}
	passed := 0
	for _, key := range keys {
		first := ""
		for found, err := range rows.Find(t.Context(), []int{1}, []value.Value{value.Text("none")}) {
			first = string(sure(found, err))
			break
		}
		if first != key {
			t.Fatalf("found %x, and not %x", first, key)
		}
		cursor := sure(rows.Cursor(t.Context(), rows.Paths[1]))
		cursor.Next()
		passed += cursor.Passed()
		sure(0, rows.Set([]byte(key), nil))
	}
	if passed > 1000*count {
		t.Errorf("%d searches stepped over %d deleted entries", count, passed)
	}
}
