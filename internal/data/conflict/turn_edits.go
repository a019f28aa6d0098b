package conflict

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// Answers are carried out in their turns, before any edit by hand. The edits are then merged with the outcome. In that
// merge the edits are ours, and what the latest answers have changed is theirs.
//
// Edits that the outcome has no room for may break a constraint or a view. Such a conflict has no turn. Its ours is what
// the turns have made, so that answer takes back edits, and never a source's work.

// takeEditsOver makes some newly played tables the working set, with what was changed by hand in an earlier state of the
// merge. Where those clash the answers are refused, unless all keep ours.
func (o *Open) takeEditsOver(ctx context.Context, earlier *Open, played table.Snapshot, answered []fit) error {
	edited, errEdited := earlier.editor.Snapshot(ctx)
	was, errWas := earlier.played()
	if err := errors.Join(errEdited, errWas); err != nil {
		return err
	}
	o.additions = earlier.additions
	o.undoneEdits = slices.Clip(earlier.undoneEdits)
	if was.Hash() == edited.Hash() {
		o.use(played.Edit())
		return o.Refresh(ctx, played)
	}
	merged, err := merge.Apply(ctx, o.graph, merge.Version{Data: &was}, merge.Version{Data: &edited}, merge.Version{Data: &played}, "")
	if err != nil {
		return err
	}
	data := merged.Data
	if merged.Conflicts.Count() > merged.Conflicts.BrokenConstraints() { // a constraint gets its conflict row below
		if data, err = o.reconcile(ctx, merged, answered); err != nil {
			return err
		}
	}
	o.use(data.Edit())
	if err := o.Refresh(ctx, data); err != nil {
		return err
	}
	return o.addDefinitionsBrokenSince(ctx, edited.Catalog)
}

// reconcile returns the tables of a merge of edits with answers, once its clashes are settled.
func (o *Open) reconcile(ctx context.Context, merged merge.Result, answered []fit) (table.Snapshot, error) {
	both, err := newOpen(o.graph, merged)
	if err != nil {
		return table.Snapshot{}, err
	}
	keepsOurs := !slices.ContainsFunc(answered, func(f fit) bool { return !f.takes(Ours) })
	if !slices.ContainsFunc(answered, func(f fit) bool { return f.Take == "" }) {
		both.additions = o.additions
	}
	if err := both.reconcileClashes(ctx, merged.Conflicts, keepsOurs); err != nil {
		return table.Snapshot{}, err
	}
	o.undoneEdits = append(o.undoneEdits, both.undoneEdits...)
	return both.editor.Snapshot(ctx)
}

// reconcileClashes settles them. It goes on after an edit that would be undone, so that one try finds all of those.
func (o *Open) reconcileClashes(ctx context.Context, clashes *record.Ledger, keepsOurs bool) error {
	var all *editsInTheWay
	for c, err := range clashes.All(nil) {
		if err == nil && !c.Kind.IsConstraint() {
			err = o.reconcileClash(ctx, c, keepsOurs)
		}
		if errors.Is(err, errInTheWay) {
			all = cmp.Or(all, &editsInTheWay{err, map[location]error{}})
			all.at[cellOf(c)] = err
		} else if err != nil {
			return err
		}
	}
	if all != nil {
		return all
	}
	return nil
}

// editsInTheWay refuses some answers, and has the reason for each cell or row whose edit they would undo.
type editsInTheWay struct {
	error
	at map[location]error
}

func (e *editsInTheWay) Unwrap() error { return e.error }

// against returns the reason why an answer in a cell or a row is refused, or nil.
func (e *editsInTheWay) against(a givenAnswer) error {
	if !standsAlone(a.conflict) || a.takes(Ours) {
		return nil
	}
	return cmp.Or(e.at[cellOf(a.conflict)], e.at[locationOf(a.conflict)])
}

