package conflict

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// An open merge lists the tables, rows and cells that were written by hand, and the cells that answers have decided. A row
// goes by its ID, and a table or a column by what it was when the merge opened, so a new key or name doesn't lose it.

// A writer says how a place came by its value. The numbers are stored.
type writer byte

const (
	byMerge writer = iota
	byHand
	byAnswer
)

// definitionKey stands for a table's definition among its edited rows.
var definitionKey = []byte("\xffdefinition")

// A listedRow finds a row's entries in the list.
type listedRow struct {
	id     rowID
	table  *table.Layout
	merged *versionReader
}

// listed returns the entries of the working set's row with a key, or else of the one that the merge had there. A table
// is entered as the row without a key.
func (o *Open) listed(ctx context.Context, l *table.Layout, key []byte) (listedRow, error) {
	merged, err := o.mergedReader(ctx)
	if err != nil || key == nil || bytes.Equal(key, definitionKey) {
		return listedAs(merged, l, table.RowID{First: string(key)}), err
	}
	row, err := o.rowAt(l, key)
	if row.Data == nil && err == nil {
		row, err = merged.row(l, key)
	}
	return listedAs(merged, l, table.IDOf(key, row.Data)), err
}

func listedAs(merged *versionReader, l *table.Layout, row table.RowID) listedRow {
	if merged == nil {
		return listedRow{}
	}
	id := l.ID
	if rows, _ := merged.table(l); rows != nil {
		id = rows.ID
	}
	sum := chunk.Sum(fmt.Appendln(nil, id, row.Birth, row.First))
	return listedRow{rowID(sum[:]), l, merged}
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
	o.Edited = o.Edited || len(delta.ChangedViews())+len(delta.Tables) > 0
	merged, err := o.mergedReader(ctx)
	for i := 0; i < len(delta.Tables) && err == nil; i++ {
		if t := delta.Tables[i]; t.To != nil {
			err = o.noteEditedTable(merged, t)
		}
	}
	return err
}

func (o *Open) noteEditedTable(merged *versionReader, t table.TableDelta) error {
	err := o.note(listedAs(merged, t.To, table.RowID{}), -1, byHand)
	if err == nil && !table.SameSchema(t.From, t.To) {
		err = o.note(listedAs(merged, t.To, table.RowID{First: string(definitionKey)}), -1, byHand)
	}
	if err != nil {
		return err
	}
	for change, err := range table.DiffByID(t.Rows) {
		if err == nil {
			err = o.noteEditedRow(listedAs(merged, t.To, change.ID()), change)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// noteEditedRow enters a row, and the cells in which it differs from what it was.
func (o *Open) noteEditedRow(row listedRow, change table.RowChange) error {
	was, errWas := rowops.Decode(row.table, change.OldKey, change.Old)
	now, errNow := rowops.Decode(row.table, change.NewKey, change.New)
	err := errors.Join(errWas, errNow, o.note(row, -1, byHand))
	for i := 0; i < len(now) && err == nil; i++ {
		if was == nil || !was[i].Equal(now[i]) {
			err = o.note(row, i, byHand)
		}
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

// isByHand reports whether a cell or, for -1, anything in a row was written by hand.
func (o *Open) isByHand(row listedRow, i int) (bool, error) {
	w, err := o.writerOf(row, i)
	return w == byHand, err
}

// mayBeEdited reports whether a row or, for a nil key, anything in a table may have been written by hand.
func (o *Open) mayBeEdited(ctx context.Context, l *table.Layout, key []byte) (bool, error) {
	if !o.Edited {
		return false, nil
	}
	row, err := o.listed(ctx, l, key)
	if err != nil {
		return false, err
	}
	return o.isByHand(row, -1)
}
