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

func TestAFinderFindsWhatAWalkDoes(t *testing.T) {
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
			all = append(all, must.Get(g.Write(t.Context(), history.Draft{Parents: some(8), Data: g.Env.Empty(), Fields: history.Fields{{Tag: history.Tag(100 + random.IntN(2))}}})))
		}
		must.Do(g.Index(t.Context(), all[random.IntN(len(all))]))
		var finder history.Finder
		for round := range 160 {
			filter := []history.Filter{nil, history.Tagged(100), history.HashedBetween(chunk.Hash{}, chunk.Hash{byte(random.Uint32())})}[round%3]
			heads := append(all[40:41:41], some(10+round/4)...)
			bases := g.Ancestry(must.Get(g.Ancestry(heads...).Bases(some(10 + round/4)...))...)
			want := must.Get(bases.MissingOf(filter, heads...))
			got, err := finder.Between(filter, bases, g.Ancestry(heads...))
			if err != nil || history.KeyOf(got) != history.KeyOf(want) {
				t.Fatalf("seed %d, round %d: %d commits, want %d: %v", seed, round, len(got), len(want), err)
			}
		}
	}
}
