package guard

import (
	"slices"
	"strconv"

	"tabletrail/internal/data/value"
	"tabletrail/internal/query/lite"
	"tabletrail/internal/query/syntax"
)

// Some of the product's own tables have the cells of any column in one of theirs. Only the running statement can tell
// which of those are sealed, so it fails at the first such cell whose value it needs.

// holdsAnyCell is for the name of a column that has no type.
func holdsAnyCell(name string) bool {
	return slices.Contains([]string{"base", "ours", "theirs", "result", "old_value", "new_value", "held", "shared", "value", "atom"}, name)
}

// extractsSealed reports whether an expression takes a member out of a row's JSON that may have sealed cells.
func (r *resolver) extractsSealed(e *syntax.Expr, scope *syntax.Scope) bool {
	extracts := e.Op == "->" || e.Op == "->>" || e.Kind == syntax.Function && syntax.SameName(e.Name(), "json_extract")
	return extracts && len(e.Args) > 0 && r.origin(e.Args[0], scope).mayBeSealed
}

// revealedKind returns that of the values which a call of reveal gives. It is 0 for any other expression, and if it isn't known.
func (r *resolver) revealedKind(e *syntax.Expr, scope *syntax.Scope) value.Kind {
	if e.Kind != syntax.Function || len(e.Args) != 1 || !syntax.SameName(e.Name(), "reveal") {
		return 0
	}
	o := r.origin(e.Args[0], scope)
	if o.direct && !o.isSealed() {
		return o.kind
	}
	return o.plain
}

// withPrivacyOf is for values that may come from any of several origins.
func (o origin) withPrivacyOf(origins []origin) origin {
	var kinds []value.Kind
	for _, other := range origins {
		o.mayBeSealed = o.mayBeSealed || other.mayBeSealed
		if !other.isNull {
			kinds = append(kinds, other.plain)
		}
	}
	o.plain = 0
	if kinds = slices.Compact(kinds); len(kinds) == 1 {
		o.plain = kinds[0]
	}
	return o
}

// needValues sees to it that none of some expressions gives a sealed cell.
func (p *guarding) needValues(exprs []*syntax.Expr, scope *syntax.Scope) {
	origins := p.origins(exprs, scope)
	p.refuseSealed(origins)
	for i, o := range origins {
		if o.mayBeSealed {
			p.rewrite.Wrap(exprs[i].Span, lite.SealedGuard+"(", ")")
		}
	}
}

// needResults is needValues for the results of a query.
func (p *guarding) needResults(q *syntax.Query, scope *syntax.Scope) {
	p.refuseSealed(p.results(q, scope))
	for _, c := range q.Cores {
		p.needValues(yielded(c), &syntax.Scope{Outer: scope.Enter(q), Core: c})
	}
}

// guardTerm is needValues for a term of GROUP BY or ORDER BY. In a compound query, that can only name a result.
func (p *guarding) guardTerm(term *syntax.Expr, inner *syntax.Scope, mayBeExpression bool) {
	term = term.Uncollated()
	for i, result := range inner.Core.Results {
		if isStar(result) {
			continue
		}
		isNumbered := term.Kind == syntax.Literal && term.Token.Text == strconv.Itoa(i+1)
		isNamed := term.Kind == syntax.Column && term.Table == "" && syntax.SameName(result.Name(), term.Name())
		if (isNumbered || isNamed) && p.origin(result.Expr, inner).mayBeSealed {
			p.needValues([]*syntax.Expr{result.Expr}, inner)
		}
		if isNumbered || isNamed {
			return
		}
	}
	if mayBeExpression && p.origin(term, inner).mayBeSealed {
		p.needValues([]*syntax.Expr{term}, inner)
	}
}
