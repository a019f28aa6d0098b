package history_test

import (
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

func TestRowsAreLookedUpAsTheyWereWritten(t *testing.T) {
	unbuilt := 0
	for seed := range uint64(long.Size(15, 300)) {
		r := rand.New(rand.NewPCG(seed, 8))
		g := history.New(table.NewEnv(&chunk.Memory{}, t.TempDir, nil))
		all := historytest.Random(t, r, g)
		head := all[len(all)-1]
		fresh, _ := cloned(t, g, head.Commit)
		for _, v := range all {
			for k := int64(0); k < 12 && head.Ancestors[v.Commit.Hash]; k++ {
				key := value.AppendKey(nil, value.Int(k))
				fresh.Anchor(head.Commit.Hash)
				got := must.Get(fresh.Lookup(must.Get(fresh.Load(v.Commit.Hash))).Cells(t.Context(), "t", key))
				if want, _, _ := v.Data.At(0).Rows.Get(key); !tree.SameValue(got, want) {
					t.Fatalf("seed %d, height %d: row %d is %x, want %x", seed, v.Commit.Height, k, got, want)
				}
				if !fresh.Built(v.Commit) {
					unbuilt++
				}
			}
		}
	}
	if unbuilt < 1000 {
		t.Errorf("only %d rows were found without building their tables", unbuilt)
	}
}
