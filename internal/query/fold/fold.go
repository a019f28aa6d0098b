// Package fold restates an aggregate query so that it reads a scan.Summary in place of one of its tables:
//
//	SELECT gear, count(*), avg(depth) FROM samples GROUP BY gear
//	SELECT gear, coalesce(sum("trail:0"), 0), total("trail:1") / sum("trail:2") FROM summary AS samples GROUP BY gear
//
// SQLite still filters, joins, groups and sorts, but on far fewer rows. A query is left alone at the least doubt.
package fold

import (
	"slices"

	"tabletrail/internal/sqltext"
	"tabletrail/internal/table"
)

// A Query is one SELECT, without subqueries, on the database's own tables.
type Query struct {
	tokens  []sqltext.Token
	sources []source
	where   []sqltext.Token
}

// A source is a table in the FROM clause.
type source struct {
	*table.Layout
	name, alias sqltext.Token // the same token if there is no alias
	optional    bool          // it follows LEFT JOIN
}

var (
	afterTables = []string{"WHERE", "GROUP", "HAVING", "ORDER", "LIMIT"}
	afterTable  = append([]string{",", "JOIN", "INNER", "CROSS", "LEFT", "NATURAL"}, afterTables...)
)

func has(tokens []sqltext.Token, words ...string) bool {
	return slices.ContainsFunc(tokens, func(t sqltext.Token) bool { return t.Is(words...) })
}

// Find returns the parts that may be restated of a statement that SQLite has accepted: its main query, or else its
// subqueries in WITH and FROM. Those within an expression are left alone, since they can refer to outer columns.
func Find(sql string, tokens []sqltext.Token, catalog *table.Catalog) (found []*Query) {
	if q := parse(sql, tokens, catalog); q != nil {
		return []*Query{q}
	}
	if has(tokens, "OR") { // SQLite may move an outer condition into a subquery
		return nil
	}
	for i := 1; i < len(tokens); i++ {
		if !tokens[i].Is("(") {
			continue
		}
		end := i + 1
		for depth := 1; end < len(tokens); end++ {
			if depth += tokens[end].Nesting(); depth == 0 {
				break
			}
		}
		if tokens[i-1].Is("FROM", "JOIN", "AS", "MATERIALIZED") && !tokens[max(i-2, 0)].Is("DISTINCT") {
			found = append(found, Find(sql, tokens[i+1:end], catalog)...)
		}
		i = end
	}
	return found
}

func parse(sql string, tokens []sqltext.Token, catalog *table.Catalog) *Query {
	from := slices.IndexFunc(tokens, func(t sqltext.Token) bool { return t.Is("FROM") })
	if from < 1 || !tokens[0].Is("SELECT") || tokens[from-1].Is("DISTINCT") || has(tokens[from:], "OR", "RIGHT", "FULL") ||
		has(tokens[1:], "SELECT", "VALUES", "OVER", "FILTER", "WINDOW", "random", "randomblob", "uuid", "main") {
		return nil
	}
	q, r := &Query{tokens: tokens}, sqltext.NewReader(sql, tokens[from+1:])
	for optional := false; ; {
		s := source{name: r.Next(), optional: optional}
		if s.Layout, s.alias = catalog.Table(s.name.Unquoted()), s.name; s.Layout == nil {
			return nil
		}
		if r.Accept("AS") || r.More() && !r.Peek(0).Is(afterTable...) && !r.Peek(0).Is("ON", "USING") {
			s.alias = r.Next()
		}
		if q.sources = append(q.sources, s); r.Accept("ON") || r.Accept("USING") {
			r.Until(afterTable...)
		}
		r.Accept("NATURAL")
		optional = r.Accept("LEFT")
		_ = r.Accept("OUTER") || r.Accept("INNER") || r.Accept("CROSS")
		if !r.Accept("JOIN") && !r.Accept(",") {
			break
		}
	}
	if r.More() && !r.Peek(0).Is(afterTables...) {
		return nil
	}
	if r.Accept("WHERE") {
		q.where = sqltext.Tokens(r.Until(afterTables...))
	}
	return q
}

func (q *Query) candidates() []source {
	return slices.DeleteFunc(slices.Clone(q.sources), func(s source) bool { return s.optional })
}

// Candidates returns the tables that can be summarized. There is at least one.
func (q *Query) Candidates() (tables []*table.Layout) {
	for _, s := range q.candidates() {
		tables = append(tables, s.Layout)
	}
	return tables
}
