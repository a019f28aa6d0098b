package preagg

import (
	"cmp"
	"slices"
	"strconv"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/query/scan"
	"tabletrail/internal/query/syntax"
)

// rollUp finishes a restatement so that it names only a Rollup's columns, and returns that Rollup.
func (st *star) rollUp(r *restatement) *scan.Rollup {
	gone := r.gone
	for _, term := range st.taken {
		if term != nil {
			gone = append(gone, term.Args...)
		}
	}
	gone = append(gone, st.numberAliases(&r.rewrite)...)
	names := map[cell][]*syntax.Expr{}
	for _, e := range st.columns {
		if c, ok := st.cellOf(e); ok && !slices.Contains(gone, e) {
			if names[c] == nil {
				st.joined[c.source].Columns = append(st.joined[c.source].Columns, c.column)
			}
			names[c] = append(names[c], e)
		}
	}
	rollup := &scan.Rollup{Joined: *st.joined[st.largest], Partials: r.summary.Partials}
	n := 0
	for j := range st.joined[st.largest].All {
		t := st.tables[slices.IndexFunc(st.tables, func(t source) bool { return st.joined[t] == j })]
		for _, i := range j.Columns {
			for _, e := range names[cell{t, i}] {
				r.rewrite.Replace(e.Span, sqltext.Quote(st.largest.Alias)+"."+sqltext.Quote(scan.RollupColumn(n)))
			}
			n++
		}
	}
	return rollup
}

// numberAliases puts a result's number for each term of ORDER BY that is its alias, since other results will get aliases too.
func (st *star) numberAliases(rewrite *syntax.Rewrite) (replaced []*syntax.Expr) {
	for _, term := range st.orderBy {
		e := term.Uncollated()
		if e.Kind != syntax.Column {
			continue
		}
		if result := st.aliased(e); result != nil {
			rewrite.Replace(e.Span, strconv.Itoa(1+slices.IndexFunc(st.Results, func(r *syntax.Result) bool { return r.Expr == result })))
			replaced = append(replaced, e)
		}
	}
	return replaced
}

// readFrom replaces FROM and WHERE, apart from the filters, which stay where they are so that parameters keep their numbers.
func (st *star) readFrom(rewrite *syntax.Rewrite, name string) {
	at, end := st.From.From, st.From.To
	if st.Where != nil {
		end = st.Where.To
	}
	before := "FROM " + sqltext.Quote(name) + " AS " + sqltext.Quote(st.largest.Alias)
	word := " WHERE"
	for _, term := range st.filters() {
		rewrite.Replace(syntax.Span{From: at, To: term.From}, before+word)
		rewrite.Wrap(term.Span, "(", ")")
		at = term.To
		before, word = "", "AND"
	}
	if at < end {
		rewrite.Replace(syntax.Span{From: at, To: end}, before)
	}
}

// mayBeSelective reports whether SQLite's own joins might read only a small part of the largest table.
func (st *star) mayBeSelective() bool {
	if len(st.filters()) > 0 {
		return true
	}
	sortsByAggregate := len(st.orderBy) > 0 && slices.Contains(st.aggregates, st.meaning(st.orderBy[0].Uncollated()))
	return st.limited && !sortsByAggregate
}

// impatience is the share of the largest table that those joins may visit, one row at a time. A Rollup of all of it then
// takes about as long again.
const impatience = 64

// rollUp makes a SELECT read a Rollup, if it is a star.
func (p *planner) rollUp(rewrite *syntax.Rewrite, q *syntax.Query, s *shape) bool {
	st := findStar(s)
	if st == nil || len(q.Cores) > 1 && q.OrderBy != nil { // a compound's order goes by the names of its results
		return false
	}
	r := restate(s, true)
	name, err := p.db.DeclareRollup(st.rollUp(r))
	size, sizeErr := p.db.Size(st.largest.Layout)
	p.err = cmp.Or(p.err, err, sizeErr)
	st.readFrom(&r.rewrite, name)
	rewrite.Add(&r.rewrite)
	p.plan.Rollups = true
	p.plan.Sums = p.plan.Sums || r.sums
	if q != p.root || st.mayBeSelective() { // an outer query may filter it
		p.plan.Patience = max(p.plan.Patience, size/impatience)
	}
	return true
}
