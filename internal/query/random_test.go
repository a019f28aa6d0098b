package query_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// A generator makes up schemas and statements whose outcome doesn't depend on the order in which rows are visited.
type generator struct {
	*rand.Rand
	tables []*madeTable
	spread int // how many integers there are
	names  int
}

type madeTable struct {
	name    string
	columns []madeColumn
	key     []madeColumn
	uniques [][]madeColumn // the key too
}

// serial is the kind of a column of integers that never repeat.
const serial = "SERIAL"

type madeColumn struct {
	name, kind, collate string
	bound               bool // it is unique, or in a foreign key
}

func pick[T any](g *generator, from ...T) T { return from[g.IntN(len(from))] }

func (g *generator) maybe(oneIn int, text string) string {
	if g.IntN(oneIn) == 0 {
		return text
	}
	return ""
}

func (g *generator) name(prefix string) string {
	g.names++
	return fmt.Sprint(prefix, g.names)
}

func (g *generator) some(columns []madeColumn, most int) (chosen []madeColumn) {
	for _, i := range g.Perm(len(columns))[:1+g.IntN(min(most, len(columns)))] {
		chosen = append(chosen, columns[i])
	}
	return chosen
}

func joined[T any](items []T, separator string, text func(T) string) string {
	var texts []string
	for _, item := range items {
		texts = append(texts, text(item))
	}
	return strings.Join(texts, separator)
}

func names(columns []madeColumn) string {
	return joined(columns, ", ", func(c madeColumn) string { return c.name })
}

// plain returns an expression that is the same for all values that the column takes as equal.
func (c madeColumn) plain() string {
	if c.collate != "" {
		return "lower(rtrim(" + c.name + "))"
	}
	return c.name
}

func (g *generator) literal(kind string) string {
	n := g.IntN(g.spread) - 2
	switch kind {
	case "INTEGER":
		return fmt.Sprint(n)
	case serial:
		return g.name("")
	case "REAL":
		return fmt.Sprintf("%.1f", float64(n)/2)
	case "BLOB":
		return pick(g, "x''", "x'00'", "x'0001'", "x'61'", "x'ff'", fmt.Sprintf("x'%04x'", n+2))
	default:
		return "'" + pick(g, "", "a", "A", "a ", "ab", "B", "é", "1", "01", "1.0", "abcde", "abcde123-0000-4000-8000-000000000000", fmt.Sprint(n), fmt.Sprint("k", n)) + "'"
	}
}

func (g *generator) value(c madeColumn) string {
	if g.IntN(10) == 0 {
		return "NULL"
	}
	return g.literal(c.kind)
}

// operand returns something to compare a column with, at times of another type.
func (g *generator) operand(c madeColumn) string {
	if g.IntN(4) > 0 {
		return g.value(c)
	}
	return pick(g, g.literal("INTEGER"), g.literal("REAL"), g.literal("TEXT"), g.literal("BLOB"), "2.5e19", "-2.5e19", "9223372036854775807", "(1+1)", "('a'||'')")
}

func (g *generator) column() (madeColumn, string) {
	c := madeColumn{name: g.name("c"), kind: pick(g, "INTEGER", "INTEGER", "REAL", "TEXT", "TEXT", "BLOB")}
	if c.kind == "TEXT" {
		c.collate = pick(g, "", "", " COLLATE NOCASE", " COLLATE RTRIM")
	}
	// SQLite makes a key of INTEGER up in its own way, so the keys here are INT NOT NULL.
	return c, c.name + " " + strings.TrimSuffix(c.kind, "EGER") + c.collate + g.maybe(3, " DEFAULT "+g.literal(c.kind))
}

