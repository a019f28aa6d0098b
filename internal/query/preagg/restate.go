package preagg

import (
	"slices"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/query/scan"
	"tabletrail/internal/query/syntax"
)

// A restatement is the changes that make a shape's aggregates add up a summary's partials.
type restatement struct {
	*shape
	summary scan.Summary
	rewrite syntax.Rewrite
	gone    []*syntax.Expr // the columns that partials have replaced
	gains   bool
	sums    bool
}

// restate lists the cells that a count(DISTINCT) reads if it is for a Rollup, whose rows would else seldom agree.
func restate(s *shape, isRollup bool) *restatement {
	r := &restatement{shape: s, summary: scan.Summary{Filtered: map[int]int{}}}
	r.gains = s.GroupBy != nil || s.Distinct && !s.limited
	for _, call := range s.aggregates {
		column := -1
		if len(call.Args) > 0 {
			column = s.column(call.Args[0])
		}
		switch function := table.Fold(call.Name()); {
		case function == "min" || function == "max":
			r.extreme(call, function, column)
		case call.Call.Distinct: // it doesn't matter here how often a value comes
			r.gains = true
			if function == "count" && isRollup {
				r.countDistinct(call, column)
			}
		case function == "count":
			r.count(call, column)
		default:
			r.sum(call, function, column)
		}
	}
	if len(s.tables) == 1 && !s.subqueries {
		r.findFiltered()
	}
	return r
}

// partial returns the summary's column for a partial, which it adds if need be.
func (r *restatement) partial(kind scan.Aggregate, column int) string {
	p := scan.Partial{Aggregate: kind, Column: column}
	if !slices.Contains(r.summary.Partials, p) {
		r.summary.Partials = append(r.summary.Partials, p)
	}
	return sqltext.Quote(r.largest.Alias) + "." + sqltext.Quote(scan.PartialColumn(slices.Index(r.summary.Partials, p)))
}

// weight returns the column that says how many rows a row of the summary stands for.
func (r *restatement) weight() string { return r.partial(scan.Count, -1) }

// replace turns a call into a call of another function on a partial. Its FILTER stays.
func (r *restatement) replace(call *syntax.Expr, function, partial string) {
	r.rewrite.Replace(syntax.Span{From: call.Token.Pos, To: call.Call.Close}, function+"("+partial)
	r.gone = append(r.gone, call.Args...)
}

func (r *restatement) rename(call *syntax.Expr, function string) {
	r.rewrite.Replace(syntax.Span{From: call.Token.Pos, To: call.Token.End()}, function)
}

func (r *restatement) extreme(call *syntax.Expr, function string, column int) {
	l := r.largest.Layout
	// SQLite finds the least or greatest of an indexed column by itself, in one step.
	r.gains = r.gains || !slices.ContainsFunc(l.Paths, func(p *table.Path) bool { return slices.Contains(p.Columns, column) })
	if column < 0 || l.Columns[column].Collate != table.Binary || r.readsOneRow() {
		return
	}
	kind := scan.Min
	if function == "max" {
		kind = scan.Max
	}
	r.replace(call, function, r.partial(kind, column))
}

func (r *restatement) count(call *syntax.Expr, column int) {
	r.gains = true
	r.rewrite.Wrap(syntax.Span{From: call.Token.Pos, To: call.Call.End}, "coalesce(", ", 0)")
	if column >= 0 || len(call.Args) == 0 {
		r.replace(call, "sum", r.partial(scan.Count, column))
		return
	}
	r.rename(call, "sum")
	r.rewrite.Wrap(call.Args[0].Span, "((", ") IS NOT NULL) * "+r.weight())
}

func (r *restatement) countDistinct(call *syntax.Expr, column int) {
	if column >= 0 && isExact(r.largest.Layout.Columns[column]) {
		r.sums = true
		r.replace(call, distinctFunction, r.partial(scan.Cells, column))
	}
}

func (r *restatement) sum(call *syntax.Expr, function string, column int) {
	r.gains = true
	r.sums = true
	if function == "sum" && column >= 0 && r.largest.Layout.Columns[column].Type.Class() == value.ClassInt && call.Call.Filter == nil {
		// SQLite's own sum is faster than ours. The second term fails if any order of the rows could overflow.
		r.rewrite.Wrap(call.Span, "(", " + 0 * abs(-1 - sum("+r.partial(scan.Magnitude, column)+")))")
		r.replace(call, function, r.partial(scan.Whole, column))
		return
	}
	if column >= 0 && isNumber(r.largest.Layout.Columns[column].Type) {
		r.replace(call, sumPrefix+function, r.partial(scan.Sum, column))
		return
	}
	r.rename(call, sumPrefix+function)
	r.rewrite.Wrap(call.Args[0].Span, "", ", "+r.weight())
}

func isNumber(t value.Type) bool { return t.Class() == value.ClassInt || t.Class() == value.ClassReal }

// findFiltered finds the columns that are named only in partials and in terms such as "depth > 2".
func (r *restatement) findFiltered() {
	for _, term := range r.Where.Terms() {
		if column := r.filtered(term); column >= 0 {
			r.summary.Filtered[column]++
			r.gone = append(r.gone, term.Args[0])
		}
	}
	for _, e := range r.columns {
		if !slices.Contains(r.gone, e) {
			delete(r.summary.Filtered, r.column(e))
		}
	}
}

// filtered returns the column of such a term, or -1.
func (s *shape) filtered(term *syntax.Expr) int {
	if !slices.Contains([]string{"=", "<", "<=", ">", ">="}, term.Op) || !isConstant(term.Args[1]) {
		return -1
	}
	return s.column(term.Args[0])
}

func isConstant(e *syntax.Expr) bool {
	if e.Op == "-" && len(e.Args) == 1 {
		e = e.Args[0]
	}
	return e.Kind == syntax.Literal || e.Kind == syntax.Param
}
