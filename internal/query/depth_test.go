package query_test

import (
	"errors"
	"strings"
	"testing"

	"tabletrail/internal/query/lite"
)

func TestSQLThatIsTooDeepIsRefused(t *testing.T) {
	s := newSession(t, newRepo(t))
	expect(t, s, "CREATE TABLE t (n INTEGER); INSERT INTO t VALUES (1)", "")
	sum := "n" + strings.Repeat(" + n", 900)
	for _, sql := range []string{
		"SELECT " + sum + " FROM t",
		"SELECT n FROM t" + strings.Repeat(" UNION ALL SELECT n FROM t", 450),
		"SELECT " + strings.Repeat("iif(n, 0, ", 400) + "n" + strings.Repeat(")", 400) + " FROM t",
		"UPDATE t SET n = " + sum,
		"CREATE VIEW v AS SELECT " + sum + " FROM t",
		"CREATE TABLE u (n INTEGER CHECK (" + sum + " > 0))",
		"CREATE TABLE u (n INTEGER DEFAULT (random()" + strings.Repeat(" + 1", 900) + "))",
	} {
		if _, err := lines(t, s, sql); !errors.Is(err, lite.ErrTooDeep) {
			t.Errorf("%.40s: %v", sql, err)
		}
		expect(t, s, "CREATE TABLE w (n INTEGER CHECK (n > 0)); INSERT INTO w SELECT n FROM t; SELECT n FROM w; DROP TABLE w", "1")
	}
}
