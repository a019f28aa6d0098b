package syntax

import (
	"strings"

	"tabletrail/internal/data/sqltext"
)

func (p *parser) atQuery() bool { return p.Peek(0).Is("SELECT", "VALUES", "WITH") }

func (p *parser) query() *Query {
	depth := p.descend()
	from := p.start()
	q := &Query{With: p.with()}
	q.Cores = []*Core{p.core()}
	for p.Peek(0).Is("UNION", "EXCEPT", "INTERSECT") {
		if !p.Accept("UNION", "ALL") {
			p.Next()
			q.Compares = true
		}
		q.Cores = append(q.Cores, p.core())
	}
	if q.Cores[len(q.Cores)-1].Rows == nil {
		q.OrderBy = p.orderBy()
		q.Limit = p.limit()
	}
	q.Span = p.since(from)
	p.depth = depth
	return q
}

func (p *parser) with() []*CTE {
	if !p.Accept("WITH") {
		return nil
	}
	p.Accept("RECURSIVE")
	return list(p, func() *CTE {
		cte := &CTE{Name: p.Name(), Columns: p.optionalNames()}
		p.Expect("AS")
		_ = p.Accept("MATERIALIZED") || p.Accept("NOT", "MATERIALIZED")
		cte.Query = p.bracketedQuery()
		return cte
	})
}

func (p *parser) bracketedQuery() *Query {
	p.Expect("(")
	q := p.query()
	p.Expect(")")
	return q
}

func (p *parser) core() *Core {
	if p.Accept("VALUES") {
		return p.values()
	}
	p.Expect("SELECT")
	c := &Core{Distinct: p.distinct(), Results: list(p, p.result)}
	from := p.start()
	if p.Accept("FROM") {
		c.Sources = p.sources()
		c.From = p.since(from)
	}
	c.Where = p.clause("WHERE")
	if p.Accept("GROUP") {
		p.Expect("BY")
		c.GroupBy = list(p, p.expr)
	}
	c.Having = p.clause("HAVING")
	if p.atWindowClause() {
		p.Next()
		for more := true; more; more = p.Accept(",") {
			p.Name()
			p.Expect("AS")
			c.Windows = append(c.Windows, p.window()...)
		}
	}
	return c
}

func (p *parser) values() *Core {
	c := &Core{Rows: [][]*Expr{p.row()}}
	if p.firstRowOnly && p.Peek(0).Is(",") {
		reused := make([]Expr, 64)
		for p.Accept(",") {
			p.spare = reused
			p.row()
		}
	}
	for p.Accept(",") {
		c.Rows = append(c.Rows, p.row())
	}
	return c
}

func (p *parser) row() []*Expr {
	p.Expect("(")
	row := list(p, p.expr)
	p.Expect(")")
	return row
}

func (p *parser) distinct() bool { return !p.Accept("ALL") && p.Accept("DISTINCT") }

// clause parses a keyword and an expression, if the keyword comes next.
func (p *parser) clause(keyword string) *Expr {
	if !p.Accept(keyword) {
		return nil
	}
	return p.expr()
}

func (p *parser) result() *Result {
	from := p.start()
	if p.Accept("*") {
		return &Result{Star: p.since(from)}
	}
	if p.Peek(1).Is(".") && p.Peek(2).Is("*") {
		r := &Result{Table: p.Name()}
		p.Expect(".", "*")
		r.Star = p.since(from)
		return r
	}
	r := &Result{Expr: p.expr()}
	r.Text = strings.TrimRight(p.sql[from:p.start()], " \t\n\f\r")
	r.Alias, r.Aliased = p.alias()
	return r
}

func (p *parser) alias() (name string, ok bool) {
	next := p.Peek(0)
	implied := next.CanName() && !isJoinWord(next) && !next.Is("INDEXED") && !p.atWindowClause()
	if !implied && !p.Accept("AS") {
		return "", false
	}
	return p.Name(), true
}

// atWindowClause tells the keyword WINDOW from a name, as SQLite's tokenizer does.
func (p *parser) atWindowClause() bool {
	return p.Peek(0).Is("WINDOW") && p.Peek(1).CanName() && p.Peek(2).Is("AS")
}

func isJoinWord(t sqltext.Token) bool {
	return t.Is("NATURAL", "LEFT", "RIGHT", "FULL", "OUTER", "INNER", "CROSS")
}

