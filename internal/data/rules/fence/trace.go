package fence

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// A Cause is some of a backlog's changes to one table, from which a crossing comes.
type Cause struct {
	// At is the table's position in the backlog's delta.
	At int
	// Keys are the backlog's for those rows. Without any, all its changes to the table are in doubt.
	Keys []string
	// Above says that the guarded rows only follow these, whose keys have changed.
	Above bool
}

// Trace returns the causes of a crossing in the change that was merged. It reports false if some of it has none there.
//
// The backlog may have a row under another key than the shared branch, so rows are found by their IDs.
func (c Crossing) Trace(ctx context.Context, e Effect, change table.Delta) (_ []Cause, ok bool, err error) {
	t := &tracer{before: e.Before.Edit(), change: change, crossing: c, seen: map[reference]bool{}}
	if len(c.Rows) > 0 {
		ok, err = t.trace(ctx, c.Table, c.Rows, false)
	}
	if at := t.positionOf(c.Table); !ok && at >= 0 {
		return append(t.causes, Cause{At: at}), true, err
	}
	return t.causes, ok, err
}

type tracer struct {
	before   *table.Editor
	change   table.Delta
	crossing Crossing
	// seen has the parents that have been looked for.
	seen   map[reference]bool
	causes []Cause
}

// positionOf returns that of a shared table in the backlog's delta, or -1.
func (t *tracer) positionOf(shared *table.Layout) int {
	is := func(own *table.Layout) bool { return own != nil && history.RefTo(own).In(t.before.Catalog()) == shared }
	return slices.IndexFunc(t.change.Tables, func(own table.TableDelta) bool { return is(own.From) || is(own.To) })
}

// trace adds the causes of some changes to a shared table, and reports whether all have one.
func (t *tracer) trace(ctx context.Context, shared *table.Layout, rows []table.RowChange, above bool) (bool, error) {
	if at := t.positionOf(shared); at >= 0 {
		keys, missing, err := find(rows, t.change.Tables[at], shared)
		if err != nil {
			return false, err
		}
		if len(keys) > 0 {
			t.causes = append(t.causes, Cause{At: at, Keys: keys, Above: above})
		}
		rows = missing
	}
	parents, all, err := t.formerParents(ctx, shared, rows)
	for _, l := range t.before.Catalog().Tables {
		if len(parents[l]) > 0 && all && err == nil {
			all, err = t.trace(ctx, l, parents[l], true)
		}
	}
	return all, err
}

// formerParents returns the parents that some rows referred to by other values than they do now. The backlog has not
// changed those rows, so they have followed. It reports whether each has such a parent. Of a parent only the old
// version is known, so all of its own parents count.
func (t *tracer) formerParents(ctx context.Context, l *table.Layout, rows []table.RowChange) (_ map[*table.Layout][]table.RowChange, all bool, err error) {
	parents := map[*table.Layout][]table.RowChange{}
	for _, row := range rows {
		if followed, err := t.addParents(ctx, parents, l, row); !followed || err != nil {
			return nil, false, err
		}
	}
	return parents, true, nil
}

func (t *tracer) addParents(ctx context.Context, parents map[*table.Layout][]table.RowChange, l *table.Layout, row table.RowChange) (followed bool, err error) {
	layout := l
	if l == t.crossing.Table {
		layout = t.crossing.layout
	}
	was, now, err := newDecoder(layout).decode(row)
	if was == nil || err != nil {
		return false, err
	}
	for _, link := range t.before.Catalog().Links() {
		if link.Child != l || link.Broken != nil {
			continue
		}
		values := rowops.Pick(was, link.ChildColumns)
		if rowops.HasNull(values) || now != nil && rowops.EqualValues(values, rowops.Pick(now, link.ChildColumns)) {
			continue
		}
		followed = true
		if ref := (reference{link, link.AsParent(values)}); !t.seen[ref] {
			t.seen[ref] = true
			parent, err := parentIn(ctx, t.before, link, values)
			if err != nil {
				return false, err
			}
			parents[link.Target] = append(parents[link.Target], table.RowChange{OldKey: parent.Key, Old: parent.Data})
		}
	}
	return followed, nil
}
