package conflict

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/merge/counts"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// A new key clashes with an addition, which may have been meant for what the old key stood for. TakeAdd says that it was not.

// moverOf returns the side that gave a row another key, while the other kept the row and its key. Otherwise it is Base.
func moverOf(c *record.Conflict) Side {
	for _, side := range [...]Side{Ours, Theirs} {
		if hasMoved(c, side) && !hasMoved(c, side.Other()) {
			return side
		}
	}
	return Base
}

// hasMoved reports whether a side gave a row another key, while the other has the row too.
func hasMoved(c *record.Conflict, side Side) bool {
	base := c.Sides[Base]
	isOneRow := c.Kind == record.Delete && base.Data != nil && c.Sides[Ours].Is(base.ID()) && c.Sides[Theirs].Is(base.ID())
	return isOneRow && !bytes.Equal(c.Sides[side].Key, base.Key)
}

// movedCell returns the sides of such a row, for any of its counts.
func movedCell(c *record.Conflict) (counts.Cell, error) {
	cell := counts.Cell{Table: c.Table, Moved: true, Counter: true}
	for side, own := range c.Sides {
		cell.Rows[side] = c.Table.NewRow()
		if err := cell.Rows[side].Reset(own.Key, own.Data); err != nil {
			return cell, err
		}
	}
	return cell, nil
}

// movedSum returns the row under its new key with both sides' changes to its counts, or why TakeAdd is no answer.
func (o *Open) movedSum(ctx context.Context, c *record.Conflict) (rowops.Row, record.Adding, error) {
	mover, l := moverOf(c), c.Table
	row := c.Sides[mover]
	if rowops.HasUnknown(c.Sides[Base].Data) {
		return row, record.NoOneBase, nil
	}
	cell, err := movedCell(c)
	if err != nil {
		return row, record.NoCount, err
	}
	for _, i := range rowops.CellColumns(l) {
		if !rowops.Wrote(cell.Rows[Base], cell.Rows[mover.Other()], i) {
			continue
		}
		cell.Column = i
		sum, adding, err := o.sumBesideMove(ctx, c, cell)
		if adding != record.CanAdd || err != nil {
			return row, adding, err
		}
		if row.Data, err = rowops.WithCell(l, row, i, sum); err != nil {
			return row, adding, err
		}
	}
	return row, record.CanAdd, nil
}

// showMovedSum is movedSum with the row as a JSON object.
func (o *Open) showMovedSum(ctx context.Context, c *record.Conflict) (value.Value, record.Adding, error) {
	row, adding, err := o.movedSum(ctx, c)
	if adding != record.CanAdd || err != nil {
		return value.Value{}, adding, err
	}
	shown, err := display(c, row)
	return shown, adding, err
}

// sumBesideMove is movedSum for one cell that the side with the old key has changed.
func (o *Open) sumBesideMove(ctx context.Context, c *record.Conflict, cell counts.Cell) (value.Value, record.Adding, error) {
	for side, row := range cell.Rows {
		cell.Values[side] = row.Column(cell.Column)
	}
	sum, fits := counts.Sum(cell.Values)
	switch {
	case c.Table.Columns[cell.Column].Type.Kind != value.KindCounter:
		return sum, record.NoCount, nil
	case cell.Values[Ours].Equal(cell.Values[Base]):
		return cell.Values[Theirs], record.CanAdd, nil
	case cell.Values[Theirs].Equal(cell.Values[Base]):
		return cell.Values[Ours], record.CanAdd, nil
	case !fits:
		return sum, record.NoSum, nil
	}
	past, err := o.pastsAgainst(c.Source)
	if err != nil {
		return sum, record.NoCount, err
	}
	bases, errBases := o.graph.Ancestry(past.heads[Ours]...).Bases(past.heads[Theirs]...)
	lines := [3][]merge.Line{Ours: {{Heads: past.heads[Ours], Bases: bases}}, Theirs: {{Heads: past.heads[Theirs], Bases: bases}}}
	outcome, err := past.meetings.Cells(lines, o.checked.Catalog).Merge(ctx, cell)
	if !outcome.Clashes {
		return outcome.Value, record.CanAdd, errors.Join(errBases, err)
	}
	return sum, outcome.Adding, errors.Join(errBases, err)
}

