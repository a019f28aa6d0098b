package query_test

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tabletrail/internal/base/must"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/query"
	"tabletrail/internal/query/check"
	"tabletrail/internal/query/ddl"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

func view(t *testing.T, r *repo.Repo) *repo.Work {
	w, err := r.View()
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestParameters(t *testing.T) {
	s := newSession(t, newRepo(t))
	expect(t, s, "CREATE TABLE t (id INTEGER PRIMARY KEY, at TIMESTAMP, s TEXT)", "")
	at := time.Date(2024, 3, 1, 14, 0, 0, 0, time.FixedZone("", 7200))
	for _, want := range []string{"1,'2024-03-01 12:00:00','a''\x00',4", "1,'2024-03-01 12:00:00','a''\x00!',4"} {
		expect(t, s, "INSERT INTO t VALUES (?, :at, ?) ON CONFLICT DO UPDATE SET s = s || ? RETURNING *, ?", want, true, query.Named{Name: "at", Value: at}, "a'\x00", "!", uint8(4))
	}
	expect(t, s, "SELECT ?2, ?1; SELECT ?, ?, ?", "2.5,1 x'',NULL,NULL", 1, 2.5, []byte{}, []byte(nil), (*int)(nil))
	for _, args := range [][]any{{}, {1, 2}, {struct{}{}}, {math.NaN()}, {uint64(math.MaxUint64)}} {
		if _, err := s.Exec(t.Context(), "UPDATE t SET s = ?", args...); err == nil {
			t.Errorf("%v was accepted", args)
		}
	}
	result, err := s.Exec(t.Context(), "INSERT INTO t (s) VALUES ('a'), ('b')")
	if err != nil || result.Changed != 2 {
		t.Fatal(result, err)
	}
	expect(t, s, "SELECT s FROM t WHERE id = ?", "'b'", result.LastInsertID)
	_, err = s.Exec(t.Context(), "SELECT 1;\n\nINSERT INTO t (id) VALUES (1)")
	if at, ok := errors.AsType[*query.Error](err); !ok || at.Line != 3 || !errors.As(err, new(*table.Violation)) {
		t.Errorf("got %v, want a violation on line 3", err)
	}
}

func TestABooleanIsNotComparedWithAParameterOfText(t *testing.T) {
	s := newSession(t, newRepo(t))
	expect(t, s, "CREATE TABLE t (alive BOOLEAN); INSERT INTO t VALUES ('true')", "")
	expect(t, s, "SELECT count(*) FROM t WHERE alive = ?", "1", true)
	if _, err := s.Exec(t.Context(), "DELETE FROM t WHERE alive <> ?", "true"); err == nil || !strings.Contains(err.Error(), "BOOLEAN") {
		t.Errorf("got %v", err)
	}
}

func TestOpenRowsKeepTheirMoment(t *testing.T) {
	s := newSession(t, newRepo(t))
	expect(t, s, "BEGIN; CREATE TABLE t (id INTEGER PRIMARY KEY); INSERT INTO t SELECT value FROM generate_series(1, 10000)", "")
	rows, err := s.Query(t.Context(), "SELECT id FROM t")
	if err != nil {
		t.Fatal(err)
	}
	n := int64(0)
	for rows.Next() {
		n++
		if rows.Values()[0].Int() != n {
			t.Fatalf("row %d is %v", n, rows.Values())
		}
		if sql := map[int64]string{1: "DELETE FROM t WHERE id % 2", 3000: "DROP TABLE t", 9000: "COMMIT"}[n]; sql != "" {
			expect(t, s, sql, "")
		}
	}
	if rows.Err() != nil || n != 10000 {
		t.Fatal(n, rows.Err())
	}
}

func TestReadersWaitForNoWriter(t *testing.T) {
	r := newRepo(t)
	writer := newSession(t, r)
	reader := newSession(t, r)
	expect(t, writer, "CREATE TABLE t (n INTEGER); INSERT INTO t VALUES (1)", "")
	expect(t, writer, "BEGIN; UPDATE t SET n = 2", "")
	expect(t, reader, "BEGIN; SELECT n FROM t; COMMIT", "1")
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if _, err := reader.Exec(ctx, "DELETE FROM t"); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("a second writer got %v", err)
	}
	if err := errors.Join(reader.Begin(t.Context(), true), writer.Commit(t.Context())); err != nil {
		t.Fatal(err)
	}
	if _, err := reader.Exec(t.Context(), "DELETE FROM t"); !errors.Is(err, query.ErrReadOnly) {
		t.Fatalf("a read-only transaction got %v", err)
	}
	expect(t, reader, "SELECT n FROM t; COMMIT", "1")
	expect(t, reader, "SELECT n FROM t", "2")

	past := query.NewSession(r, query.Options{At: "HEAD"})
	defer past.Close()
	expect(t, past, "SELECT count(*) FROM sqlite_schema", "0")
	if _, err := past.Exec(t.Context(), "CREATE TABLE u (a TEXT)"); !errors.Is(err, query.ErrReadOnly) {
		t.Fatalf("writing at a revision got %v", err)
	}
}

