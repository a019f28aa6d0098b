package merge_test

import (
	"fmt"
	"testing"

	"tabletrail/internal/data/conflict"
)

// allocationsToOpen counts the allocations that open a merge with one tangle of this many rows. Ours has two authors, so
// its commits are read to find who wrote it.
func allocationsToOpen(t *testing.T, rows int) float64 {
	l := newLab(t)
	l.exec("CREATE TABLE t (id INTEGER PRIMARY KEY, label TEXT)")
	l.exec(fmt.Sprintf("WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < %d) INSERT INTO t SELECT i, i FROM s", rows)).commit()
	l.fork("ana", "main").exec("UPDATE t SET label = 'ana' WHERE id = 5").commit()
	l.fork("office", "main").exec("UPDATE t SET id = -id; UPDATE t SET id = 1 - id").commit()
	l.fork("ben", "office").exec("UPDATE t SET label = 'ben' WHERE id = 9").commit()

	b := &bench{Store: l.repo.Store, t: t}
	sources := []conflict.Source{{Name: "ana", Commit: l.head("ana")}}
	return testing.AllocsPerRun(1, func() {
		b.forget()
		merged, err := conflict.Merge(t.Context(), b.graph, nil, l.head("ben"), sources, conflict.Plain)
		b.ok(err)
		if merged.Open.Count() != 1 {
			t.Fatalf("there are %d conflict rows", merged.Open.Count())
		}
	})
}

func TestATangleIsNotReadAgainForEachOfItsRows(t *testing.T) {
	if few, many := allocationsToOpen(t, 200), allocationsToOpen(t, 800); many > 8*few {
		t.Errorf("a tangle of 200 rows took %.0f allocations to open, and one of 800 took %.0f", few, many)
	}
}
