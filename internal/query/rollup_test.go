package query_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tabletrail/internal/lab/long"
)

// related has children without parents, NULL references, parents without children, and a key of two columns.
const related = `CREATE TABLE site (site INTEGER PRIMARY KEY, name TEXT COLLATE NOCASE, height REAL, above INTEGER);
	CREATE TABLE kind (family TEXT, n INTEGER, label TEXT, PRIMARY KEY (family, n));
	CREATE TABLE code (code TEXT COLLATE NOCASE PRIMARY KEY, worth INTEGER);
	CREATE TABLE visit (visit TEXT PRIMARY KEY, site INTEGER, day TEXT, crew INTEGER);
	CREATE TABLE tally (visit TEXT, id INTEGER, family TEXT, n INTEGER, seen INTEGER, mass REAL, code TEXT, place INTEGER, spelled TEXT, PRIMARY KEY (visit, id));
	INSERT INTO site SELECT value, nullif(char(65 + value % 5 + value % 2 * 32), 'A'), value * 0.25, nullif(value / 3, 2) FROM generate_series(1, 40);
	INSERT INTO kind SELECT 'f' || (value % 3), value / 3, nullif('k' || (value % 4), 'k0') FROM generate_series(0, 19);
	INSERT INTO code VALUES ('a', 1), ('B', 2);
	INSERT INTO visit SELECT 'v' || value, nullif(value * 7 % 44, 3), printf('2024-%02d', value % 12), nullif(value % 5, 0) FROM generate_series(1, 700) WHERE value % 50;
	INSERT INTO tally SELECT 'v' || (value % 650), value, nullif('f' || (value % 4), 'f1'), value % 9, nullif(value * 31 % 17, 4) - 5, nullif(value % 40, 7) * 0.5,
		char(65 + value % 3 + value % 2 * 32), nullif(value % 45, 9), printf('%02d', value % 45) FROM generate_series(1, ROWS);
	CREATE VIEW totals AS SELECT site.site, count(*) AS n FROM tally JOIN visit USING (visit) JOIN site USING (site) GROUP BY 1`

func joinedPair(t *testing.T, rows int) *pair {
	return pairWith(t, strings.Replace(related, "ROWS", fmt.Sprint(rows), 1))
}

func TestJoinsByWholeKeysAreRolledUp(t *testing.T) {
	p := joinedPair(t, 6000)
	for _, sql := range []string{
		"SELECT site, count(*), sum(seen), avg(mass), total(mass), min(day) FROM site JOIN visit USING (site) JOIN tally USING (visit) GROUP BY site",
		"SELECT v.site, count(DISTINCT n), count(DISTINCT mass), count(DISTINCT day) FROM visit v, tally t WHERE (t.visit = v.visit AND seen > 0) GROUP BY 1",
		"SELECT label, count(*) FROM tally t LEFT JOIN kind k ON k.n = t.n AND k.family = t.family GROUP BY 1",
		"SELECT s.site, count(*) FROM tally t LEFT JOIN visit v USING (visit) JOIN site s ON s.site = v.site GROUP BY 1",
		"SELECT count(*), sum(seen), count(DISTINCT seen) FROM tally JOIN visit USING (visit) WHERE crew + seen > 100",
		"SELECT v.day, crew AS day, count(*) FROM tally JOIN visit v USING (visit) GROUP BY 1, 2 ORDER BY day, 1",
		"SELECT site, rank() OVER (ORDER BY sum(seen) DESC) FROM tally JOIN visit USING (visit) GROUP BY site",
		"SELECT DISTINCT 1 FROM tally JOIN visit USING (visit)",
		`SELECT "count(*)", crew FROM (SELECT visit.crew, count(*) FROM tally JOIN visit USING (visit) GROUP BY 1)`,
		"SELECT * FROM totals",
	} {
		if took := p.took(sql); took.RolledUp != 1 || took.Redone != 0 {
			t.Errorf("%s took %+v", sql, took)
		}
	}
}

func TestOtherJoinsAreNotRolledUp(t *testing.T) {
	p := joinedPair(t, 6000)
	for _, sql := range []string{
		"SELECT worth, count(*) FROM tally JOIN code ON code.code = tally.code GROUP BY 1",
		"SELECT site, count(*) FROM tally JOIN site ON site = spelled GROUP BY 1",
		"SELECT label, count(*) FROM tally JOIN kind USING (family) GROUP BY 1",
		"SELECT day, count(*) FROM tally t LEFT JOIN visit v ON v.visit = t.visit AND crew > 2 GROUP BY 1",
		"SELECT day, count(*) FROM tally t LEFT JOIN visit v ON v.visit = t.visit AND crew = n GROUP BY 1",
		"SELECT day, count(id) FROM visit LEFT JOIN tally USING (visit) GROUP BY 1",
		// SQLite's own joins answer these from a few rows.
		"SELECT site, sum(seen) FROM tally JOIN visit USING (visit) WHERE visit = 'v7' GROUP BY 1",
		"SELECT sum(seen) FROM visit JOIN tally USING (visit) WHERE visit.visit IN ('v7', 'v8')",
	} {
		if took := p.took(sql); took.RolledUp != 0 {
			t.Errorf("%s took %+v", sql, took)
		}
	}
}

func TestARollupThatMayOverflowIsRedone(t *testing.T) {
	p := joinedPair(t, 6000)
	for _, other := range []string{"-(1 << 62)", "1 << 62"} {
		p.both("UPDATE tally SET seen = iif(id = 8, 1 << 62, "+other+") WHERE id IN (8, 9)", false)
		for _, sum := range []string{"sum(seen)", "sum(seen * (crew > 0))"} {
			if took := p.took("SELECT " + sum + " FROM tally JOIN visit USING (visit)"); took.RolledUp != 1 || took.Redone != 1 {
				t.Errorf("%s took %+v", sum, took)
			}
		}
	}
}

