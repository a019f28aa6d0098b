package guard

import (
	"slices"
	"strconv"

	"tabletrail/internal/data/table"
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

// noteAnyCell sets readsAnyCell. json_each and its like don't count, since they only pass on what another table gives them.
func (p *guarding) noteAnyCell(_ *syntax.Query, c *syntax.Core, _ *syntax.Scope) {
	p.readsAnyCell = p.readsAnyCell || slices.ContainsFunc(c.Sources, p.hasAnyCell)
}

func (r *resolver) hasAnyCell(s *syntax.Source) bool {
	if s.Nested != nil || s.Query != nil || builtInColumns[table.Fold(s.Name)] != "" {
		return slices.ContainsFunc(s.Nested, r.hasAnyCell)
	}
	return slices.ContainsFunc(r.stored(s.Name), func(o origin) bool { return o.mayBeSealed })
}

// A use says what a checked value must keep. No one form keeps both.
type use int

const (
	// asOperand keeps a column's affinity, by which it is compared.
	asOperand use = iota
	// asArgument keeps the mark by which functions tell JSON from text.
	asArgument
)

// keepCollation is for a checked column on the left of a comparison. Its collation wins over one such as NOCASE on the right.
func (p *guarding) keepCollation(e *syntax.Expr, scope *syntax.Scope) {
	left, others := compared(e)
	if !p.readsAnyCell || left == nil || left.Kind != syntax.Column || !p.origin(left, scope).mayBeSealed || hasCollate(e) {
		return
	}
	isDeclared := func(o origin) bool { return o.collation != "" && o.collation != lite.Binary && !o.collation.OfType() }
	if slices.ContainsFunc(p.origins(others, scope), isDeclared) {
		p.rewrite.Wrap(left.Span, "", " COLLATE BINARY")
	}
}

// needValues sees to it that none of some expressions gives a sealed cell.
func (p *guarding) needValues(exprs []*syntax.Expr, scope *syntax.Scope, as use) {
	origins := p.origins(exprs, scope)
	p.refuseSealed(origins)
	for i, o := range origins {
		isColumn := (exprs[i].Kind == syntax.Column || exprs[i].Kind == syntax.Subquery) && !o.isReturned
		switch {
		case !o.mayBeSealed || !p.readsAnyCell:
		case isColumn && as == asOperand:
			p.rewrite.Wrap(exprs[i].Span, "(SELECT ", " AS trail_cell WHERE "+lite.SealedGuard+"(trail_cell) NOTNULL)")
		default:
			p.rewrite.Wrap(exprs[i].Span, lite.SealedGuard+"(", ")")
		}
	}
}

// needResults is needValues for the results of a query.
func (p *guarding) needResults(q *syntax.Query, scope *syntax.Scope, as use) {
	p.refuseSealed(p.results(q, scope))
	for _, c := range q.Cores {
		p.needValues(yielded(c), &syntax.Scope{Outer: scope.Enter(q), Core: c}, as)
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
			p.needValues([]*syntax.Expr{result.Expr}, inner, asOperand)
		}
		if isNumbered || isNamed {
			return
		}
	}
	if mayBeExpression && p.origin(term, inner).mayBeSealed {
		p.needValues([]*syntax.Expr{term}, inner, asOperand)
	}
}
