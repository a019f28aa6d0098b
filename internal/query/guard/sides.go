package guard

import (
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/query/syntax"
)

// sides are what a comparison compares in one field. A value that is no row is one field.
type sides struct {
	field, fields int
	operands      []*syntax.Expr
	// query gives the rows on the right, if one does.
	query *syntax.Query
	// origins are those of the operands, and then that of the query's column.
	origins []origin
}

func (p *guarding) sidesOf(e *syntax.Expr, operands []*syntax.Expr, field int, scope *syntax.Scope) sides {
	s := sides{field: field, fields: len(operands[0].Fields()), query: e.Query}
	for _, operand := range operands {
		if row := operand.Fields(); len(row) == s.fields {
			s.operands = append(s.operands, row[field])
		} else if operand.Kind == syntax.Subquery {
			s.query = operand.Query
		}
	}
	s.origins = p.origins(s.operands, scope)
	if s.query != nil {
		var listed origin
		if results := p.results(s.query, scope); field < len(results) {
			listed = results[field]
		}
		s.origins = append(s.origins, listed)
	}
	return s
}

// passThrough has the wanted sides go through an SQL function before they are compared.
func (p *guarding) passThrough(s sides, function string, wanted func(origin) bool) {
	for i, operand := range s.operands {
		if wanted(s.origins[i]) {
			p.rewrite.Wrap(operand.Span, function+"(", ")")
		}
	}
	if s.query == nil || !wanted(s.origins[len(s.operands)]) {
		return
	}
	names := make([]string, s.fields)
	for i := range names {
		names[i] = fmt.Sprint("c", i)
	}
	results := slices.Clone(names)
	results[s.field] = function + "(" + names[s.field] + ")"
	p.wrapQuery(s.query, "WITH trail_rows("+strings.Join(names, ", ")+") AS (", ") SELECT "+strings.Join(results, ", ")+" FROM trail_rows")
}

// wrapQuery puts texts around the query of a comparison, which may be only a table's name.
func (p *guarding) wrapQuery(q *syntax.Query, before, after string) {
	if q.Implied {
		before, after = "("+before+"SELECT * FROM ", after+")"
	}
	p.rewrite.Wrap(q.Span, before, after)
}
