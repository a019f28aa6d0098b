package query_test

import (
	"strings"
	"testing"

	"tabletrail/internal/lab/long"
)

func TestALargeChangeEndsAsASmallOneWould(t *testing.T) {
	long.Only(t)
	s := newSession(t, newRepo(t))
	expect(t, s, `CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER CHECK (n >= 0), name TEXT UNIQUE);
		CREATE TABLE child (id INTEGER PRIMARY KEY REFERENCES t ON DELETE CASCADE ON UPDATE CASCADE);
		WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 20000) INSERT INTO t SELECT i, i, 'n' || i FROM n;
		INSERT INTO child SELECT id FROM t`, "")
	const overflow = "abs(-9223372036854775807 - (id = 15001))"
	for statement, want := range map[string]string{
		"UPDATE t SET n = 9000 - id":                              "id = 9001",
		"UPDATE t SET n = 19999 - id":                             "id = 20000",
		"UPDATE t SET n = " + overflow:                            "overflow",
		"UPDATE t SET n = iif(id = 15000, -1, " + overflow + ")":  "id = 15000",
		"INSERT INTO t SELECT -id, 9000 - id, NULL FROM t":        "id = -9001",
		"INSERT INTO t SELECT -id, " + overflow + ", NULL FROM t": "overflow",
		"UPDATE t SET name = 'm' || min(id, 12000)":               "id = 12001",
	} {
		if _, err := lines(t, s, statement); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", statement, err, want)
		}
	}
	expect(t, s, "SELECT sum(n), min(name) FROM t", "200010000,'n1'")
	expect(t, s, `UPDATE t SET id = -id, name = name || '-' || (SELECT n FROM t AS u WHERE u.name = 'n1'); SELECT changes();
		DELETE FROM t WHERE n > 5000; SELECT changes(); SELECT count(*), sum(id) FROM child;
		SELECT count(*) FROM t WHERE name = 'n' || n || '-1'`, "20000 15000 5000,-12502500 5000")
}

func TestALargeInsertEndsAsASmallOneWould(t *testing.T) {
	s := newSession(t, newRepo(t))
	expect(t, s, `CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER UNIQUE, before INTEGER, tag UUID DEFAULT (uuid()));
		INSERT INTO t (id, n) VALUES (7, 9000);
		WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 20000)
		INSERT OR IGNORE INTO t (n, before) SELECT i, last_insert_rowid() + 0 * i FROM n;
		SELECT changes(), count(DISTINCT tag), min(before), max(before) FROM t;
		SELECT n FROM t WHERE id = last_insert_rowid()`, "19999,20000,7,7 20000")
}
