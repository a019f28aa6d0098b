package merge_test

import (
	"testing"

	"tabletrail/internal/data/merge"
	"tabletrail/internal/repo"
)

// BenchmarkAMillionRows merges two sides that each changed every row of a table.
func BenchmarkAMillionRows(b *testing.B) {
	for _, c := range []struct{ name, ours, theirs string }{
		{"cells", "a = a + 1", "b = b + 1"},
		{"additions", "n = n + 1", "n = n + 2"},
		{"clashes", "a = a + 1", "a = a + 2"},
	} {
		b.Run(c.name, func(b *testing.B) {
			l := newMillionRows(b, c.ours, c.theirs)
			for b.Loop() {
				if l.fork("curator", "ours").merge("theirs") > 0 {
					l.edit(func(w *repo.Work) error { return w.AbortMerge(b.Context()) })
				}
			}
		})
	}
	b.Run("resolve", func(b *testing.B) {
		l := newMillionRows(b, "a = a + 1", "a = a + 2")
		for b.Loop() {
			b.StopTimer()
			l.fork("curator", "ours").merge("theirs")
			b.StartTimer()
			l.resolve(merge.Theirs)
			l.commit()
		}
	})
}

func newMillionRows(b *testing.B, ours, theirs string) *lab {
	l := newLab(b).exec(`CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, a INTEGER, b INTEGER, c REAL, n COUNTER);
		WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 1000000)
		INSERT INTO t SELECT i, 'name ' || (i % 5000), i % 97, i % 13, i * 0.5, 0 FROM s`).commit()
	l.fork("ours", "main").exec("UPDATE t SET " + ours).commit()
	l.fork("theirs", "main").exec("UPDATE t SET " + theirs).commit()
	return l
}
