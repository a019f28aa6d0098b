package readers_test

import (
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"testing"

	"tabletrail"
	"tabletrail/internal/base/must"
	"tabletrail/internal/lab/apitest"
)

// twinValues are, for each type, values in several spellings. Each is stored if it fits, and compared with.
var twinValues = map[string][]string{
	"TIMESTAMP":    {"'2026-05-01 10:00'", "'2026-05-01T09:00'", "'2026-05-01T10:00:00+02:00'", "'2026-05-01'"},
	"DATE":         {"'2026-05-01'", "'2026-05-01 00:00'", "'2026-04-30'", "20260501"},
	"INTEGER":      {"9", "'10'", "10.0", "'many'"},
	"REAL":         {"9.5", "'51.5'", "51", "51.123456789012344"},
	"DECIMAL(5,2)": {"1.25", "'1.250'", "10", "1.255"},
	"BOOLEAN":      {"TRUE", "'true'", "'0'", "2"},
	"VARCHAR(3)":   {"'007'", "7", "'10'", "'long'"},
	"UUID":         {"'0189abcd-0000-7000-8000-00000000000a'", "'0189ABCD-0000-7000-8000-00000000000A'", "x'0189abcd00007000800000000000000a'", "'x'"},
}

// outcome returns a query's only value, or says that it failed.
func outcome(l apitest.Laptop, query string) string {
	var answer sql.NullString
	if l.DB.SQL().QueryRow(query).Scan(&answer) != nil {
		return "refused"
	}
	return answer.String
}

func TestAPrivateColumnAnswersAsItsPlainTwin(t *testing.T) {
	l := newOffice(t).Carla
	conditions := []string{
		"@ = ?", "? = @", "@ < ?", "@ >= ?", "@ IS NOT ?", "@ IN (?, NULL)", "@ BETWEEN ? AND ?", "(@, 1) = (?, 1)", "CASE @ WHEN ? THEN 1 END",
		"coalesce(@, @) = ?", "? IN (SELECT @ FROM t)", "(SELECT max(@) FROM t) > ?", "id IN (SELECT id FROM (SELECT id, @ AS w FROM t) WHERE w = ?)",
		"substr(@, 1, 10) = ?", "id = (SELECT id FROM t ORDER BY @, id LIMIT 1)",
	}
	for declared, values := range twinValues {
		l.Exec(fmt.Sprintf("DROP TABLE IF EXISTS t; CREATE TABLE t (id INTEGER PRIMARY KEY, open %s, shut PRIVATE(office, %[1]s))", declared))
		for id, v := range values {
			l.Exec(fmt.Sprintf("INSERT INTO t (id) VALUES (%d)", id))
			_, errOpen := l.DB.Exec(t.Context(), fmt.Sprintf("UPDATE t SET open = %s WHERE id = %d", v, id))
			_, errShut := l.DB.Exec(t.Context(), fmt.Sprintf("UPDATE t SET shut = %s WHERE id = %d", v, id))
			if (errOpen == nil) != (errShut == nil) {
				t.Errorf("%s in a %s: plain %v, private %v", v, declared, errOpen, errShut)
			}
		}
		for _, condition := range conditions {
			for _, v := range values {
				query := "SELECT group_concat(id || ':' || quote(@)) FROM t WHERE " + strings.ReplaceAll(condition, "?", v)
				if open, shut := outcome(l, strings.ReplaceAll(query, "@", "open")), outcome(l, strings.ReplaceAll(query, "@", "reveal(shut)")); open != shut {
					t.Errorf("%s, %s: plain %q, private %q", declared, query, open, shut)
				}
			}
		}
	}
}

// A reader's copy between types gives what a plain one does. Anybody else can only copy within one type.
func TestASealedCellIsCopiedAsItsPlainTwin(t *testing.T) {
	o := newOffice(t)
	for from, values := range twinValues {
		for to := range twinValues {
			schema := fmt.Sprintf(`CREATE TABLE t (a %s, b %s, c PRIVATE(office, %[1]s), d PRIVATE(office, %[2]s));
				INSERT INTO t (a, c) VALUES (%s, %[3]s)`, from, to, values[0])
			must.Do(errors.Join(o.Carla.DB.Restore(t.Context(), "HEAD"), o.ana.DB.Restore(t.Context(), "HEAD")))
			o.Carla.Exec(schema)
			if open, shut := outcome(o.Carla, "UPDATE t SET b = a RETURNING quote(b)"), outcome(o.Carla, "UPDATE t SET d = c RETURNING quote(reveal(d))"); open != shut {
				t.Errorf("from %s to %s: plain %q, private %q", from, to, open, shut)
			}
			o.ana.Exec(schema)
			if _, err := o.ana.DB.Exec(t.Context(), "UPDATE t SET d = c"); (err == nil) != (from == to) {
				t.Errorf("from %s to %s, for somebody who can't read: %v", from, to, err)
			}
		}
	}
}

