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

// A Query is one SELECT on the database's own tables, with no subquery outside its WHERE clause.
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
	afterWhere  = append([]string{"UNION", "EXCEPT", "INTERSECT"}, afterTables...)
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

// InlineViews returns edits that put its query in the place of each view that can be restated.
func InlineViews(tokens []sqltext.Token, catalog *table.Catalog) (edits []sqltext.Edit) {
	if has(tokens, "WITH") { // its names would capture those in the view
		return nil
	}
	for i := 1; i < len(tokens); i++ {
		if !tokens[i-1].Is("FROM", "JOIN") || tokens[max(i-2, 0)].Is("DISTINCT") {
			continue
		}
		t := tokens[i]
		at := slices.IndexFunc(catalog.Views, func(v table.View) bool { return table.Fold(v.Name) == table.Fold(t.Unquoted()) })
		if at < 0 {
			continue
		}
		sql := catalog.Views[at].SQL
		view := sqltext.Tokens(sql) // CREATE VIEW name AS SELECT
		if len(view) < 5 || !view[3].Is("AS") || parse(sql, view[4:], catalog) == nil {
			continue
		}
		text := "(" + sql[view[4].Pos:view[len(view)-1].End()] + ")"
		if i+1 == len(tokens) || tokens[i+1].Is(afterTable...) || tokens[i+1].Is(")", "ON", "USING") {
			text += " AS " + t.Text
		}
		edits = append(edits, sqltext.Edit{From: t.Pos, To: t.End(), Text: text})
	}
	return edits
}

func parse(sql string, tokens []sqltext.Token, catalog *table.Catalog) *Query {
	from := slices.IndexFunc(tokens, func(t sqltext.Token) bool { return t.Is("FROM") })
	if from < 1 || !tokens[0].Is("SELECT") || tokens[from-1].Is("DISTINCT") ||
		has(tokens, "RIGHT", "FULL", "OVER", "FILTER", "WINDOW", "random", "randomblob", "uuid", "main") {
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
	if start := slices.Index(tokens, r.Peek(1)); r.Accept("WHERE") {
		q.where = tokens[start:][:len(sqltext.Tokens(r.Until(afterWhere...)))]
	}
	if slices.ContainsFunc(tokens[1:], func(t sqltext.Token) bool { return t.Is("SELECT", "VALUES") && !q.inWhere(t) }) {
		return nil
	}
	return q
}

// inWhere reports whether a token is in the WHERE clause, where no aggregate is the query's own.
func (q *Query) inWhere(t sqltext.Token) bool {
	return len(q.where) > 0 && q.where[0].Pos <= t.Pos && t.Pos <= q.where[len(q.where)-1].Pos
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
