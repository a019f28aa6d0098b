package lineage

import (
	"math/rand/v2"
	"testing"
	"time"

	"tabletrail/internal/base/must"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
)

// tangled writes a history of one row that is seldom edited. A merge may give it any of its three values.
func tangled(t *testing.T, r *rand.Rand, g *history.Graph) (commits []*history.Commit) {
	number := value.Type{Kind: value.KindInteger}
	layout := must.Get(table.Compile(table.Schema{Name: "t", Key: []string{"k"}, Columns: []table.Column{{Name: "k", Type: number}, {Name: "a", Type: number}}}))
	var states []table.Snapshot
	for n := range int64(3) {
		e := must.Get(g.Env.Empty().With(table.Table{Layout: layout, Rows: g.Env.Trees.Open(chunk.Hash{})})).Edit()
		must.Do(must.Get(e.Table("t")).Set(value.AppendKey(nil, value.Int(1)), value.AppendCell(nil, value.Int(n))))
		states = append(states, must.Get(e.Snapshot(t.Context())))
	}
	for n := range 48 {
		d := history.Draft{Data: states[r.IntN(3)], Time: time.Unix(int64(n), 0), Derived: true}
		for _, back := range r.Perm(min(n, 8))[:min(n, 1+r.IntN(2))] {
			d.Parents = append(d.Parents, commits[n-1-back])
		}
		if n > 0 && r.IntN(4) > 0 {
			d.Data = must.Get(g.Env.Load(d.Parents[0].Snapshot))
		}
		commits = append(commits, must.Get(g.Write(t.Context(), d)))
	}
	return commits
}

func TestBlameIsTheSameWithAnIndex(t *testing.T) {
	// In the history of seed 1561, a merge with no edit of its own has a value that neither parent has.
	for seed := uint64(1500); seed < 1600; seed++ {
		chunks := &chunk.Memory{}
		plain := history.New(table.NewEnv(chunks, t.TempDir, nil))
		indexed := history.New(plain.Env)
		commits := tangled(t, rand.New(rand.NewPCG(seed, 5)), plain)
		must.Do(indexed.Index(t.Context(), commits[len(commits)-1]))
		for _, head := range commits[16:] {
			writer := func(g *history.Graph) int64 {
				return must.Get(must.Get(Of(g, head, "t")).Blame(t.Context(), []value.Value{value.Int(1)}))[1].Time.Unix()
			}
			if got, want := writer(indexed), writer(plain); got != want {
				t.Errorf("seed %d: at commit %d the index blames %d, and a walk %d", seed, head.Time.Unix(), got, want)
				break
			}
		}
	}
}