// Each worker opens the database for itself, as another process would.
func TestConcurrentTransfersLoseNothing(t *testing.T) {
	r := newRepo(t)
	expect(t, newSession(t, r), `CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER CHECK (n >= 0), moves COUNTER); CREATE INDEX by_n ON t (n);
		INSERT INTO t SELECT value, 100, 0 FROM generate_series(0, 3)`, "")
	var workers sync.WaitGroup
	for w := range 4 {
		workers.Go(func() {
			own, err := repo.Open(r.Dir, repo.Options{Checks: check.Compile})
			if err != nil {
				t.Error(err)
				return
			}
			s := query.NewSession(own, query.Options{})
			for i := range 15 {
				_, err := s.Exec(t.Context(), "UPDATE t SET n = n + 3, moves = moves + 1 WHERE id = ?; UPDATE t SET n = n - 3 WHERE id = ?", w, i%4)
				got, readErr := lines(t, s, "SELECT sum(n) FROM t WHERE n >= 0")
				if err != nil || readErr != nil || got[0] != "400" {
					t.Error(got, err, readErr)
				}
			}
			s.Close()
			_ = own.Close()
		})
	}
	workers.Wait()
	expect(t, newSession(t, r), "SELECT moves FROM t", "15 15 15 15")
}

func TestCancellingChangesNothing(t *testing.T) {
	s := newSession(t, newRepo(t))
	expect(t, s, "CREATE TABLE t (n INTEGER); INSERT INTO t SELECT value FROM generate_series(1, 9000)", "")
	for _, sql := range []string{"SELECT count(*) FROM t a, t b, t c", "INSERT INTO t SELECT a.n FROM t a, t b"} {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Millisecond)
		if _, err := s.Exec(ctx, sql); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("%s: %v", sql, err)
		}
		cancel()
	}
	expect(t, s, "SELECT count(n) FROM t", "9000")
}

func TestAlterKeepsIdentities(t *testing.T) {
	r := newRepo(t)
	s := newSession(t, r)
	expect(t, s, "CREATE TABLE t (a INTEGER); INSERT INTO t VALUES (1)", "")
	before := view(t, r).Data.At(0)
	expect(t, s, `UPDATE t SET a = 2; ALTER TABLE t RENAME a TO b; ALTER TABLE t ALTER b TYPE REAL; ALTER TABLE t RENAME TO u;
		ALTER TABLE u ADD c REAL DEFAULT '2'; ALTER TABLE u ADD d DATE DEFAULT CURRENT_DATE; ALTER TABLE u ADD e INTEGER DEFAULT (random())`, "")
	after := view(t, r).Data.At(0)
	if after.ID != before.ID || after.Columns[0].ID != before.Columns[0].ID {
		t.Error("an identity changed")
	}
	if c := after.Columns; !slices.Equal(c[1].Fill, value.AppendCell(nil, value.Real(2))) || c[2].Fill != nil || c[3].Fill != nil {
		t.Errorf("only a constant default may be a column's fill: %+v", c)
	}
	first := func(rows table.Table) []byte {
		cursor := rows.Rows.Cursor()
		cursor.Next()
		return cursor.Key()
	}
	if !slices.Equal(first(before), first(after)) {
		t.Error("the hidden key changed")
	}
}

