package preagg

import (
	"slices"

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
	st.equalities, st.taken = rest, taken
	st.joined[parent] = joined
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
