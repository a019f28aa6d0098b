package query

import (
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/query/syntax"
	"tabletrail/internal/query/write"
)

// SET n = n + x adds to a COUNTER, and any other assignment sets it. A merge could not tell the two apart by the values,
// so each addition is recorded with the working set (see package counts).

// addedColumns returns the COUNTERs that some assignments add to.
func (m *modification) addedColumns(set []syntax.Assignment) (columns []int) {
	for i, column := range m.table.Columns {
		if column.Type.Kind != value.KindCounter {
			continue
		}
		if e := assignedTo(set, column.Name); e != nil && m.adds(e, column.Name) {
			columns = append(columns, i)
		}
	}
	return columns
}

// update gives a row the values that a setter has read, and records what that adds to its counts.
func (m *modification) update(old write.Row, set *setter, values []value.Value, mode write.Mode) (write.Row, error) {
	row, err := m.table.Update(old, set.columns, values, mode)
	if len(set.added) == 0 || row.Key == nil || err != nil {
		return row, err
	}
	if err := m.oldRow.Reset(old.Key, old.Cells); err != nil {
		return row, err
	}
	for _, i := range set.added {
		was, now := m.oldRow.Column(i), values[slices.Index(set.columns, i)]
		if was.IsNull() || now.IsNull() || was.Equal(now) {
			continue
		}
		if err := m.next.added.Note(m.next.Editor.Env(), m.next.Work.Facts, m.table.Layout, i, row.Key, now.Int()-was.Int()); err != nil {
			return row, err
		}
	}
	return row, nil
}

func assignedTo(set []syntax.Assignment, name string) *syntax.Expr {
	for _, a := range slices.Backward(set) {
		i := slices.IndexFunc(a.Columns, func(column string) bool { return syntax.SameName(column, name) })
		switch {
		case i < 0:
		case a.Expr.Kind == syntax.Row && len(a.Expr.Args) == len(a.Columns):
			return a.Expr.Args[i]
		default:
			return a.Expr
		}
	}
	return nil
}

// adds reports whether an expression is a column's own value, or that with an amount added or taken away which doesn't
// depend on it.
func (m *modification) adds(e *syntax.Expr, name string) bool {
	addsTo := func(own, amount *syntax.Expr) bool { return m.adds(own, name) && !m.reads(amount, name) }
	switch {
	case e.Kind == syntax.Column:
		return m.reads(e, name)
	case e.Kind == syntax.Operation && e.Op == "+" && len(e.Args) == 2:
		return addsTo(e.Args[0], e.Args[1]) || addsTo(e.Args[1], e.Args[0])
	case e.Kind == syntax.Operation && e.Op == "-" && len(e.Args) == 2:
		return addsTo(e.Args[0], e.Args[1])
	}
	outcomes := outcomesOf(e)
	return len(outcomes) > 0 && !slices.ContainsFunc(outcomes, func(e *syntax.Expr) bool { return !m.adds(e, name) })
}

// reads reports whether an expression, outside its subqueries, names a column of the row that is being changed.
func (m *modification) reads(e *syntax.Expr, name string) bool {
	if e.Kind == syntax.Column {
		return syntax.SameName(e.Name(), name) && (e.Table == "" || syntax.SameName(e.Table, m.Alias))
	}
	return slices.ContainsFunc(e.Args, func(arg *syntax.Expr) bool { return m.reads(arg, name) })
}

// outcomesOf returns the parts that an expression picks its value from, if it does no more than that. What stands in
// for a NULL is left out.
func outcomesOf(e *syntax.Expr) (outcomes []*syntax.Expr) {
	args := e.Args
	switch {
	case len(args) == 0:
		return nil
	case e.Kind == syntax.Cast, e.Kind == syntax.Function && isOneOf(e.Name(), "coalesce", "ifnull"):
		return args[:1]
	case e.Kind == syntax.Case && e.Op == "OF":
		args = args[1:]
	case e.Kind == syntax.Case, e.Kind == syntax.Function && isOneOf(e.Name(), "iif", "if"):
	default:
		return nil
	}
	for pair := range slices.Chunk(args, 2) {
		outcomes = append(outcomes, pair[len(pair)-1])
	}
	return outcomes
}

func isOneOf(name string, names ...string) bool { return slices.Contains(names, table.Fold(name)) }
