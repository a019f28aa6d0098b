package guard

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/query/lite"
	"tabletrail/internal/query/syntax"
)

// A private cell is random text to SQLite, so lat + 1 would be 1 and phone = '0123' never true. It may be shown, copied,
// counted, and compared by IS with NULL. All else needs reveal.

// sealedOperands refuses an expression that would take a sealed cell for its value. It also gives reveal its type.
func (p *guarding) sealedOperands(e *syntax.Expr, scope *syntax.Scope) {
	if plain := p.revealedKind(e, scope); plain != 0 {
		lite.GuardRevealed(&p.rewrite, e, plain)
	}
	operands := e.Children()
	if p.needsNoValue(e, scope) {
		operands = operands[len(e.Args):] // a call's window and filter still do
	}
	name := table.Fold(e.Name())
	if e.Kind == syntax.Case || e.Kind == syntax.Function && !slices.Contains([]string{"min", "max", "nullif"}, name) {
		operands = slices.DeleteFunc(slices.Clone(operands), func(arg *syntax.Expr) bool { return slices.Contains(passedThrough(e), arg) })
	}
	as := asOperand
	if e.Kind == syntax.Function {
		as = asArgument
	}
	p.keepCollation(e, scope)
	p.needValues(operands, scope, as)
	if e.Kind == syntax.In && e.Query != nil {
		p.needResults(e.Query, scope, as)
	}
	for _, operand := range operands {
		if operand.Kind == syntax.Subquery { // which may give a row
			p.needResults(operand.Query, scope, as)
		}
	}
}

// needsNoValue reports whether an expression gives the right answer for a sealed cell.
func (p *guarding) needsNoValue(e *syntax.Expr, scope *syntax.Scope) bool {
	if _, isColumn := lite.CalledColumn(e); isColumn {
		return true
	}
	if e.Kind == syntax.Function {
		name := table.Fold(e.Name())
		return name == "reveal" || name == "typeof" || name == "count" && !e.Call.Distinct || strings.HasPrefix(name, "trail_")
	}
	if e.Op == "IS" || e.Op == "IS NOT" {
		sides := p.origins(e.Args, scope)
		isUnwritten := func(o origin) bool { return o.name == "base" && sides[0].mayBeSealed && sides[1].mayBeSealed } // base IS ours
		return slices.ContainsFunc(sides, func(o origin) bool { return o.isNull || isUnwritten(o) })
	}
	return e.Op == "ISNULL" || e.Op == "NOTNULL"
}

// sealedClauses refuses to filter, group, sort or tell rows apart by a sealed cell.
func (p *guarding) sealedClauses(q *syntax.Query, c *syntax.Core, scope *syntax.Scope) {
	inner := &syntax.Scope{Outer: scope, Core: c}
	p.needValues(slices.Concat(c.Where.Terms(), c.Having.Terms(), c.Windows), inner, asArgument)
	p.sealedJoins(c.Sources, inner)
	if c.Distinct || q.Compares {
		p.refuseSealed(p.knownResults(inner))
		p.needValues(yielded(c), inner, asOperand)
	}
	for _, term := range c.GroupBy {
		p.refuseSealed(p.termOrigins(term, inner))
		p.guardTerm(term, inner, true)
	}
	for _, term := range q.OrderBy {
		p.refuseSealed(p.orderOrigins(q, term, inner))
		p.guardTerm(term, inner, len(q.Cores) == 1)
	}
}

// sealedJoins refuses to join by a sealed cell. inner is the scope of the sources' core.
func (p *guarding) sealedJoins(sources []*syntax.Source, inner *syntax.Scope) {
	for at, s := range sources {
		p.sealedJoins(s.Nested, inner)
		p.needValues(s.On.Terms(), inner, asArgument)
		if !s.Join.Natural && s.Using == nil {
			continue
		}
		left := p.known(sources[:at], inner.Outer)
		right := p.known(sources[at:at+1], inner.Outer)
		_, isComplete := p.starred(sources[:at+1], "", inner.Outer)
		p.refuseSealed(slices.DeleteFunc(slices.Concat(left, right), func(o origin) bool {
			if s.Join.Natural {
				return isComplete && (indexOf(left, o.name) < 0 || indexOf(right, o.name) < 0)
			}
			return sharedWith([]origin{o}, o.name, s) < 0
		}))
	}
}

// knownResults returns as many of the results of a scope's core as are known, in no order.
func (r *resolver) knownResults(inner *syntax.Scope) (results []origin) {
	for _, result := range inner.Core.Results {
		if isStar(result) {
			r.visible(inner.Core.Sources, result.Table, inner.Outer, func(o origin) { results = append(results, o) })
		} else {
			results = append(results, r.origin(result.Expr, inner))
		}
	}
	return results
}

// termOrigins returns what a term of GROUP BY or ORDER BY may stand for. A number is a result's place.
func (r *resolver) termOrigins(term *syntax.Expr, inner *syntax.Scope) []origin {
	term = term.Uncollated()
	if term.Op == "+" && len(term.Args) == 1 {
		return r.termOrigins(term.Args[0], inner)
	}
	if term.Kind != syntax.Literal || term.Token.Kind != sqltext.Number {
		return []origin{r.origin(term, inner)}
	}
	results := r.coreResults(inner.Core, inner.Outer)
	if place, _ := strconv.Atoi(term.Token.Text); place > 0 && place <= len(results) {
		return results[place-1 : place]
	}
	return r.knownResults(inner)
}

// orderOrigins is termOrigins for a query's ORDER BY. There a result's name hides a column's, and stands for that result of each core.
func (r *resolver) orderOrigins(q *syntax.Query, term *syntax.Expr, inner *syntax.Scope) []origin {
	name := term.Uncollated()
	if name.Kind != syntax.Column {
		return r.termOrigins(term, inner)
	}
	results := r.results(q, inner.Outer)
	if at := indexOf(results, name.Name()); at >= 0 && len(q.Cores) > 1 {
		return results[at : at+1]
	}
	return []origin{r.origin(cmp.Or(alias(inner.Core, name), name), inner)}
}

func (o origin) isSealed() bool { return o.kind == value.KindPrivate }

func (p *guarding) refuseSealed(origins []origin) {
	if at := slices.IndexFunc(origins, origin.isSealed); at >= 0 {
		p.fail(fmt.Errorf("%s is private, so its cells are sealed: compare, sort and work out reveal(%[1]s), which only its readers get", origins[at].name))
	}
}
