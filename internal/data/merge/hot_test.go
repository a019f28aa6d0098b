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

func TestCommitIsTheOneThatTheBuiltTablesGive(t *testing.T) {
	for _, theirs := range []string{
		"UPDATE t SET n = n + 1",
		"DELETE FROM t WHERE id IN (1, 4)",
		"UPDATE t SET id = 20 WHERE id = 3; UPDATE u SET note = 'b'",
		"UPDATE t SET n = 7 WHERE id = 5; ALTER TABLE u ADD more TEXT",
		"UPDATE u SET note = hex(zeroblob(300000))",
	} {
		s := newHotStorm(t, 0, false)
		base := s.exec("CREATE TABLE u (id INTEGER PRIMARY KEY, note TEXT, n INTEGER); INSERT INTO u VALUES (1, 'a', 0)").commit().head("main")
		ours := s.exec("UPDATE t SET n = n + 1 WHERE id = 2; DELETE FROM t WHERE id = 1; UPDATE u SET n = 1").commit().head("main")
		s.at("laptop", base)
		tip := s.exec(theirs + "; DELETE FROM t WHERE id = 1").commit().head("laptop")

		m, err := merge.Start(t.Context(), s.repo.Graph, ours)
		s.ok(err)
		if clashes, err := m.TryAdd(t.Context(), tip); clashes > 0 || err != nil {
			t.Fatalf("%s: %d clashes: %v", theirs, clashes, err)
		}
		unbuilt, err := m.Commit(t.Context(), history.Draft{Derived: true})
		s.ok(err)
		result, err := m.Result(t.Context())
		s.ok(err)
		built, err := s.repo.Graph.Write(t.Context(), history.Draft{Derived: true, Parents: result.Parents, Data: result.Data})
		s.ok(err)
		if unbuilt.Hash != built.Hash {
			t.Errorf("%s: the merger wrote %+v, and its tables give %+v", theirs, unbuilt, built)
		}
	}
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