func (g *generator) createTable(constrained bool) string {
	t := &madeTable{name: g.name("t")}
	parts := []string(nil)
	for range 3 + g.IntN(3) {
		c, definition := g.column()
		t.columns = append(t.columns, c)
		parts = append(parts, definition)
	}
	bind := func(columns []madeColumn, suffix string) string {
		for i := range t.columns {
			if slices.ContainsFunc(columns, func(c madeColumn) bool { return c.name == t.columns[i].name }) {
				t.columns[i].bound = true
				parts[i] += suffix
			}
		}
		return "(" + names(columns) + ")"
	}
	if g.IntN(4) > 0 {
		t.key = g.some(t.columns, 3)
		t.uniques, parts = append(t.uniques, t.key), append(parts, "PRIMARY KEY "+bind(t.key, " NOT NULL"))
	}
	if unique := g.some(t.columns, 2); constrained && g.IntN(3) == 0 && t.key != nil && !slices.ContainsFunc(t.key, func(c madeColumn) bool { return c.name == unique[0].name }) {
		t.uniques = append(t.uniques, unique)
		parts = append(parts, "UNIQUE "+bind(unique, ""))
	}
	if constrained && g.IntN(3) == 0 {
		parts = append(parts, "CHECK ("+g.comparison(t.columns)+" OR "+g.comparison(t.columns)+")")
	}
	for _, parent := range g.tables {
		i := slices.IndexFunc(t.columns, func(c madeColumn) bool {
			return len(parent.key) == 1 && !c.bound && c.kind == parent.key[0].kind && c.collate == parent.key[0].collate
		})
		if constrained && i >= 0 {
			action := func() string {
				return pick(g, "CASCADE", "CASCADE", "SET NULL", "SET DEFAULT", "NO ACTION", "RESTRICT")
			}
			parts = append(parts, "FOREIGN KEY "+bind(t.columns[i:i+1], "")+" REFERENCES "+parent.name+" ON DELETE "+action()+" ON UPDATE "+action())
		}
	}
	g.tables = append(g.tables, t)
	return "CREATE TABLE " + t.name + " (" + strings.Join(parts, ", ") + ")"
}

func (g *generator) comparison(columns []madeColumn) string {
	c := pick(g, columns...)
	switch g.IntN(12) {
	case 0:
		return c.name + pick(g, " IS NULL", " IS NOT NULL")
	case 1:
		return c.name + " BETWEEN " + g.operand(c) + " AND " + g.operand(c)
	case 2, 3:
		return c.name + g.maybe(5, " NOT") + " IN (" + g.operand(c) + ", " + g.operand(c) + ", " + g.operand(c) + ")"
	case 4:
		other := pick(g, columns...)
		return "(" + c.name + ", " + other.name + ") " + pick(g, ">", "<=", "=") + " (" + g.value(c) + ", " + g.value(other) + ")"
	case 5:
		if c.kind == "TEXT" {
			return c.name + pick(g, " LIKE 'a%'", " GLOB 'a*'", " LIKE 'A'", " LIKE '1%'", " GLOB 'k1*'",
				" LIKE 'a%' ESCAPE '!'", " COLLATE NOCASE LIKE 'a%'", " COLLATE BINARY GLOB 'a*'")
		}
	}
	return c.name + pick(g, " = ", " = ", " = ", " IS ", " < ", " <= ", " > ", " >= ", " <> ", " IS NOT ") + g.operand(c) + g.maybe(10, pick(g, " COLLATE NOCASE", " COLLATE BINARY"))
}

func (g *generator) where(columns []madeColumn) string {
	condition := g.comparison(columns)
	for g.IntN(3) == 0 {
		condition += pick(g, " AND ", " AND ", " AND ", " OR ") + g.comparison(columns)
	}
	return pick(g, "", " WHERE "+condition, " WHERE "+condition, " WHERE "+condition)
}

func (g *generator) aggregate(columns []madeColumn) string {
	c := pick(g, columns...)
	switch {
	case g.IntN(4) == 0:
		return pick(g, "count", "sum", "total", "avg") + "(" + pick(g, c.name, c.name+" * 0.1", "length("+c.name+")", g.comparison(columns)) + ")"
	case c.kind == "INTEGER" || c.kind == "REAL":
		return pick(g, "count", "sum", "sum", "total", "avg", "min", "max") + "(" + g.maybe(8, "DISTINCT ") + c.name + ")"
	case c.collate == "":
		return pick(g, "count", "min", "max") + "(" + c.name + ")"
	default:
		return "lower(rtrim(" + pick(g, "min", "max") + "(" + c.name + ")))"
	}
}

