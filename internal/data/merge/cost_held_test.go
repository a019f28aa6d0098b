package merge_test

import (
	"context"
	"fmt"
	"testing"

	"tabletrail/internal/data/conflict"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/split"
)

// readsToAdmit counts the chunks that a lander reads to see whether a crew's laptop writes over its colleagues' held rows.
// That laptop has loaded many rows into another table, and has settled a clash there with a colleague's load.
func readsToAdmit(t *testing.T, colleagues int) int64 {
	const load = "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < %d) INSERT INTO %s SELECT %d + i, %s FROM s;"
	l := newLab(t)
	l.exec("CREATE TABLE t (id INTEGER PRIMARY KEY, n INT); CREATE TABLE samples (id INTEGER PRIMARY KEY, note TEXT)")
	l.exec(fmt.Sprintf(load, 100, "t", 0, "0")).commit()
	h := l.on("shared").exec("UPDATE t SET n = 1").commit().host("shared", false)
	for i := 1; i <= colleagues; i++ {
		l.fork("laptop", "main").exec(fmt.Sprintf("UPDATE t SET n = 2 WHERE id = %d; INSERT INTO samples VALUES (-%[1]d, '')", i)).commit()
		h.land(l.head("laptop"))
		l.on("stick").merge(h.reviews[i-1].Hash.String())
	}
	for i, name := range []string{"ana", "ben"} {
		l.fork(name, "stick").exec(fmt.Sprintf(load, 10_000, "samples", 10_000*i, "printf('%0100d', i)"))
		l.exec(fmt.Sprintf("UPDATE t SET n = %d WHERE id = 100", 3+i)).commit()
	}
	l.merge("ana")
	l.resolve(merge.Theirs)
	l.commit()

	b := &bench{Store: l.repo.Store, t: t}
	b.forget()
	splitter := &split.Splitter{Graph: b.graph}
	splitter.Rules.Curators = []string{"ines@example.org"}
	l.ok(splitter.Await(h.reviews...))
	backlog, err := b.graph.Ancestry(h.shared).Missing(l.head("ben"))
	l.ok(err)
	withdrawn, err := splitter.Withdrawn(t.Context(), backlog)
	l.ok(err)
	if len(h.reviews) != colleagues || len(withdrawn) > 0 {
		t.Fatalf("%d reviews wait, and the laptop writes over %d", len(h.reviews), len(withdrawn))
	}
	return b.reads.Load()
}

func TestALoadIsNotReadAgainForEachReviewThatWaits(t *testing.T) {
	if few, many := readsToAdmit(t, 1), readsToAdmit(t, 12); many > 2*few {
		t.Errorf("the lander read %d chunks beside one review, and %d beside twelve", few, many)
	}
}

// readsToAnswer counts the chunks that are read to take the first of two branches that clash in one row. Some other
// branches clash in a row each.
func readsToAnswer(t *testing.T, others int) int64 {
	b := newBench(t, 100)
	ours := b.commit(0, 100, cellsOf(1, 0))
	var sources []conflict.Source
	for i := range 2 + others {
		sources = append(sources, conflict.Source{Name: fmt.Sprint(i), Commit: b.commit(max(0, i-1), 1, cellsOf(2+i, 0))})
	}
	merged, err := conflict.Merge(t.Context(), b.graph, nil, ours, sources, conflict.Plain)
	b.ok(err)
	saved, err := merged.Open.Save(t.Context())
	b.ok(err)

	b.forget()
	open, err := conflict.Load(b.graph, saved)
	b.ok(err)
	tables := open.AsOpened().Edit()
	b.reads.Store(0)
	for row, err := range open.Rows(context.Background(), tables.Catalog(), "t", keyOf(0)) {
		b.ok(err)
		tables, err = open.Settle(t.Context(), tables, row.ID, conflict.Answer{Take: "theirs"})
		b.ok(err)
		break
	}
	_, err = open.Finish(t.Context(), tables)
	b.ok(err)
	if open.Count() != 1+others {
		t.Fatalf("%d conflict rows remain", open.Count())
	}
	return b.reads.Load()
}

// This is a known issue, and is expected to fail: such an answer merges every branch again.
func TestAnAnswerReadsOnlyTheBranchesThatTouchItsRow(t *testing.T) {
	if few, many := readsToAnswer(t, 4), readsToAnswer(t, 80); many > 2*few {
		t.Logf("as is known, the answer read %d chunks beside 4 other branches, and %d beside 80", few, many)
		return
	}
	t.Error("it passes: make this an ordinary test, and take the issue out of the README")
}
