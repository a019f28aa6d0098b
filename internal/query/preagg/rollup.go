package preagg

import (
	"cmp"
	"slices"
	"strconv"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/query/scan"
	"tabletrail/internal/query/syntax"
)

// A star is a shape in which every table but the largest is joined by its whole key to columns of one other, its child.
// Such a join finds one row or none, so the SELECT can read a scan.Rollup in place of all its tables.
type star struct {
	*shape
	// joined has the tables that have been reached from the largest.
	joined map[source]*scan.Joined
	// equalities are those that no join has taken yet, and taken the terms that the others came from.
	equalities []equality
	taken      []*syntax.Expr
}

// A cell is a column of one of a shape's tables.
type cell struct {
	source
	column int
}

// An equality says that two columns hold the same bytes.
type equality struct {
	sides [2]cell
	// term is nil for a name in USING. of is the table whose ON or USING has it, if that is joined by a left join.
	term *syntax.Expr
	of   source
}

// findStar returns nil if a shape is none.
func findStar(s *shape) *star {
	if len(s.tables) < 2 || s.subqueries || slices.ContainsFunc(s.tables, func(t source) bool { return t.Join.Natural }) {
		return nil
	}
	st := &star{shape: s, joined: map[source]*scan.Joined{s.largest: {Table: s.largest.Layout}}}
	if !st.findEqualities() {
		return nil
	}
	for reached := []source{s.largest}; len(reached) > 0; reached = reached[1:] {
		for _, t := range s.tables {
			if st.joined[t] == nil && st.join(reached[0], t) {
				reached = append(reached, t)
			}
		}
	}
	// What is left will filter the joined rows, which neither USING nor a left join's condition can do.
	isLeftOver := func(e equality) bool { return e.term == nil || e.of.Source != nil }
	if len(st.joined) < len(s.tables) || slices.ContainsFunc(st.equalities, isLeftOver) {
		return nil
	}
	return st
}

// findEqualities reports whether the left joins and USING have nothing else.
func (st *star) findEqualities() bool {
	for _, term := range st.Where.Terms() {
		st.addTerm(term, source{})
	}
	for n, t := range st.tables {
		var of source
		if t.Join.Left {
			of = t
		}
		for _, term := range t.On.Terms() {
			if !st.addTerm(term, of) && t.Join.Left {
				return false
			}
		}
		for _, name := range t.Using {
			first := slices.IndexFunc(st.tables[:n], func(other source) bool { return other.Layout.Position(name) >= 0 })
			if first < 0 || !st.add(equality{sides: [2]cell{cellIn(st.tables[first], name), cellIn(t, name)}, of: of}) {
				return false
			}
		}
	}
	return true
}

func cellIn(t source, name string) cell { return cell{t, t.Layout.Position(name)} }

// cellOf returns the column that an expression is, if it is one. After USING, a name alone means the first table's.
func (s *shape) cellOf(e *syntax.Expr) (c cell, ok bool) {
	if e.Kind != syntax.Column {
		return c, false
	}
	owners := s.owners(e)
	if len(owners) == 0 {
		return c, false
	}
	return cellIn(owners[0], e.Name()), true
}

func (st *star) addTerm(term *syntax.Expr, of source) bool {
	if term.Kind != syntax.Operation || term.Op != "=" {
		return false
	}
	a, isColumn := st.cellOf(term.Args[0])
	b, isOtherColumn := st.cellOf(term.Args[1])
	return isColumn && isOtherColumn && st.add(equality{[2]cell{a, b}, term, of})
}

// add takes an equality if SQLite would compare its columns by their bytes.
func (st *star) add(e equality) bool {
	a, b := e.sides[0].Layout.Columns[e.sides[0].column], e.sides[1].Layout.Columns[e.sides[1].column]
	if a.Type.Kind != b.Type.Kind || !isExact(a) || !isExact(b) {
		return false
	}
	st.equalities = append(st.equalities, e)
	return true
}

// isExact reports whether two of a column's values are equal only if their bytes are.
func isExact(c table.Column) bool {
	return c.Collate == table.Binary && c.Type.Class() != value.ClassReal && c.Type.Kind != value.KindPrivate
}

// join makes one table the parent of another, if the equalities give all of its key.
func (st *star) join(child, parent source) bool {
	joined := &scan.Joined{Table: parent.Layout, Optional: parent.Join.Left}
	var of source
	if joined.Optional {
		of = parent
	}
	rest, taken := slices.Clone(st.equalities), st.taken
	for _, i := range parent.Layout.KeyColumns {
		key := cell{parent, i}
		at := slices.IndexFunc(rest, func(e equality) bool { return e.of == of && e.other(key).source == child })
		if at < 0 {
			return false
		}
		joined.By = append(joined.By, rest[at].other(key).column)
		taken = append(taken, rest[at].term)
		rest = slices.Delete(rest, at, at+1)
	}
	if parent.Layout.Keyless() {
		return false
	}
	st.equalities, st.taken, st.joined[parent] = rest, taken, joined
	st.joined[child].Parents = append(st.joined[child].Parents, joined)
	return true
}

// other returns the column that is equal to c, or the zero cell.
func (e equality) other(c cell) cell {
	if at := slices.Index(e.sides[:], c); at >= 0 {
		return e.sides[1-at]
	}
	return cell{}
}

// filters returns the terms of ON and WHERE that join nothing, in the order of the text.
func (st *star) filters() (terms []*syntax.Expr) {
	for _, t := range st.tables {
		terms = append(terms, t.On.Terms()...)
	}
	terms = append(terms, st.Where.Terms()...)
	return slices.DeleteFunc(terms, func(term *syntax.Expr) bool { return slices.Contains(st.taken, term) })
}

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
		at, before, word = term.To, "", "AND"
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