// singleQuery returns a query on one table, and whether the order of its rows counts.
func (g *generator) singleQuery(t *madeTable) (sql string, ordered bool) {
	columns := g.some(t.columns, 3)
	from := " FROM " + t.name + g.where(t.columns)
	if len(t.key) > 0 && g.IntN(3) == 0 {
		columns = t.key
	}
	plain := joined(columns, ", ", madeColumn.plain)
	direction := pick(g, "", " DESC")
	order := " ORDER BY " + joined(columns, ", ", func(c madeColumn) string { return c.name + pick(g, direction, direction, direction, "") })
	switch g.IntN(8) {
	case 0:
		return "SELECT " + pick(g, "*", names(columns)) + from, false
	case 1:
		return "SELECT count(*)" + g.maybe(2, ", "+g.aggregate(t.columns)) + from, false
	case 2:
		return "SELECT " + g.aggregate(t.columns) + from, false
	case 3, 4:
		return "SELECT " + plain + ", count(*) AS n, " + g.aggregate(t.columns) + from + " GROUP BY " + names(columns) + g.maybe(4, " HAVING "+pick(g, "n", "count(*)")+" > 1") + order, true
	case 5:
		return "SELECT count(*) FROM (SELECT DISTINCT " + names(columns) + from + ")", false
	case 6:
		return "WITH w AS (SELECT " + names(columns) + ", count(*) AS n" + from + " GROUP BY " + names(columns) + ") SELECT sum(n), max(n) FROM w" + g.where(columns), false
	default:
		return "SELECT " + plain + from + order + g.maybe(2, " LIMIT 3"+g.maybe(2, " OFFSET 2")), true
	}
}

func aliased(alias string, columns []madeColumn) []madeColumn {
	columns = slices.Clone(columns)
	for i := range columns {
		columns[i].name = alias + "." + columns[i].name
	}
	return columns
}

func (g *generator) joinQuery() string {
	a := pick(g, g.tables...)
	b := pick(g, g.tables...)
	left := aliased("a", a.columns)
	right := aliased("b", b.columns)
	on := func() string {
		sides := []string{pick(g, left...).name, pick(g, right...).name}
		g.Shuffle(2, func(i, j int) { sides[i], sides[j] = sides[j], sides[i] })
		return strings.Join(sides, pick(g, " = ", " = ", " = ", " = ", " IS ", " < "))
	}
	condition := on() + g.maybe(4, " AND "+on()) + g.maybe(4, " AND "+g.comparison(right))
	from := " FROM " + a.name + " a"
	switch g.IntN(6) {
	case 0:
		return "SELECT *" + from + " WHERE " + g.maybe(2, "NOT ") + "EXISTS (SELECT 1 FROM " + b.name + " b WHERE " + condition + ")"
	case 1:
		return "SELECT *, (SELECT count(*) FROM " + b.name + " b WHERE " + condition + "), (SELECT count(*) FROM " + b.name + ")" + from
	case 2:
		return "SELECT *" + from + " WHERE " + pick(g, left...).name + " IN (SELECT " + pick(g, right...).name + " FROM " + b.name + " b" + g.where(right) + ")"
	default:
		return "SELECT *" + from + pick(g, "", "", " LEFT", " RIGHT", " FULL") + " JOIN " + b.name + " b ON " + condition + g.where(append(left, right...))
	}
}

// summedJoin returns a query that groups the first table joined to the second.
func (g *generator) summedJoin() string {
	left := aliased("a", g.tables[0].columns)
	right := aliased("b", g.tables[1].columns)
	all := append(left, right...)
	sides := []string{g.tables[0].name + " a", g.tables[1].name + " AS b"}
	g.Shuffle(2, func(i, j int) { sides[i], sides[j] = sides[j], sides[i] })
	by := pick(g, all...)
	return "SELECT " + by.plain() + ", count(*), " + g.aggregate(all) + " FROM " + strings.Join(sides, g.maybe(3, " LEFT")+" JOIN ") +
		" ON " + pick(g, left...).name + " = " + pick(g, right...).name + g.where(all) + " GROUP BY " + by.name
}

