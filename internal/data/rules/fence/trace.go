package fence

import (
	"context"
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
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
		s := newSearch(rows)
		keys, err := s.among(t.change.Tables[at], shared)
		if err != nil {
			return false, err
		}
		if len(keys) > 0 {
			t.causes = append(t.causes, Cause{At: at, Keys: keys, Above: above})
		}
		rows = s.missing()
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
	was, now, err := decode(layout, row)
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

// A search looks for some of an effect's rows among a backlog's changes.
type search struct {
	rows []table.RowChange
	// byFirst and byKey have their positions, by the first keys in their IDs and by their present ones.
	byFirst, byKey map[string][]int
	// same has for each the backlog's keys for that very row, and placed those for any row under its key.
	same, placed map[int][]string
}

func newSearch(rows []table.RowChange) *search {
	s := &search{rows: rows, byFirst: map[string][]int{}, byKey: map[string][]int{}, same: map[int][]string{}, placed: map[int][]string{}}
	for n, change := range rows {
		for _, row := range versions(change) {
			if row.Data != nil {
				s.byFirst[row.ID().First] = withLast(s.byFirst[row.ID().First], n)
				s.byKey[string(row.Key)] = withLast(s.byKey[string(row.Key)], n)
			}
		}
	}
	return s
}

func versions(c table.RowChange) [2]rowops.Row {
	return [2]rowops.Row{{Key: c.OldKey, Data: c.Old}, {Key: c.NewKey, Data: c.New}}
}

// withLast appends an item, unless the list ends with it.
func withLast[T comparable](list []T, item T) []T {
	if len(list) > 0 && list[len(list)-1] == item {
		return list
	}
	return append(list, item)
}

// among returns the keys of the rows that it finds in one table. One that a rebuild has given a new ID goes by its key.
func (s *search) among(own table.TableDelta, shared *table.Layout) ([]string, error) {
	to := table.NewLenientConverter(own.Layout(), shared)
	for change, err := range own.Rows {
		if err != nil {
			return nil, err
		}
		s.try(to, change, change.Old)
		s.try(to, change, change.New)
	}
	for n, keys := range s.placed {
		if s.same[n] == nil {
			s.same[n] = keys
		}
	}
	keys := slices.Concat(slices.Collect(maps.Values(s.same))...)
	slices.Sort(keys)
	return slices.Compact(keys), nil
}

// try notes the rows that one side of a change may be.
func (s *search) try(to *table.Converter, change tree.Change, cells []byte) {
	row := rowops.Row{Key: change.Key, Data: cells}
	var err error
	if !to.SameKeys() {
		row, err = rowops.ConvertRow(to, row)
	}
	if cells == nil || err != nil { // a row that doesn't fit the shared key is none of those
		return
	}
	id := row.ID()
	for _, n := range s.byFirst[id.First] {
		if both := versions(s.rows[n]); both[0].Is(id) || both[1].Is(id) {
			s.same[n] = withLast(s.same[n], string(change.Key))
		}
	}
	for _, n := range s.byKey[string(row.Key)] {
		if s.same[n] == nil {
			s.placed[n] = withLast(s.placed[n], string(change.Key))
		}
	}
}

// missing returns the rows that were not found.
func (s *search) missing() (rows []table.RowChange) {
	for n, row := range s.rows {
		if s.same[n] == nil {
			rows = append(rows, row)
		}
	}
	return rows
}
