package counts

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// A side may empty a tally of 3 and count 3 again. It then has the base's number, and yet it has changed the count. If the
// other side has emptied that tally too, to take its change would lose the 3.
//
// If the other side has only added, that is usually safe. It is not if a copy of a folder has committed the same addition, and
// then taken it off again.

// A countColumn is one as their side declares it.
type countColumn struct {
	table  *table.Layout
	column int
}

// A place is a cell of one.
type place struct {
	countColumn
	key string
}

// A cancelledSearch looks for such counts.
type cancelledSearch struct {
	*Comparison
	ours *table.Editor
	// base builds the base's tables, which is seldom needed. marked is set once a cell there is unknown.
	base   func() (*table.Editor, error)
	marked bool
	// hasCopy is findCopy for each side, asked once.
	hasCopy [3]func() (bool, error)
	// row reads the keys of the table that was last asked about.
	row   *table.Row
	rowOf *table.Layout
	key   []byte
}

// ExposeCancelled returns the base's tables, unknown in each count that one side has set, while the other has additions
// there and yet the base's number. It returns nil if there is none. The changes lead from the base to theirs, whose
// catalog must be the comparison's.
func (c *Comparison) ExposeCancelled(ctx context.Context, base bases.Version, ours *table.Editor, changes table.Delta) (*table.Snapshot, error) {
	s := &cancelledSearch{Comparison: c, ours: ours, base: sync.OnceValues(func() (*table.Editor, error) {
		data, err := base.Snapshot(ctx, c.book.graph)
		if err != nil {
			return nil, err
		}
		return data.Edit(), nil
	})}
	for _, side := range [...]record.Side{record.Ours, record.Theirs} {
		s.hasCopy[side] = sync.OnceValues(func() (bool, error) { return c.findCopy(side) })
	}
	if err := s.run(changes); !s.marked || err != nil {
		return nil, err
	}
	e, _ := s.base() // it has been built
	data, err := e.Snapshot(ctx)
	return &data, err
}

func (s *cancelledSearch) run(changes table.Delta) error {
	if err := s.readSide(record.Theirs); err != nil {
		return err
	}
	theirs := s.sides[record.Theirs]
	// Ours may be months of commits, so it is asked first only where theirs has much to go through.
	if history.Weigh(theirs.Commits) > history.Bulk {
		if err := s.readSide(record.Ours); err != nil || len(s.book.columns) == 0 {
			return err
		}
	}
	changed := map[countColumn][]string{}
	for _, t := range changes.Tables {
		err := eachChangedCount(t, func(at place, was, now value.Value) error {
			changed[at.countColumn] = append(changed[at.countColumn], at.key)
			if !isNumber(was) {
				return nil
			}
			if added, err := s.onlyAdded(record.Theirs, at, was, now); added && len(theirs.Undone) == 0 || err != nil {
				return err
			}
			return s.checkOurs(at, was)
		})
		if err != nil {
			return err
		}
	}
	for _, commit := range theirs.Commits {
		if err := s.checkUnchanged(commit, changed); err != nil {
			return err
		}
	}
	return nil
}

// checkUnchanged checks the cells to which one of their commits added, but for those whose keys are in changed, in order.
func (s *cancelledSearch) checkUnchanged(commit *history.Commit, changed map[countColumn][]string) error {
	catalog, err := s.book.graph.Catalog(commit)
	if err != nil {
		return err
	}
	for _, f := range commit.Fields {
		then, _ := columnOf(f, catalog)
		l, i := columnOf(f, s.toMerged.Catalog)
		if then == nil || l == nil || then.KeySpace() != l.KeySpace() {
			continue
		}
		keys := changed[countColumn{l, i}]
		amounts := s.book.graph.Env.Trees.Open(f.Trees[0]).Cursor()
		for amounts.Next() && err == nil {
			at := 0
			if len(keys) > 0 && keys[0] != string(amounts.Key()) {
				at, _ = slices.BinarySearch(keys, string(amounts.Key()))
			}
			if keys = keys[at:]; len(keys) > 0 && keys[0] == string(amounts.Key()) {
				keys = keys[1:]
			} else {
				err = s.checkTheirs(place{countColumn{l, i}, string(amounts.Key())})
			}
		}
		if err := cmp.Or(err, amounts.Err()); err != nil {
			return err
		}
	}
	return nil
}

// checkOurs is for a count that they have set.
func (s *cancelledSearch) checkOurs(at place, base value.Value) error {
	if sum, err := s.addedAt(record.Ours, at); sum == 0 || err != nil {
		return err
	}
	if ours, ok, err := at.read(s.ours); !ok || !ours.Equal(base) {
		return err
	}
	return s.mark(at)
}

