package merge_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/split"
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

// BenchmarkOvertaken times the landing of a crew's laptop. It has the work of some colleagues, has not heard that rows of
// each wait, and has edited those rows again. Other branches wait too.
func BenchmarkOvertaken(b *testing.B) {
	for _, size := range [][2]int{{10, 0}, {10, 1000}, {40, 0}, {160, 0}} {
		b.Run(fmt.Sprintf("crew=%d/others=%d", size[0], size[1]), func(b *testing.B) { benchmarkOvertaken(b, size[0], size[1]) })
	}
}

func benchmarkOvertaken(b *testing.B, crew, others int) {
	l := newLab(b)
	l.exec(`CREATE TABLE t (id INTEGER PRIMARY KEY, n INT, note TEXT);
		WITH RECURSIVE s(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM s WHERE i < 2000) INSERT INTO t SELECT i, 0, '' FROM s`).commit()
	l.fork("stick", "main")
	h := l.on("shared").exec("UPDATE t SET n = 1").commit().host("shared", false)
	splitter := &split.Splitter{Graph: l.repo.Graph}
	land := func(tip *history.Commit) (*merge.Merger, split.Outcome) {
		m, err := merge.Start(b.Context(), l.repo.Graph, h.shared)
		l.ok(err)
		out, err := splitter.Split(b.Context(), m, tip)
		l.ok(err)
		return m, out
	}
	for i := range crew + others {
		l.fork("laptop", "main").exec(fmt.Sprintf("UPDATE t SET n = 2 WHERE id = %d; UPDATE t SET note = 'seen' WHERE id = 2000 - %[1]d / 2", i)).commit()
		m, out := land(l.head("laptop"))
		_, err := m.Add(b.Context(), out.Lands, "")
		l.ok(errors.Join(err, splitter.Await(out.Waits)))
		h.shared, err = m.Commit(b.Context(), history.Draft{Fields: history.Fields{history.LandedField(false)}})
		l.ok(err)
		if i >= others {
			l.on("stick").merge("laptop")
		}
	}
	l.on("stick").exec("UPDATE t SET n = 3 WHERE n = 2").commit()
	l.ok(l.repo.Graph.Index(b.Context(), h.shared))
	for b.Loop() {
		if _, out := land(l.head("stick")); out.Rows != crew {
			b.Fatalf("%d rows wait", out.Rows)
		}
	}
}