func TestSchemaReadsBack(t *testing.T) {
	schema := func(sql string) string {
		r := newRepo(t)
		expect(t, newSession(t, r), sql, "")
		return joined(ddl.Objects(view(t, r).Data.Catalog), ";\n", func(o ddl.Object) string { return o.SQL })
	}
	first := schema(`CREATE TABLE "select" (a VARCHAR(9) COLLATE NOCASE NOT NULL DEFAULT x, "b c" DECIMAL(4,1) CONSTRAINT ok CHECK ("b c" > 0) UNIQUE,
		d INT, PRIMARY KEY (a, d), CONSTRAINT up FOREIGN KEY (a, d) REFERENCES "select" (a, d) ON DELETE SET NULL DEFERRABLE INITIALLY DEFERRED);
		CREATE UNIQUE INDEX i ON "select" (d DESC); CREATE VIEW v (x) AS SELECT a FROM "select"`)
	for _, part := range []string{"DEFAULT 'x' COLLATE NOCASE", `CONSTRAINT ok CHECK ("b c" > 0)`, "SET NULL DEFERRABLE INITIALLY DEFERRED", "UNIQUE INDEX i"} {
		if !strings.Contains(first, part) {
			t.Errorf("no %s in\n%s", part, first)
		}
	}
	if second := schema(first); second != first {
		t.Errorf("%s\nread back as\n%s", first, second)
	}
}

func TestIndexesAreKept(t *testing.T) {
	r := newRepo(t)
	s := newSession(t, r)
	current := func() bool {
		other, err := repo.Open(r.Dir, repo.Options{})
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = other.Close() }()
		data := view(t, other).Data
		stamps := other.Env.Indexes.Stamps(data.Catalog)
		return len(stamps) == 1 && stamps[0].Rows == data.At(0).Rows.Root() && stamps[0].Index != chunk.Hash{}
	}
	expect(t, s, "CREATE TABLE t (id INTEGER PRIMARY KEY, a INTEGER, b INTEGER); CREATE INDEX by_a ON t (a); INSERT INTO t VALUES (1, 2, 3)", "")
	expect(t, s, "SELECT b FROM t WHERE a = 2", "3")
	if !current() {
		t.Error("a reader didn't keep the index that it brought up to date")
	}
	expect(t, s, "UPDATE t SET b = 4", "")
	if !current() {
		t.Error("an update of another column left the index behind")
	}
	expect(t, s, "UPDATE t SET a = 5; UPDATE t SET b = 6", "")
	expect(t, s, "SELECT b FROM t WHERE a = 5; SELECT b FROM t WHERE a = 2", "6")
}

func TestPlans(t *testing.T) {
	s := newSession(t, newRepo(t))
	expect(t, s, "CREATE TABLE t (a UUID, b INTEGER, c TEXT COLLATE NOCASE, d REAL, PRIMARY KEY (a, b)); CREATE INDEX by_c ON t (c)", "")
	for sql, want := range map[string]string{
		"SELECT * FROM t WHERE a = 'x' AND b > 2 ORDER BY b DESC": "key",
		"SELECT * FROM t WHERE a IN ('x', 'y')":                   "key",
		"UPDATE t SET d = 1 WHERE c = 'x'":                        "index(c)",
		"SELECT * FROM t ORDER BY c, a LIMIT 1":                   "index(c)",
		"SELECT * FROM t WHERE c COLLATE BINARY = 'x'":            "all",
		"SELECT * FROM t WHERE c = 'x' COLLATE BINARY":            "hash", // SQLite hides this value, as it does a join's
		"SELECT * FROM t x JOIN t y ON x.d = y.d":                 "all hash",
		"SELECT * FROM t x JOIN t y ON x.d = y.b AND x.a = y.a":   "all key",
	} {
		plan, err := lines(t, s, "EXPLAIN QUERY PLAN "+sql)
		if got := joined(plan, " ", func(step string) string { return strings.TrimSuffix(step[strings.LastIndex(step, ":")+1:], "'") }); got != want {
			t.Errorf("%s: %q, %v", sql, plan, err)
		}
	}
}

