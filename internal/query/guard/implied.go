package guard

import (
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/value"
	"tabletrail/internal/query/lite"
	"tabletrail/internal/query/syntax"
)

// USING, NATURAL, INTERSECT and their like compare columns too, by the collation of the first. If that is text and a later
// one is a date, a time or a UUID, the first is given that type's collation.

func (p *guarding) core(q *syntax.Query, c *syntax.Core, scope *syntax.Scope) {
	for at, s := range c.Sources {
		if later := c.Sources[at+1:]; s.Nested == nil && slices.ContainsFunc(later, sharesColumns) {
			p.shared(s, later, scope)
		}
	}
	if c == q.Cores[0] && len(q.Cores) > 1 {
		p.compound(q, scope)
	}
}

// shared gives collations to the columns of a source that later ones are joined by.
func (p *guarding) shared(s *syntax.Source, later []*syntax.Source, scope *syntax.Scope) {
	var results []string
	needed := ""
	for _, o := range p.source(s, scope) {
		name := sqltext.Quote(o.name)
		if collation := p.joinedBy(o, later, scope); collation != "" {
			needed = o.name
			name += " COLLATE " + string(collation) + " AS " + name
		}
		results = append(results, name)
	}
	selection := "SELECT " + strings.Join(results, ", ") + " FROM "
	switch {
	case needed == "":
	case s.Function || len(slices.Compact(slices.Sorted(slices.Values(results)))) < len(results):
		p.fail(fmt.Errorf("the join would compare %s as mere text: write its condition with ON", needed))
	case s.Query != nil:
		p.rewrite.Wrap(s.Query.Span, selection+"(", ")")
	case s.Aliased:
		p.rewrite.Wrap(s.NameSpan, "("+selection, ")")
	default:
		p.rewrite.Wrap(s.NameSpan, "("+selection, ") AS "+sqltext.Quote(s.Alias))
	}
}

// joinedBy returns the collation of a type with which some sources are joined to a column of text, or "".
func (p *guarding) joinedBy(o origin, later []*syntax.Source, scope *syntax.Scope) lite.Collation {
	if o.direct && o.kind != value.KindText {
		return ""
	}
	isNamed := func(name string) bool { return syntax.SameName(name, o.name) }
	for _, s := range later {
		if s.Nested != nil || !s.Join.Natural && !slices.ContainsFunc(s.Using, isNamed) {
			continue
		}
		for _, other := range p.source(s, scope) {
			if isNamed(other.name) && other.collation.OfType() {
				return other.collation
			}
		}
	}
	return ""
}

// compound gives collations to the columns of text in the first of a query's cores.
func (p *guarding) compound(q *syntax.Query, scope *syntax.Scope) {
	first := q.Cores[0]
	if len(yielded(first)) != len(first.Results) { // it has a star, or is a VALUES
		return
	}
	origins := p.coreResults(first, scope)
	for _, c := range q.Cores[1:] {
		others := p.coreResults(c, scope)
		for i := range min(len(origins), len(others)) {
			if e := first.Results[i].Expr; origins[i].kind == value.KindText && others[i].collation.OfType() && !hasCollate(e) {
				p.rewrite.Wrap(e.Span, "(", ") COLLATE "+string(others[i].collation))
				origins[i] = others[i]
			}
		}
	}
}
