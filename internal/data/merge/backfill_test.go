package merge_test

import (
	"testing"

	"tabletrail/internal/repo"
)

const backfillBase = `CREATE TABLE t (id INTEGER PRIMARY KEY, seen INT); INSERT INTO t VALUES (1, 3), (2, 4);
	ALTER TABLE t ADD n COUNTER DEFAULT 1; CREATE TABLE source AS SELECT id, seen AS n FROM t;
	CREATE TABLE lone (id INTEGER PRIMARY KEY, n COUNTER DEFAULT 0, m COUNTER DEFAULT 0); INSERT INTO lone VALUES (1, 0, 10)`

func TestOneStatementOnTwoLaptopsAddsUpOnlyIfItCounts(t *testing.T) {
	const clashes = ""
	for sql, want := range map[string]string{
		"UPDATE t SET n = 7":                                       clashes,
		"UPDATE t SET n = 7 WHERE id = 1":                          clashes,
		"UPDATE lone SET m = 12":                                   clashes,
		"UPDATE t SET n = min(n + 1, 5)":                           clashes,
		"UPDATE t SET n = n + n":                                   clashes,
		"UPDATE t SET n = n + (7 - n)":                             clashes,
		"UPDATE t SET n = 7 - n":                                   clashes,
		"UPDATE t SET n = 7; UPDATE t SET n = n + 1":               clashes,
		"UPDATE t SET n = n + 1; UPDATE t SET n = 7":               clashes,
		"UPDATE t SET n = 0 WHERE seen > 0":                        clashes,
		"UPDATE lone SET n = 7":                                    clashes,
		"UPDATE t SET n = n * 10":                                  clashes,
		"UPDATE t SET n = coalesce(seen, n)":                       clashes,
		"UPDATE t SET n = max(n, seen)":                            clashes,
		"UPDATE t SET n = CASE WHEN n = 1 THEN seen ELSE n END":    clashes,
		"UPDATE t SET (seen, n) = (0, seen)":                       clashes,
		"UPDATE t SET n = s.n FROM source s WHERE s.id = t.id":     clashes,
		"REPLACE INTO t SELECT id, n, n FROM source":               clashes,
		"REPLACE INTO t VALUES (1, 3, 7), (2, 4, 7)":               clashes,
		"DELETE FROM t; INSERT INTO t SELECT id, n, n FROM source": clashes,
		"INSERT INTO t (id, n) SELECT * FROM source WHERE 1 ON CONFLICT DO UPDATE SET n = excluded.n": clashes,

		"UPDATE t SET n = seen + t.n - 1":                                                                 "5 / 7 / 10",
		"UPDATE t SET n = ifnull(n, 0) + 1":                                                               "3 / 3 / 10",
		"UPDATE t SET n = n + (SELECT sum(n) FROM source)":                                                "15 / 15 / 10",
		"UPDATE t SET n = t.n + s.n FROM source s WHERE s.id = t.id":                                      "7 / 9 / 10",
		"UPDATE t SET n = n - 1; UPDATE t SET n = 3 + n":                                                  "5 / 5 / 10",
		"BEGIN; UPDATE t SET n = n + 1; SAVEPOINT a; UPDATE t SET n = n + 9; ROLLBACK TO a; COMMIT":       "3 / 3 / 10",
		"UPDATE t SET n = iif(id = 1, n + 1, n)":                                                          "3 / 1 / 10",
		"UPDATE t SET n = CASE id WHEN 1 THEN n ELSE n + 1 END":                                           "1 / 3 / 10",
		"UPDATE t SET (seen, n) = (0, n + 1)":                                                             "3 / 3 / 10",
		"INSERT INTO t (id, n) SELECT * FROM source WHERE 1 ON CONFLICT DO UPDATE SET n = n + excluded.n": "7 / 9 / 10",
	} {
		t.Run(sql, func(t *testing.T) {
			t.Parallel()
			l := newLab(t).exec(backfillBase).commit()
			l.on("theirs").exec(sql).commit()

			// The second runs it while a sync is bringing the first's.
			uncommitted := l.on("running").exec(sql).view()
			pulled := l.head("theirs")
			l.edit(func(w *repo.Work) error {
				l.ok(w.MoveTo(l.Context(), pulled))
				clashed, err := w.Redo(l.Context(), uncommitted)
				if clashed != (want == clashes) {
					t.Errorf("uncommitted work clashed: %v", clashed)
				}
				return err
			})

			conflicts := l.fork("ours", "main").exec(sql).commit().merge("theirs")
			if (conflicts > 0) != (want == clashes) {
				t.Fatalf("%d conflict rows in\n%s", conflicts, l.dump())
			}
			if want != clashes {
				l.want("SELECT n FROM t UNION ALL SELECT m FROM lone", want)
			}
		})
	}
}
