package conflict

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// An open merge lists the tables, rows and cells that were written by hand, and the cells that answers have decided. Each
// goes by what it was in the tables that the conflicts are given in, so a new key or name doesn't lose it. A row that those
// tables lack goes by its present key, apart from their rows, and its entries move with it. They can't follow a table to another kind of
// key, so any cell of a table that was edited under one may be by hand from then on.

// A writer says how a place came by its value. The numbers are stored.
type writer byte

const (
	byMerge writer = iota
	byHand
	byAnswer
)

// definitionKey stands for a table's definition among its edited rows.
var definitionKey = []byte("\xffdefinition")

// rekeyedKey is among a table's edited rows once it was edited under another kind of key.
var rekeyedKey = []byte("\xffrekeyed")

// A listedRow finds a row's entries in the list.
type listedRow struct {
	id     rowID
	table  *table.Layout
	merged *versionReader
	// unlisted says that the list may lack edits of the row.
	unlisted bool
}

// listed returns the entries of a row of the working set. A table is entered as the row without a key.
func (o *Open) listed(ctx context.Context, l *table.Layout, key []byte) (listedRow, error) {
	b, err := o.conflictBridge(ctx)
	if err != nil {
		return listedRow{}, err
	}
	row := listedRow{id: idOfNew(l, key), table: l, merged: b.from, unlisted: o.EditsUnlisted}
	back := b.from.toVersion.From(l)
	if back == nil {
		return row, nil
	}
	if key == nil || bytes.Equal(key, definitionKey) {
		row.id = idOf(back.To, key)
		return row, nil
	}
	if row.unlisted, err = o.mayLackEdits(ctx, back); err != nil {
		return row, err
	}
	then, err := b.counterpart(l, key)
	if then.Data == nil {
		return row, err
	}
	if key, err = rowops.ConvertKey(back, then.Key); err == nil {
		row.id = idOf(back.To, key)
	}
	if errors.Is(err, table.ErrRekey) {
		return row, nil
	}
	return row, err
}

// mayLackEdits reports whether the list may lack edits of a table. back leads from it to the conflicts' version.
func (o *Open) mayLackEdits(ctx context.Context, back *table.Converter) (bool, error) {
	if o.EditsUnlisted || back.To.KeySpace() != back.From.KeySpace() {
		return o.mayBeEdited(ctx, back.From, nil)
	}
	id := idOf(back.To, rekeyedKey)
	_, rekeyed, err := o.edits.Get(id[:])
	return rekeyed, err
}

// noteIfRekeyed is for a table that was edited.
func (o *Open) noteIfRekeyed(ctx context.Context, l *table.Layout) error {
	b, err := o.conflictBridge(ctx)
	if err != nil {
		return err
	}
	back := b.from.toVersion.From(l)
	if back == nil || back.To.KeySpace() == l.KeySpace() {
		return nil
	}
	return o.note(listedRow{id: idOf(back.To, rekeyedKey)}, -1, byHand)
}

// idOfNew names a row that the conflicts' tables lack, though they may have another under its key.
func idOfNew(l *table.Layout, key []byte) rowID {
	return idOf(l, slices.Concat([]byte("\xffnew"), key))
}

// moveEntries gives such a row, under its new key, what an earlier state of the list has for it.
func (o *Open) moveEntries(earlier *tree.Editor, l *table.Layout, move table.KeyChange) error {
	from, to := idOfNew(l, move.From), idOfNew(l, move.To)
	entries := earlier.Cursor()
	for ok := entries.Seek(from[:]); ok && bytes.HasPrefix(entries.Key(), from[:]); ok = entries.Next() {
		if err := o.edits.Put(slices.Concat(to[:], entries.Key()[len(from):]), bytes.Clone(entries.Value())); err != nil {
			return err
		}
	}
	return entries.Err()
}

// entry returns the key of a cell's entry or, for -1, of the row's.
func (r listedRow) entry(i int) []byte {
	if i < 0 {
		return r.id[:]
	}
	id := r.table.Columns[i].ID
	if column := r.merged.column(r.table, i); column != nil {
		id = column.ID
	}
	return slices.Concat(r.id[:], []byte(id))
}

