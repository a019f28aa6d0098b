package query_test

import (
	"fmt"
	"strings"
	"testing"

	"tabletrail/internal/base/must"
	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/query"
)

func pairWith(t *testing.T, script string) *pair {
	p := newPair(t)
	for statement := range sqltext.Split(script) {
		if !p.both(statement.Text, false) {
			t.Fatalf("%s failed", statement.Text)
		}
	}
	return p
}

// took compares a query, and returns the shortcuts that it took.
func (p *pair) took(sql string) query.Stats {
	p.Helper()
	p.ours.TakeStats()
	p.both(sql, strings.Contains(sql, "ORDER BY"))
	return p.ours.TakeStats()
}

const counts = `CREATE TABLE t (id INTEGER PRIMARY KEY, g INTEGER, f REAL, s TEXT COLLATE NOCASE, "count(*)" INTEGER);
	INSERT INTO t SELECT value, value % 3, (value % 1000) * 0.01, char(65 + value % 5 + value % 2 * 32), -value % 4 FROM generate_series(1, 10000);
	CREATE TABLE small (g INTEGER, name TEXT);
	INSERT INTO small VALUES (0, 'weir'), (1, 'marsh'), (1, 'ford');
	CREATE VIEW v AS SELECT g, count(*) AS n FROM t WHERE f < 9 GROUP BY g;
	CREATE VIEW named (a, b) AS SELECT * FROM v;
	CREATE VIEW chancy AS SELECT random() | 1 AS r`

func TestRecognisedShapesAreRestated(t *testing.T) {
	p := pairWith(t, counts)
	for _, sql := range []string{
		"SELECT g, count(*), count(f), sum(id), total(g), avg(f), min(f), max(id) FROM t GROUP BY g",
		"SELECT sum(g * 0.1), sum(g || 'x'), count(nullif(g, 1)), count(DISTINCT f), min(-g), max(s) FROM t WHERE id > 100 AND f <= 5",
		`SELECT max(f), "count(*)", s FROM t GROUP BY g`,
		"SELECT count(*) FILTER (WHERE g = 1), (sum(g) FILTER (WHERE f > 2)) FROM t",
		"SELECT DISTINCT s FROM t",
		"SELECT g, sum(count(*)) OVER (ORDER BY g), rank() OVER (ORDER BY sum(id) DESC) FROM t GROUP BY g",
		"SELECT name, sum(f) FROM small JOIN t USING (g) GROUP BY 1",
		"SELECT name, count(*), sum(small.g) FROM t LEFT JOIN small ON small.g = t.g GROUP BY name",
		"SELECT g, count(*) FROM t WHERE f > 3 OR s > 'c' GROUP BY g",
		"SELECT g, count(*) FROM t WHERE g IN (SELECT count(*) - 2 FROM v) AND EXISTS (SELECT * FROM t u WHERE u.id = t.g + 1) GROUP BY g",
		"SELECT count(*) FROM t WHERE g = 1 UNION ALL SELECT count(*) FROM t WHERE g > 0",
		"SELECT v.g, w.n FROM v JOIN v w USING (g) WHERE v.g = 0 OR v.g = 2",
		"WITH t AS (SELECT 1 AS g) SELECT a, b FROM named, t",
		"SELECT * FROM (SELECT g, count(*), sum(f) FROM t GROUP BY g) NATURAL JOIN (SELECT g, sum(f), count(*) FROM t GROUP BY g)",
		`SELECT "sum(g)", "avg( f ) /* mean */" FROM (SELECT sum(g), avg( f ) /* mean */ FROM t)`,
		`SELECT count(*), "count(*)" FROM t WHERE id < 9999 GROUP BY 2 ORDER BY "count(*)"`,
	} {
		if took := p.took(sql); took.Restated != 1 || took.Summarized == 0 || took.Redone != 0 {
			t.Errorf("%s took %+v", sql, took)
		}
	}
	p.both("CREATE TABLE copied (g INTEGER, n INTEGER)", false)
	if took := p.took("INSERT INTO copied SELECT g, sum(id) FROM t GROUP BY g RETURNING *"); took.Summarized == 0 {
		t.Errorf("an INSERT took %+v", took)
	}
}