// cellOf is locationOf, with the column of a cell.
func cellOf(c *record.Conflict) location {
	at := locationOf(c)
	if c.Kind == record.Cell {
		at.column = c.ColumnID()
	}
	return at
}

// reconcileClash settles one of those. Unless the edit and the answer can both stand, the edit stands against ours, but
// goes with a column or table that was turned down.
func (o *Open) reconcileClash(ctx context.Context, c *record.Conflict, keepsOurs bool) error {
	o.answering = c
	if isDouble, err := o.isDoubleDeletion(ctx, c); err != nil {
		return err
	} else if isDouble {
		return o.put(ctx, c, choice{how: Theirs.String(), side: Theirs})
	}
	switch combined, err := o.combine(ctx, c, keepsOurs); {
	case combined || err != nil:
		return err
	case !keepsOurs:
		return refuseUndoing(o.placeOf(c))
	case c.Aspects&record.OfExistence != 0 && c.Sides[Theirs].Data == nil:
		o.noteUndoneIn(c.TableName())
		return o.put(ctx, c, choiceOf(c, Theirs))
	}
	return nil
}

// combine puts both an edit and an answer, and reports whether it could. That is so for a count that was only added to
// by hand, and for a row that just one of the two has given another key.
func (o *Open) combine(ctx context.Context, c *record.Conflict, keepsOurs bool) (ok bool, err error) {
	chosen := choiceOf(c, Theirs)
	switch c.Kind {
	case record.Cell:
		chosen.Row, ok, err = o.combinedCount(ctx, c)
	case record.Delete:
		chosen.Row, ok, err = o.combinedRow(c, keepsOurs)
	default:
	}
	if !ok || err != nil {
		return false, err
	}
	before := o.editor.Clone()
	if err := o.put(ctx, c, chosen); !errors.Is(err, errInTheWay) {
		return true, err
	}
	o.use(before)
	return false, nil
}

func (o *Open) combinedCount(ctx context.Context, c *record.Conflict) (_ rowops.Row, ok bool, err error) {
	keys := [][]byte{c.Key}
	for _, side := range [...]Side{Base, Ours} {
		from, err := o.side(ctx, side)
		if err != nil {
			return rowops.Row{}, false, err
		}
		row, err := o.counterpart(ctx, from, c.Table, c.Key)
		if err != nil {
			return rowops.Row{}, false, err
		}
		keys = append(keys, row.Key)
	}
	sum, ok, err := o.withAddition(c.Table, c.Column, cellsOf(c), keys...)
	return rowops.Row{Data: rowops.EncodeCell(sum)}, ok, err
}

// combinedRow merges a moved row cell by cell. Where those clash, the edit stands if the answers keep ours.
func (o *Open) combinedRow(c *record.Conflict, keepsOurs bool) (row rowops.Row, ok bool, err error) {
	var rows [3][]value.Value
	for side, own := range c.Sides {
		if rows[side], err = rowops.Decode(c.Table, own.Key, own.Data); rows[side] == nil {
			return row, false, err
		}
	}
	switch base := c.Sides[Base].Key; {
	case bytes.Equal(base, c.Sides[Ours].Key):
		row.Key = c.Sides[Theirs].Key
	case bytes.Equal(base, c.Sides[Theirs].Key):
		row.Key = c.Sides[Ours].Key
	default:
		return row, false, nil
	}
	values := slices.Clone(rows[Ours])
	for _, i := range rowops.CellColumns(c.Table) {
		cells := [3]value.Value{rows[Base][i], rows[Ours][i], rows[Theirs][i]}
		sum, added, err := o.withAddition(c.Table, i, cells, c.Sides[Base].Key, c.Sides[Ours].Key)
		switch {
		case err != nil:
			return row, false, err
		case added:
			values[i] = sum
		case cells[Ours].Equal(cells[Base]):
			values[i] = cells[Theirs]
		case !keepsOurs && !cells[Theirs].Equal(cells[Base]):
			return row, false, nil
		}
	}
	row.Data = table.WithID(row.Key, c.Table.AppendCells(nil, values), c.Sides[Ours].ID())
	return row, true, nil
}

