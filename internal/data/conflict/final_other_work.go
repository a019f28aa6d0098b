package conflict

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// One commit may hold a day's work, or a whole review. A refusal names no revert that would take such other work back too.

// changedAmong returns what has changed in some tables, under the names that they have before or after.
func changedAmong(delta table.Delta, names []string) []table.TableDelta {
	isNamed := func(l *table.Layout) bool { return l != nil && slices.Contains(names, l.Name) }
	return slices.DeleteFunc(slices.Clone(delta.Tables), func(t table.TableDelta) bool { return !isNamed(t.From) && !isNamed(t.To) })
}

// deletesOneFamily reports whether all that an ending did in some tables is to delete one row, and rows under that.
func (r *rescue) deletesOneFamily(ctx context.Context, e ending, names []string) (bool, error) {
	delta, err := table.Diff(ctx, e.before.data, e.after.data)
	if err != nil {
		return false, err
	}
	tops := 0
	for _, t := range changedAmong(delta, names) {
		if t.From == nil || t.To == nil || !table.SameSchema(t.From, t.To) {
			return false, nil
		}
		for change, err := range table.DiffByID(t.Rows) {
			if err != nil || change.New != nil {
				return false, err
			}
			isUnder, err := r.lostParent(ctx, e, t.From, change)
			if !isUnder {
				tops++
			}
			if tops > 1 || err != nil {
				return false, err
			}
		}
	}
	return true, nil
}

// lostParent reports whether the ending that deleted a row has also ended one of its parents.
func (r *rescue) lostParent(ctx context.Context, e ending, l *table.Layout, deletion table.RowChange) (ended bool, _ error) {
	values, err := rowops.Decode(l, deletion.OldKey, deletion.Old)
	for _, link := range e.before.data.Catalog.Links() {
		if !ended && err == nil && link.Broken == nil && link.Child.ID == l.ID {
			ended, err = r.endsParent(ctx, e, reference{link, rowops.Pick(values, link.ChildColumns)})
		}
	}
	return ended, err
}

// hasTypedWork reports whether a refill's commit has also typed in a row of some tables, or written a cell that is no
// key or reference.
func hasTypedWork(ctx context.Context, g *history.Graph, c *history.Commit, names []string) (bool, error) {
	delta, err := g.OwnDelta(ctx, c)
	if err != nil {
		return false, err
	}
	for _, t := range changedAmong(delta, names) {
		for change, err := range table.DiffByID(t.Rows) {
			isWork := err == nil && change.Old == nil && isTypedIn(c, change.ID())
			if err == nil && change.Old != nil && change.New != nil {
				isWork, err = writesPlainCell(t.To, change)
			}
			if isWork || err != nil {
				return isWork, err
			}
		}
	}
	return false, nil
}

// isTypedIn reports whether a row that a commit has made is from no query, file or earlier version.
func isTypedIn(c *history.Commit, id table.RowID) bool {
	return !id.ByQuery() && !c.Fields.HasImports() && !c.Fields.WentBack()
}

func writesPlainCell(l *table.Layout, change table.RowChange) (bool, error) {
	was, err := rowops.Decode(l, change.OldKey, change.Old)
	if err != nil {
		return false, err
	}
	now, err := rowops.Decode(l, change.NewKey, change.New)
	for i := range now {
		refers := func(key table.ForeignKey) bool { return slices.Contains(key.Columns, l.Columns[i].Name) }
		if !was[i].Equal(now[i]) && !l.InKey(i) && !slices.ContainsFunc(l.ForeignKeys, refers) {
			return true, nil
		}
	}
	return false, err
}
