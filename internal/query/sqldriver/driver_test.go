package sqldriver_test

import (
	"database/sql"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

func TestNumberedParametersTakeThoseArguments(t *testing.T) {
	t.Parallel()
	db := apitest.NewDB(t, "CREATE TABLE t (k INTEGER PRIMARY KEY, n INTEGER); INSERT INTO t VALUES (1, 0), (7, 0)")
	must.Get(db.Exec(t.Context(), "UPDATE t SET n = $2 WHERE k = $1; UPDATE t SET n = n + $3 WHERE k = $1", 1, 7, 100))
	var n int
	must.Do(db.SQL().QueryRow("SELECT n - $2 FROM t WHERE k = $1", 1, 2).Scan(&n))
	if n != 105 {
		t.Errorf("got %d, want 105", n)
	}
	for _, bad := range []string{"SELECT $1, ?", "SELECT $3, $1", "SELECT $0, $2", "SELECT $1"} {
		if _, err := db.Exec(t.Context(), bad, 1, 2); err == nil {
			t.Errorf("%s took two arguments", bad)
		}
	}
}

func TestADumpsPragmaDoesNotStayInThePool(t *testing.T) {
	t.Parallel()
	pool := apitest.NewDB(t, "CREATE TABLE t (k INTEGER PRIMARY KEY)").SQL()
	pool.SetMaxOpenConns(1)
	for _, c := range []struct {
		script string
		want   int64
	}{
		{"PRAGMA foreign_keys=OFF; BEGIN; INSERT INTO t VALUES (1); COMMIT", 1},
		{"PRAGMA foreign_keys=OFF", 0},
		{"INSERT INTO t VALUES (2)", 0},
		{"PRAGMA foreign_keys=ON", 1},
	} {
		must.Get(pool.Exec(c.script))
		if got := apitest.One(pool, "PRAGMA foreign_keys"); got != c.want {
			t.Errorf("after %s foreign_keys is %v", c.script, got)
		}
	}
}

func TestAStatementDoesNotEndATx(t *testing.T) {
	t.Parallel()
	pool := apitest.NewDB(t, "CREATE TABLE t (k INTEGER PRIMARY KEY)").SQL()
	for _, end := range []string{"COMMIT", "END", "ROLLBACK", "COMMIT; BEGIN"} {
		tx := must.Get(pool.Begin())
		must.Get(tx.Exec("SAVEPOINT s; INSERT INTO t VALUES (1); ROLLBACK TO s; INSERT INTO t VALUES (1); RELEASE s"))
		if _, err := tx.Exec(end); err == nil {
			t.Errorf("%s was not refused", end)
		}
		must.Get(tx.Exec("INSERT INTO t VALUES (2)"))
		if err := tx.Rollback(); err != nil {
			t.Fatal(err)
		}
		if got := apitest.One(pool, "SELECT count(*) FROM t"); got != int64(0) {
			t.Fatalf("after %s, Rollback left %v rows", end, got)
		}
	}
}

func TestAnEmptyRevisionIsNotTheWorkingSet(t *testing.T) {
	t.Parallel()
	if _, err := sql.Open("tabletrail", apitest.NewDB(t, "CREATE TABLE t (k INTEGER)").Dir()+"?at="); err == nil {
		t.Error("it was opened")
	}
}
