package query_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/long"
)

// The ranges are long enough to be read by rank, on all cores.
func TestAnIndexWithADeltaAnswersAsTheTableDoes(t *testing.T) {
	long.Only(t)
	r := newRepo(t)
	s := newSession(t, r)
	expect(t, s, `CREATE TABLE t (id INTEGER PRIMARY KEY, a INTEGER, b INTEGER); CREATE INDEX by_a ON t (a);
		WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 40000) INSERT INTO t SELECT i, i * 7919 % 5, i FROM n;
		SELECT count(*) FROM t WHERE a = 1`, "8000")
	compare := func() {
		t.Helper()
		for _, query := range []string{
			"SELECT count(*), sum(id) FROM t WHERE @ = 2",
			"SELECT count(*), sum(b) FROM t WHERE @ = 3",
			"SELECT @, count(*), sum(id) FROM t WHERE @ > 0 GROUP BY 1",
			"SELECT id FROM t WHERE @ = 1 ORDER BY @ DESC, id DESC LIMIT 5 OFFSET 7000",
			"SELECT id FROM t ORDER BY @, id LIMIT 5 OFFSET 30000",
		} {
			got := must.Get(lines(t, s, strings.ReplaceAll(query, "@", "a")))
			want := must.Get(lines(t, s, strings.ReplaceAll(query, "@", "(a + 0)")))
			if !slices.Equal(got, want) || len(got) == 0 {
				t.Errorf("%s gave %v through the index, and else %v", query, got, want)
			}
		}
	}
	for round := range 3 {
		expect(t, s, fmt.Sprintf("UPDATE t SET a = (a + 1) %% 5 WHERE id %% 41 = %d; DELETE FROM t WHERE id %% 97 = %[1]d", round), "")
		compare()
		expect(t, s, fmt.Sprintf("BEGIN; INSERT INTO t SELECT id + %d, a, b FROM t WHERE a = 2 AND id < 3000; DELETE FROM t WHERE a = 1 AND id %% 50 = %d",
			100_000*(round+1), round), "")
		compare()
		expect(t, s, "COMMIT", "")
	}
	if stamps := r.Env.Indexes.Stamps(view(t, r).Data.Catalog); stamps[0].Added.IsZero() || stamps[0].Removed.IsZero() {
		t.Error("the index had no delta")
	}
}
