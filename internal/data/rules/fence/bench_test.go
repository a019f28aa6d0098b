package fence_test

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

// BenchmarkBatch times a lander's judging and merging of 100 syncs. Each adds a visit with 20 counts, and corrects 10 others.
func BenchmarkBatch(b *testing.B) {
	for _, visits := range []int{1000, 100_000} {
		w, tips := queue(b, visits)
		fenced := must.Get(rules.Of(w.Data))
		plain := fenced
		plain.Locked = nil
		plain.Frozen = nil
		for _, inForce := range []rules.Rules{plain, fenced} {
			b.Run(fmt.Sprintf("counts=%d/fence=%t", 10*visits, inForce.HasFence()), func(b *testing.B) {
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
	must.Get(m.Result(ctx))
}

// queue returns a survey whose odd visits are approved, and the syncs that follow its head.
func queue(b *testing.B, visits int) (*repo.Work, []*history.Commit) {
	ctx, dir := b.Context(), b.TempDir()
	db := must.Get(tabletrail.Init(ctx, dir))
	db.Author = "Ana <ana@example.org>"
	must.Get(db.Exec(ctx, birds+fmt.Sprintf(`INSERT INTO visits SELECT value, 'weir', value %% 2, '' FROM generate_series(4, %d);
		INSERT INTO counts SELECT id, value, 1 FROM visits, generate_series(1, 10)`, visits)))
	must.Do(db.SetRules(ctx, map[string]string{"curators": "ines@example.org", "locked": "visits.approved", "frozen": "visits WHERE approved"}))
	must.Get(db.Commit(ctx, "Start"))
	for n := 1; n <= syncsInBatch; n++ {
		must.Do(db.Switch(ctx, fmt.Sprint("sync", n), true))
		must.Get(db.Exec(ctx, fmt.Sprintf(`INSERT INTO visits (id, site) VALUES (%d, 'ford');
			INSERT INTO counts SELECT %[1]d, value, 1 FROM generate_series(1, 20);
			UPDATE counts SET n = 2 WHERE visit = %d`, visits+n, n*visits/syncsInBatch)))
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