// noteEdits enters what some plain SQL wrote.
func (o *Open) noteEdits(ctx context.Context, delta table.Delta) error {
	o.Edited = o.Edited || len(delta.ChangedViews()) > 0
	before, err := o.checkedBridge(ctx)
	if err != nil {
		return err
	}
	earlier := o.edits.Clone()
	for _, t := range delta.Tables {
		if t.To == nil {
			continue
		}
		err := errors.Join(o.noteEdit(ctx, t.To, nil), o.noteIfRekeyed(ctx, t.To))
		if err == nil && !table.SameSchema(t.From, t.To) {
			err = o.noteEdit(ctx, t.To, definitionKey)
		}
		if err != nil {
			return err
		}
		for change, err := range t.Rows {
			if err == nil {
				err = o.noteEditedRow(ctx, before, earlier, t.To, change)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// noteEditedRow enters the cells in which a row differs from what it was before, under whichever key.
func (o *Open) noteEditedRow(ctx context.Context, before *bridge, earlier *tree.Editor, l *table.Layout, change tree.Change) error {
	old, err := before.earlierSelf(l, change)
	if err == nil && old.Data != nil && !bytes.Equal(old.Key, change.Key) {
		err = o.moveEntries(earlier, l, table.KeyChange{From: old.Key, To: change.Key})
	}
	if err != nil {
		return err
	}
	was, errWas := rowops.Decode(l, old.Key, old.Data)
	now, errNow := rowops.Decode(l, change.Key, change.New)
	if err := errors.Join(errWas, errNow); err != nil {
		return err
	}
	var columns []int
	for i, v := range now {
		if was == nil || !was[i].Equal(v) {
			columns = append(columns, i)
		}
	}
	return o.noteEdit(ctx, l, change.Key, columns...)
}

// earlierSelf returns what the version has of the row that a change from that version leaves under its key.
func (b *bridge) earlierSelf(l *table.Layout, change tree.Change) (rowops.Row, error) {
	trail, err := b.trail(l)
	if err != nil {
		return rowops.Row{}, err
	}
	came, errCame := trail.Came(change.Key)
	went, errWent := trail.Went(change.Key)
	switch err := errors.Join(errCame, errWent); {
	case err != nil || came == nil && went != nil:
		return rowops.Row{}, err
	case came == nil || bytes.Equal(came, change.Key):
		return rowops.Row{Key: change.Key, Data: change.Old}, nil
	}
	return b.from.row(l, came)
}

func (o *Open) noteEdit(ctx context.Context, l *table.Layout, key []byte, columns ...int) error {
	o.Edited = true
	row, err := o.listed(ctx, l, key)
	if err == nil {
		err = o.note(row, -1, byHand)
	}
	for n := 0; n < len(columns) && err == nil; n++ {
		err = o.note(row, columns[n], byHand)
	}
	return err
}

func (o *Open) note(row listedRow, i int, w writer) error {
	return o.edits.Put(row.entry(i), []byte{byte(w)})
}

// writerOf returns who last wrote a cell or, for -1, anything in a row.
func (o *Open) writerOf(row listedRow, i int) (writer, error) {
	entry, _, err := o.edits.Get(row.entry(i))
	if len(entry) == 0 {
		return byMerge, err
	}
	return writer(entry[0]), err
}

// noteDecided enters a cell that an answer has decided. One that was edited by hand to the same value stays an edit.
func (o *Open) noteDecided(ctx context.Context, l *table.Layout, key []byte, i int) error {
	row, err := o.listed(ctx, l, key)
	if err != nil {
		return err
	}
	if w, err := o.writerOf(row, i); w != byMerge || err != nil {
		return err
	}
	return o.note(row, i, byAnswer)
}

// mayBeByHand reports whether a cell or, for -1, anything in a row may have been written by hand.
func (o *Open) mayBeByHand(row listedRow, i int) (bool, error) {
	w, err := o.writerOf(row, i)
	return w == byHand || w == byMerge && row.unlisted, err
}

// mayBeEdited reports whether a row or, for a nil key, anything in a table may have been written by hand.
func (o *Open) mayBeEdited(ctx context.Context, l *table.Layout, key []byte) (bool, error) {
	if !o.Edited || o.EditsUnlisted {
		return o.EditsUnlisted, nil
	}
	row, err := o.listed(ctx, l, key)
	if err != nil {
		return false, err
	}
	return o.mayBeByHand(row, -1)
}
