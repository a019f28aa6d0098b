package guard

import (
	"slices"

	"tabletrail/internal/query/lite"
	"tabletrail/internal/query/syntax"
)

// SQLite offers a virtual table each comparison of a column, and names its collation. For an IN it names that of the
// left side, whatever the right side says, and for a row value that of the first field. The table can't tell those
// offers from sound ones, so they are kept from it here.

// hide keeps a condition from the scans. SQLite then checks it on every row.
func (p *guarding) hide(e *syntax.Expr) { p.rewrite.Wrap(e.Span, "+(", ")") }

// misleadsScan reports whether SQLite may name the wrong collation for a comparison, whatever its columns are.
func misleadsScan(e *syntax.Expr) bool {
	if e.Query != nil {
		return slices.ContainsFunc(e.Query.Cores, func(c *syntax.Core) bool { return slices.ContainsFunc(yielded(c), hasCollate) })
	}
	isRow := func(operand *syntax.Expr) bool { return operand.Kind == syntax.Row }
	if e.Op == "=" || e.Op == "IS" || !slices.ContainsFunc(e.Args, isRow) {
		return false // SQLite takes equal rows apart into equal fields
	}
	return e.Args[0].Kind != syntax.Row || e.Contains(syntax.Collate)
}

// yielded returns the expressions that make a core's rows.
func yielded(c *syntax.Core) []*syntax.Expr {
	exprs := slices.Concat(c.Rows...)
	for _, r := range c.Results {
		if r.Expr != nil {
			exprs = append(exprs, r.Expr)
		}
	}
	return exprs
}

// rowIn leaves the scans only those fields of a row value's IN that they are sure to get right: numbers and blobs,
// and texts that are compared as texts, in a collation that the scan will take.
func (p *guarding) rowIn(e *syntax.Expr, scope *syntax.Scope) {
	fields := e.Args[0].Args
	origins := make([]origin, len(fields))
	known := e.Query == nil || len(e.Query.Cores) == 1
	for i, field := range fields {
		origins[i] = p.origin(field, scope)
		known = known && origins[i].direct
	}
	if !known {
		p.hide(e)
		return
	}
	named := origins[0].collation
	for i, o := range origins {
		heeded := o.collation == named || o.collation.OfType() && named == lite.Binary
		if o.isText() && (!heeded || !p.listsTexts(e, i, scope)) {
			p.rewrite.Wrap(fields[i].Span, "CAST(", " AS TEXT)") // no longer a column, but with its affinity and collation
		}
	}
	if e.Query != nil && e.Query.Cores[0].Rows == nil {
		p.runOnce(e.Query)
	}
}

// runOnce makes the query of a row value's IN yield one set of rows. Otherwise SQLite runs it with fewer columns for
// the scan and again for the check, and with a LIMIT or random() those differ.
func (p *guarding) runOnce(q *syntax.Query) {
	p.wrapQuery(q, "WITH trail_in AS MATERIALIZED (", ") SELECT * FROM trail_in")
}

// listsTexts reports whether the right side of an IN leaves both the affinity and the collation of a field to the left.
func (p *guarding) listsTexts(e *syntax.Expr, field int, scope *syntax.Scope) bool {
	var rows [][]*syntax.Expr
	switch {
	case e.Query == nil:
		for _, row := range e.Args[1:] {
			rows = append(rows, row.Fields())
		}
	case e.Query.Cores[0].Rows != nil:
		rows = e.Query.Cores[0].Rows
	default:
		results := p.results(e.Query, scope)
		if field < len(results) && results[field].direct {
			return results[field].isText()
		}
		core := e.Query.Cores[0]
		if len(yielded(core)) < len(core.Results) {
			return false
		}
		rows = append(rows, yielded(core))
	}
	return !slices.ContainsFunc(rows, func(row []*syntax.Expr) bool { return field >= len(row) || !isNeutral(row[field]) })
}

// isNeutral reports whether an expression has neither an affinity nor a COLLATE.
func isNeutral(e *syntax.Expr) bool {
	switch e.Kind {
	case syntax.Literal, syntax.Param, syntax.Operation:
		return !hasCollate(e)
	}
	return false
}
