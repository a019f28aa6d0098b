package guard

import (
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/data/value"
	"tabletrail/internal/query/lite"
	"tabletrail/internal/query/syntax"
)

// USING, NATURAL, INTERSECT and their like compare columns too, by the collation of the first. If that is text and a later
// one is a date, a time or a UUID, the comparison is written out, so that it can be given that type's collation.

func (p *guarding) core(q *syntax.Query, c *syntax.Core, scope *syntax.Scope) {
	p.joinReals(c.Sources, scope)
	collations := p.resultCollations(q, c, scope)
	joinedAsText := p.joinedAsText(c.Sources, scope)
	if collations == nil && joinedAsText == "" {
		return
	}
	from, isPlain := p.spell(c.Sources, scope)
	hasStar := slices.ContainsFunc(c.Results, isStar)
	isPlain = isPlain && !slices.ContainsFunc(c.Results, from.missesStar)
	switch {
	case isPlain && hasStar && !from.isPartial, isPlain && !hasStar && joinedAsText != "":
		p.writeOut(q, c, from)
	case joinedAsText != "":
		p.fail(fmt.Errorf("the join would compare %s as mere text: write its condition with ON", joinedAsText))
		return
	case hasStar:
		if from = p.spellStars(c, scope); from == nil {
			p.fail(errStarOfText)
			return
		}
	}
	p.writeResults(c, from, collations)
}

var errStarOfText = errors.New("the query would compare a date, a time or a UUID as mere text: name the columns of its first SELECT in place of the star")

func isStar(r *syntax.Result) bool { return r.Expr == nil }

// joinedAsText returns the name of a column that USING or NATURAL would compare without its type's collation, or "".
func (p *guarding) joinedAsText(sources []*syntax.Source, scope *syntax.Scope) string {
	for at, s := range sources {
		if name := p.joinedAsText(s.Nested, scope); name != "" {
			return name
		}
		if !s.Join.Natural && s.Using == nil {
			continue
		}
		left := p.known(sources[:at], scope)
		for _, o := range p.known(sources[at:at+1], scope) {
			if i := sharedWith(left, o.name, s); i >= 0 && isMisjoined(left[i], o) {
				return o.name
			}
		}
	}
	return ""
}

// isMisjoined reports whether USING would compare two columns wrongly.
func isMisjoined(left, right origin) bool {
	return missingCollation(left, right) != "" || areBytesOf(left, right) || areBytesOf(right, left)
}

// known returns as many of some sources' columns as are known.
func (r *resolver) known(sources []*syntax.Source, scope *syntax.Scope) []origin {
	columns, complete := r.starred(sources, "", scope)
	if !complete {
		r.visible(sources, "", scope, func(o origin) { columns = append(columns, o) })
	}
	return columns
}

// missingCollation returns the collation of a type that SQLite would leave out of a comparison of two columns, or "".
func missingCollation(left, right origin) lite.Collation {
	switch {
	case left.direct && left.kind != value.KindText:
	case left.collation.OfType():
		return left.collation
	case right.collation.OfType():
		return right.collation
	}
	return ""
}

func areBytesOf(bytes, id origin) bool {
	return bytes.kind == value.KindBlob && id.kind == value.KindUUID
}

// equality returns the condition that USING stands for.
func equality(left, right string, ofLeft, ofRight origin) string {
	switch {
	case areBytesOf(ofLeft, ofRight):
		left = lite.UUIDSpeller + "(" + left + ")"
	case areBytesOf(ofRight, ofLeft):
		right = lite.UUIDSpeller + "(" + right + ")"
	}
	return left + collate(missingCollation(ofLeft, ofRight)) + " = " + right
}

// resultCollations returns the collations for a core's results, or nil if none needs one. Those of a query's first core
// hold for the whole query, and for any that reads it.
func (p *guarding) resultCollations(q *syntax.Query, c *syntax.Core, scope *syntax.Scope) (collations []lite.Collation) {
	if c != q.Cores[0] || len(q.Cores) == 1 {
		return nil
	}
	origins := p.coreResults(c, scope)
	collations = make([]lite.Collation, len(origins))
	p.compound(q, origins, collations, scope)
	first := slices.IndexFunc(collations, func(c lite.Collation) bool { return c != "" })
	if first < 0 {
		return nil
	}
	if !q.Compares && readsOwnResults(c) {
		p.fail(fmt.Errorf("the UNION ALL would sort a date, a time or a UUID in column %d as mere text: put the SELECT that has it first, "+
			"or write the first one as SELECT * FROM (...)", first+1))
	}
	return collations
}

// readsOwnResults reports whether a collation on a core's results might change which rows it gives.
func readsOwnResults(c *syntax.Core) (reads bool) {
	syntax.Visitor{Expr: func(e *syntax.Expr, _ *syntax.Scope) {
		reads = reads || e.Kind == syntax.Column && alias(c, e) != nil
	}}.WalkQuery(&syntax.Query{Cores: []*syntax.Core{c}}, nil)
	return reads || c.Distinct || c.GroupBy != nil
}

// compound fills in the collations for the columns of text in the first of a query's cores, whose origins are given.
func (p *guarding) compound(q *syntax.Query, origins []origin, collations []lite.Collation, scope *syntax.Scope) {
	for _, c := range q.Cores[1:] {
		others := p.coreResults(c, scope)
		for i := range min(len(origins), len(others)) {
			isText := origins[i].isPlainText() || origins[i].kind == value.KindText && q.Compares
			if isText && collations[i] == "" && others[i].collation.OfType() {
				collations[i] = others[i].collation
			}
		}
	}
}
