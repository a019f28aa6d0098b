package guard

import (
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/query/syntax"
)

// decimal_sum and its like give their exact results as text. SQLite would sort 9 above 100, and take any of them for more
// than any number.

var exactFunctions = []string{"decimal", "decimal_sum", "decimal_add", "decimal_sub", "decimal_mul"}

func givesExact(e *syntax.Expr) bool {
	return e.Kind == syntax.Function && slices.Contains(exactFunctions, table.Fold(e.Name()))
}

// sortExact makes such a result sort by its value.
func (p *guarding) sortExact(call *syntax.Expr) {
	if givesExact(call) {
		p.rewrite.Wrap(call.Span, "(", " COLLATE decimal)")
	}
}

// compareExact makes numbers of such results in a comparison, unless they meet only each other and texts.
func (p *guarding) compareExact(e *syntax.Expr, operands []*syntax.Expr, scope *syntax.Scope) {
	isExact := func(operand *syntax.Expr) bool { return p.origin(operand, scope).isExact }
	mayBeNumber := func(operand *syntax.Expr) bool { return !isExact(operand) && !operand.IsString() }
	if !slices.ContainsFunc(operands, isExact) || e.Query == nil && !slices.ContainsFunc(operands, mayBeNumber) {
		return
	}
	for _, operand := range operands {
		if isExact(operand) {
			p.rewrite.Wrap(operand.Span, "CAST(", " AS NUMERIC)")
		}
	}
}
