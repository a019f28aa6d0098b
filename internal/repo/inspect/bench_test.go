package inspect_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tabletrail/internal/base/must"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/query"
	"tabletrail/internal/repo"
	"tabletrail/internal/repo/inspect"
)

var (
	commits = flag.Int("commits", 100_000, "the length of the benchmark's history")
	keep    = flag.String("keep", "", "make the benchmark's database in this `folder`, or use the one that is there")
)

// longHistory makes a table of 100,000 rows, and commits that each change up to 40 neighbouring rows and never row 1.
// They come in rounds of ten laptops with five commits each, which one merge joins, as in a storm.
func longHistory(b *testing.B, dir string) {
	const (
		rows    = 100_000
		laptops = 10
		each    = 5
		edits   = 40
	)
	ctx := b.Context()
	random := rand.New(rand.NewPCG(1, 1))
	who := repo.Authorship{Author: "Ann <ann@example.org>", Time: time.Unix(1e9, 0)}
	r := must.Get(repo.Init(ctx, dir, who, repo.Options{}))
	defer r.Close()
	session := query.NewSession(r, query.Options{})
	defer session.Close()
	must.Get(session.Exec(ctx, `CREATE TABLE t (k INTEGER PRIMARY KEY, n INTEGER, note TEXT);
		INSERT INTO t WITH RECURSIVE c(k) AS (SELECT 1 UNION ALL SELECT k + 1 FROM c WHERE k < ?) SELECT k, 0, 'as first counted' FROM c`, rows))
	must.Do(r.Edit(ctx, func(w *repo.Work) error { return w.Commit(ctx, who, "Load") }))
	write := func(e *table.Editor, parents ...*history.Commit) *history.Commit {
		return must.Get(r.Graph.Write(ctx, history.Draft{Parents: parents, Data: must.Get(e.Snapshot(ctx)), Author: who.Author, Time: who.Time, Message: "A day's counts"}))
	}
	round := func(w *repo.Work, n int64) error {
		merged := w.Data.Edit()
		parents := []*history.Commit{w.Head}
		for laptop := range int64(laptops) {
			own := w.Data.Edit()
			tip := w.Head
			for range each {
				start := 2 + laptop*rows/laptops + random.Int64N(rows/laptops-edits)
				for k := range 1 + random.Int64N(edits) {
					key := value.AppendKey(nil, value.Int(start+k))
					cells := value.AppendCells(nil, []value.Value{value.Int(n), value.Text(fmt.Sprint("count ", random.Int32()))})
					must.Do(must.Get(own.Table("t")).Set(key, cells))
					must.Do(must.Get(merged.Table("t")).Set(key, cells))
				}
				tip = write(own, tip)
			}
			parents = append(parents, tip)
		}
		return w.MoveTo(ctx, write(merged, parents...))
	}
	for n := 0; n < *commits; n += laptops*each + 1 {
		must.Do(r.Edit(ctx, func(w *repo.Work) error { return round(w, int64(n)) }))
	}
	must.Get(r.Collect(ctx))
}

// Each run opens the database anew, as a command does. Cleanup has dropped every old snapshot.
func BenchmarkOneRow(b *testing.B) {
	dir := *keep
	if dir == "" {
		dir = b.TempDir()
	}
	if r, err := repo.Open(dir, repo.Options{}); err != nil {
		longHistory(b, dir)
	} else {
		must.Do(r.Close())
	}
	run := func(name string, ask func(w *repo.Work) int) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				r := must.Get(repo.Open(dir, repo.Options{}))
				if ask(must.Get(r.View())) == 0 {
					b.Fatal("nothing was found")
				}
				must.Do(r.Close())
			}
		})
	}
	run("blame", func(w *repo.Work) int { return len(must.Get(inspect.Blame(b.Context(), w, "", "t", []string{"1"}))) })
	run("log", func(w *repo.Work) int {
		return len(must.Get(inspect.Past(b.Context(), w, w.Head, "t", []string{"50500"})))
	})
	run("trail_history", func(w *repo.Work) (n int) {
		session := query.NewSession(w.Repo, query.Options{})
		defer session.Close()
		for rows := must.Get(session.Query(b.Context(), "SELECT * FROM trail_history_t WHERE k = 50500")); rows.Next(); {
			n++
		}
		return n
	})
}
