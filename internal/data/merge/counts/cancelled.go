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
	"tabletrail/internal/storage/tree"
)

// A side may empty a tally of 3 and count 3 again. It then has the base's number, and yet it has changed the count. If the
// other side has emptied that tally too, to take its change would lose the 3. So a side that added to a count has changed
// it, whatever its number, and the usual rule holds: the two clash unless both only added.

// Versions are the three that a merge compares.
type Versions struct {
	Base, Theirs bases.Version
	Ours         *table.Editor
	// Moves returns the rows that a side moved or replaced in a table. For ours that may be costly.
	Moves func(record.Side, *table.Layout) ([]table.KeyChange, error)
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
	// trails has each side's moves in the tables where they were needed.
	trails [3]map[*table.Layout]trail
	moves  func(record.Side, *table.Layout) ([]table.KeyChange, error)
	// tiedInBase is the keysTiedTo of a baseTies.
	tiedInBase func(record.Side, place) ([]string, error)
	// hasCopy is findCopy for each side, asked once.
	hasCopy [3]func() (bool, error)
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
	s := &cancelledSearch{Comparison: c, moves: in.Moves, rebased: map[place]value.Value{}}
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
	ties := &baseTies{Comparison: c}
	s.tiedInBase = func(side record.Side, at place) ([]string, error) { return ties.keysTiedTo(ctx, side, at) }
	for _, side := range bothSides {
		s.hasCopy[side] = sync.OnceValues(func() (bool, error) { return c.findCopy(side) })
		s.trails[side] = map[*table.Layout]trail{}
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
	changed := map[countColumn]changedRows{}
	for _, t := range changes.Tables {
		err := eachCount(t, func(at place, change tree.Change, was, now value.Value) error {
			if !was.Equal(now) {
				changed[at.countColumn] = append(changed[at.countColumn], changedRow{at.key, string(change.New[:table.MarkSize(change.New)])})
			}
			return s.checkChange(at, change, was, now)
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
func (s *cancelledSearch) checkAdditionsOf(side record.Side, changed map[countColumn]changedRows) error {
	if err := s.readSide(side); err != nil {
		return err
	}
	own := s.sides[side]
	work, err := s.book.graph.WorkIn(own.Commits)
	for i := 0; i < len(work) && err == nil; i++ {
		err = s.checkAddedTo(side, work[i], changed)
	}
	if own.Catalog != nil && err == nil {
		err = s.checkFields(side, own.Facts, own.Catalog, changed)
	}
	return err
}

// A sought is the row of a place: where it is in each version, and what it has there.
type sought struct {
	id     table.RowID
	keys   [3][]byte
	values [3]value.Value
	// moved says that the row has got another key, or that another has got its key.
	moved bool
}

// checkChange is for a key under which theirs has another row than the base, or other cells.
func (s *cancelledSearch) checkChange(at place, change tree.Change, was, now value.Value) error {
	stays := table.SameID(change.Old, change.New)
	if !isNumber(was) || stays && was.Equal(now) {
		return nil
	}
	row := sought{id: table.IDOf(change.Key, change.Old), keys: [3][]byte{change.Key, record.Theirs: change.Key}, values: [3]value.Value{was, record.Theirs: now}}
	if !stays {
		if err := s.findOn(record.Theirs, at, &row); err != nil {
			return err
		}
	}
	if err := s.find(record.Ours, at, &row); err != nil {
		return err
	}
	return s.judge(at, row)
}

// find fills in where a side has a row, and its count. It asks for the side's moves only if the row has left its key.
func (s *cancelledSearch) find(side record.Side, at place, row *sought) error {
	reader, err := s.reader(side, at.countColumn)
	if err != nil {
		return err
	}
	count, id, err := reader.readWithID(row.keys[record.Base])
	row.keys[side] = row.keys[record.Base]
	row.values[side] = count
	if reader == nil || id.Is(row.id) || err != nil {
		return err
	}
	return s.findOn(side, at, row)
}

// findOn corrects where a side has a row, and its count, if that has moved or another row has taken its place.
func (s *cancelledSearch) findOn(side record.Side, at place, row *sought) error {
	own, err := s.trailOf(side, at.table)
	key, moved := follow(own.went, row.keys[record.Base])
	if !moved || err != nil {
		return err
	}
	row.moved = true
	row.keys[side] = key
	row.values[side] = value.Value{}
	if key != nil {
		row.values[side], err = s.read(side, at, key)
	}
	return err
}

func (s *cancelledSearch) trailOf(side record.Side, l *table.Layout) (trail, error) {
	if own, known := s.trails[side][l]; known {
		return own, nil
	}
	changes, err := s.moves(side, l)
	s.trails[side][l] = trailOf(changes)
	return s.trails[side][l], err
}

// checkAddedTo checks the cells to which one of a side's commits added.
func (s *cancelledSearch) checkAddedTo(side record.Side, commit *history.Commit, changed map[countColumn]changedRows) error {
	if !Recorded(commit.Fields) {
		return nil
	}
	catalog, err := s.book.graph.Catalog(commit)
	if err != nil {
		return err
	}
	return s.checkFields(side, commit.Fields, catalog, changed)
}

// checkFields checks the cells that some fields name, but for those whose keys are in changed, in order.
func (s *cancelledSearch) checkFields(side record.Side, fields history.Fields, catalog *table.Catalog, changed map[countColumn]changedRows) error {
	for _, f := range fields {
		then, _ := columnOf(f, catalog)
		l, i := columnOf(f, s.toMerged.Catalog)
		if then == nil || l == nil {
			continue
		}
		column := countColumn{l, i}
		amounts := s.book.graph.Env.Trees.Open(f.Trees[0]).Cursor()
		var err error
		for err == nil && amounts.Next() {
			var key []byte
			_, mark := splitAmount(amounts.Value())
			if key, err = s.keyUnder(column, then, amounts.Key(), mark); key != nil {
				err = s.checkAddition(side, place{column, string(key)}, mark, changed[column])
			}
		}
		if err := cmp.Or(err, amounts.Err()); err != nil {
			return err
		}
	}
	return nil
}

// checkAddition checks the rows of the base to which an addition under some key may have been made: the one under that
// key, and for a row that had moved by then, those under its first key and the one that it came from. The base may
// also have moved the row, in work that the side took in only later.
func (s *cancelledSearch) checkAddition(side record.Side, at place, mark []byte, checked changedRows) error {
	keys := []string{at.key}
	if row, found := checked.at(at.key); !found || row.mark != string(mark) {
		tied, err := s.tiedInBase(side, at)
		if err != nil {
			return err
		}
		keys = append(keys, tied...)
	}
	if first := table.FormerKey(mark); len(first) > 0 {
		own, err := s.trailOf(side, at.table)
		if err != nil {
			return err
		}
		keys = append(keys, string(first), string(own.came[at.key]))
	}
	for _, key := range keys {
		if _, done := checked.at(key); done || key == "" {
			continue
		}
		if err := s.check(place{at.countColumn, key}); err != nil {
			return err
		}
	}
	return nil
}

// keyUnder returns the key in a column's table of the row that had a key in another layout, or nil if nothing tells.
func (s *cancelledSearch) keyUnder(c countColumn, then *table.Layout, key, mark []byte) ([]byte, error) {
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
	return s.keyInBase(c, table.IDOf(key, mark))
}

// keyInBase returns the key in a column's table of the base's row with an ID, or nil.
func (s *cancelledSearch) keyInBase(c countColumn, id table.RowID) ([]byte, error) {
	base, err := s.reader(record.Base, c)
	if base == nil || err != nil {
		return nil, err
	}
	key, err := base.keyOf(id)
	if key == nil || base.back == nil {
		return key, err
	}
	return base.declaredKey(key)
}

// check looks a count up in all three versions, and judges it.
func (s *cancelledSearch) check(at place) error {
	base, err := s.reader(record.Base, at.countColumn)
	if err != nil {
		return err
	}
	row := sought{keys: [3][]byte{[]byte(at.key)}}
	if row.values[record.Base], row.id, err = base.readWithID(row.keys[record.Base]); !isNumber(row.values[record.Base]) {
		return err
	}
	if err := cmp.Or(s.find(record.Ours, at, &row), s.find(record.Theirs, at, &row)); err != nil {
		return err
	}
	return s.judge(at, row)
}

// judge notes a count if a side has the base's number, both sides have changed it, and they haven't both only added.
func (s *cancelledSearch) judge(at place, row sought) error {
	base := row.values[record.Base]
	if !row.values[record.Ours].Equal(base) && !row.values[record.Theirs].Equal(base) {
		return nil
	}
	if err := s.describe(at, row); err != nil {
		return err
	}
	past, changes, err := s.changesTo(s.cell)
	if err != nil {
		return err
	}
	if settled, err := s.judgeTwiceHeld(at, past); settled || err != nil {
		return err
	}
	return s.judgeChanges(at, row, changes)
}

// judgeChanges ends judge, given what each side did to the count.
func (s *cancelledSearch) judgeChanges(at place, row sought, changes [3]change) (err error) {
	for _, side := range bothSides {
		// What this side decided under the key that the other gave the row may have been about another row.
		if row.moved && !changes[side].some {
			changes[side], err = s.changeAlone(side, at, row)
		}
		if err != nil {
			return err
		}
		if row.values[side].Equal(row.values[record.Base]) && !changes[side].some {
			return nil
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
func (s *cancelledSearch) changeAlone(side record.Side, at place, row sought) (change, error) {
	row.keys[side.Other()] = nil
	if err := s.describe(at, row); err != nil {
		return change{}, err
	}
	_, changes, err := s.changesTo(s.cell)
	return changes[side], err
}

// describe makes s.cell the one in a place. Its rows have only their keys and IDs.
func (s *cancelledSearch) describe(at place, row sought) error {
	s.cell.Column = at.column
	s.cell.Values = row.values
	s.cell.Moved = row.moved
	for side, key := range row.keys {
		if key == nil {
			s.cell.Rows[side] = nil
			continue
		}
		if s.cell.Table != at.table || s.cell.Rows[side] == nil {
			s.cell.Rows[side] = at.table.NewRow()
		}
		if err := s.cell.Rows[side].Reset(key, table.WithID(key, []byte{}, row.id)); err != nil {
			return err
		}
	}
	s.cell.Table = at.table
	return s.findOtherKeys(at, row.keys)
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

// read returns what one version has in a place. A cell that it lacks is NULL.
func (s *cancelledSearch) read(side record.Side, at place, key []byte) (value.Value, error) {
	reader, err := s.reader(side, at.countColumn)
	if err != nil {
		return value.Value{}, err
	}
	return reader.read(key)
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
	cells, err := rowops.Rewrite(rows, key, row)
	if err != nil {
		return err
	}
	return rows.Set(key, cells)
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
func eachCount(t table.TableDelta, visit func(at place, change tree.Change, was, now value.Value) error) error {
	if t.To == nil || !t.To.HasCounter() {
		return nil
	}
	reader := rowops.NewChangeReader(t.To)
	for change, err := range t.Rows {
		was, now, err := reader.Read(change, err)
		for i := 0; i < len(t.To.Columns) && err == nil; i++ {
			if t.To.Columns[i].Type.Kind == value.KindCounter {
				err = visit(place{countColumn{t.To, i}, string(change.Key)}, change, cellOf(was, i), cellOf(now, i))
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
