package history_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

func TestAWindowFindsWhatAWalkDoes(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		g := history.New(table.NewEnv(new(chunk.Memory), t.TempDir, nil))
		var all []*history.Commit
		some := func(among int) (commits []*history.Commit) {
			for range min(len(all), 1+random.IntN(2)) {
				if c := all[max(0, len(all)-1-random.IntN(among))]; !slices.Contains(commits, c) {
					commits = append(commits, c)
				}
			}
			return commits
		}
		for range 60 {
			all = append(all, must.Get(g.Write(t.Context(), history.Draft{Parents: some(8), Data: g.Env.Empty()})))
		}
		must.Do(g.Index(t.Context(), all[random.IntN(len(all))]))
		isLow := func(c *history.Commit) bool { return c.Hash[0] < 0x80 }
		window := g.Window(history.HashedBetween(chunk.Hash{}, chunk.Hash{0x80}), isLow)
		for round := range 40 {
			heads := some(10 + round)
			bases := must.Get(g.Ancestry(heads...).Bases(some(10 + round)...))
			want := must.Get(g.Ancestry(bases...).Missing(heads...))
			want = slices.DeleteFunc(want, func(c *history.Commit) bool { return !isLow(c) })
			got, err := window.Between(bases, g.Ancestry(heads...))
			if err != nil || !slices.Equal(got, want) {
				t.Fatalf("seed %d, round %d: %d commits, want %d: %v", seed, round, len(got), len(want), err)
			}
		}
	}
}
