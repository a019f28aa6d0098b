package dml

import (
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/query/lite"
	"tabletrail/internal/query/scan"
	"tabletrail/internal/sqltext"
	"tabletrail/internal/table"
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
func results(set []Assignment) []string {
	exprs := make([]string, len(set))
	for n, a := range set {
		if exprs[n] = "(" + a.Expr + ")"; len(a.Columns) > 1 {
			names := make([]string, len(a.Columns))
			for i := range names {
				names[i] = fmt.Sprint("c", i)
			}
			list := strings.Join(names, ",")
			exprs[n] = fmt.Sprintf("(WITH trail_set(%s) AS (%s) SELECT %s(%s) FROM trail_set)", list, a.Expr, PackFunction, list)
		}
	}
	return exprs
}

// tables returns the FROM clause of an UPDATE or DELETE. Its own table comes last, out of reach of the others' joins.
func (s *Statement) tables() string {
	own := "main." + sqltext.Quote(s.Table) + " AS " + sqltext.Quote(s.Alias)
	if s.From == "" {
		return " FROM " + own
	}
	return " FROM " + s.From + ", " + own
}

func where(condition string) string {
	if condition == "" {
		return ""
	}
	return " WHERE (" + condition + ")"
}

// TargetQuery returns the query for the rows of an UPDATE or DELETE. For each it yields the key, the cells, and then
// a value for each assignment.
func (s *Statement) TargetQuery() string {
	alias := sqltext.Quote(s.Alias) + "."
	columns := append([]string{alias + scan.KeyColumn, alias + scan.CellsColumn}, results(s.Set)...)
	query := s.With + " SELECT " + strings.Join(columns, ", ") + s.tables() + where(s.Where)
	if s.From != "" {
		query += " GROUP BY 1" // a row that is matched twice is updated once
	}
	return query + " " + s.Limit
}

// AggregateProbe returns a query that SQLite refuses if an assignment uses an aggregate, which would
// go unnoticed among a query's results. It is empty if there is no need.
func (s *Statement) AggregateProbe() string {
	if !slices.ContainsFunc(s.Set, func(a Assignment) bool { return strings.Contains(a.Expr, "(") }) {
		return ""
	}
	return s.With + " SELECT 1" + s.tables() + " WHERE " + strings.Join(results(s.Set), " AND ")
}

// oneRow returns a FROM clause for the row that OldFunction reads.
func oneRow(columns []table.Column, alias string) string {
	typed := make([]string, len(columns))
	for i, c := range columns {
		typed[i] = lite.Typed(fmt.Sprintf("%s(%d)", OldFunction, i), c)
	}
	return " FROM (SELECT " + strings.Join(typed, ", ") + ") AS " + sqltext.Quote(alias)
}

// ReturningQuery returns the query that yields the RETURNING clause for one row.
func (s *Statement) ReturningQuery(columns []table.Column) string {
	return s.With + " SELECT " + s.Returning + oneRow(columns, s.Table)
}

// UpsertQuery returns the query that yields a value for each of an upsert's assignments, and its WHERE clause.
func (s *Statement) UpsertQuery(u Upsert, l *table.Layout) (query, condition string) {
	return readExcluded(s.With+" SELECT "+strings.Join(results(u.Set), ", ")+oneRow(l.Columns, s.Alias), l), readExcluded(where(u.Where), l)
}

// readExcluded puts a call of NewFunction for each excluded.COLUMN.
func readExcluded(query string, l *table.Layout) string {
	var edits []sqltext.Edit
	tokens := sqltext.Tokens(query)
	for n := 2; n < len(tokens); n++ {
		owner, i := tokens[n-2], l.Position(tokens[n].Unquoted())
		if tokens[n-1].Is(".") && owner.IsName() && table.Fold(owner.Unquoted()) == "excluded" && i >= 0 {
			edits = append(edits, sqltext.Edit{From: owner.Pos, To: tokens[n].End(), Text: fmt.Sprintf("%s(%d)", NewFunction, i)})
		}
	}
	return sqltext.Splice(query, edits)
}
