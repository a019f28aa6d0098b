package history_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tabletrail/internal/base/must"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/history/historytest"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/storage/chunk"
)

// A flakyStore counts its reads, and fails each one from a certain number on.
type flakyStore struct {
	chunk.Store
	reads, failFrom atomic.Int64
}

func (s *flakyStore) Get(h chunk.Hash) ([]byte, error) {
	if n := s.reads.Add(1); s.failFrom.Load() > 0 && n >= s.failFrom.Load() {
		return nil, chunk.ErrCorrupt
	}
	return s.Store.Get(h)
}

// reopened returns a graph of the same commits and index, with nothing cached, that reads the index through a store.
func reopened(t *testing.T, g *history.Graph, index chunk.Store) *history.Graph {
	fresh := history.New(table.NewEnv(g.Env.Trees.Chunks(), t.TempDir, nil))
	fresh.KeepIndexIn(index)
	fresh.AdoptIndex(g.IndexRoot())
	return fresh
}

func hashesOf(commits []*history.Commit) (hashes []string) {
	for _, c := range commits {
		hashes = append(hashes, c.Hash.Short())
	}
	return hashes
}

// answers puts questions about two sets of heads to a graph.
func answers(g *history.Graph, ours, theirs []*history.Commit, key []byte, since time.Time) string {
	editsRow := func(c *history.Commit) bool {
		_, found, _ := g.Env.Trees.Open(c.ChangeAt(0).Root).Get(key)
		return found
	}
	set := g.Ancestry(ours...)
	only := func(filter history.Filter, needed func(*history.Commit) bool) []string {
		passed := hashesOf(must.Get(g.Ancestry(ours...).MissingOf(filter, theirs...)))
		for _, c := range must.Get(set.Missing(theirs...)) {
			if needed(c) && !slices.Contains(passed, c.Hash.Short()) {
				panic("a filter has left out " + c.Hash.Short())
			}
		}
		return passed
	}
	var first chunk.Hash
	if c := must.Get(g.First(history.EditingRows(key), theirs[0], editsRow)); c != nil {
		first = c.Hash
	}
	return fmt.Sprintln(
		first,
		only(history.EditingRows(key), editsRow),
		only(history.MadeBetween(since, time.Time{}), func(c *history.Commit) bool { return !c.Time.Before(since) }),
		only(history.HashedBetween(chunk.Hash{}, chunk.Hash{0x40}), func(c *history.Commit) bool { return c.Hash[0] < 0x40 }),
		must.Get(set.Contains(theirs[0])),
		hashesOf(must.Get(set.Bases(theirs...))),
		hashesOf(must.Get(set.Missing(theirs...))),
	)
}

func TestNoAnswerDependsOnTheIndex(t *testing.T) {
	long.Only(t)
	for seed := range uint64(60) {
		r := rand.New(rand.NewPCG(seed, 4))
		chunks := &chunk.Memory{}
		plain := history.New(table.NewEnv(chunks, t.TempDir, nil))
		all := historytest.Random(t, r, plain)
		indexed := history.New(table.NewEnv(chunks, t.TempDir, nil))
		some := func() (heads []*history.Commit) {
			for range 1 + r.IntN(2) {
				heads = append(heads, all[r.IntN(len(all))].Commit)
			}
			return heads
		}
		for round := range 8 { // the head mostly moves on, and may go back or sideways
			must.Do(indexed.Index(t.Context(), all[min(len(all)-1, 4*round+r.IntN(12))].Commit))
			for range 20 {
				ours, theirs := some(), some()
				key := value.AppendKey(nil, value.Int(r.Int64N(12)))
				since := time.Unix(r.Int64N(40), 0)
				want := answers(plain, ours, theirs, key, since)
				if got := answers(indexed, ours, theirs, key, since); got != want {
					t.Fatalf("seed %d: with the index\n%swithout it\n%s", seed, got, want)
				}
				flaky := &flakyStore{Store: chunks}
				flaky.failFrom.Store(1 + r.Int64N(4))
				if got := answers(reopened(t, indexed, flaky), ours, theirs, key, since); got != want {
					t.Fatalf("seed %d: with a damaged index\n%swithout one\n%s", seed, got, want)
				}
			}
		}
	}
}

// longHistory writes a shared line of merges, each of a commit that forked 20 merges earlier and edits a row of its own.
func longHistory(t *testing.T, g *history.Graph, syncs int) (line, tips []*history.Commit) {
	layout := must.Get(table.Compile(table.Schema{Name: "t", Key: []string{"k"}, Columns: []table.Column{{Name: "k", Type: value.Type{Kind: value.KindInteger}}}}))
	empty := must.Get(g.Env.Empty().With(table.Table{Layout: layout, Rows: g.Env.Trees.Open(chunk.Hash{})}))
	withRow := func(n int, parents ...*history.Commit) *history.Commit {
		e := must.Get(g.Snapshot(t.Context(), parents[0])).Edit()
		must.Do(must.Get(e.Table("t")).Set(value.AppendKey(nil, value.Int(int64(n))), []byte{}))
		d := history.Draft{Parents: parents, Data: must.Get(e.Snapshot(t.Context())), Time: time.Unix(int64(n)*3600, 0)}
		if len(parents) > 1 {
			d.Fields = history.Fields{history.LandedField(false)}
		}
		return must.Get(g.Write(t.Context(), d))
	}
	line = append(line, must.Get(g.Write(t.Context(), history.Draft{Data: empty})))
	for n := range syncs {
		tips = append(tips, withRow(n, line[max(0, n-20)]))
		line = append(line, withRow(n, line[n], tips[n]))
		must.Do(g.Index(t.Context(), line[n+1]))
	}
	return line, tips
}

func TestQuestionsAboutOldCommitsReadFewChunks(t *testing.T) {
	const syncs = 2100
	counted := &flakyStore{Store: &chunk.Memory{}}
	written := history.New(table.NewEnv(counted, t.TempDir, nil))
	line, tips := longHistory(t, written, syncs)
	head, old := line[syncs], tips[100]
	has := func(commits []*history.Commit, err error) bool {
		return slices.Contains(hashesOf(must.Get(commits, err)), old.Hash.Short())
	}
	for name, isRight := range map[string]func(g *history.Graph) bool{
		"an ancestor": func(g *history.Graph) bool { return must.Get(g.IsAncestor(old, head)) },
		"the base":    func(g *history.Graph) bool { return has(g.Ancestry(old).Bases(head)) },
		"a row": func(g *history.Graph) bool {
			return has(g.Ancestry().MissingOf(history.EditingRows(value.AppendKey(nil, value.Int(100))), head))
		},
		"a time": func(g *history.Graph) bool {
			return has(g.Ancestry(line[50]).MissingOf(history.MadeBetween(old.Time, old.Time), head))
		},
	} {
		counted.reads.Store(0)
		if !isRight(reopened(t, written, counted)) || counted.reads.Load() > syncs/8 {
			t.Errorf("%s: a wrong answer, or one that took %d reads", name, counted.reads.Load())
		}
	}
}
