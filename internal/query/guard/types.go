package guard

import (
	"slices"

	"tabletrail/internal/data/value"
	"tabletrail/internal/query/lite"
	"tabletrail/internal/query/syntax"
)

// collations makes a comparison heed the types that SQLite doesn't have. It returns the collation that each field of
// the left side must be given, or nil if none needs one. A value that is no row is one field.
func (p *guarding) collations(e, left *syntax.Expr, others []*syntax.Expr, scope *syntax.Scope) (collations []lite.Collation) {
	var listed []origin
	if e.Query != nil && !misleadsScan(e) { // or else the query has a COLLATE of its own
		listed = p.results(e.Query, scope)
	}
	fields := left.Fields()
	for i, field := range fields {
		operands := append(make([]*syntax.Expr, 0, 4), field)
		origins := append(make([]origin, 0, 4), p.origin(field, scope))
		for _, other := range others {
			if row := other.Fields(); len(row) == len(fields) {
				operands = append(operands, row[i])
				origins = append(origins, p.origin(row[i], scope))
			} else if other.Kind == syntax.Subquery {
				listed = p.results(other.Query, scope)
			}
		}
		if i < len(listed) {
			origins = append(origins, listed[i])
		}
		p.truths(operands, origins)
		// SQLite takes the collation of a column on the left. Any spelling of a date is to be equal whichever side it is on.
		typed := slices.IndexFunc(origins, func(o origin) bool { return o.collation.OfType() })
		if typed < 0 || typed == 0 && origins[0].direct || slices.ContainsFunc(operands, hasCollate) {
			continue
		}
		if collations == nil {
			collations = make([]lite.Collation, len(fields))
		}
		collations[i] = origins[typed].collation
	}
	return collations
}

// nullIf makes a call of nullif compare as = does.
func (p *guarding) nullIf(e *syntax.Expr, scope *syntax.Scope) {
	if !syntax.SameName(e.Name(), "nullif") || len(e.Args) != 2 || hasCollate(e) {
		return
	}
	origins := p.origins(e.Args, scope)
	if typed := slices.IndexFunc(origins, func(o origin) bool { return o.collation.OfType() }); typed >= 0 && (typed > 0 || !origins[0].direct) {
		p.rewrite.Wrap(e.Args[1].Span, "(", ")"+collate(origins[typed].collation))
	}
}

// truths refuses to compare a BOOLEAN with text such as 'true'.
func (p *guarding) truths(operands []*syntax.Expr, origins []origin) {
	boolean := slices.IndexFunc(origins, func(o origin) bool { return o.kind == value.KindBoolean })
	if boolean < 0 {
		return
	}
	for _, operand := range operands {
		p.fail(lite.GuardTruth(&p.rewrite, operand, origins[boolean].name))
	}
}

// compareUUIDs makes a UUID equal its 16 bytes.
func (p *guarding) compareUUIDs(e *syntax.Expr, operands []*syntax.Expr, scope *syntax.Scope) {
	isUUID := func(o origin) bool { return o.kind == value.KindUUID }
	mayBeBytes := func(o origin) bool {
		return o.kind == value.KindBlob || o.kind == 0 && !o.isQuoted || isUUID(o) && !o.direct
	}
	for i := range operands[0].Fields() {
		if sides := p.sidesOf(e, operands, i, scope); slices.ContainsFunc(sides.origins, isUUID) && !misleadsScan(e) {
			p.passThrough(sides, lite.UUIDSpeller, mayBeBytes)
		}
	}
}

// hasCollate reports whether an operand has a COLLATE that its comparison must take. One in a subquery doesn't count.
func hasCollate(e *syntax.Expr) bool {
	return e.Kind == syntax.Collate || slices.ContainsFunc(e.Children(), hasCollate)
}
