package conflict

import (
	"errors"
	"slices"

	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// An answer that changes a place closes it: a later source may change it again only by an answer that was given with
// that one, or after it. Otherwise an answer that brought a row back would let in, unasked, whatever a later source
// had done to the row, and the curator would get something else than the conflict row showed.

// A closure is a cell, a row or a definition that an answer has changed.
type closure struct {
	table *table.Layout
	// key is nil for a definition, and column is -1 for all of a row, or for the table itself.
	key    []byte
	column int
	// by is the answer.
	by fit
}

// closures are those of the turns so far.
type closures struct {
	inRows      map[rowID][]closure
	definitions []closure
}

// add enters what an answer has closed. A sum closes nothing, since only additions can merge with it.
// Nor does ours, unless it mends a constraint: anywhere else it leaves the tables as they stand.
func (all *closures) add(f fit) {
	c := f.conflict
	leaves := f.takes(Ours) && !c.Kind.IsConstraint()
	if leaves || f.Adds() || f.Sweeping || c.Kind == record.Rule || c.Table == nil || c.Aspects&record.OfRule != 0 {
		return
	}
	addRow := func(l *table.Layout, key []byte, column int) {
		id := idOf(l, key)
		all.inRows[id] = append(all.inRows[id], closure{l, key, column, f})
	}
	switch {
	case c.Key == nil:
		all.definitions = append(all.definitions, closure{c.Table, nil, c.Column, f})
	case c.InCell() || c.Kind.IsConstraint():
		for _, i := range c.Columns() {
			addRow(c.Table, c.Key, i)
		}
	}
	side, _ := f.side()
	for _, m := range c.Rows() {
		addRow(m.Table, firstOf(m.Sides[side], m.Sides[Ours], m.Sides[Theirs], m.Sides[Base]).Key, -1)
	}
}

// firstOf returns the first of some versions of a row that is there.
func firstOf(versions ...rowops.Row) rowops.Row {
	for _, row := range versions {
		if row.Data != nil {
			return row
		}
	}
	return rowops.Row{}
}

// within returns the closures in the rows that a turn may be about.
func (all *closures) within(f footprint) (found []closure) {
	for _, id := range f.rows {
		found = append(found, all.inRows[id]...)
	}
	if f.wide {
		for _, inRow := range all.inRows {
			found = append(found, inRow...)
		}
	}
	return found
}

// isAnsweredBy reports whether an answer for a later source is about a closure's place.
func (c closure) isAnsweredBy(a storedAnswer, first firstIDs) bool {
	sameColumn := c.column < 0 || a.column == "" || first.of(a.column) == first.of(c.table.Columns[c.column].ID)
	sameRow := tree.SameValue(a.key, c.key) || tree.SameValue(a.key, c.by.key)
	return first.of(a.table) == first.of(c.table.ID) && sameRow && sameColumn && !a.takes(Ours) && a.kind != record.Rule
}

// isTakenWith reports whether the closure's own statement has also taken a later source's change there. An answer
// about a tangle doesn't tell which rows it takes.
func (c closure) isTakenWith(a storedAnswer, first firstIDs) bool {
	return a.round == c.by.round && (c.isAnsweredBy(a, first) || a.kind == record.Tangle && !a.takes(Ours))
}

// dropOvertakenAnswers has the turn ask again where its answers are older than a closure of their place.
func (t *turn) dropOvertakenAnswers() {
	s := t.series
	if len(t.answers) == 0 {
		return
	}
	closed := append(s.closed.within(t.footprint), s.closed.definitions...)
	t.answers = slices.DeleteFunc(t.answers, func(a storedAnswer) bool {
		overtaken := slices.ContainsFunc(closed, func(c closure) bool { return c.by.round > a.round && c.isAnsweredBy(a, s.first) })
		if overtaken {
			s.spent = append(s.spent, a)
		}
		return overtaken
	})
}

// doubtsInClosures returns the closed places that the turn's merge has changed without asking.
func (t *turn) doubtsInClosures(merged *table.Editor) (doubts []bases.Doubt, err error) {
	s := t.series
	before, after := readerOf(s.batch.tables), readerOf(merged)
	for _, c := range append(s.closed.within(t.footprint), s.closed.definitions...) {
		if slices.ContainsFunc(t.answers, func(a storedAnswer) bool { return c.isTakenWith(a, s.first) }) {
			continue
		}
		if c.key == nil {
			doubts = append(doubts, c.doubtsInDefinition(before, after)...)
			continue
		}
		inRow, err := c.doubtsInRow(before, after)
		if err != nil {
			return nil, err
		}
		doubts = append(doubts, inRow...)
		t.justClosed = t.justClosed || c.by.fresh && len(inRow) > 0
	}
	return doubts, nil
}

func (c closure) doubtsInRow(before, after *versionReader) (doubts []bases.Doubt, err error) {
	if rows, back := after.table(c.table); rows != nil && !back.SameKeys() {
		return nil, nil // a doubt would have the table clash whole
	}
	old, errOld := before.row(c.table, c.key)
	row, errRow := after.row(c.table, c.key)
	if err := errors.Join(errOld, errRow); err != nil {
		return nil, err
	}
	was, errWas := rowops.Decode(c.table, old.Key, old.Data)
	now, errNow := rowops.Decode(c.table, row.Key, row.Data)
	if err := errors.Join(errWas, errNow); was == nil || err != nil {
		return nil, err
	}
	d := bases.Doubt{Name: c.table.Name, Table: c.table, Keys: [][]byte{c.key}, Column: -1}
	if first := table.FormerKey(old.Data); len(first) > 0 && c.table.NewRow().Reset(first, nil) == nil {
		d.Keys = append(d.Keys, first) // the source's base may have it there
	}
	if !row.Is(old.ID()) {
		return []bases.Doubt{d}, nil
	}
	for _, d.Column = range rowops.CellColumns(c.table) {
		if (c.column < 0 || c.column == d.Column) && !was[d.Column].Equal(now[d.Column]) {
			doubts = append(doubts, d)
		}
	}
	return doubts, nil
}

func (c closure) doubtsInDefinition(before, after *versionReader) []bases.Doubt {
	was, _ := before.table(c.table)
	now, _ := after.table(c.table)
	if was == nil {
		return nil
	}
	d := bases.Doubt{Name: was.Name, Table: was.Layout, Column: -1}
	if now == nil {
		return []bases.Doubt{d}
	}
	for _, part := range bases.PartsBetween(was.Layout, now.Layout) {
		isName := c.column < 0 && part.Aspects == record.OfName
		isColumn := c.column >= 0 && part.Column != nil && part.Column.ID == c.table.Columns[c.column].ID
		if isName || isColumn {
			d.Parts = append(d.Parts, part)
		}
	}
	if d.Parts == nil {
		return nil
	}
	return []bases.Doubt{d}
}

// showUnasked restates the conflicts over cells and rows that only the turn's doubts have made. There the source's
// change would merge: so its base is ours, and theirs is what that merge gives. A count thus keeps what both have added.
func (t *turn) showUnasked(merged *versionReader, found *record.Ledger) error {
	for c, err := range found.All(nil) {
		if err != nil {
			return err
		}
		identity := stampOf(c, t.number).Identity
		if t.unasked.clashed[identity] {
			continue
		}
		if t.justClosed {
			t.series.heldBack[identity] = true
		}
		if !hasUnknownBase(c) || c.Sides[Ours].Data == nil {
			continue
		}
		if err := t.unasked.restate(merged, c, found); err != nil {
			return err
		}
	}
	return nil
}

// restate is showUnasked for one conflict. That of a cell stays as it is if the merge has moved its row.
// The cells of a reference keep the source's values, since half of each side's would name a third parent.
func (u *unaskedMerge) restate(merged *versionReader, c *record.Conflict, found *record.Ledger) error {
	if c.Kind == record.Cell && !c.InReference() {
		row, err := u.sameRow(merged, c)
		if row == nil {
			return err
		}
		c.Sides[Theirs].Data = rowops.EncodeCell(row[c.Column])
		if c.Adding != record.NoCount {
			c.Adding = record.AddedUp
		}
	}
	c.Sides[Base] = c.Sides[Ours]
	c.Revision = 1
	if c.Sides[Theirs].Equal(c.Sides[Ours]) {
		return found.Remove(c)
	}
	return found.UpdateHeading(c)
}

// sameRow returns the values that the unasked merge gave a conflict's row, or nil if that has left its key.
func (u *unaskedMerge) sameRow(merged *versionReader, c *record.Conflict) ([]value.Value, error) {
	own, errOwn := merged.row(c.Table, c.Key)
	row, err := u.tables.row(c.Table, c.Key)
	if err := errors.Join(errOwn, err); err != nil || !table.SameID(own.Data, row.Data) {
		return nil, err
	}
	return rowops.Decode(c.Table, row.Key, row.Data)
}

// showBasesPutBack gives their base to the cells that clash since that was put back, unless this is the first turn. They may
// have had it before an earlier turn's answer, and one statement may have taken it for both.
func (t *turn) showBasesPutBack(found *record.Ledger) error {
	if len(t.series.turns) == 0 {
		return nil
	}
	for _, d := range t.Rewritten {
		for c, err := range found.All(record.RowPlace(d.Name, d.Keys[0])) {
			if err == nil && d.Column >= 0 && c.Kind == record.Cell && c.ColumnID() == d.Table.Columns[d.Column].ID {
				c.Sides[Base] = c.Sides[Ours]
				err = found.UpdateHeading(c)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// An unaskedMerge is what a turn's merge gave before it had doubts.
type unaskedMerge struct {
	base    merge.Version
	tables  *versionReader
	clashed map[record.Identity]bool
}
