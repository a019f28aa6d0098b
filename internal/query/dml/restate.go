package dml

import (
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/query/lite"
	"tabletrail/internal/query/scan"
	"tabletrail/internal/query/syntax"
)

// The functions that the queries call, which whoever runs them provides.
const (
	// PackFunction returns its arguments as one blob of cells.
	PackFunction = "trail_pack"
	// OldFunction returns column i of the row that is being returned or that an upsert found in the way.
	OldFunction = "trail_row"
	// NewFunction returns column i of the row that an upsert was to insert.
	NewFunction = "trail_excluded"
)

// results returns a result column for each assignment. One that sets several columns comes packed.
func results(set []syntax.Assignment, text func(*syntax.Expr) string) []string {
	exprs := make([]string, len(set))
	for n, a := range set {
		if len(a.Columns) == 1 {
			exprs[n] = "(" + text(a.Expr) + ")"
			continue
		}
		names := make([]string, len(a.Columns))
		for i := range names {
			names[i] = fmt.Sprint("c", i)
		}
		list := strings.Join(names, ",")
		query := *a.Expr
		query.Span = a.Expr.Query.Span
		exprs[n] = fmt.Sprintf("(WITH trail_set(%s) AS (%s) SELECT %s(%s) FROM trail_set)", list, text(&query), PackFunction, list)
	}
	return exprs
}

func (s *Statement) text(e *syntax.Expr) string { return e.In(s.sql) }

// tables returns the FROM clause of an UPDATE or DELETE. Its own table comes last, out of reach of the others' joins.
func (s *Statement) tables() string {
	own := "main." + sqltext.Quote(s.Table) + " AS " + sqltext.Quote(s.Alias)
	if s.From == (syntax.Span{}) {
		return " FROM " + own
	}
	return " FROM " + s.From.In(s.sql) + ", " + own
}

func where(condition *syntax.Expr, text func(*syntax.Expr) string) string {
	if condition == nil {
		return ""
	}
	return " WHERE " + text(condition)
}

// TargetQuery returns the query for the rows of an UPDATE or DELETE. For each it yields the key, the cells, and then
// a value for each assignment.
func (s *Statement) TargetQuery() string {
	alias := sqltext.Quote(s.Alias) + "."
	columns := append([]string{alias + scan.KeyColumn, alias + scan.CellsColumn}, results(s.Set, s.text)...)
	query := s.With.In(s.sql) + " SELECT " + strings.Join(columns, ", ") + s.tables() + where(s.Where, s.text)
	if s.From != (syntax.Span{}) {
		query += " GROUP BY 1" // a row that is matched twice is updated once
	}
	return query + " " + s.Limit.In(s.sql)
}

// AggregateProbe returns a query that SQLite refuses if an assignment uses an aggregate, which would
// go unnoticed among a query's results. It is empty if there is no need.
func (s *Statement) AggregateProbe() string {
	if !slices.ContainsFunc(s.Set, func(a syntax.Assignment) bool { return a.Expr.Contains(syntax.Function) }) {
		return ""
	}
	return s.With.In(s.sql) + " SELECT 1" + s.tables() + " WHERE 0 IN (" + strings.Join(results(s.Set, s.text), " ISNULL, ") + " ISNULL)"
}

// oneRow returns a FROM clause for the row that OldFunction reads.
func oneRow(columns []table.Column, alias string) string {
	typed := make([]string, len(columns))
	for i, c := range columns {
		typed[i] = lite.Typed(lite.ColumnCall(OldFunction, i, c), c)
	}
	return " FROM (SELECT " + strings.Join(typed, ", ") + ") AS " + sqltext.Quote(alias)
}

// ReturningQuery returns the query that yields the RETURNING clause for one row.
func (s *Statement) ReturningQuery(columns []table.Column) string {
	return s.With.In(s.sql) + " SELECT " + s.Returning.In(s.sql) + oneRow(columns, s.Table)
}

// UpsertQuery returns the query that yields a value for each of an upsert's assignments, and its WHERE clause.
func (s *Statement) UpsertQuery(u syntax.Upsert, l *table.Layout) (query, condition string) {
	text := func(e *syntax.Expr) string { return s.readExcluded(e, l) }
	return s.With.In(s.sql) + " SELECT " + strings.Join(results(u.Set, text), ", ") + oneRow(l.Columns, s.Alias), where(u.Where, text)
}

const excluded = "excluded"

// readExcluded returns an expression with a call of NewFunction for each excluded.COLUMN. As in SQLite, that has no
// affinity or collation, but a date or a UUID still equals any spelling of itself.
func (s *Statement) readExcluded(expr *syntax.Expr, l *table.Layout) string {
	var rewrite syntax.Rewrite
	syntax.Visitor{Expr: func(e *syntax.Expr, scope *syntax.Scope) {
		if e.Kind != syntax.Column || !syntax.SameName(e.Table, excluded) || syntax.SameName(s.Alias, excluded) || hidesExcluded(scope) {
			return
		}
		i := l.Position(e.Name())
		if i < 0 {
			return
		}
		call := lite.ColumnCall(NewFunction, i, l.Columns[i])
		if collation := lite.CollationOf(l.Columns[i]); collation.OfType() {
			call += " COLLATE " + string(collation)
		}
		rewrite.Replace(e.Span, "("+call+")")
	}}.WalkExpr(expr, nil)
	return rewrite.Apply(s.sql[:expr.To])[expr.From:]
}

// hidesExcluded reports whether a subquery has a table of its own by that name.
func hidesExcluded(scope *syntax.Scope) bool {
	for ; scope != nil; scope = scope.Outer {
		if scope.Core != nil && slices.ContainsFunc(scope.Core.Sources, func(s *syntax.Source) bool { return syntax.SameName(s.Alias, excluded) }) {
			return true
		}
	}
	return false
}
