package merge_test

import (
	"fmt"
	"testing"
	"time"

	"tabletrail/internal/data/merge"
)

// BenchmarkAnswers times a review of many branches, each of which has one clash: opening it, its first answer, all but
// one of the others in one statement, and the last.
func BenchmarkAnswers(b *testing.B) {
	clashes := map[string]string{"cell": "UPDATE t SET n = 2 WHERE id = %d", "delete": "DELETE FROM t WHERE id = %d"}
	for kind, sql := range clashes {
		for _, size := range []int{60, 400} {
			b.Run(fmt.Sprint(kind, "/", size), func(b *testing.B) { benchmarkAnswers(b, sql, size) })
		}
	}
}

func benchmarkAnswers(b *testing.B, sql string, size int) {
	const apart = 500
	l := newLab(b)
	l.exec(`CREATE TABLE t (id INTEGER PRIMARY KEY, n INT);
		WITH RECURSIVE s(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM s WHERE i < 500000) INSERT INTO t SELECT i, 0 FROM s`).commit()
	var branches []string
	for i := range size {
		branches = append(branches, fmt.Sprint("laptop", i))
		l.on(branches[i]).exec(fmt.Sprintf(sql, i*apart)).commit()
	}
	l.on("shared").exec(fmt.Sprintf("UPDATE t SET n = 1 WHERE id %% %d = 0", apart)).commit()
	timed := func(name string, run func()) {
		began := time.Now()
		run()
		b.ReportMetric(milliseconds(time.Since(began)), name+"-ms")
	}
	for b.Loop() {
		l.fork("curator", "shared")
		timed("open", func() { l.merge(branches...) })
		timed("first", func() { l.exec("UPDATE trail_conflicts SET take = 'theirs' WHERE source = 'laptop0'") })
		timed("bulk", func() { l.exec("UPDATE trail_conflicts SET take = 'theirs' WHERE source <> 'laptop1'") })
		timed("last", func() { l.resolve(merge.Theirs) })
		l.commit()
	}
}
