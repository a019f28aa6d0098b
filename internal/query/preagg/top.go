package preagg

import (
	"cmp"
	"slices"
	"strconv"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/query/scan"
	"tabletrail/internal/query/syntax"
)

// mostTop is the largest LIMIT, with its offset, for which a scan holds rows back.
const mostTop = 100_000

// top makes a SELECT of one table's first few rows, in the order of a column that no index has, read a summary that leaves out most others.
func (p *planner) top(rewrite *syntax.Rewrite, sql string, q *syntax.Query, c *syntax.Core, scope *syntax.Scope) bool {
	s := &shape{Core: c}
	if len(q.Cores) > 1 || len(q.OrderBy) == 0 || len(c.Sources) != 1 || !keepsRowsApart(q, c) || !p.findTables(s, scope) {
		return false
	}
	summary := scan.Summary{Filtered: map[int]int{}, Top: topOf(s, q, sql)}
	for _, term := range c.Where.Terms() {
		column := s.filtered(term)
		if column < 0 {
			return false
		}
		summary.Filtered[column]++
	}
	if summary.Top.Count == 0 {
		return false
	}
	name, err := p.db.DeclareSummary(s.largest.Layout, summary)
	p.err = cmp.Or(p.err, err)
	rename(rewrite, s.largest.Source, name)
	p.plan.Summaries = true
	return true
}

// keepsRowsApart reports whether each row of a SELECT comes from one row of its table.
func keepsRowsApart(q *syntax.Query, c *syntax.Core) bool {
	ok := !c.Distinct && c.GroupBy == nil && c.Having == nil
	v := syntax.Visitor{Expr: func(e *syntax.Expr, _ *syntax.Scope) { ok = ok && (e.Kind != syntax.Function || natureOf(e) == pure) }}
	for _, e := range slices.Concat(c.Exprs(), q.OrderBy) {
		v.WalkExpr(e, nil)
	}
	return ok
}

// topOf returns the zero Top unless ORDER BY starts with such a column, and LIMIT has plain numbers.
func topOf(s *shape, q *syntax.Query, sql string) (top scan.Top) {
	first, l := q.OrderBy[0], s.largest.Layout
	if top.Column = s.column(first); top.Column < 0 || s.aliased(first) != nil || l.Columns[top.Column].Collate != table.Binary ||
		slices.ContainsFunc(l.Paths, func(path *table.Path) bool { return slices.Contains(path.Columns, top.Column) }) {
		return scan.Top{}
	}
	for token := range sqltext.Scan(sql[first.To:]) {
		if token.Is("NULLS") {
			return scan.Top{}
		} else if !token.Is("ASC", "DESC") {
			break
		}
		top.Descending = token.Is("DESC")
	}
	for _, e := range q.Limit {
		n, err := strconv.Atoi(e.Token.Text)
		if e.Kind != syntax.Literal || err != nil || n > mostTop-top.Count {
			return scan.Top{}
		}
		top.Count += n
	}
	return top
}