func (p *parser) sources() []*Source {
	depth := p.descend()
	sources := []*Source{p.source(Join{})}
	for {
		join, ok := p.join()
		if !ok {
			p.depth = depth
			return sources
		}
		sources = append(sources, p.source(join))
	}
}

func (p *parser) join() (join Join, ok bool) {
	if p.Accept(",") || p.Accept("JOIN") {
		return join, true
	}
	for isJoinWord(p.Peek(0)) {
		word := p.Next()
		join.Left = join.Left || word.Is("LEFT", "FULL")
		join.Right = join.Right || word.Is("RIGHT", "FULL")
		if word.Is("NATURAL") {
			join.Natural = true
			join.Sharing = p.since(word.Pos)
		}
		ok = true
	}
	if ok {
		p.Expect("JOIN")
	}
	return join, ok
}

func (p *parser) source(join Join) *Source {
	s := &Source{Join: join}
	from := p.start()
	switch {
	case !p.Accept("("):
		p.namedSource(s)
	case p.atQuery():
		s.Query = p.query()
		p.Expect(")")
	default:
		s.Nested = p.sources()
		p.Expect(")")
	}
	s.Alias, s.Aliased = p.alias()
	if !s.Aliased {
		s.Alias = s.Name
	}
	s.Indexed = p.indexed()
	s.Span = p.since(from)
	// After INSERT's query, ON may start an upsert.
	if p.Peek(0).Is("ON") && p.Peek(1).Is("CONFLICT") && p.Peek(2).Is("(", "DO") {
		return s
	}
	s.On = p.clause("ON")
	from = p.start()
	if s.On == nil && p.Accept("USING") {
		s.Using = p.Names()
		s.Join.Sharing = p.since(from)
	}
	return s
}

func (p *parser) namedSource(s *Source) {
	from := p.start()
	s.Name = p.Name()
	if p.Accept(".") {
		s.Schema = s.Name
		s.Name = p.Name()
	}
	s.NameSpan = p.since(from)
	if p.Accept("(") {
		s.Function = true
		s.Args = p.optionalExprs()
		p.Expect(")")
	}
}

func (p *parser) indexed() bool {
	if p.Accept("INDEXED", "BY") {
		p.Name()
		return true
	}
	return p.Accept("NOT", "INDEXED")
}

func (p *parser) orderBy() []*Expr {
	if !p.Accept("ORDER") {
		return nil
	}
	p.Expect("BY")
	return list(p, func() *Expr {
		term := p.expr()
		_ = p.Accept("ASC") || p.Accept("DESC")
		_ = p.Accept("NULLS", "FIRST") || p.Accept("NULLS", "LAST")
		return term
	})
}

func (p *parser) limit() []*Expr {
	if !p.Accept("LIMIT") {
		return nil
	}
	limit := []*Expr{p.expr()}
	if p.Accept("OFFSET") || p.Accept(",") {
		limit = append(limit, p.expr())
	}
	return limit
}

// window parses a window's definition in brackets, and returns the expressions in it.
func (p *parser) window() (exprs []*Expr) {
	p.Expect("(")
	if !p.Peek(0).Is(")", "PARTITION", "ORDER", "RANGE", "ROWS", "GROUPS") {
		p.Name()
	}
	if p.Accept("PARTITION", "BY") {
		exprs = list(p, p.expr)
	}
	exprs = append(exprs, p.orderBy()...)
	if p.Accept("RANGE") || p.Accept("ROWS") || p.Accept("GROUPS") {
		if p.Accept("BETWEEN") {
			exprs = p.frameBound(exprs)
			p.Expect("AND")
		}
		exprs = p.frameBound(exprs)
		if p.Accept("EXCLUDE") && !p.Accept("NO", "OTHERS") && !p.Accept("CURRENT", "ROW") && !p.Accept("GROUP") {
			p.Expect("TIES")
		}
	}
	p.Expect(")")
	return exprs
}

func (p *parser) frameBound(exprs []*Expr) []*Expr {
	if p.Accept("CURRENT", "ROW") {
		return exprs
	}
	if !p.Accept("UNBOUNDED") {
		exprs = append(exprs, p.expr())
	}
	if !p.Accept("PRECEDING") {
		p.Expect("FOLLOWING")
	}
	return exprs
}
