package preagg

import (
	"cmp"
	"slices"
	"strconv"

	"tabletrail/internal/data/table"
	"tabletrail/internal/query/scan"
	"tabletrail/internal/query/syntax"
)

// A shape is a SELECT whose answer stays the same if rows of its largest table that agree in every column that it
// reads are taken together:
//
//   - its sources are tables, in inner and left joins, and the largest is not one that a left join may pad with NULLs;
//   - each name is one of their columns, or an alias of a result;
//   - each function is pure, or is count, sum, total, avg, min or max, or has a window over the groups of a GROUP BY;
//   - it has subqueries only in WHERE and ON, and those call nothing that depends on chance.
type shape struct {
	*syntax.Core
	orderBy []*syntax.Expr
	limited bool
	tables  []source
	largest source

	aggregates []*syntax.Expr
	columns    []*syntax.Expr // every name of a column, outside subqueries
	subqueries bool
}

type source struct {
	*syntax.Source
	Layout *table.Layout
}

// recognise returns the shape of a SELECT, or nil if it has none or its tables are small.
func (p *planner) recognise(q *syntax.Query, c *syntax.Core, scope *syntax.Scope) *shape {
	s := &shape{Core: c, limited: q.Limit != nil}
	if len(q.Cores) == 1 {
		s.orderBy = q.OrderBy
	}
	hasCall := func(r *syntax.Result) bool { return r.Expr.Contains(syntax.Function) }
	if !c.Distinct && c.GroupBy == nil && !slices.ContainsFunc(c.Results, hasCall) {
		return nil
	}
	if !p.findTables(s, scope) || !p.acceptsClauses(s, scope) {
		return nil
	}
	return s
}

// acceptsClauses reports whether every expression in a SELECT is recognised.
func (p *planner) acceptsClauses(s *shape, scope *syntax.Scope) bool {
	c := s.Core
	ok := c.Windows == nil
	for _, r := range c.Results {
		ok = ok && r.Expr != nil && s.accepts(r.Expr, place{})
	}
	for _, e := range slices.Concat(c.GroupBy, s.orderBy, []*syntax.Expr{c.Having}) {
		ok = ok && s.accepts(e, place{aliases: true})
	}
	conditions := []*syntax.Expr{c.Where}
	for _, t := range s.tables {
		conditions = append(conditions, t.On)
	}
	for _, e := range conditions {
		ok = ok && s.accepts(e, place{aliases: true, subqueries: true}) && p.isRepeatable(e, scope)
	}
	return ok
}

func (p *planner) findTables(s *shape, scope *syntax.Scope) bool {
	var most int64
	for _, from := range s.Sources {
		t := source{from, p.db.Table(from.Name)}
		if !isStored(from, scope) || t.Layout == nil || from.Join.Right {
			return false
		}
		s.tables = append(s.tables, t)
		size, err := p.db.Size(t.Layout)
		p.err = cmp.Or(p.err, err)
		if size > most && !from.Join.Left {
			s.largest = t
			most = size
		}
	}
	namesakes := 0
	for _, t := range s.tables {
		if most > 0 && syntax.SameName(t.Alias, s.largest.Alias) {
			namesakes++
		}
	}
	return most >= scan.SummaryRows && namesakes == 1
}

// A place says what an expression may hold in one clause.
type place struct{ aliases, subqueries bool }

// accepts reports whether an expression, which may be nil, is recognised. It notes the columns and aggregates in it.
func (s *shape) accepts(e *syntax.Expr, at place) bool {
	if e == nil {
		return true
	}
	switch e.Kind {
	case syntax.Literal, syntax.Param, syntax.Operation, syntax.Collate, syntax.Cast, syntax.Case, syntax.Row:
	case syntax.In, syntax.Subquery, syntax.Exists:
		if e.Query != nil && !at.subqueries {
			return false
		}
		s.subqueries = s.subqueries || e.Query != nil
	case syntax.Column:
		s.columns = append(s.columns, e)
		return len(s.owners(e)) > 0 || e.Table == "" && e.Token.Is("TRUE", "FALSE") || at.aliases && s.aliased(e) != nil
	case syntax.Function:
		if isDecomposable(e) {
			s.aggregates = append(s.aggregates, e)
		} else if !s.isOfGroups(e) {
			return false
		}
	default:
		return false
	}
	return !slices.ContainsFunc(e.Children(), func(child *syntax.Expr) bool { return !s.accepts(child, at) })
}

// isOfGroups reports whether a call gives the same however the rows of a group were added up.
func (s *shape) isOfGroups(call *syntax.Expr) bool {
	return natureOf(call) == pure || natureOf(call) == aggregate && call.Call.Over && s.GroupBy != nil
}