func TestARuleNeverGoesBySealedText(t *testing.T) {
	l := newOffice(t).Carla
	l.Commit("INSERT INTO nests (id, lat) SELECT value, 1 FROM generate_series(2, 20)")
	must.Do(l.DB.Switch(t.Context(), "north", true))
	l.Commit("UPDATE nests SET lat = 7, note = 'b'")
	must.Do(l.DB.Switch(t.Context(), "main", false))
	l.Commit("UPDATE nests SET lat = 3, note = 'a'; DELETE FROM nests WHERE id = 20")
	if _, err := l.DB.Merge(t.Context(), "", "north"); err != nil && !errors.Is(err, tabletrail.ErrConflicts) {
		t.Fatal(err)
	}
	for _, statement := range []string{
		"UPDATE trail_conflicts SET value = max(ours, theirs) WHERE column_name = 'lat'",
		"UPDATE trail_conflicts SET take = 'theirs' WHERE theirs > ours",
		"UPDATE trail_conflicts_nests SET value = ours + theirs - base WHERE column_name = 'lat'",
		"UPDATE trail_conflicts SET take = 'theirs' WHERE ours IS NULL AND theirs ->> 'lat' > 10",
		"SELECT * FROM trail_conflicts WHERE ours IS theirs",
		"SELECT * FROM trail_conflicts ORDER BY coalesce(ours, 0)",
		"SELECT theirs AS v FROM trail_conflicts ORDER BY v",
		"SELECT theirs, count(*) FROM trail_conflicts GROUP BY 1",
		"SELECT 7 IN (SELECT theirs FROM trail_conflicts)",
		"SELECT sum(v) FROM (SELECT new_value AS v FROM trail_diff('HEAD~1', 'HEAD'))",
	} {
		fails(l, statement, "sealed")
	}
	l.WantAnswer("SELECT count(*) FROM trail_conflicts WHERE base IS ours", "0")
	l.Exec("UPDATE trail_conflicts SET value = max(ours, theirs) WHERE column_name = 'note'")
	l.Exec("UPDATE trail_conflicts SET value = max(reveal(ours), reveal(theirs)) WHERE column_name = 'lat'")
	l.WantAnswer("SELECT count(*) FROM nests WHERE reveal(lat) = 7 AND note = 'b'", "19")
}

func TestAPrivateColumnElsewhereChangesNoAnswer(t *testing.T) {
	l := newOffice(t).Carla
	l.Commit("CREATE TABLE plots (id INTEGER PRIMARY KEY, code TEXT COLLATE NOCASE, n INTEGER); INSERT INTO plots VALUES (1, '5', 1), (2, 'a', 2), (3, 'b', 3)")
	l.Commit("UPDATE plots SET n = 5, code = 'A' WHERE id = 3")
	sources := []string{`json_each('[5, "A", null, [1]]')`, "(SELECT new_value AS value FROM trail_diff('HEAD~1', 'HEAD'))"}
	queries := []string{
		"SELECT count(*) FROM plots, @ WHERE code = value",
		"SELECT count(*) FROM plots, @ WHERE value = code",
		"SELECT count(*) FROM plots, @ WHERE (code, 1) = (value, 1)",
		"SELECT count(*) FROM plots, @ WHERE value BETWEEN code AND code",
		"SELECT count(CASE code WHEN value THEN 1 END) FROM plots, @",
		"SELECT count(*) FROM plots WHERE code IN (SELECT value FROM @)",
		"SELECT count(*) FROM plots WHERE code IN (SELECT DISTINCT value FROM @ ORDER BY 1)",
		"SELECT count(*) FROM plots WHERE code = (SELECT value FROM @ ORDER BY value NULLS LAST)",
		"SELECT max(value) AS most FROM @ GROUP BY value HAVING most > 5 ORDER BY most",
		"SELECT rank() OVER (ORDER BY value) FROM @ ORDER BY 1 DESC",
		"SELECT json_group_array(value) FROM @",
	}
	beside := map[string]string{}
	for _, source := range sources {
		for _, query := range queries {
			query = strings.ReplaceAll(query, "@", source)
			beside[query] = outcome(l, query)
		}
	}
	l.Exec("DROP TABLE nests")
	for query, got := range beside {
		if want := outcome(l, query); got != want || got == "refused" {
			t.Errorf("%s: %q beside a private column, and %q without", query, got, want)
		}
	}
}
