package conflict

import (
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// To keep ours in a cell or a row is to leave it as it stands. Later sources, other answers and edits by hand may have
// changed it since its conflict arose, so a conflict row shows as ours what the tables hold by now.

// standing returns what the checked tables have in the place of a conflict's ours, and reports whether that is
// something else. The conflict is in their terms.
func (o *Open) standing(c *record.Conflict) (stands rowops.Row, overtaken bool, err error) {
	untouched := !o.InTurn && o.Logged == 0 && !o.Edited
	if untouched || c.Kind != record.Cell && c.Kind != record.Delete || !o.checked.Moves.IsZero() {
		return stands, false, nil
	}
	rows := o.checkedRows(c.Table)
	ours := c.Sides[Ours]
	if rows == nil || c.Kind == record.Delete && hasMisfit(c.Table, ours) { // the tables never had such a row
		return stands, false, nil
	}
	row := rowops.Row{Key: c.Key}
	if c.Kind == record.Delete && ours.Key != nil {
		row.Key = ours.Key
	}
	if row.Data, err = rows.Get(row.Key); row.Data == nil {
		return stands, ours.Data != nil, err
	}
	if c.Kind == record.Cell {
		values, err := rowops.Decode(c.Table, row.Key, row.Data)
		if err != nil {
			return stands, false, err
		}
		stands.Data = rowops.EncodeCell(values[c.Column])
		return stands, !isAsShown(c.Table.Columns[c.Column].Type, values[c.Column], rowops.DecodeCell(ours.Data)), nil
	}
	return row, !row.Equal(ours), nil
}

// checkedRows returns the checked rows of a table, or nil unless they have this layout.
func (o *Open) checkedRows(l *table.Layout) *table.Rows {
	rows, err := o.checkedReader().editor.Table(l.Name)
	if err != nil || !table.SameSchema(rows.Layout, l) {
		return nil
	}
	return rows
}

// checkedReader returns a reader of the tables as they were at the last Refresh.
func (o *Open) checkedReader() *versionReader {
	if r := o.lastChecked; r == nil || r.data.Hash() != o.checked.Hash() || r.data.Moves != o.checked.Moves {
		o.lastChecked = newReader(storedVersion{Moves: o.checked.Moves, Start: o.Ours.Commit}, o.checked)
	}
	return o.lastChecked
}

// isAsShown reports whether a cell of some type holds a value that was shown, perhaps while it had another type.
func isAsShown(t value.Type, cell, shown value.Value) bool {
	fitted, mismatch := t.Coerce(shown)
	return cell.Equal(shown) || mismatch == nil && cell.Equal(fitted) || table.BecomesFile(shown, t)
}

// asItStands returns a conflict with the ours that the tables hold by now, and reports whether that is another.
func (o *Open) asItStands(c *record.Conflict) (_ *record.Conflict, overtaken bool, err error) {
	stands, overtaken, err := o.standing(c)
	if !overtaken || err != nil {
		return c, false, err
	}
	now := *c
	now.Sides[Ours] = stands
	last, err := o.lastAnswerAfter(c)
	now.Authors[Ours] = ""
	if last != nil && last.takes(Theirs) {
		now.Authors[Ours] = last.authors[Theirs]
	}
	if now.Adding == record.CanAdd && (stands.Data == nil || last != nil && !last.Adds()) {
		now.Adding = record.Replaced // the sum would start from a number that is no longer there
	}
	return &now, true, err
}

// lastAnswerAfter returns the last of the answers for later sources that have changed a conflict's cell or its row, or nil.
func (o *Open) lastAnswerAfter(c *record.Conflict) (*storedAnswer, error) {
	if o.Answered == 0 || c.Kind != record.Cell {
		return nil, nil
	}
	if o.lastAnswers == nil {
		if err := o.findLastAnswers(); err != nil {
			return nil, err
		}
	}
	row := o.FirstIDs.at(location{table: c.Table.ID, key: string(c.Key)})
	last := o.lastAnswers[location{table: row.table, key: row.key, column: o.FirstIDs.of(c.ColumnID())}]
	if whole := o.lastAnswers[row]; whole != nil && whole.source > c.Source {
		last = whole
	}
	if last == nil || last.source <= c.Source {
		return nil, nil
	}
	return last, nil
}

// findLastAnswers sets lastAnswers. A sum doesn't hide the answer that it was added to.
func (o *Open) findLastAnswers() error {
	all := map[location]*storedAnswer{}
	for source := range o.Sources {
		answers, err := o.answersOf(source)
		if err != nil {
			return err
		}
		for _, a := range answers {
			at := o.FirstIDs.at(a.location())
			if a.key != nil && !a.takes(Ours) && (!a.Adds() || all[at] == nil) {
				all[at] = &a
			}
		}
	}
	o.lastAnswers = all
	return nil
}
