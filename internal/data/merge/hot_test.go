package merge_test

import (
	"fmt"
	"slices"
	"testing"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/repo"
)

// A hotStorm is laptops that each add 1 to the same ten counts, in each of three commits.
type hotStorm struct {
	*lab
	shared *history.Commit
	tips   []*history.Commit
}

// newHotStorm makes their backlogs. If they are stale, as many have landed before, and each laptop has a different number of those.
func newHotStorm(t testing.TB, laptops int, stale bool) *hotStorm {
	l := newLab(t).exec(`CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER);
		WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 10) INSERT INTO t SELECT i, 0 FROM s`).commit()
	s := &hotStorm{lab: l, shared: l.head("main")}
	backlog := func() *history.Commit {
		l.at("laptop", s.shared)
		for range 3 {
			l.exec("UPDATE t SET n = n + 1").commit()
		}
		return l.head("laptop")
	}
	for range laptops {
		s.tips = append(s.tips, backlog())
		if stale {
			s.shared = s.land(s.shared, backlog())
		}
	}
	return s
}

// land merges backlogs in batches, as a lander does.
func (s *hotStorm) land(shared *history.Commit, tips ...*history.Commit) *history.Commit {
	for batch := range slices.Chunk(tips, 40) {
		m, err := merge.Start(s.Context(), s.repo.Graph, shared)
		s.ok(err)
		for _, tip := range batch {
			clashes, err := m.TryAdd(s.Context(), tip)
			if clashes > 0 || err != nil {
				s.Fatalf("%d clashes: %v", clashes, err)
			}
		}
		shared, err = m.Commit(s.Context(), history.Draft{Author: "lander"})
		s.ok(err)
		s.repo.IndexHistory(s.Context(), shared.Hash)
	}
	return shared
}

func TestAStormOfAdditionsLandsWhole(t *testing.T) {
	s := newHotStorm(t, 50, true)
	landed := s.land(s.shared, s.tips...)
	s.edit(func(w *repo.Work) error { return w.MoveTo(t.Context(), landed) })
	s.want("SELECT n, count(*) FROM t GROUP BY n", "300,10")
}

func BenchmarkHotCounts(b *testing.B) {
	for _, stale := range []bool{false, true} {
		b.Run(fmt.Sprint("stale=", stale), func(b *testing.B) {
			s := newHotStorm(b, 1200, stale)
			for b.Loop() {
				s.land(s.shared, s.tips...)
			}
		})
	}
}
