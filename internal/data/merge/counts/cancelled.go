package counts

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/moves"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// A side may empty a tally of 3 and count 3 again. It then has the base's number, and yet it has changed the count. If the
// other side has emptied that tally too, to take its change would lose the 3. So a side that added to a count has changed
// it, whatever its number, and the usual rule holds: the two clash unless both only added.

// Versions are the three that a merge compares, and the Routes that lead from the base to each side.
type Versions struct {
	Base, Theirs bases.Version
	Ours         *table.Editor
	Routes       [3]*moves.Route
	// Reused reports whether a side may have another row under a key than its route leads there. It has then deleted that row
	// and used the key again, or has lost track of the table.
	Reused func(side record.Side, l *table.Layout, key []byte) (bool, error)
}

// A place is a cell of a column as one version declares it, in the row that has a key in the base.
type place struct {
	countColumn
	key string
}

// A cancelledSearch looks for such counts.
type cancelledSearch struct {
	*Comparison
	// tables builds each version, which is seldom needed, and readers has the columns that were read in it.
	tables  [3]func() (*table.Editor, error)
	readers [3]map[countColumn]*columnReader
	open    func(record.Side, countColumn) (*columnReader, error)
	// tips are the stops of the two sides.
	tips [3]*moves.Stop
	// hasCopy is findCopy for each side, asked once.
	hasCopy [3]func() (bool, error)
	reused  func(record.Side, *table.Layout, []byte) (bool, error)
	// cell is the one that was last asked about.
	cell  Cell
	found []place
	// rebased has the number that the base gets in some of those, where the others become unknown.
	rebased map[place]value.Value
}

// ExposeCancelled returns the base's tables, unknown in each count that must clash although a side has the base's number.
// It returns nil if there is none. The changes lead from the base to theirs, whose catalog must be the comparison's.
func (c *Comparison) ExposeCancelled(ctx context.Context, in Versions, changes table.Delta) (*table.Snapshot, error) {
	builder := func(v bases.Version) func() (*table.Editor, error) {
		return sync.OnceValues(func() (*table.Editor, error) {
			data, err := v.Snapshot(ctx, c.book.graph)
			if err != nil {
				return nil, err
			}
			return data.Edit(), nil
		})
	}
	s := &cancelledSearch{Comparison: c, reused: in.Reused, rebased: map[place]value.Value{}}
	s.tables[record.Base] = builder(in.Base)
	s.tables[record.Ours] = func() (*table.Editor, error) { return in.Ours, nil }
	s.tables[record.Theirs] = builder(in.Theirs)
	s.open = func(side record.Side, column countColumn) (*columnReader, error) {
		e, err := s.tables[side]()
		if err != nil {
			return nil, err
		}
		return column.in(ctx, e)
	}
	for _, side := range bothSides {
		s.hasCopy[side] = sync.OnceValues(func() (bool, error) { return c.findCopy(side) })
		s.tips[side] = moves.StopAfter(in.Routes[side])
	}
	err := s.run(changes)
	// Their changes show no count in a column that they dropped or retyped, or under a key that they replaced.
	if changes.From.Hash() != changes.To.Hash() && err == nil {
		err = s.checkAdditionsIn(changes.From, bothSides[:]...)
	}
	// No values lead back to a hidden key, so a table that ours gave its first key is read under that.
	if gainsKey(changes.From, in.Ours.Catalog()) && err == nil {
		err = s.checkAdditionsIn(in.Ours.Catalog(), record.Ours)
	}
	if len(s.found) == 0 || err != nil {
		return nil, err
	}
	return s.markedBase(ctx)
}

var bothSides = [...]record.Side{record.Ours, record.Theirs}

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
		err := eachCount(t, func(at place, was, now value.Value) error {
			if was.Equal(now) {
				return s.checkEqual(at, was)
			}
			changed[at.countColumn] = append(changed[at.countColumn], at.key)
			return s.checkChanged(at, was, now)
		})
		if err != nil {
			return err
		}
	}
	return s.checkAdditionsOf(record.Theirs, changed)
}

