package history_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/history/historytest"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

func TestATableIsBuiltOnceWhileOthersAreAdded(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 7))
	written := &chunk.Memory{}
	g := history.New(table.NewEnv(written, t.TempDir, nil))
	data := reshaped(t, r, g.Env.Empty(), "edited", 0)
	var line []*history.Commit
	var versions []chunk.Hash
	for n := range 10 {
		data = withRandomRow(t, r, reshaped(t, r, data, fmt.Sprint("other", n), n), "edited")
		line = append(line, must.Get(g.Write(t.Context(), history.Draft{Parents: line[max(0, n-1):], Data: data})))
		versions = append(versions, must.Get(data.Table("edited")).Rows.Root())
	}
	head := line[len(line)-1]
	copied := &chunk.Memory{}
	historytest.CopyReachable(written, copied, head.Hash)
	must.Get(history.New(table.NewEnv(copied, t.TempDir, nil)).Snapshot(t.Context(), head))
	for n, root := range versions {
		if isLast := root == versions[len(versions)-1]; copied.Has(root) != isLast {
			t.Errorf("the table of commit %d was built: %v", n, !isLast)
		}
	}
}

func TestTablesAreBuiltForwardsAcrossChangesOfSchema(t *testing.T) {
	for seed := range uint64(12) {
		r := rand.New(rand.NewPCG(seed, 8))
		written := &chunk.Memory{}
		g := history.New(table.NewEnv(written, t.TempDir, nil))
		line := reshapingLine(t, r, g)
		head, fork := line[len(line)-1], line[len(line)-30]
		data := must.Get(g.Snapshot(t.Context(), fork))
		for _, l := range data.Catalog.Tables {
			data = withRandomRow(t, r, data, l.Name)
		}
		side := must.Get(g.Write(t.Context(), history.Draft{Parents: []*history.Commit{fork}, Data: data}))
		for _, start := range []*history.Commit{line[0], side} {
			copied := &chunk.Memory{}
			for _, root := range []chunk.Hash{head.Hash, start.Hash, start.Snapshot} {
				historytest.CopyReachable(written, copied, root)
			}
			fresh := history.New(table.NewEnv(copied, t.TempDir, nil))
			fresh.Anchor(start.Hash)
			if got, err := fresh.Snapshot(t.Context(), head); err != nil || got.Hash() != head.Snapshot {
				t.Fatalf("seed %d, from height %d: the tables differ: %v", seed, start.Height, err)
			}
		}
	}
}
