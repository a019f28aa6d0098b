// Package preagg pre-aggregates. It restates an aggregate query so that it reads a scan.Summary in place of one of its tables:
//
//	SELECT gear, count(*), avg(depth) FROM samples GROUP BY gear
//	SELECT gear, coalesce(sum("trail:0"), 0), trail_avg("trail:1") FROM summary AS samples GROUP BY gear
//
// SQLite still filters, joins, groups and sorts, but on far fewer rows. A SELECT is restated only if each of its
// parts is of a shape that is recognised here. All else is left as it is.
package preagg

import (
	"cmp"
	"slices"
	"strings"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/query/scan"
	"tabletrail/internal/query/syntax"
)

// A Database is what a query reads.
type Database interface {
	// Table returns the table with this name, or nil.
	Table(name string) *table.Layout
	// View returns the statement that SQLite has for the view with this name, or "".
	View(name string) string
	Size(*table.Layout) (int64, error)
	// DeclareSummary makes a summary known to SQLite, and returns its name.
	DeclareSummary(*table.Layout, scan.Summary) (string, error)
	// DeclareRollup is the same for a rollup.
	DeclareRollup(*scan.Rollup) (string, error)
	// DeclareView makes a view known to SQLite, given what follows the name in its statement, and returns its name.
	DeclareView(definition string) (string, error)
}

// A Plan is a query that has the same rows as another, and says which shortcuts it takes.
type Plan struct {
	SQL       string // empty if it takes none
	Summaries bool
	// Sums says that it may fail, as where the order of the rows could matter to a sum, after which only the original can give the answer.
	Sums bool
	// Rollups says that it reads all of a table in place of joins that might have needed only a few rows. If Patience is
	// not 0, the plan without them should be tried first, until it has visited so many.
	Rollups  bool
	Patience int64
}

type planner struct {
	db        Database
	root      *syntax.Query
	mayRollUp bool
	plan      Plan
	views     map[string]string // the name of each view's restated twin, or ""
	err       error
}

// Promising reports whether a query that reads no view is worth parsing for Restate.
func Promising(sql string) bool {
	for t := range sqltext.Scan(sql) {
		if t.Is("GROUP", "DISTINCT", "LIMIT") || t.Is(decomposable...) {
			return true
		}
	}
	return false
}

// Restate returns the plan for a query that SQLite has accepted.
func Restate(sql string, db Database, mayRollUp bool) (Plan, error) {
	q, err := syntax.ParseQuery(sql)
	if err != nil {
		return Plan{}, nil // it is left to SQLite
	}
	p := &planner{db: db, root: q, mayRollUp: mayRollUp, views: map[string]string{}}
	if rewrite := p.query(sql, q); !rewrite.Empty() {
		p.plan.SQL = rewrite.Apply(sql)
	}
	return p.plan, p.err
}

func (p *planner) query(sql string, q *syntax.Query) *syntax.Rewrite {
	rewrite := &syntax.Rewrite{}
	syntax.Visitor{
		Core: func(q *syntax.Query, c *syntax.Core, scope *syntax.Scope) {
			if len(q.Cores) > 1 && slices.ContainsFunc(q.OrderBy, isFormula) {
				return // it must match a result column as that was written
			}
			if !p.count(rewrite, q, c, scope) && !scope.InExpression() && !p.top(rewrite, sql, q, c, scope) {
				p.summarize(rewrite, q, c, scope)
			}
		},
		Source: func(s *syntax.Source, scope *syntax.Scope) {
			if isStored(s, scope) && !scope.InExpression() {
				p.view(rewrite, s)
			}
		},
	}.WalkQuery(q, nil)
	rewrite.KeepNames(q)
	return rewrite
}

// isFormula reports whether a term of ORDER BY is more than a result column's name or number.
func isFormula(term *syntax.Expr) bool {
	term = term.Uncollated()
	return term.Kind != syntax.Column && term.Kind != syntax.Literal
}

// isStored reports whether a source is just the name of something in the database.
func isStored(s *syntax.Source, scope *syntax.Scope) bool {
	cte, _ := scope.CTE(s)
	return s.NameSpan != syntax.Span{} && !s.Function && !s.Indexed && cte == nil
}

// count restates SELECT count(*) FROM table, since the root of the table's tree has that number.
func (p *planner) count(rewrite *syntax.Rewrite, q *syntax.Query, c *syntax.Core, scope *syntax.Scope) bool {
	if len(c.Results) != 1 || len(c.Exprs()) != 1 || len(c.Sources) != 1 || len(q.Cores) == 1 && q.OrderBy != nil {
		return false
	}
	call, source := c.Results[0].Expr, c.Sources[0]
	if call == nil || call.Kind != syntax.Function || !syntax.SameName(call.Name(), "count") || call.Call.Over || len(call.Children()) > 0 {
		return false
	}
	if !isStored(source, scope) || p.db.Table(source.Name) == nil {
		return false
	}
	rewrite.Replace(call.Span, CountFunction+"('"+strings.ReplaceAll(source.Name, "'", "''")+"')")
	rewrite.Replace(c.From, "")
	return true
}

// view makes a source that is a view read the view's twin, if its query can be restated.
func (p *planner) view(rewrite *syntax.Rewrite, s *syntax.Source) {
	name := table.Fold(s.Name)
	if _, seen := p.views[name]; !seen {
		p.views[name] = ""
		p.views[name] = p.twin(p.db.View(name))
	}
	if twin := p.views[name]; twin != "" {
		rename(rewrite, s, twin)
	}
}

func (p *planner) twin(sql string) string {
	view, err := syntax.ParseView(sql)
	if err != nil {
		return ""
	}
	rewrite := p.query(sql, view.Query)
	if rewrite.Empty() {
		return ""
	}
	name, err := p.db.DeclareView(rewrite.Apply(sql)[view.Name.To:])
	p.err = cmp.Or(p.err, err)
	return name
}

// summarize makes a SELECT read a summary of its largest table, if that is right and a gain.
func (p *planner) summarize(rewrite *syntax.Rewrite, q *syntax.Query, c *syntax.Core, scope *syntax.Scope) {
	s := p.recognise(q, c, scope)
	if s == nil {
		return
	}
	r := restate(s, false)
	if !r.gains || p.mayRollUp && p.rollUp(rewrite, q, s) {
		return
	}
	name, err := p.db.DeclareSummary(s.largest.Layout, r.summary)
	p.err = cmp.Or(p.err, err)
	rewrite.Add(&r.rewrite)
	rename(rewrite, s.largest.Source, name)
	p.plan.Summaries = true
	p.plan.Sums = p.plan.Sums || r.sums
}

// rename makes a source read something else, under the name that the query knows it by.
func rename(rewrite *syntax.Rewrite, s *syntax.Source, name string) {
	text := sqltext.Quote(name)
	if !s.Aliased {
		text += " AS " + sqltext.Quote(s.Name)
	}
	rewrite.Replace(s.NameSpan, text)
}