func TestOtherShapesAreLeftToSQLite(t *testing.T) {
	p := pairWith(t, counts+"; CREATE INDEX by_f ON t (f)")
	for _, sql := range []string{
		"SELECT sum(g) FROM (SELECT g FROM t WHERE s IN (SELECT s FROM t GROUP BY s))",
		"CREATE TABLE copied AS SELECT g FROM t WHERE s IN (SELECT s FROM t GROUP BY s)",
		"SELECT count(*) FROM copied",
		"SELECT g, length(group_concat(s)), count(*) FROM t GROUP BY g",
		"SELECT g, decimal_sum(g) FROM t GROUP BY g",
		"SELECT DISTINCT g, count(*) OVER (PARTITION BY g) FROM t",
		"SELECT g, count(*) OVER w FROM t GROUP BY g WINDOW w AS (ORDER BY g)",
		"SELECT (SELECT sum(t.g)) FROM t",
		"SELECT count(DISTINCT random()) > 9000 FROM t",
		"SELECT count(*) FROM t WHERE EXISTS (SELECT 1 FROM chancy WHERE r <> 0)",
		"SELECT name, count(*) FROM t FULL JOIN small USING (g) GROUP BY 1",
		"SELECT name, count(*) FROM small LEFT JOIN t USING (g) GROUP BY 1",
		"WITH 't' AS (SELECT 1 AS g) SELECT g, count(*) FROM t GROUP BY g",
		"WITH c AS (SELECT sum(length(name)) FROM t) SELECT (SELECT * FROM (SELECT length(name) FROM t LIMIT 1)) FROM small",
		"SELECT count(*), 2 FROM t UNION SELECT 20000, count(*) - 2 FROM small ORDER BY count(*) - 2",
		"SELECT g, count(*) FROM t WHERE f > 3 AND s = 'a' OR g = 1 GROUP BY g",
		"SELECT g, count(*) FROM t WHERE f BETWEEN 0 AND 0.1 OR id = 7 GROUP BY g",
	} {
		if took := p.took(sql); took.Summarized != 0 {
			t.Errorf("%s took %+v", sql, took)
		}
	}
}

func TestCountReadsNoRows(t *testing.T) {
	p := pairWith(t, counts+"; CREATE VIEW size AS SELECT count(*) FROM t")
	for _, sql := range []string{
		"SELECT count(*) FROM t",
		`SELECT "COUNT( * )" FROM (SELECT COUNT( * ) FROM main.t AS u)`,
		"SELECT 1 + (SELECT count(*) n FROM t) UNION SELECT count() FROM small",
		"SELECT * FROM size",
	} {
		for _, before := range []string{"SELECT 1", "DELETE FROM t WHERE id = (SELECT max(id) FROM t)"} {
			p.both(before, false)
			if took := p.took(sql); took.Counted == 0 || took.Visited != 0 {
				t.Errorf("%s took %+v", sql, took)
			}
		}
	}
	for _, sql := range []string{"WITH t AS (SELECT 1) SELECT count(*) FROM t", "SELECT count(*) OVER () FROM small", "SELECT count(*) FILTER (WHERE g) FROM small"} {
		if took := p.took(sql); took.Counted != 0 {
			t.Errorf("%s took %+v", sql, took)
		}
	}
}

