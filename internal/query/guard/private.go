package guard

import (
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/query/lite"
	"tabletrail/internal/query/syntax"
)

// A private cell is random text to SQLite, so lat + 1 would be 1 and phone = '0123' never true. It may be shown, copied,
// counted, and compared by IS with NULL or another such cell. All else needs reveal.

// sealedOperands refuses an expression that would take a sealed cell for its value.
func (p *guarding) sealedOperands(e *syntax.Expr, scope *syntax.Scope) {
	if p.needsNoValue(e, scope) {
		return
	}
	operands := e.Children()
	name := table.Fold(e.Name())
	if e.Kind == syntax.Case || e.Kind == syntax.Function && !slices.Contains([]string{"min", "max", "nullif"}, name) {
		operands = slices.DeleteFunc(slices.Clone(operands), func(arg *syntax.Expr) bool { return slices.Contains(passedThrough(e), arg) })
	}
	p.refuseSealed(operands, scope)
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
	hasValue := func(o origin) bool { return !o.isNull && o.kind != value.KindPrivate }
	return slices.Contains([]string{"IS", "IS NOT", "ISNULL", "NOTNULL"}, e.Op) && !slices.ContainsFunc(p.origins(e.Args, scope), hasValue)
}

// sealedClauses refuses to filter, group or sort by a sealed cell.
func (p *guarding) sealedClauses(q *syntax.Query, c *syntax.Core, scope *syntax.Scope) {
	p.refuseSealed(slices.Concat(c.Where.Terms(), c.GroupBy, q.OrderBy), &syntax.Scope{Outer: scope, Core: c})
}

func (p *guarding) refuseSealed(operands []*syntax.Expr, scope *syntax.Scope) {
	for _, o := range p.origins(operands, scope) {
		if o.kind == value.KindPrivate {
			p.fail(fmt.Errorf("%s is private, so its cells are sealed: compare, sort and work out reveal(%[1]s), which only its readers get", o.name))
		}
	}
}
