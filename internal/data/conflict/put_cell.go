package conflict

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/merge/schemaops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// write gives a row some values, and keeps its key and its ID. A column that can't hold its value first gets the type that it has in from.
func (o *Open) write(ctx context.Context, l *table.Layout, at rowops.Row, row []value.Value, from *versionReader) error {
	for i, v := range row {
		fitted, err := o.graph.Env.Fit(ctx, l.Columns[i].Type, v)
		needsOwnType := (err != nil || rowops.LosesMeaning(v, l.Columns[i].Type)) && !table.NeedsFit(v, l.Columns[i].Type)
		if needsOwnType && from != nil && from.column(l, i) != nil {
			if l, err = o.retype(ctx, l, i, from.column(l, i).Type, from, false); err == nil {
				fitted, err = l.Columns[i].Type.Coerce(v)
			}
		}
		row[i] = fitted
		if err != nil {
			return fmt.Errorf("%s, %s, column %s: %w", l.Name, l.DescribeKey(at.Key), l.Columns[i].Name, err)
		}
	}
	rows, err := o.editor.Table(l.Name)
	if err != nil {
		return err
	}
	return rows.Set(at.Key, l.Recode(at.Data, row))
}

// putCell settles a conflict in one cell, and touches no other.
func (o *Open) putCell(ctx context.Context, stored *record.Conflict, chosen choice) error {
	c, ok := stored.In(o.toCurrent)
	if !ok {
		return nil
	}
	key, err := o.carryCell(ctx, c, &chosen)
	if key == nil || err != nil {
		return err
	}
	if !c.Kind.IsConstraint() { // a value for one of those is itself an edit
		if chosen.Data, err = o.cellBesideEdits(ctx, c, key, chosen); err != nil {
			return err
		}
	}
	if err := o.noteDecided(ctx, c.Table, key, c.Column); err != nil {
		return err
	}
	if chosen.how == record.ByValue {
		return o.putValue(ctx, c, key, chosen)
	}
	return o.putSideCell(ctx, c, key, chosen)
}

// cellBesideEdits returns a chosen cell with what was added to it by hand, and refuses it if it would undo another edit.
func (o *Open) cellBesideEdits(ctx context.Context, c *record.Conflict, key []byte, chosen choice) ([]byte, error) {
	v := rowops.DecodeCell(chosen.Data)
	sum, carried, err := o.carryAddition(ctx, c.Table, key, c.Column, v)
	if err != nil || carried && chosen.how != record.ByValue {
		return rowops.EncodeCell(sum), err
	}
	return chosen.Data, o.requireUneditedCell(ctx, c.Table, key, c.Column, v)
}

// carryCell returns the key that the row of a cell conflict has by now, or nil if another row took its place. If the
// chosen cell is a side's reference, it makes that follow its parent.
func (o *Open) carryCell(ctx context.Context, c *record.Conflict, chosen *choice) ([]byte, error) {
	if c.Kind.IsConstraint() { // those are found anew after each change
		return c.Key, nil
	}
	now, err := o.rowOf(ctx, c)
	refers := func(link *table.Link) bool {
		return link.Child == c.Table && slices.Contains(link.ChildColumns, c.Column)
	}
	if err != nil || chosen.how == record.ByValue || chosen.Data == nil || !slices.ContainsFunc(o.editor.Catalog().Links(), refers) {
		return now.Key, err
	}
	merged, err := o.mergedReader(ctx)
	if err != nil {
		return nil, err
	}
	row, err := merged.row(c.Table, c.Key)
	if err == nil {
		row.Data, err = rowops.WithCell(c.Table, row, c.Column, rowops.DecodeCell(chosen.Data))
	}
	if err == nil {
		row, err = o.withReference(row, *chosen)
	}
	if err == nil {
		row, err = o.withParentsNow(ctx, merged, c.Table, row, func(r reference) bool { return !refers(r.link) })
	}
	if err != nil {
		return nil, err
	}
	values, err := rowops.Decode(c.Table, row.Key, row.Data)
	if values != nil {
		chosen.Data = rowops.EncodeCell(values[c.Column])
	}
	return now.Key, err
}

// putValue puts a value that someone typed in a cell, and refuses one that the row can't hold.
func (o *Open) putValue(ctx context.Context, c *record.Conflict, key []byte, chosen choice) error {
	at, err := o.rowAt(c.Table, key)
	if at.Data == nil && err == nil {
		at, err = o.openedRow(ctx, c.Table, c.Key)
	}
	row, errRow := rowops.Decode(c.Table, at.Key, at.Data)
	if err := errors.Join(err, errRow); row == nil || err != nil {
		return err
	}
	row[c.Column] = rowops.DecodeCell(chosen.Data)
	if err := o.write(ctx, c.Table, at, row, nil); err != nil {
		return err
	}
	return o.refuseValue(c, rowops.Row{Key: key, Data: c.Table.AppendCells(nil, row)})
}

// putSideCell puts a cell as one side has it.
func (o *Open) putSideCell(ctx context.Context, c *record.Conflict, key []byte, chosen choice) error {
	v := rowops.DecodeCell(chosen.Data)
	l, err := o.layoutForCell(ctx, c, chosen.side, v)
	if l == nil || err != nil {
		return err
	}
	at, err := o.rowAt(l, key)
	isLost := at.Data == nil
	if isLost && err == nil {
		at, err = o.lostRow(ctx, c, l, chosen.side)
	}
	row, errRow := rowops.Decode(l, at.Key, at.Data)
	if err := errors.Join(err, errRow); row == nil || err != nil || !isLost && row[c.Column].Equal(v) {
		return err
	}
	row[c.Column] = v
	if !rowops.FitsInRow(l, row) {
		if row, err = o.makeRoom(ctx, c, chosen.side, row); err != nil {
			return err
		}
	}
	return o.write(ctx, l, at, row, nil)
}