// gainsKey reports whether a table with counts has no key in one catalog, and has one in a later.
func gainsKey(was, now *table.Catalog) bool {
	for i, source := range table.MatchTables(was, now) {
		if source >= 0 && was.Tables[source].Keyless() && !now.Tables[i].Keyless() && now.Tables[i].HasCounter() {
			return true
		}
	}
	return false
}

// checkAdditionsIn checks the cells to which some sides added, as another catalog declares them.
func (s *cancelledSearch) checkAdditionsIn(catalog *table.Catalog, sides ...record.Side) error {
	s.toMerged = rowops.NewConverters(catalog)
	for _, side := range sides {
		if err := s.checkAdditionsOf(side, nil); err != nil {
			return err
		}
	}
	return nil
}

// checkAdditionsOf checks the cells to which a side added, but for those in changed.
func (s *cancelledSearch) checkAdditionsOf(side record.Side, changed map[countColumn][]string) error {
	if err := s.readSide(side); err != nil {
		return err
	}
	own := s.sides[side]
	work, err := s.book.graph.WorkIn(own.Commits)
	for i := 0; i < len(work) && err == nil; i++ {
		err = s.checkAddedTo(work[i], changed)
	}
	if own.Catalog != nil && err == nil {
		err = s.checkFields(own.Facts, own.Catalog, s.tips[side], changed)
	}
	return err
}

// checkChanged is for a key under which theirs has another count than the base.
func (s *cancelledSearch) checkChanged(at place, was, now value.Value) error {
	keys, moved, err := s.keysOf(at)
	if err != nil || !isNumber(was) {
		return err
	}
	if moved {
		return s.check(at)
	}
	ours, err := s.read(record.Ours, at, keys)
	if !ours.Equal(was) || err != nil {
		return err
	}
	return s.judge(at, keys, false, [3]value.Value{was, ours, now})
}

// checkEqual is for a key under which theirs has the base's count, and other cells. That may be a new row, or one that moved there.
func (s *cancelledSearch) checkEqual(at place, count value.Value) error {
	if !isNumber(count) {
		return nil
	}
	trail, err := s.tips[record.Theirs].Trail(at.table)
	if err != nil {
		return err
	}
	moved, errMoved := trail.Touches([]byte(at.key))
	reused, err := s.reused(record.Theirs, at.table, []byte(at.key))
	if err := errors.Join(errMoved, err); !moved && !reused || err != nil {
		return err
	}
	return s.check(at)
}

// checkAddedTo checks the cells to which one commit added.
func (s *cancelledSearch) checkAddedTo(commit *history.Commit, changed map[countColumn][]string) error {
	if !Recorded(commit.Fields) {
		return nil
	}
	catalog, errCatalog := s.book.graph.Catalog(commit)
	stop, err := s.stops.Of(commit)
	if err := errors.Join(errCatalog, err); err != nil {
		return err
	}
	return s.checkFields(commit.Fields, catalog, stop, changed)
}

// checkFields checks the cells that some fields name, but for those whose keys are in changed, in order.
func (s *cancelledSearch) checkFields(fields history.Fields, catalog *table.Catalog, stop *moves.Stop, changed map[countColumn][]string) error {
	for _, f := range fields {
		then, _ := columnOf(f, catalog)
		l, i := columnOf(f, s.toMerged.Catalog)
		if then == nil || l == nil {
			continue
		}
		trail, err := stop.Trail(l)
		amounts := s.book.graph.Env.Trees.Open(f.Trees[0]).Cursor()
		for err == nil && amounts.Next() {
			var key []byte
			if key, err = s.keyUnder(countColumn{l, i}, then, amounts.Key()); key == nil {
				continue
			}
			if key, err = trail.Came(key); key == nil {
				continue
			}
			if _, checked := slices.BinarySearch(changed[countColumn{l, i}], string(key)); !checked {
				err = s.check(place{countColumn{l, i}, string(key)})
			}
		}
		if err := cmp.Or(err, amounts.Err()); err != nil {
			return err
		}
	}
	return nil
}

// keyUnder returns the key in a column's table of the row that had a key in another layout, or nil if no version tells.
func (s *cancelledSearch) keyUnder(c countColumn, then *table.Layout, key []byte) ([]byte, error) {
	if then.KeySpace() == c.table.KeySpace() {
		return key, nil
	}
	for side := record.Base; side <= record.Theirs; side++ {
		reader, err := s.reader(side, c)
		switch {
		case err != nil:
			return nil, err
		case reader == nil || reader.rows.KeySpace() != then.KeySpace():
		case reader.back == nil:
			return key, nil
		default:
			return reader.declaredKey(key)
		}
	}
	return nil, nil
}

