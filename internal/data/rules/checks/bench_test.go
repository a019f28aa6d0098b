package checks_test

import (
	"context"
	"fmt"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/split"
	"tabletrail/internal/query/check"
	"tabletrail/internal/repo"
)

const syncsInBatch = 100

// BenchmarkBatch times a lander's judging, merging and committing of 100 syncs of 600 rows, with ten checks on their table and with none.
func BenchmarkBatch(b *testing.B) {
	for _, captures := range []int{10_000, 1_000_000} {
		w, tips := queue(b, captures)
		checked := must.Get(rules.Of(w.Data))
		plain := checked
		plain.Checks = nil
		for _, inForce := range []rules.Rules{plain, checked} {
			b.Run(fmt.Sprintf("captures=%d/checks=%d", captures, len(inForce.Checks)), func(b *testing.B) {
				for b.Loop() {
					landAll(b, w, inForce, tips)
				}
			})
		}
	}
}

func landAll(b *testing.B, w *repo.Work, inForce rules.Rules, tips []*history.Commit) {
	ctx := b.Context()
	s := split.Splitter{Graph: w.Repo.Graph, Rules: inForce}
	m := must.Get(merge.Start(ctx, s.Graph, w.Head))
	for _, tip := range tips {
		held := must.Get(s.MayHold(ctx, func(context.Context) (*merge.Merger, error) { return m, nil }, []*history.Commit{tip}))
		if held || must.Get(m.TryAdd(ctx, tip)) > 0 {
			b.Fatal("a sync waits")
		}
	}
	must.Get(m.Commit(ctx, history.Draft{Author: "Ines"}))
}

// queue returns a survey, and the syncs that follow its head. Each adds 27 visits with 20 captures each, and corrects 33 captures.
func queue(b *testing.B, captures int) (*repo.Work, []*history.Commit) {
	ctx, dir := b.Context(), b.TempDir()
	db := must.Get(tabletrail.Init(ctx, dir))
	db.Author = "Ana <ana@example.org>"
	const add = `INSERT INTO visits SELECT value, 1, '2026-05-01' FROM generate_series(%d, %d);
		INSERT INTO captures (id, visit, kind, wgt) SELECT id * 20 + value, id, iif(value %% 3, 'PP', 'DM'), abs(random()) %% 3000 / 100.0
		FROM visits, generate_series(0, 19) WHERE id >= %[1]d;`
	visits := captures / 20
	must.Get(db.Exec(ctx, rodents+";"+fmt.Sprintf(add, 10, visits)))
	set := map[string]string{"curators": "ines@example.org"}
	for n := range 10 {
		condition := []string{"wgt > %d", "wgt > species.maxwgt + %d", "ticks > %d OR NOT visit.plot.open", "visit.day < '1%d-01-01'"}[n%4]
		set[fmt.Sprint("check/c", n)] = "captures WHERE " + fmt.Sprintf(condition, 900+n)
	}
	must.Do(db.SetRules(ctx, set))
	must.Get(db.Commit(ctx, "Start"))
	for n := 1; n <= syncsInBatch; n++ {
		must.Do(db.Switch(ctx, fmt.Sprint("sync", n), true))
		must.Get(db.Exec(ctx, fmt.Sprintf(add, visits+n*27, visits+n*27+26)+
			fmt.Sprintf("UPDATE captures SET wgt = 2 WHERE id IN (SELECT 200 + %d + value * %d FROM generate_series(0, 32))", n, captures/3400*100)))
		must.Get(db.Commit(ctx, "Work"))
		must.Do(db.Switch(ctx, "main", false))
	}
	must.Do(db.Close())
	r := must.Get(repo.Open(dir, repo.Options{Checks: check.Compile}))
	b.Cleanup(func() { must.Do(r.Close()) })
	w := must.Get(r.View())
	var tips []*history.Commit
	for n := 1; n <= syncsInBatch; n++ {
		tips = append(tips, must.Get(w.Resolve(fmt.Sprint("sync", n))))
	}
	return w, tips
}
