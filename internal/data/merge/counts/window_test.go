package counts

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
		book := NewBook(g)
		for round := range 40 {
			heads := some(10 + round)
			bases := must.Get(g.Ancestry(heads...).Bases(some(10 + round)...))
			want := must.Get(g.Ancestry(bases...).Missing(heads...))
			got, _, err := book.between(bases, heads)
			slices.SortFunc(want, history.NewestFirst)
			slices.SortFunc(got, history.NewestFirst)
			if err != nil || !slices.Equal(got, want) {
				t.Fatalf("seed %d, round %d: %d commits, want %d: %v", seed, round, len(got), len(want), err)
			}
		}
	}
}
