package guard

import (
	"errors"
	"slices"

	"tabletrail/internal/query/syntax"
)

// No collation orders a text and a number. So a number that stands in for an exact result, as the 0 of
// coalesce(total, 0) does, is spelled as text too.

// areExact reports whether any of some values are exact results.
func areExact(origins []origin) bool {
	return slices.ContainsFunc(origins, func(o origin) bool { return o.isExact })
}

func (p *guarding) spellNumber(e *syntax.Expr, scope *syntax.Scope) {
	if o := p.origin(e, scope); !o.isExact && !o.isNull {
		p.rewrite.Wrap(e.Span, "CAST(", " AS TEXT)")
	}
}

// spellNumbers is for expressions of which any may give one value.
func (p *guarding) spellNumbers(choices []*syntax.Expr, scope *syntax.Scope) {
	if !areExact(p.origins(choices, scope)) {
		return
	}
	for _, choice := range choices {
		p.spellNumber(choice, scope)
	}
}

var errStarBesideExact = errors.New("the query would sort numbers apart from the results of decimal_sum: name the columns in place of the star")

// spellNumbersInCore is for one SELECT or VALUES of a compound query.
func (p *guarding) spellNumbersInCore(q *syntax.Query, c *syntax.Core, scope *syntax.Scope) {
	if len(q.Cores) == 1 {
		return
	}
	inner := &syntax.Scope{Outer: scope, Core: c}
	own := p.coreResults(c, scope)
	for i, result := range p.results(q, scope) {
		switch {
		case !result.isExact:
		case c.Rows != nil:
			for _, row := range c.Rows {
				p.spellNumber(row[min(i, len(row)-1)], inner)
			}
		case i >= len(own):
		case !slices.ContainsFunc(c.Results, isStar):
			p.spellNumber(c.Results[i].Expr, inner)
			p.madeExact[c.Results[i].Expr] = true
		case !own[i].isExact && !own[i].isNull && !own[i].isText():
			p.fail(errStarBesideExact)
		}
	}
}