func TestRandomJoinsAgreeWithSQLite(t *testing.T) {
	for seed := range long.Costly(1, *seeds/10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			g := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 3))}
			rows, queries := 3000, 60
			if seed%4 == 3 { // in several pieces
				rows, queries = 140_000, 8
			}
			p := joinedPair(t, rows)
			p.both("BEGIN", false)
			var rolled int64
			for n := range queries {
				if n%7 == 6 {
					p.both(fmt.Sprintf(pick(g, "DELETE FROM site WHERE site %% 9 = %d", "UPDATE visit SET site = crew WHERE site %% 9 = %d", "DELETE FROM tally WHERE id %% 99 = %d"), g.IntN(9)), false)
				}
				p.ours.TakeStats()
				p.both(g.star())
				rolled += p.ours.TakeStats().RolledUp
			}
			if rolled < int64(queries/4) {
				t.Errorf("only %d of %d queries were rolled up", rolled, queries)
			}
		})
	}
}

// star returns a summary over some of the joined tables, and whether its order is certain.
func (g *generator) star() (sql string, ordered bool) {
	from, where, columns := g.starJoins()
	column := func() string { return pick(g, columns...) }
	for range g.IntN(3) {
		where = append(where, fmt.Sprintf(pick(g, "%s IS NOT NULL", "%s > 2", "%s < 'c'", "(%s IS NULL OR t.seen > 0)", "%s <> t.n", "%s = '3'", "%s IN (1, 'b', 'f2')", "%s BETWEEN 1 AND 30"), column()))
	}
	g.Shuffle(len(where), func(i, j int) { where[i], where[j] = where[j], where[i] })
	if len(where) > 0 {
		from += " WHERE " + strings.Join(where, " AND ")
	}
	var results, groups, order []string
	for n := range g.IntN(3) {
		group := fmt.Sprintf(pick(g, "%s", "%s", "substr(%s, 1, 1)", "%s %% 3"), column())
		result := strings.Replace(group, "s.name", "lower(s.name)", 1) // which spelling stands for a group is left open
		names := []string{result, fmt.Sprint(n + 1)}
		if alias := pick(g, "", fmt.Sprint("alias", n)); alias != "" {
			result, names = result+" AS "+alias, append(names, alias)
		}
		if group != "s.name" {
			group = pick(g, names...)
		}
		groups, results = append(groups, group), append(results, result)
		order = append(order, pick(g, names...)+pick(g, "", " DESC"))
	}
	if len(groups) > 0 && g.IntN(6) == 0 {
		return "SELECT DISTINCT " + strings.Join(results, ", ") + from, false
	}
	for range 1 + g.IntN(3) {
		call := pick(g, "count(%s)", "count(DISTINCT %s)", "sum(%s)", "avg(%s)", "total(%s)", "sum(DISTINCT %s)", "lower(min(%s))", "lower(max(%s))", "sum(t.seen * %s)",
			"count(*) + sum(%s IS NULL)", "count(DISTINCT %s) FILTER (WHERE t.n > 3)", "sum(t.seen) FILTER (WHERE %s > 2)")
		results = append(results, fmt.Sprintf(call, column()))
	}
	if len(groups) == 0 {
		return "SELECT " + strings.Join(results, ", ") + from, false
	}
	if g.IntN(4) == 0 {
		results = append(results, "rank() OVER (ORDER BY sum(t.seen), count(*))")
	}
	sql = "SELECT " + strings.Join(results, ", ") + from + " GROUP BY " + strings.Join(groups, ", ") + pick(g, "", "", " HAVING count(*) > 30")
	if g.IntN(2) == 0 {
		return sql, false
	}
	return sql + " ORDER BY " + strings.Join(order, ", ") + pick(g, "", " LIMIT 5"), true
}

// starJoins returns a FROM clause, the conditions that it leaves to WHERE, and the columns that it has.
func (g *generator) starJoins() (from string, where, columns []string) {
	from, columns = " FROM tally t", []string{"t.n", "seen", "seen", "t.mass", "t.family", "t.code", "t.place"}
	tables := []string{"t"}
	for _, j := range []struct{ child, table, alias, on, columns string }{
		{"t", "visit", "v", "v.visit = t.visit", "v.site day crew v.visit"},
		{"t", "kind", "k", "t.n = k.n AND k.family = t.family", "label k.n"},
		{"v", "site", "s", "v.site = s.site", "s.name s.height s.site"},
		{"s", "site", "u", "u.site = s.above", "u.height u.above"},
		{"t", "site", "w", "(w.site = place)", "w.above"},
	} {
		if !slices.Contains(tables, j.child) || len(tables) > 1 && g.IntN(3) == 0 {
			continue
		}
		tables, columns = append(tables, j.alias), append(columns, strings.Fields(j.columns)...)
		source := j.table + " " + j.alias
		switch n := g.IntN(12); {
		case n < 2:
			from, where = from+", "+source, append(where, j.on)
		case n < 4 && j.alias == "v":
			from = " FROM " + source + " JOIN tally t USING (visit)"
		case n < 5:
			from += pick(g, " JOIN ", " JOIN ", " LEFT JOIN ") + source + " ON " + pick(g, columns...) + " IS NOT 2 AND " + j.on
		default:
			from += pick(g, " JOIN ", " LEFT JOIN ") + source + " ON " + j.on
		}
	}
	return from, where, columns
}
