package guard

import (
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/query/syntax"
)

// SQLite may leave out a LEFT JOIN whose table a query doesn't use. An OR in its ON can then still pick the rows of the
// tables before it, and so lose some. Such an OR is kept from the scans.

func (p *guarding) join(s *syntax.Source, scope *syntax.Scope) {
	if !s.Join.Left {
		return
	}
	for _, term := range s.On.Terms() {
		if p.hasPickingOr(term, s, scope) {
			p.hide(term)
		}
	}
}

func (p *guarding) hasPickingOr(e *syntax.Expr, joined *syntax.Source, scope *syntax.Scope) bool {
	if e = unhinted(e); e.Op == "AND" {
		return p.hasPickingOr(e.Args[0], joined, scope) || p.hasPickingOr(e.Args[1], joined, scope)
	}
	return e.Op == "OR" && p.picksOthers(e, joined, scope)
}

// unhinted returns a condition without the COLLATE, likely() and their like that SQLite's planner looks through.
func unhinted(e *syntax.Expr) *syntax.Expr {
	e = e.Uncollated()
	if e.Kind == syntax.Function && len(e.Args) > 0 && slices.Contains(hints, table.Fold(e.Name())) {
		return unhinted(e.Args[0])
	}
	return e
}

var hints = []string{"likely", "unlikely", "likelihood"}

// picksOthers reports whether a condition may narrow down other tables without reading the joined one.
func (p *guarding) picksOthers(e *syntax.Expr, joined *syntax.Source, scope *syntax.Scope) bool {
	switch e = unhinted(e); e.Op {
	case "OR":
		return p.picksOthers(e.Args[0], joined, scope) && p.picksOthers(e.Args[1], joined, scope)
	case "AND":
		return p.picksOthers(e.Args[0], joined, scope) || p.picksOthers(e.Args[1], joined, scope)
	case "=", "<", "<=", ">", ">=", "IS":
		if e.Args[0].Kind != syntax.Row {
			return !p.reads(e, joined, scope)
		}
	}
	return len(e.Args) == 0 || e.Args[0].Kind == syntax.Row || !p.reads(e.Args[0], joined, scope)
}

// reads reports whether an expression surely has a column of a source, outside any subquery.
func (p *guarding) reads(e *syntax.Expr, s *syntax.Source, scope *syntax.Scope) bool {
	switch {
	case e.Kind != syntax.Column:
		return slices.ContainsFunc(e.Children(), func(child *syntax.Expr) bool { return p.reads(child, s, scope) })
	case e.Table != "":
		return syntax.SameName(e.Table, s.Alias)
	}
	return s.Nested == nil && slices.ContainsFunc(p.source(s, scope), func(o origin) bool { return syntax.SameName(o.name, e.Name()) })
}