func TestSummariesAddUpAsSQLiteDoes(t *testing.T) {
	long.Only(t)
	p := pairWith(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, g INTEGER, f REAL, big INTEGER);
		INSERT INTO t SELECT value, value % 3, (value % 1000) * 0.01 + (value = 5000) * 1e12, (value > 70000) << 60 FROM generate_series(1, 140000)`)
	for list, sure := range map[string]bool{
		"sum(f), avg(f), total(big)":                 true,
		"avg(big / 2), sum(g * 0.1), sum(g || 'x')":  true,
		"max(f), id > 0, count(DISTINCT f), min(-g)": true,
		"max(f), id > 0":                             true,
		"sum(big)":                                   false,
		"sum(big * 2)":                               false,
	} {
		for _, rest := range []string{"GROUP BY g ORDER BY g", "WHERE id > 100 AND f <= 5"} {
			if took := p.took(fmt.Sprintf("SELECT %s FROM t %s", list, rest)); took.Restated != 1 || sure != (took.Redone == 0) {
				t.Errorf("%s %s took %+v", list, rest, took)
			}
		}
	}
	// Other tests have these shapes on a table that is summarized in one piece.
	p.both("CREATE INDEX by_f ON t (f)", false)
	p.both("CREATE VIEW v AS SELECT g, count(*) AS n FROM t WHERE f < 9 GROUP BY g", false)
	for _, sql := range []string{
		"SELECT g, count(*) FROM t WHERE f BETWEEN 0 AND 3 OR f BETWEEN 2 AND 5 GROUP BY g",
		"SELECT g, count(*) FROM t WHERE f > 3 AND big = 0 OR g = 1 GROUP BY g",
		"SELECT g, count(*) FROM t WHERE g IN (SELECT count(*) - 2 FROM v) AND EXISTS (SELECT * FROM t u WHERE u.id = t.big + 1) GROUP BY g",
		"SELECT count(*) FROM t WHERE g = 1 UNION ALL SELECT count(*) FROM t WHERE g > 0",
		"SELECT v.g, w.n FROM v JOIN v w USING (g) WHERE v.g = 0 OR v.g = 2",
	} {
		p.both(sql, false)
	}
}

func TestSumsThatDependOnOrderAreRedone(t *testing.T) {
	const big = "4611686018427387904"
	for name, c := range map[string]struct{ kind, values string }{
		"only the pre-aggregated sum overflows": {"INTEGER", "iif(value % 2, " + big + ", -" + big + ")"},
		"only SQLite's sum overflows":           {"INTEGER", "CASE value WHEN 3001 THEN " + big + " WHEN 3002 THEN " + big + " WHEN 3003 THEN -" + big + " ELSE 0 END"},
		"the least integer":                     {"INTEGER", "CASE value WHEN 3001 THEN -1 WHEN 3002 THEN -9223372036854775808 WHEN 3003 THEN 1 ELSE 0 END"},
		"small reals among large ones":          {"REAL", "CASE value % 6 WHEN 0 THEN 1e100 WHEN 1 THEN 1e50 WHEN 2 THEN 0.1 WHEN 3 THEN -1e100 WHEN 4 THEN -1e50 ELSE 0.7 END"},
		"reals that overflow on the way":        {"REAL", "iif(value % 4 < 2, 1.7e308, -1.7e308)"},
	} {
		t.Run(name, func(t *testing.T) {
			p := pairWith(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, g INTEGER, n "+c.kind+"); INSERT INTO t SELECT value, value % 2, "+c.values+" FROM generate_series(1, 6000)")
			for _, sql := range []string{"SELECT sum(n) FROM t", "SELECT sum(n) FROM t WHERE g + 1", "SELECT sum(n + 0) FROM t", "SELECT sum(n) FILTER (WHERE g < 2) FROM t"} {
				if took := p.took(sql); took.Redone != 1 {
					t.Errorf("%s took %+v", sql, took)
				}
			}
			p.both("SELECT total(n), avg(n) FROM t WHERE g + 1", false)
		})
	}
}

func TestALongResultIsRedoneIfALateSumIsInDoubt(t *testing.T) {
	p := pairWith(t, `CREATE TABLE t (g INTEGER, id INTEGER, n INTEGER, PRIMARY KEY (g, id));
		INSERT INTO t SELECT value / 2, value, iif(value > 8000, (value % 2 * 2 - 1) << 62, value) FROM generate_series(0, 9001)`)
	if took := p.took("SELECT g, sum(n), printf('%500d', g) FROM t GROUP BY g ORDER BY g"); took.Redone != 1 {
		t.Errorf("it took %+v", took)
	}
	// Its first megabytes come in another order each time, so a second run can't carry on from the first.
	const shuffled = `SELECT id, printf('%500d', id) FROM (SELECT id FROM t ORDER BY random() LIMIT 9002)
		UNION ALL SELECT sum(n), '' FROM t WHERE id > 8001`
	p.ours.TakeStats()
	p.both(shuffled, false)
	if took := p.ours.TakeStats(); took.Redone != 1 {
		t.Errorf("in any order, it took %+v", took)
	}
}

func TestAResultTooLargeToHoldIsLeftToSQLite(t *testing.T) {
	s := newSession(t, newRepo(t))
	expect(t, s, counts, "")
	s.TakeStats()
	rows := must.Get(s.Query(t.Context(), `WITH RECURSIVE endless (n) AS (SELECT sum(g) FROM t UNION ALL SELECT n + 1 FROM endless)
		SELECT n, zeroblob(1 << 20) FROM endless`))
	defer rows.Close()
	for want := int64(10000); want < 10200; want++ {
		if !rows.Next() || rows.Values()[0].Int() != want {
			t.Fatalf("the row for %d is missing: %v", want, rows.Err())
		}
	}
	if took := s.TakeStats(); took.Redone != 1 {
		t.Errorf("it took %+v", took)
	}
}

func TestUnindexedJoinReadsEachTableAFewTimes(t *testing.T) {
	const rows = 1000 // too few to be read ahead, so that each is counted
	p := pairWith(t, fmt.Sprintf("CREATE TABLE t (n INTEGER, s TEXT); INSERT INTO t SELECT value, printf('%%06d', value) FROM generate_series(1, %d)", rows))
	for _, sql := range []string{"SELECT count(*) FROM t a JOIN t b ON a.n = b.s", "SELECT count(*) FROM t a WHERE EXISTS (SELECT 1 FROM t b WHERE b.n = a.n + 10)"} {
		if took := p.took(sql); took.Hashed != 1 || took.Visited > 3*rows {
			t.Errorf("%s took %+v", sql, took)
		}
	}
}

func TestUnindexedJoinOfTablesThatAreReadAhead(t *testing.T) {
	s := newSession(t, newRepo(t))
	expect(t, s, "CREATE TABLE t (n INTEGER, s TEXT); INSERT INTO t SELECT value, printf('%06d', value) FROM generate_series(1, 30000)", "")
	s.TakeStats()
	expect(t, s, "SELECT count(*) FROM t a JOIN t b ON a.n = b.s; SELECT count(*) FROM t a WHERE EXISTS (SELECT 1 FROM t b WHERE b.n = a.n + 10)", "30000 29990")
	if took := s.TakeStats(); took.Hashed != 2 {
		t.Errorf("they took %+v", took)
	}
}

func TestJoinsThatFetchParentsAhead(t *testing.T) {
	p := pairWith(t, `CREATE TABLE p (id TEXT PRIMARY KEY, n INTEGER);
		CREATE TABLE c (id INTEGER PRIMARY KEY, p TEXT REFERENCES p, other TEXT);
		INSERT INTO p SELECT 'k' || value, nullif(value % 9, 0) FROM generate_series(0, 11000);
		INSERT INTO c SELECT value, iif(value % 10, 'k' || (value * 7919 % 11000), NULL), 'k' || (value * 2) FROM generate_series(1, 12000)`)
	// Nine in ten rows have a parent. The first 2,047 aren't read ahead, and other matches only in the first 5,500.
	for sql, want := range map[string]int64{
		"SELECT * FROM c LEFT JOIN p ON p.id = c.p AND p.n > 2":                                                        (12000 - 2047) * 9 / 10,
		"SELECT c.id, a.n, b.n FROM c CROSS JOIN p a ON a.id = c.other LEFT JOIN p b ON b.id = c.p ORDER BY c.id DESC": 5500 * 9 / 10,
	} {
		if took := p.took(sql); took.Fetched < want {
			t.Errorf("%s took %+v", sql, took)
		}
	}
}

func TestScansCompareAsSQLiteDoes(t *testing.T) {
	p := pairWith(t, `CREATE TABLE c (code TEXT, n INTEGER, species TEXT COLLATE NOCASE, PRIMARY KEY (code, n));
		INSERT INTO c VALUES ('07', 2, 'Mayfly'), ('7', 1, 'Leech'), ('7', 3, 'leech'), ('7.0', 2, 'x'), ('a', 1, 'A'), ('A', 2, 'a'), ('Inf', 1, 'b'),
			('x', 1, 'n' || char(0) || '1'), ('x', 2, 'N' || char(0) || '2');
		CREATE TABLE wanted (n INTEGER, code INTEGER, name TEXT);
		INSERT INTO wanted VALUES (2, 7, 'A'), (1, 7, 'LEECH'), (1, 8, 'A'), (3, 9, 'a');
		CREATE VIEW endless AS SELECT 9e999 * n AS x FROM wanted`)
	p.theirsAlone("CREATE TABLE plain (code TEXT, n INTEGER, species TEXT COLLATE NOCASE); INSERT INTO plain SELECT * FROM c; DROP TABLE c; ALTER TABLE plain RENAME TO c")
	var many strings.Builder
	for i := range 40 {
		fmt.Fprintf(&many, "n <> %d AND ", 100+i)
	}
	for _, condition := range []string{
		"(n, species) IN (VALUES (2, 'mayfly'), (1, 'LEECH'))",
		"(species, code) IN (VALUES ('a', 'A'), ('A', 'a'))",
		"(n, code) IN (SELECT n, code FROM wanted)",
		"(code, n) IN (SELECT name COLLATE NOCASE, n FROM wanted)",
		"(n, species) IN (SELECT n, name COLLATE BINARY FROM wanted)",
		"(n, code, species) IN wanted",
		"species = 'n' || char(0) || '3'",
		"species = CAST(x'6e0033' AS TEXT)",
		"2 = (SELECT count(*) FROM c AS other WHERE other.species = c.species)",
		"(code, species) IN (SELECT DISTINCT code, lower(species) FROM c ORDER BY 1, 2 LIMIT 1 OFFSET 2)",
		"code IN (SELECT name COLLATE NOCASE FROM wanted)",
		"species IN (SELECT name COLLATE BINARY FROM wanted)",
		"(species, code) >= ('MAYFLY', '0' COLLATE RTRIM)",
		"(SELECT name, 0 FROM wanted WHERE n = 1 AND code = 7) < (species, n)",
		many.String() + "code IN (SELECT code FROM wanted)",
	} {
		p.both("SELECT * FROM c WHERE "+condition, false)
		p.both("SELECT * FROM (SELECT * FROM c) AS c WHERE "+condition, false)
	}
	p.both("SELECT * FROM c a CROSS JOIN c b WHERE a.species = b.code OR +a.species = b.code", false)
	p.both("SELECT * FROM c WHERE code = 'a' COLLATE NOCASE OR code = 'inf' COLLATE NOCASE", false)
	p.both("SELECT * FROM endless CROSS JOIN c ON code = x", false)
	for _, rest := range []string{"ORDER BY n", "GROUP BY n ORDER BY n DESC"} {
		if took := p.took("SELECT n FROM c WHERE code = (SELECT code FROM wanted WHERE n = 2) " + rest); took.Sorted != 1 {
			t.Errorf("%s took %+v", rest, took)
		}
	}
}

func TestRowValueInUsesTheKey(t *testing.T) {
	s := newSession(t, newRepo(t))
	expect(t, s, `CREATE TABLE t (site INTEGER, at TIMESTAMP, code TEXT, PRIMARY KEY (site, at)); CREATE INDEX by_code ON t (code, site);
		INSERT INTO t SELECT 1, datetime(value * 60, 'unixepoch'), value FROM generate_series(1, 1000);
		CREATE TABLE wanted (code TEXT, site INTEGER); INSERT INTO wanted VALUES ('1', 1), ('2', 1)`, "")
	for _, condition := range []string{
		"(site, at) IN (VALUES (1, '1970-01-01T00:01:00Z'), (1, '1970-01-01T01:02+01:00'))",
		"(code, site) IN ((1, 1), ('2', 1))",
		"(code, site) IN wanted",
		"(code, site) IN (SELECT * FROM wanted ORDER BY random() LIMIT 2)",
	} {
		s.TakeStats()
		expect(t, s, "SELECT code FROM t WHERE "+condition+" ORDER BY +code", "'1' '2'")
		if took := s.TakeStats(); took.Visited > 10 {
			t.Errorf("%s took %+v", condition, took)
		}
	}
	for _, columns := range []string{"code", "site, at", "code, site", "at, code"} {
		expect(t, s, fmt.Sprintf("SELECT count(*) FROM t WHERE (%s) IN (SELECT %[1]s FROM t ORDER BY random() LIMIT 5)", columns), "5")
	}
}

func TestAScanHoldsBackAllButTheTopRows(t *testing.T) {
	p := pairWith(t, counts+`; ALTER TABLE t ADD COLUMN n INTEGER; ALTER TABLE t ADD COLUMN w TEXT;
		UPDATE t SET n = nullif(id * 7919 % 5003, 17), w = nullif('' || (id * 31 % 997), '5');
		CREATE VIEW best AS SELECT id, n FROM t ORDER BY n DESC, id LIMIT 9`)
	for sql, isBarred := range map[string]bool{
		"SELECT * FROM t ORDER BY n DESC, id LIMIT 20":                              true,
		"SELECT * FROM t ORDER BY n ASC, id DESC LIMIT 20 OFFSET 30":                true,
		"SELECT id, abs(n) FROM t u WHERE g = 1 AND f > 2 ORDER BY u.w, id LIMIT 1": true,
		"SELECT id FROM t WHERE id > 50 ORDER BY f DESC, -id LIMIT 40, 3":           true,
		"SELECT id FROM t ORDER BY g DESC, n, id LIMIT 5":                           true,
		"SELECT * FROM best WHERE id > 3000 ORDER BY id":                            true,
		"SELECT id FROM t WHERE w > 5 ORDER BY n, id LIMIT 20":                      false,
		"SELECT id FROM t WHERE id % 9 = 0 ORDER BY n, id LIMIT 20":                 false,
		"SELECT id FROM t WHERE (g, f) > (1, 9) ORDER BY n, id LIMIT 20":            false,
		"SELECT id FROM t ORDER BY n NULLS LAST, id LIMIT 20":                       false,
		"SELECT id FROM t ORDER BY n DESC NULLS FIRST, id LIMIT 20":                 false,
		"SELECT id FROM t ORDER BY s DESC, id LIMIT 20":                             false,
		"SELECT id, -n AS n FROM t ORDER BY n, id LIMIT 20":                         false,
		"SELECT id FROM t ORDER BY n, id LIMIT -1":                                  false,
		"SELECT DISTINCT f FROM t ORDER BY f LIMIT 20":                              false,
		"SELECT (SELECT sum(t.g)) FROM t ORDER BY n LIMIT 1":                        false,
		"SELECT id, count(*) OVER () FROM t ORDER BY n, id LIMIT 3":                 false,
	} {
		if took := p.took(sql); isBarred != (took.Barred == 1) {
			t.Errorf("%s took %+v", sql, took)
		}
	}
}