// checkTheirs is for a count in which they have the base's number.
func (s *cancelledSearch) checkTheirs(at place) error {
	if sum, err := s.addedAt(record.Theirs, at); sum == 0 || err != nil {
		return err
	}
	ours, ok, err := at.read(s.ours)
	if !ok {
		return err
	}
	e, err := s.base()
	if err != nil {
		return err
	}
	base, ok, err := at.read(e)
	if !ok || ours.Equal(base) {
		return err
	}
	if added, err := s.onlyAdded(record.Ours, at, base, ours); added || err != nil {
		return err
	}
	return s.mark(at)
}

// onlyAdded reports whether all of a side's change to a count is additions, which the other side can't have too.
func (s *cancelledSearch) onlyAdded(side record.Side, at place, was, now value.Value) (bool, error) {
	if sum, err := s.addedAt(side, at); !differsBy(was, now, sum) || err != nil {
		return false, err
	}
	copied, err := s.hasCopy[side.Other()]()
	return !copied, err
}

// findCopy reports whether a side has additions that a copy of a folder committed. It doesn't read all of a long side.
func (c *Comparison) findCopy(s record.Side) (bool, error) {
	isCopy := func(c *history.Commit) bool { return len(c.Fields.Tagged(history.TagCopied)) > 0 }
	work, err := c.workOf(s)
	commits := work.Commits
	if work.Heads != nil && err == nil {
		commits, err = c.book.finder.Between(history.Tagged(history.TagCopied), c.book.graph.Ancestry(work.Bases...), work.Known)
	}
	if err == nil {
		commits, err = c.book.graph.WorkIn(commits)
	}
	return slices.ContainsFunc(commits, isCopy), err
}

func (s *cancelledSearch) mark(at place) error {
	e, err := s.base()
	if err != nil {
		return err
	}
	rows, i, err := at.in(e)
	if rows == nil {
		return err
	}
	s.marked = true
	return rowops.MarkUnknown(rows, []byte(at.key), []int{i})
}

// in returns a place's table and column in another version. The table is nil if that lacks either, or has other keys.
func (at place) in(e *table.Editor) (*table.Rows, int, error) {
	to := rowops.NewConverters(e.Catalog()).From(at.table)
	if to == nil || !to.SameKeys() || !slices.Contains(to.Sources, at.column) {
		return nil, 0, nil
	}
	rows, err := e.Table(to.To.Name)
	return rows, slices.Index(to.Sources, at.column), err
}

// read returns what another version has in a place, and reports whether it has that cell.
func (at place) read(e *table.Editor) (_ value.Value, ok bool, err error) {
	rows, i, err := at.in(e)
	if rows == nil {
		return value.Value{}, false, err
	}
	row, err := rowops.Read(rows, []byte(at.key))
	if row == nil {
		return value.Value{}, false, err
	}
	return row[i], true, nil
}

// addedAt returns the sum of a side's additions to a cell that stand.
func (s *cancelledSearch) addedAt(side record.Side, at place) (int64, error) {
	if err := s.readSide(side); err != nil || len(s.book.columns) == 0 {
		return 0, err
	}
	if s.rowOf != at.table {
		s.rowOf = at.table
		s.row = at.table.NewRow()
	}
	s.key = append(s.key[:0], at.key...)
	if err := s.row.Reset(s.key, nil); err != nil {
		return 0, err
	}
	past, err := s.locate(Cell{Table: at.table, Column: at.column, Rows: [3]*table.Row{s.row}})
	if err != nil {
		return 0, err
	}
	sum, _, err := s.sides[side].added(past)
	return sum, err
}

// eachChangedCount visits the COUNTERs that differ in a table. In a row that isn't there, they are NULL.
func eachChangedCount(t table.TableDelta, visit func(at place, was, now value.Value) error) error {
	if t.To == nil || !t.To.HasCounter() {
		return nil
	}
	reader := rowops.NewChangeReader(t.To)
	for change, err := range t.Rows {
		was, now, err := reader.Read(change, err)
		for i := 0; i < len(t.To.Columns) && err == nil; i++ {
			if t.To.Columns[i].Type.Kind == value.KindCounter && !cellOf(was, i).Equal(cellOf(now, i)) {
				err = visit(place{countColumn{t.To, i}, string(change.Key)}, cellOf(was, i), cellOf(now, i))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func cellOf(row *table.Row, i int) value.Value {
	if row == nil {
		return value.Value{}
	}
	return row.Column(i)
}