var decomposable = []string{"count", "sum", "total", "avg", "min", "max"}

func isDecomposable(call *syntax.Expr) bool {
	known := slices.Contains(decomposable, table.Fold(call.Name()))
	return known && natureOf(call) == aggregate && !call.Call.Over && call.Call.OrderBy == nil
}

// isRepeatable reports whether a condition gives one answer for equal rows, with all the views and tables of WITH that it reads.
func (p *planner) isRepeatable(condition *syntax.Expr, scope *syntax.Scope) bool {
	ok, seen := true, map[any]bool{}
	var v syntax.Visitor
	v.Expr = func(e *syntax.Expr, _ *syntax.Scope) {
		ok = ok && (e.Kind != syntax.Function || natureOf(e) != unknown)
	}
	v.Source = func(s *syntax.Source, scope *syntax.Scope) {
		if cte, inner := scope.CTE(s); cte != nil {
			if !seen[cte] {
				seen[cte] = true
				v.WalkQuery(cte.Query, inner)
			}
			return
		}
		if sql := p.db.View(s.Name); sql != "" && !seen[sql] {
			seen[sql] = true
			view, err := syntax.ParseView(sql)
			ok = ok && err == nil
			if ok {
				v.WalkQuery(view.Query, nil)
			}
		}
	}
	v.WalkExpr(condition, scope)
	return ok
}

// owners returns the tables that have the column that e names. There are several after USING or NATURAL.
func (s *shape) owners(e *syntax.Expr) (owners []source) {
	for _, t := range s.tables {
		if t.Layout.Position(e.Name()) >= 0 && (e.Table == "" || syntax.SameName(e.Table, t.Alias)) {
			owners = append(owners, t)
		}
	}
	return owners
}

// aliased returns the result that a name is the alias of, or nil.
func (s *shape) aliased(e *syntax.Expr) *syntax.Expr {
	for _, r := range s.Results {
		if r.Aliased && e.Table == "" && syntax.SameName(r.Alias, e.Name()) {
			return r.Expr
		}
	}
	return nil
}

// column returns the place of the largest table's column that is all of an expression, or -1.
func (s *shape) column(e *syntax.Expr) int {
	if e.Kind != syntax.Column || !slices.Equal(s.owners(e), []source{s.largest}) {
		return -1
	}
	return s.largest.Layout.Position(e.Name())
}

// readsOneRow reports whether, outside its aggregates, the SELECT reads a column that may differ within a group.
// SQLite takes that from the first row that has the least or greatest value, if the SELECT asks for one.
func (s *shape) readsOneRow() bool {
	var groups []*syntax.Expr
	for _, e := range s.GroupBy {
		groups = append(groups, s.meaning(e))
	}
	var varies func(e *syntax.Expr) bool
	varies = func(e *syntax.Expr) bool {
		switch {
		case e == nil || slices.Contains(s.aggregates, e):
			return false
		case slices.ContainsFunc(groups, func(group *syntax.Expr) bool { return s.isGroup(e, group) }):
			return false
		case e.Kind == syntax.Column:
			return len(s.owners(e)) > 0
		}
		return slices.ContainsFunc(e.Children(), varies)
	}
	return varies(s.Having) || slices.ContainsFunc(s.orderBy, varies) ||
		slices.ContainsFunc(s.Results, func(r *syntax.Result) bool { return varies(r.Expr) })
}

// meaning returns the result that a term of GROUP BY stands for by its number or alias, or else the term.
func (s *shape) meaning(term *syntax.Expr) *syntax.Expr {
	if n, err := strconv.Atoi(term.Token.Text); err == nil && 0 < n && n <= len(s.Results) {
		return s.Results[n-1].Expr
	}
	if term.Kind == syntax.Column && len(s.owners(term)) == 0 {
		return cmp.Or(s.aliased(term), term)
	}
	return term
}

// isGroup reports whether e is a term of GROUP BY, and so has one spelling in all rows of a group.
func (s *shape) isGroup(e, group *syntax.Expr) bool {
	if e.Kind != syntax.Column || group.Kind != syntax.Column {
		return e == group && e.Kind != syntax.Cast && !e.Contains(syntax.Collate) && (e.Op != "+" || len(e.Args) > 1)
	}
	owners := s.owners(e)
	if len(owners) == 0 || !slices.Equal(owners, s.owners(group)) || !syntax.SameName(e.Name(), group.Name()) {
		return false
	}
	l := owners[0].Layout
	return l.Columns[l.Position(e.Name())].Collate == table.Binary
}
