package guard

import (
	"slices"
	"strconv"

	"tabletrail/internal/data/table"
	"tabletrail/internal/query/lite"
	"tabletrail/internal/query/syntax"
)

// decimal_sum and its like give their exact results as text. SQLite would sort 9 above 100, and take any of them for more
// than any number.

var exactFunctions = []string{"decimal", "decimal_sum", "decimal_add", "decimal_sub", "decimal_mul"}

func givesExact(e *syntax.Expr) bool {
	return e.Kind == syntax.Function && slices.Contains(exactFunctions, table.Fold(e.Name()))
}

// A collation passes up to every expression around it. So theirs is put only where such results are sorted or compared,
// and goes no further.

// sortExact makes those terms sort by value that are such results, and reports whether there are any.
func (p *guarding) sortExact(terms []*syntax.Expr, scope *syntax.Scope) (found bool) {
	for _, term := range terms {
		switch {
		case term.Kind == syntax.Collate || !p.origin(term, scope).isExact:
			continue
		case term.IsRanged:
			p.rewrite.Wrap(term.Span, lite.NumberReader+"(", ")")
		default:
			p.collateExact(term)
		}
		found = true
	}
	return found
}

func (p *guarding) collateExact(e *syntax.Expr) {
	p.rewrite.Wrap(e.Span, "(", ") COLLATE "+lite.ExactOrder)
}

func (p *guarding) endCollation(e *syntax.Expr) { p.rewrite.Wrap(e.Span, "((", ") COLLATE BINARY)") }

// sortExactInCall is for a call's own order, its window, and the arguments of min, max, nullif and DISTINCT.
func (p *guarding) sortExactInCall(e *syntax.Expr, scope *syntax.Scope) {
	if e.Call != nil {
		p.sortExact(slices.Concat(e.Call.OrderBy, e.Call.Window), scope)
	}
	switch name := table.Fold(e.Name()); {
	case name == "min", name == "max", e.Call != nil && e.Call.Distinct:
		if p.sortExact(e.Args, scope) {
			p.endCollation(e)
		}
	case name == "nullif" && len(e.Args) == 2 && areExact(p.origins(e.Args, scope)):
		p.rewrite.Replace(syntax.Span{From: e.Token.Pos, To: e.Token.End()}, lite.ExactNullIf)
	}
}

// sortExactInCore is for a core's windows and groups, and for its query's ORDER BY.
func (p *guarding) sortExactInCore(q *syntax.Query, c *syntax.Core, scope *syntax.Scope) {
	inner := &syntax.Scope{Outer: scope, Core: c}
	p.sortExact(c.Windows, inner)
	for _, term := range c.GroupBy {
		if term.Kind != syntax.Collate && p.groupedOrigin(term, inner).isExact {
			p.collateExact(term)
		}
	}
	if c != q.Cores[0] {
		return
	}
	for _, term := range q.OrderBy {
		if term.Kind != syntax.Collate && p.sortedOrigin(q, term, inner).isExact {
			p.collateExact(term)
		}
	}
}

// groupedOrigin is origin for a term of GROUP BY, which may be a result's number.
func (p *guarding) groupedOrigin(term *syntax.Expr, scope *syntax.Scope) origin {
	if term.Kind == syntax.Literal {
		return numbered(term, p.coreResults(scope.Core, scope.Outer))
	}
	return p.origin(term, scope)
}

// numbered returns the result whose number a literal is, or zero.
func numbered(literal *syntax.Expr, results []origin) origin {
	if n, err := strconv.Atoi(literal.Token.Text); err == nil && 0 < n && n <= len(results) {
		return results[n-1]
	}
	return origin{}
}

// sortedOrigin is origin for a term of ORDER BY, where a result's number or alias comes before any column.
func (p *guarding) sortedOrigin(q *syntax.Query, term *syntax.Expr, scope *syntax.Scope) origin {
	if term.Kind == syntax.Literal {
		return numbered(term, p.results(q, scope.Outer))
	}
	if len(q.Cores) > 1 && term.Kind == syntax.Column {
		for _, o := range p.results(q, scope.Outer) {
			if syntax.SameName(o.name, term.Name()) {
				return o
			}
		}
	}
	for _, r := range scope.Core.Results {
		if r.Aliased && term.Kind == syntax.Column && term.Table == "" && syntax.SameName(r.Alias, term.Name()) {
			return p.origin(r.Expr, scope)
		}
	}
	return p.origin(term, scope)
}

// compareExact makes numbers of such results in a comparison, and of what they are compared with. Among each other and
// numbers in quotes, they keep all their digits.
func (p *guarding) compareExact(e *syntax.Expr, operands []*syntax.Expr, scope *syntax.Scope) {
	if (e.Op == "IS" || e.Op == "IS NOT") && isTruth(operands[1].Uncollated()) {
		return // which is a test of truth, and no comparison
	}
	mayBeNumber := func(operand *syntax.Expr) bool { return !p.origin(operand, scope).isExact && !operand.IsString() }
	if e.Query == nil && !slices.ContainsFunc(operands, mayBeNumber) {
		if p.sortExact(operands, scope) {
			p.endCollation(e)
		}
		return
	}
	for i := range operands[0].Fields() {
		if sides := p.sidesOf(e, operands, i, scope); areExact(sides.origins) {
			p.passThrough(sides, lite.NumberReader, origin.mayBeText)
		}
	}
}

func isTruth(e *syntax.Expr) bool { return e.Kind == syntax.Column && e.Token.Is("TRUE", "FALSE") }

// mayBeText is false for a column of numbers, which can then still be looked up in an index.
func (o origin) mayBeText() bool { return !o.direct || o.isText() }
