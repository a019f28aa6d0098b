package history_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/history/historytest"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// cloned returns an indexed graph that has a head's history, and only the head's tables.
func cloned(t *testing.T, g *history.Graph, head *history.Commit) (*history.Graph, *flakyStore) {
	copied := &chunk.Memory{}
	historytest.CopyReachable(g.Env.Trees.Chunks(), copied, head.Hash)
	historytest.CopyReachable(g.Env.Trees.Chunks(), copied, head.Snapshot)
	indexing := history.New(table.NewEnv(copied, t.TempDir, nil))
	must.Do(indexing.Index(t.Context(), head))
	counted := &flakyStore{Store: copied}
	fresh := history.New(table.NewEnv(counted, t.TempDir, nil))
	fresh.AdoptIndex(indexing.IndexRoot())
	fresh.Anchor(head.Hash)
	return fresh, counted
}

// checkVersion compares each row of a commit, and then each table and its size, with those that it was written with.
func checkVersion(t *testing.T, seed uint64, written, fresh *history.Graph, c *history.Commit) {
	want := must.Get(written.Snapshot(t.Context(), c))
	for position, whole := range want.Tables() {
		for k := range int64(12) {
			key := value.AppendKey(nil, value.Int(k))
			rows := must.Get(must.Get(reopened(t, fresh, fresh.Env.Trees.Chunks()).Version(c)).Rows(t.Context(), position, key))
			got, _, _ := rows.Get(key)
			if cells, _, _ := whole.Rows.Get(key); !tree.SameValue(got, cells) {
				t.Fatalf("seed %d, height %d: row %d of %s is %x, want %x", seed, c.Height, k, whole.Name, got, cells)
			}
		}
	}
	counts := must.Get(must.Get(fresh.Version(c)).Counts(t.Context()))
	for position, whole := range want.Tables() {
		if rows := must.Get(whole.Rows.Count()); counts[position] != rows {
			t.Fatalf("seed %d, height %d: %s has %d rows, want %d", seed, c.Height, whole.Name, counts[position], rows)
		}
	}
	for position, whole := range want.Tables() {
		if must.Get(must.Get(fresh.Version(c)).Table(t.Context(), position)).Root() != whole.Rows.Root() {
			t.Fatalf("seed %d, height %d: %s differs", seed, c.Height, whole.Name)
		}
	}
}

func TestPartsOfAVersionAreRightAcrossChangesOfSchema(t *testing.T) {
	for seed := range uint64(long.Size(2, 12)) {
		r := rand.New(rand.NewPCG(seed, 6))
		g := history.New(table.NewEnv(&chunk.Memory{}, t.TempDir, nil))
		line := reshapingLine(t, r, g)
		for range 6 {
			fresh, _ := cloned(t, g, line[len(line)-1])
			checkVersion(t, seed, g, fresh, line[r.IntN(len(line))])
		}
	}
}

func TestPartsOfAVersionAreRightAcrossMerges(t *testing.T) {
	for seed := range uint64(long.Size(2, 12)) {
		g := history.New(table.NewEnv(&chunk.Memory{}, t.TempDir, nil))
		all := historytest.Random(t, rand.New(rand.NewPCG(seed, 6)), g)
		head := all[len(all)-1].Commit
		fresh, _ := cloned(t, g, head)
		for _, c := range must.Get(g.Ancestry().Missing(head)) {
			checkVersion(t, seed, g, fresh, c)
		}
	}
}

func TestOneOldRowAndTheFirstEditTakeFewReads(t *testing.T) {
	g := history.New(table.NewEnv(&chunk.Memory{}, t.TempDir, nil))
	line, _ := longHistory(t, g, 600)
	head := line[len(line)-1]
	fresh, store := cloned(t, g, head)
	key := value.AppendKey(nil, value.Int(100))
	cursor := must.Get(must.Get(fresh.Version(line[300])).Rows(t.Context(), 0, key)).Cursor()
	if !cursor.Next() || !bytes.Equal(cursor.Key(), key) || store.reads.Load() > 60 {
		t.Errorf("found %x in %d reads", cursor.Key(), store.reads.Load())
	}

	fresh, store = cloned(t, g, head)
	edits := func(c *history.Commit) bool { return len(c.Parents) == 1 }
	filter := history.Editing(history.RefTo(must.Get(g.Catalog(head)).Tables[0]))
	if first := must.Get(fresh.First(filter, head, edits)); first.Height != 2 || store.reads.Load() > 60 {
		t.Errorf("found height %d in %d reads", first.Height, store.reads.Load())
	}
}

func TestOneTableFarFromAnySnapshotIsBuiltAlone(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 9))
	g := history.New(table.NewEnv(&chunk.Memory{}, t.TempDir, nil))
	data := reshaped(t, r, reshaped(t, r, g.Env.Empty(), "rules", 0), "work", 0)
	var line []*history.Commit
	for n := range 5200 {
		if n%50 == 0 {
			data = withRandomRow(t, r, withRandomRow(t, r, data, "rules"), "work")
		}
		line = append(line, must.Get(g.Write(t.Context(), history.Draft{Parents: line[max(0, n-1):], Data: data})))
	}
	fresh, _ := cloned(t, g, line[len(line)-1])
	old := line[5120]
	want := must.Get(must.Get(g.Snapshot(t.Context(), old)).Table("rules"))
	got := must.Get(history.OneTable{Graph: fresh, Layout: want.Layout, Known: map[chunk.Hash]tree.Tree{}}.At(t.Context(), old))
	if got.Root() != want.Rows.Root() || fresh.Built(line[120]) {
		t.Errorf("the rows are %s, want %s; all tables were built: %v", got.Root().Short(), want.Rows.Root().Short(), fresh.Built(line[120]))
	}
}