// isDoubleDeletion reports whether a conflict is there since each side has deleted one of two rows that look alike. Two
// people may each have meant to keep the other row, but here one curator has deleted both.
func (o *Open) isDoubleDeletion(ctx context.Context, c *record.Conflict) (bool, error) {
	if c.Kind != record.Delete || bytes.Equal(c.Sides[Ours].Key, c.Sides[Theirs].Key) {
		return false, nil
	}
	base, err := o.side(ctx, Base)
	if err != nil {
		return false, err
	}
	for _, own := range c.Sides[Ours:] {
		if own.Data == nil {
			return false, nil
		}
		if was, err := base.row(c.Table, own.Key); err != nil || !was.Equal(own) {
			return false, err
		}
	}
	return !c.OverTrackedRow(), nil
}

// followBrokenRows gives each turn's conflict over a constraint the key that its row has by now. Found anew under that
// key it would have no turn, and only its turn can settle it.
func (o *Open) followBrokenRows(ctx context.Context) error {
	if !o.InTurn || o.conflicts.BrokenConstraints() == 0 {
		return nil
	}
	before := newReader(o.checked)
	var moved []*record.Conflict
	for stored, err := range o.conflicts.All(nil) {
		if err != nil {
			return err
		}
		c, ok := stored.In(o.toCurrent)
		if !ok || !followsItsRow(c) {
			continue
		}
		now, err := o.keyNow(ctx, before, c.Table, c.Key)
		if err == nil && now.Data != nil && !bytes.Equal(now.Key, c.Key) {
			err = o.conflicts.Remove(c)
			c.Key = now.Key
			moved = append(moved, c)
		}
		if err != nil {
			return err
		}
	}
	for _, c := range moved { // only now, since rows may have taken each other's keys
		if err := o.conflicts.Add(c); err != nil {
			return err
		}
	}
	return nil
}

func followsItsRow(c *record.Conflict) bool { return c.Kind.IsConstraint() && hasTurn(c) && !c.Masked }

func hasTurn(c *record.Conflict) bool { return c.Stamp != record.Stamp{} }

// comesFromEdit reports whether a conflict has no turn, so that no source has a side in it.
func (o *Open) comesFromEdit(c *record.Conflict) bool {
	return o.InTurn && !hasTurn(c) && mayFollow(c)
}

// returnToTurns follows answers that had no turn. An edit that they took back may have been all that mended a turn's
// conflict, which only that turn can settle. So if they have broken anything, the turns are played again.
func (o *Open) returnToTurns(ctx context.Context) error {
	data, err := o.editor.Snapshot(ctx)
	if err != nil {
		return err
	}
	before := o.conflicts.Clone()
	if err := o.Refresh(ctx, data); err != nil {
		return err
	}
	if broke, err := o.hasBrokenSince(before); !broke || err != nil {
		return err
	}
	return o.playAgain(ctx, nil)
}

// hasBrokenSince reports whether there is a conflict that an earlier ledger lacks, of a kind that answers can cause.
func (o *Open) hasBrokenSince(earlier *record.Ledger) (bool, error) {
	for c, err := range o.conflicts.All(nil) {
		if err != nil {
			return false, err
		}
		if !mayFollow(c) {
			continue
		}
		if known, err := earlier.Get(c.ID); known == nil {
			return true, err
		}
	}
	return false, nil
}

// placeOf names a conflict's row, or else its table or view.
func (o *Open) placeOf(c *record.Conflict) string {
	if c.Key == nil {
		return c.TableName()
	}
	if c.Kind == record.Delete {
		return describeRow(c.Table, c.Key, c.Sides[Ours], c.Sides[Base])
	}
	edited, _ := o.rowAt(c.Table, c.Key) // it can be named without its cells
	return describeRow(c.Table, c.Key, edited)
}
