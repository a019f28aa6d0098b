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
