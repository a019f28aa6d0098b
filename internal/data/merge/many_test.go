package merge_test

import (
	"testing"

	"tabletrail/internal/data/merge"
	"tabletrail/internal/lab/long"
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

// Conflict rows are read and settled in batches, and large additions are looked up, only beyond some thousands of rows.
func TestManyRowsMergeAsFewDo(t *testing.T) {
	long.Only(t)
	l := newLab(t).exec(`CREATE TABLE t (id INTEGER PRIMARY KEY, a INTEGER, b INTEGER, n COUNTER);
		WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 40000) INSERT INTO t SELECT i, 0, 0, 3 FROM s`).commit()
	l.fork("ours", "main").exec("UPDATE t SET a = id, n = n + 1; DELETE FROM t WHERE id = 39000; UPDATE t SET n = 0 WHERE id = 38000").commit()
	l.fork("theirs", "main").exec("UPDATE t SET n = 0 WHERE id = 38000").commit()
	l.exec("UPDATE t SET b = id, n = n + 3; UPDATE t SET a = -id WHERE id % 2 = 1").commit()
	l.fork("curator", "ours").merge("theirs")
	l.want("SELECT kind, column_name, count(*) FROM trail_conflicts GROUP BY 1, 2", "cell,a,20000 / cell,n,1 / delete,-,1")
	l.resolve(merge.Theirs)
	l.commit()
	l.want("SELECT n, count(*) FROM t WHERE b = id AND a = iif(id % 2 = 1, -id, id) GROUP BY n", "3,1 / 7,39998")
	l.want("SELECT count(*) FROM trail_resolutions WHERE column_name = 'a' AND result = -(row_key ->> 0) AND ours = -result", "20000")
}