// check looks a count up in all three versions, and judges it.
func (s *cancelledSearch) check(at place) error {
	keys, moved, err := s.keysOf(at)
	var values [3]value.Value
	for side := record.Base; side <= record.Theirs && err == nil; side++ {
		values[side], err = s.read(side, at, keys)
		if !isNumber(values[record.Base]) {
			return err
		}
	}
	if err != nil {
		return err
	}
	return s.judge(at, keys, moved, values)
}

// judge notes a count if a side has the base's number, both sides have changed it, and they haven't both only added.
func (s *cancelledSearch) judge(at place, keys [3][]byte, moved bool, values [3]value.Value) error {
	base := values[record.Base]
	if !values[record.Ours].Equal(base) && !values[record.Theirs].Equal(base) {
		return nil
	}
	if err := s.describe(at, keys, moved, values); err != nil {
		return err
	}
	past, changes, err := s.changesTo(s.cell)
	if err != nil {
		return err
	}
	if settled, err := s.judgeTwiceHeld(at, past); settled || err != nil {
		return err
	}
	return s.judgeChanges(at, keys, moved, values, changes)
}

// judgeChanges ends judge, given what each side did to the count.
func (s *cancelledSearch) judgeChanges(at place, keys [3][]byte, moved bool, values [3]value.Value, changes [3]change) (err error) {
	base := values[record.Base]
	for _, side := range bothSides {
		// What this side decided under the key that the other gave the row may have been about another row.
		if moved && !changes[side].some {
			changes[side], err = s.changeAlone(side, at, keys, values)
		}
		if err != nil {
			return err
		}
		if values[side].Equal(base) && !changes[side].some {
			other := side.Other()
			return s.judgeUntouched(side, at, values[other].Equal(base) && changes[other].some)
		}
	}
	for _, side := range bothSides {
		if copied, err := s.hasCopy[side](); copied || !changes[side].onlyAdds || err != nil {
			s.found = append(s.found, at)
			return err
		}
	}
	return nil
}

// judgeUntouched is for a side that seems to have left a count alone. The number may be a new row's, which matters if the
// other side's change is cancelled, since nothing else then shows that both have changed the row.
func (s *cancelledSearch) judgeUntouched(side record.Side, at place, isCancelled bool) error {
	if !isCancelled {
		return nil
	}
	trail, err := s.tips[side].Trail(at.table)
	if err != nil {
		return err
	}
	path, err := trail.Path([]byte(at.key))
	reused := false
	for i := 0; i < len(path) && !reused && err == nil; i++ {
		reused, err = s.reused(side, at.table, path[i])
	}
	if reused {
		s.found = append(s.found, at)
	}
	return err
}

// judgeTwiceHeld reports whether s.cell is a sum of additions that both sides have split. Where a side's number would be taken
// for no change, it gives the base the number from which the plain sum is right.
func (s *cancelledSearch) judgeTwiceHeld(at place, past cellHistory) (bool, error) {
	splits, err := s.findTwiceHeld(past)
	if len(splits) == 0 {
		return false, err
	}
	merged, explained, err := s.sumTwiceHeld(s.cell, splits)
	values := s.cell.Values
	values[record.Base] = merged
	base, fits := Sum(values)
	if explained && fits && !base.Equal(s.cell.Values[record.Base]) {
		s.found = append(s.found, at)
		s.rebased[at] = base
		s.trueCounts.Note(at.table.Columns[at.column].ID, []byte(at.key), s.cell.Values[record.Base])
	}
	return explained && fits, err
}

// changeAlone returns one side's change to the count of a row that has moved, and leaves the other side's key out.
func (s *cancelledSearch) changeAlone(side record.Side, at place, keys [3][]byte, values [3]value.Value) (change, error) {
	keys[side.Other()] = nil
	if err := s.describe(at, keys, true, values); err != nil {
		return change{}, err
	}
	_, changes, err := s.changesTo(s.cell)
	return changes[side], err
}