// layoutForCell gives a conflict's column the type that a side has for it, if that side's value needs it, and returns
// the table's layout. It returns nil if that side deleted the row, which is another conflict's business.
func (o *Open) layoutForCell(ctx context.Context, c *record.Conflict, side Side, v value.Value) (*table.Layout, error) {
	l := c.Table
	current := l.Columns[c.Column].Type
	if _, mismatch := current.Coerce(v); mismatch == nil && c.Kind != record.Schema || table.NeedsFit(v, current) {
		return l, nil
	}
	from, err := o.side(ctx, side)
	if err != nil {
		return nil, err
	}
	if deleted, err := o.isDeletedIn(ctx, from, c); deleted || err != nil {
		return nil, err
	}
	own := from.column(l, c.Column)
	if own == nil || rowops.Fits(v, own.Type, current, false) {
		return l, nil
	}
	return o.retype(ctx, l, c.Column, own.Type, from, false)
}

// isDeletedIn reports whether a side has deleted the row of a conflict in a cell. One that was added by hand is in no version.
func (o *Open) isDeletedIn(ctx context.Context, from *versionReader, c *record.Conflict) (bool, error) {
	there, err := from.row(c.Table, c.Key)
	if there.Data != nil || c.Sides[Base].Data == nil || err != nil {
		return false, err
	}
	if !o.Edited {
		return true, nil
	}
	merged, err := o.openedRow(ctx, c.Table, c.Key)
	return merged.Data != nil, err
}

// lostRow is for a cell that is decided after its row has gone. It returns the row as it was when the merge opened, or
// nothing if the chosen side has no such row either.
func (o *Open) lostRow(ctx context.Context, c *record.Conflict, l *table.Layout, side Side) (rowops.Row, error) {
	from, errFrom := o.side(ctx, side)
	opened, err := o.openedRow(ctx, l, c.Key)
	if err := errors.Join(errFrom, err); err != nil {
		return rowops.Row{}, err
	}
	if there, err := o.rowThen(ctx, from, l, opened); there.Data == nil {
		return rowops.Row{}, err
	}
	return opened, nil
}

// openedRow returns a row as it was when the merge opened, or nothing.
func (o *Open) openedRow(ctx context.Context, l *table.Layout, key []byte) (rowops.Row, error) {
	opened, err := o.openedReader(ctx)
	if err != nil {
		return rowops.Row{}, err
	}
	return opened.row(l, key)
}

// readRow returns the values of a row of the working set, or nil.
func (o *Open) readRow(l *table.Layout, key []byte) ([]value.Value, error) {
	row, err := o.rowAt(l, key)
	if err != nil {
		return nil, err
	}
	return rowops.Decode(o.editor.Catalog().Table(l.Name), key, row.Data)
}

// refuseValue returns an error if a value that was set makes its row break NOT NULL, or a CHECK that no other cell
// in conflict can mend.
func (o *Open) refuseValue(c *record.Conflict, row rowops.Row) error {
	checker, err := o.editor.Checker(c.Table.Name)
	if err != nil {
		return err
	}
	return checker.Row(tree.Change{Key: row.Key, New: row.Data}, func(v *table.Violation) error {
		columns := schemaops.InvolvedColumns(v)
		if c.Column >= 0 && !slices.Contains(columns, c.Column) {
			return nil
		}
		for other, err := range o.conflicts.All(record.RowPlace(c.Table.Name, c.Key)) {
			if err != nil || other.InCell() && other.Column != c.Column && slices.Contains(columns, other.Column) {
				return err
			}
		}
		return v
	})
}

// errNoOneBase refuses to take the base where it is unknown.
var errNoOneBase = refuse("has no one base: the sides' nearest ancestors disagree there")

// requireKnown keeps a virtual base's unknown cells out of the real tables.
func requireKnown(t table.Table) error {
	rows := t.Rows.Cursor()
	for ok := rows.Seek(nil); ok; ok = rows.Next() {
		if rowops.HasUnknown(rows.Value()) {
			return fmt.Errorf("in %s, %s %w", t.Name, t.DescribeKey(rows.Key()), errNoOneBase)
		}
	}
	return rows.Err()
}

// makeRoom is for a side's cell that leaves its row too large. The row's other cells in conflict are settled for the
// same side, if that shortens them. It returns the row as it then is.
func (o *Open) makeRoom(ctx context.Context, c *record.Conflict, side Side, row []value.Value) ([]value.Value, error) {
	for stored, err := range o.conflicts.All(record.RowPlace(c.Table.Name, c.Key)) {
		if err != nil {
			return nil, err
		}
		other, ok := stored.In(o.toCurrent)
		if !ok || !other.InCell() || rowops.FitsInRow(c.Table, row) {
			continue
		}
		shorter := other.Sides[side].Data
		if len(shorter) >= len(rowops.EncodeCell(row[other.Column])) {
			continue
		}
		if err := o.take(ctx, stored, side); err != nil {
			return nil, err
		}
		row[other.Column] = rowops.DecodeCell(shorter)
	}
	return row, nil
}