func TestBrokenRowsCanBeMendedStepByStep(t *testing.T) {
	r := newRepo(t)
	s := newSession(t, r)
	ann := repo.Authorship{Author: "Ann", Time: time.Unix(2e9, 0)}
	edit := func(change func(*repo.Work) error) {
		t.Helper()
		if err := r.Edit(t.Context(), change); err != nil {
			t.Fatal(err)
		}
	}
	commit := func(sql string) {
		expect(t, s, sql, "")
		edit(func(w *repo.Work) error { return w.Commit(t.Context(), ann, "change") })
	}
	commit("CREATE TABLE t (id INTEGER PRIMARY KEY, a INTEGER, b INTEGER, c INTEGER, d INTEGER)")
	edit(func(w *repo.Work) error { return w.AddBranch("away", w.Head) })
	commit("ALTER TABLE t ALTER a SET NOT NULL; ALTER TABLE t ADD CHECK (b > 0); ALTER TABLE t ADD UNIQUE (c); ALTER TABLE t ADD FOREIGN KEY (d) REFERENCES t")
	strict := view(t, r).Head
	edit(func(w *repo.Work) error { return w.Switch(t.Context(), "away") })
	commit("INSERT INTO t VALUES (1, NULL, 0, 5, 9), (2, 1, 1, 5, NULL)")
	edit(func(w *repo.Work) error {
		_, err := w.MergeAll(t.Context(), []repo.Source{{Name: "main", Commit: strict}}, ann, "Merge main")
		return err
	})
	for _, sql := range []string{"UPDATE t SET b = 0", "UPDATE t SET a = NULL", "UPDATE t SET d = 8", "INSERT INTO t VALUES (3, 1, 1, 5, NULL)"} {
		if _, err := s.Exec(t.Context(), sql); !errors.As(err, new(*table.Violation)) {
			t.Errorf("%s breaks more, and got %v", sql, err)
		}
	}
	for _, step := range [][2]string{{"b = -1", "'check' 'foreign_key' 'not_null' 'unique'"}, {"a = 1", "'check' 'foreign_key' 'unique'"},
		{"d = 2", "'check' 'unique'"}, {"c = 6", "'check'"}, {"b = 1", ""}} {
		expect(t, s, "UPDATE t SET "+step[0]+" WHERE id = 1; SELECT DISTINCT kind FROM trail_conflicts ORDER BY 1", step[1])
	}
}

func TestATableKeepsACheckThatOnlyFormat1Allowed(t *testing.T) {
	r := newRepo(t)
	s := newSession(t, r)
	expect(t, s, "CREATE TABLE t (alive BOOLEAN, n INTEGER)", "")
	must.Do(r.Edit(t.Context(), func(w *repo.Work) (err error) {
		old := w.Data.At(0)
		schema := old.Clone()
		schema.Checks = []table.Check{{Name: "old", Expr: "alive <> 'true' AND n > 0"}}
		w.Data, err = w.Data.With(table.Table{Layout: must.Get(table.Compile(schema)), Rows: old.Rows})
		return err
	}))
	expect(t, s, `INSERT INTO t VALUES ('true', 1); ALTER TABLE t RENAME alive TO living; ALTER TABLE t RENAME TO u;
		ALTER TABLE u ADD COLUMN m INTEGER CHECK (m > 0); CREATE INDEX by_n ON u (n); SELECT * FROM u`, "1,1,NULL")
	if _, err := s.Exec(t.Context(), "UPDATE u SET n = 0"); err == nil || !strings.Contains(err.Error(), "CHECK constraint failed") {
		t.Errorf("breaking the constraint gave %v", err)
	}
	expect(t, s, "ALTER TABLE u DROP CONSTRAINT old; UPDATE u SET n = 0 RETURNING n", "0")
}