// describe makes s.cell the one in a place. Its rows have only their keys.
func (s *cancelledSearch) describe(at place, keys [3][]byte, moved bool, values [3]value.Value) error {
	s.cell.Column = at.column
	s.cell.Values = values
	s.cell.Moved = moved
	for side, key := range keys {
		if key == nil {
			s.cell.Rows[side] = nil
			continue
		}
		if s.cell.Table != at.table || s.cell.Rows[side] == nil {
			s.cell.Rows[side] = at.table.NewRow()
		}
		if err := s.cell.Rows[side].Reset(key, nil); err != nil {
			return err
		}
	}
	s.cell.Table = at.table
	return s.findOtherKeys(at, keys)
}

// findOtherKeys tells s.cell what its row's key is in each version that has other keys.
func (s *cancelledSearch) findOtherKeys(at place, keys [3][]byte) error {
	s.cell.otherKeys = s.cell.otherKeys[:0]
	for side, key := range keys {
		reader := s.readers[side][at.countColumn] // a version that wasn't read has the key that is given
		if reader == nil || reader.back == nil {
			continue
		}
		stored, err := reader.storedKey(key)
		if err != nil {
			return err
		}
		s.cell.otherKeys = append(s.cell.otherKeys, otherKey{reader.rows.KeySpace(), stored})
	}
	return nil
}

// keysOf returns the keys of a place's row in each version, and reports whether it has had to do with a move.
func (s *cancelledSearch) keysOf(at place) (keys [3][]byte, moved bool, err error) {
	keys[record.Base] = []byte(at.key)
	for _, side := range bothSides {
		trail, err := s.tips[side].Trail(at.table)
		if err != nil {
			return keys, false, err
		}
		touched, errTouched := trail.Touches(keys[record.Base])
		moved = moved || touched
		keys[side], err = trail.Went(keys[record.Base])
		if err := errors.Join(errTouched, err); err != nil {
			return keys, false, err
		}
	}
	return keys, moved, nil
}

// read returns what one version has in a place. A cell that it lacks is NULL.
func (s *cancelledSearch) read(side record.Side, at place, keys [3][]byte) (value.Value, error) {
	reader, err := s.reader(side, at.countColumn)
	if err != nil {
		return value.Value{}, err
	}
	return reader.read(keys[side])
}

func (s *cancelledSearch) reader(side record.Side, c countColumn) (*columnReader, error) {
	if reader, known := s.readers[side][c]; known {
		return reader, nil
	}
	reader, err := s.open(side, c)
	if s.readers[side] == nil {
		s.readers[side] = map[countColumn]*columnReader{}
	}
	s.readers[side][c] = reader
	return reader, err
}

// markedBase returns the base's tables, unknown in the places that were found.
func (s *cancelledSearch) markedBase(ctx context.Context) (*table.Snapshot, error) {
	for _, at := range s.found {
		base, err := s.reader(record.Base, at.countColumn)
		if err != nil {
			return nil, err
		}
		key, err := base.storedKey([]byte(at.key))
		if number, isRebased := s.rebased[at]; key != nil && isRebased {
			err = setCell(base.rows, key, base.column, number)
		} else if key != nil {
			err = rowops.MarkUnknown(base.rows, key, []int{base.column})
		}
		if err != nil {
			return nil, err
		}
	}
	e, _ := s.tables[record.Base]() // it has been built
	data, err := e.Snapshot(ctx)
	return &data, err
}

func setCell(rows *table.Rows, key []byte, column int, v value.Value) error {
	row, err := rowops.Read(rows, key)
	if row == nil {
		return err
	}
	row[column] = v
	return rows.Set(key, rows.AppendCells(nil, row))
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

// eachCount visits the COUNTERs of the rows that differ in a table. In a row that isn't there, they are NULL.
func eachCount(t table.TableDelta, visit func(at place, was, now value.Value) error) error {
	if t.To == nil || !t.To.HasCounter() {
		return nil
	}
	reader := rowops.NewChangeReader(t.To)
	for change, err := range t.Rows {
		was, now, err := reader.Read(change, err)
		for i := 0; i < len(t.To.Columns) && err == nil; i++ {
			if t.To.Columns[i].Type.Kind == value.KindCounter {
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