// askAboutMovedCounts is for a row that theirs has replaced, after ours gave it a new key. That answer is about the key, so
// each count that ours has changed stays, and gets a conflict row of its own. That is needless if one person wrote all of ours.
func (o *Open) askAboutMovedCounts(ctx context.Context, c *record.Conflict, chosen choice, p *placement) error {
	if chosen.how != Theirs.String() || !hasMoved(c, Ours) || rowops.HasUnknown(c.Sides[Base].Data) || !o.hasLayout(c.Table) {
		return nil
	}
	l := o.currentTable(c.Table)
	cell, errCell := movedCell(c)
	taken, errTaken := o.rowAt(l, p.Now.Key)
	several, err := o.hasSeveralAuthors(ctx, c)
	if err := errors.Join(errCell, errTaken, err); !several || err != nil {
		return err
	}
	row := taken
	for _, i := range l.ColumnsOf(value.KindCounter) {
		if !rowops.Wrote(cell.Rows[Base], cell.Rows[Ours], i) {
			continue
		}
		cell.Column = i
		clash := &record.Conflict{Kind: record.Cell, Table: l, Key: row.Key, Column: i, Source: c.Source, Revision: 1}
		clash.Mark = table.WithID(nil, []byte{}, row.ID())
		clash.Authors[Theirs] = c.Authors[Theirs]
		for side, own := range cell.Rows {
			clash.Sides[side].Data = rowops.EncodeCell(own.Column(i))
		}
		if _, clash.Adding, err = o.sumBesideMove(ctx, c, cell); err != nil {
			return err
		}
		row.Data, err = rowops.WithCell(l, row, i, cell.Rows[Ours].Column(i))
		if err := errors.Join(err, o.conflicts.Add(clash)); err != nil {
			return err
		}
		o.rescued = true
	}
	if !row.Equal(taken) {
		_, err = o.placeAlone(ctx, []*placement{{table: l, Change: rowops.Change{Was: taken, Now: row}}}, typesFrom(nil))
	}
	return err
}

// hasSeveralAuthors reports whether more than one person may have edited our side of a row since the base.
func (o *Open) hasSeveralAuthors(ctx context.Context, c *record.Conflict) (bool, error) {
	past, err := o.pastsAgainst(c.Source)
	if err != nil {
		return false, err
	}
	theirs := o.graph.Ancestry(past.heads[Theirs]...)
	bases, errBases := o.graph.Ancestry(past.heads[Ours]...).Bases(past.heads[Theirs]...)
	moves, err := theirs.MissingOf(history.Moving(), past.heads[Ours]...)
	if err := errors.Join(errBases, err); err != nil {
		return false, err
	}
	keys := [][]byte{c.Sides[Base].Key, c.Sides[Ours].Key} // these have followed any parent
	keys, err = o.appendKeysAfter(ctx, keys, c, slices.Concat(bases, past.heads[Ours]))
	for known := 0; known < len(keys) && err == nil; {
		known = len(keys)
		editing, errEditing := theirs.EditingRowsSince(keys, past.heads[Ours]...)
		edits, errEdits := theirs.MissingOf(editing, past.heads[Ours]...)
		if err := errors.Join(errEditing, errEdits); err != nil {
			return false, err
		}
		edits = slices.DeleteFunc(edits, func(e *history.Commit) bool { return len(e.Parents) > 1 && !e.MayBeEditedMerge() })
		if slices.ContainsFunc(edits, func(e *history.Commit) bool { return e.Author != edits[0].Author }) {
			return true, nil
		}
		edits = slices.DeleteFunc(edits, func(e *history.Commit) bool { return !slices.Contains(moves, e) })
		if len(edits) > 1 {
			keys, err = o.appendKeysAfter(ctx, keys, c, edits)
		}
	}
	return false, err
}

// appendKeysAfter adds any other keys under which some commits have our side of a row.
func (o *Open) appendKeysAfter(ctx context.Context, keys [][]byte, c *record.Conflict, commits []*history.Commit) ([][]byte, error) {
	for _, commit := range commits {
		row, err := o.rowInCommit(ctx, commit.Hash, o.currentTable(c.Table), c.Sides[Ours])
		if err != nil {
			return nil, err
		}
		if row.Data != nil && !slices.ContainsFunc(keys, func(key []byte) bool { return bytes.Equal(key, row.Key) }) {
			keys = append(keys, row.Key)
		}
	}
	return keys, nil
}