// into returns an INSERT from INTO on.
func (t *madeTable) into(g *generator, columns []madeColumn, rows int) string {
	value := func(c madeColumn) string {
		v := g.value(c)
		if v == "NULL" && c.kind == "INTEGER" && len(t.key) == 1 && t.key[0].name == c.name {
			return "0" // we would make the key up
		}
		return v
	}
	row := func(int) string { return "(" + joined(columns, ", ", value) + ")" }
	return " INTO " + t.name + " (" + names(columns) + ") VALUES " + joined(make([]int, rows), ", ", row)
}

func (g *generator) assignments(columns []madeColumn, source string) string {
	return " SET " + joined(g.some(columns, 2), ", ", func(c madeColumn) string {
		if c.kind == "INTEGER" || c.kind == "REAL" {
			return c.name + " = " + pick(g, g.value(c), c.name+" + 1", source+c.name+" - 1")
		}
		return c.name + " = " + pick(g, g.value(c), source+c.name)
	})
}

func (g *generator) insert(t *madeTable) string {
	columns := slices.Concat(t.key, slices.DeleteFunc(slices.Clone(t.columns), func(c madeColumn) bool {
		return g.IntN(5) == 0 || slices.ContainsFunc(t.key, func(k madeColumn) bool { return k.name == c.name })
	}))
	if len(columns) == 0 {
		return "INSERT INTO " + t.name + " DEFAULT VALUES"
	}
	into := t.into(g, columns, 1+g.IntN(4))
	if len(t.uniques) > 0 && g.IntN(3) == 0 {
		return "INSERT" + into + " ON CONFLICT (" + names(pick(g, t.uniques...)) + ") DO " +
			pick(g, "NOTHING", "UPDATE"+g.assignments(t.columns, "excluded.")+g.where(t.columns))
	}
	return "INSERT" + pick(g, "", " OR IGNORE", " OR IGNORE", " OR REPLACE") + into
}

func (g *generator) write() string {
	t := pick(g, g.tables...)
	free := slices.DeleteFunc(slices.Clone(t.columns), func(c madeColumn) bool { return c.bound })
	returning := g.maybe(3, " RETURNING "+pick(g, "*", names(g.some(t.columns, 2))))
	switch n := g.IntN(12); {
	case n == 0:
		return "DELETE FROM " + t.name + " WHERE " + g.comparison(t.columns) + " AND " + g.comparison(t.columns) + returning
	case n < 3 && len(free) > 0:
		return "UPDATE " + g.maybe(3, "OR IGNORE ") + t.name + g.assignments(free, "") + g.where(t.columns) + returning
	case n < 5 && len(t.key) > 0:
		key := "(" + names(t.key) + ")"
		return "UPDATE " + pick(g, "", "OR IGNORE ", "OR REPLACE ") + t.name + g.assignments(t.columns, "") + " WHERE " + key +
			" = (SELECT " + names(t.key) + " FROM " + t.name + " ORDER BY " + names(t.key) + fmt.Sprintf(" LIMIT 1 OFFSET %d)", g.IntN(6)) + returning
	default:
		return g.insert(t) + returning
	}
}

func (g *generator) createIndex() string {
	t := pick(g, g.tables...)
	return "CREATE INDEX " + g.name("i") + " ON " + t.name + " (" + names(g.some(t.columns, 3)) + ")"
}

func (g *generator) alter() string {
	t := pick(g, g.tables...)
	table := "ALTER TABLE " + t.name
	switch g.IntN(4) {
	case 0:
		c, definition := g.column()
		t.columns = append(t.columns, c)
		return table + " ADD COLUMN " + definition
	case 1:
		t.name = g.name("t")
		return table + " RENAME TO " + t.name
	case 2:
		from := pick(g, t.columns...).name
		to := g.name("c")
		for _, columns := range append(slices.Clone(t.uniques), t.columns) {
			if i := slices.IndexFunc(columns, func(c madeColumn) bool { return c.name == from }); i >= 0 {
				columns[i].name = to
			}
		}
		return table + " RENAME COLUMN " + from + " TO " + to
	default:
		return g.createIndex()
	}
}
