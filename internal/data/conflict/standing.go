package conflict

import (
	"bytes"
	"context"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// To keep ours in a cell, a row or a tangle is to leave it as it stands. Later sources, other answers and edits by hand may have
// changed it since its conflict arose, so a conflict row shows as ours what the tables hold by now.

// standing returns what the checked tables have in the place of a conflict's ours, and reports whether that is
// something else. The conflict is in their terms.
func (o *Open) standing(ctx context.Context, c *record.Conflict) (stands rowops.Row, overtaken bool, err error) {
	untouched := !o.InTurn && o.Logged == 0 && !o.Edited
	if untouched || c.Kind != record.Cell && c.Kind != record.Delete && c.Kind != record.Tangle {
		return stands, false, nil
	}
	checked := o.asChecked()
	if err := checked.readReturns(ctx, c); err != nil {
		return stands, false, err
	}
	switch c.Kind {
	case record.Tangle:
		return checked.standingTangle(ctx, c)
	case record.Delete:
		return checked.standingRow(ctx, c.Rows()[0])
	default:
		return checked.standingCell(ctx, c)
	}
}

// readReturns enters the keys under which answers for later sources may have brought back the rows that a conflict's ours
// lacked. Each is either the key that theirs has, or among the differences from theirs.
func (o *Open) readReturns(ctx context.Context, c *record.Conflict) error {
	for _, m := range c.Rows() {
		if !o.InTurn || o.Answered == 0 || m.Sides[Ours].Data != nil || !o.hasLayout(m.Table) {
			continue
		}
		theirs, err := o.reader(ctx, o.versionOf(c, Theirs))
		if err == nil {
			err = o.readWhereabouts(ctx, theirs, m.Table)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// hasLayout reports whether the working set has a table as it is here.
func (o *Open) hasLayout(l *table.Layout) bool {
	return table.SameSchema(o.editor.Catalog().Table(l.Name), l)
}

func (o *Open) standingRow(ctx context.Context, m record.Member) (stands rowops.Row, overtaken bool, err error) {
	ours := m.Sides[Ours]
	if !o.hasLayout(m.Table) || hasMisfit(m.Table, ours) { // the tables never had such a row
		return stands, false, nil
	}
	row, err := o.ourRow(ctx, m)
	if row.Data == nil {
		return stands, ours.Data != nil, err
	}
	return row, !bytes.Equal(row.Key, ours.Key) || !table.SameCells(row.Data, ours.Data), nil
}

func (o *Open) standingCell(ctx context.Context, c *record.Conflict) (stands rowops.Row, overtaken bool, err error) {
	if !o.hasLayout(c.Table) {
		return stands, false, nil
	}
	ours := c.Sides[Ours]
	row, err := o.rowOf(ctx, c)
	if row.Data == nil {
		return stands, ours.Data != nil, err
	}
	values, err := rowops.Decode(c.Table, row.Key, row.Data)
	if err != nil {
		return stands, false, err
	}
	stands.Data = rowops.EncodeCell(values[c.Column])
	return stands, !isAsShown(c.Table.Columns[c.Column].Type, values[c.Column], rowops.DecodeCell(ours.Data)), nil
}

// rowOf returns what the working set has of the one row that a conflict is about.
func (o *Open) rowOf(ctx context.Context, c *record.Conflict) (rowops.Row, error) {
	if !c.InCell() {
		return o.ourRow(ctx, c.Rows()[0])
	}
	from, err := o.mergedReader(ctx)
	if err != nil {
		return rowops.Row{}, err
	}
	if c.Mark != nil {
		return o.conflictRowNow(ctx, c.Table, rowops.Row{Key: c.Key, Data: table.WithID(c.Key, []byte{}, table.IDOf(nil, c.Mark))})
	}
	row, err := from.row(c.Table, c.Key)
	if row.Data == nil && err == nil { // an answer or an edit has added it
		return o.rowAt(c.Table, c.Key)
	}
	return o.rowNow(ctx, from, c.Table, row)
}

// conflictRowNow is rowNow for a row as a conflict has it. That is in the terms of its own turn, if it has one.
func (o *Open) conflictRowNow(ctx context.Context, l *table.Layout, row rowops.Row) (rowops.Row, error) {
	from, err := o.mergedReader(ctx)
	if err != nil {
		return rowops.Row{}, err
	}
	now, err := o.rowNow(ctx, from, l, row)
	if now.Data != nil || !o.InTurn || err != nil {
		return now, err
	}
	if from, err = o.reader(ctx, o.Ours); err != nil {
		return rowops.Row{}, err
	}
	return o.rowNow(ctx, from, l, row)
}

// asChecked returns the merge with the tables of the last Refresh as its working set. It is only for reading.
func (o *Open) asChecked() *Open {
	if o.lastChecked == nil || o.lastChecked.checked.Hash() != o.checked.Hash() || o.lastChecked.Played != o.Played {
		o.lastChecked = o.viewOf(o.checked)
	}
	return o.lastChecked
}

// viewOf returns the merge with some tables as its working set. It is only for reading.
func (o *Open) viewOf(tables table.Snapshot) *Open {
	view := &Open{graph: o.graph, header: o.header, checked: tables, versions: o.versions}
	view.use(tables.Edit())
	view.forgetWhereabouts()
	view.newcomers = map[table.ID][]rowops.Row{}
	return view
}

// isAsShown reports whether a cell of some type holds a value that was shown, perhaps while it had another type.
func isAsShown(t value.Type, cell, shown value.Value) bool {
	fitted, mismatch := t.Coerce(shown)
	return cell.Equal(shown) || mismatch == nil && cell.Equal(fitted) || table.NeedsFit(shown, t)
}

// asItStands returns a conflict with the ours that the tables hold by now, and reports whether that is another.
func (o *Open) asItStands(ctx context.Context, c *record.Conflict) (_ *record.Conflict, overtaken bool, err error) {
	if c.Kind.IsConstraint() {
		c, err = o.withOtherCells(c)
		return c, false, err
	}
	if c, err = o.withIncluded(c); err != nil {
		return c, false, err
	}
	stands, overtaken, err := o.standing(ctx, c)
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
	onlyAddedTo := last == nil && o.Edited || last != nil && last.Adds() // any other edit by hand refuses the sum
	if now.Adding == record.CanAdd && (stands.Data == nil || !onlyAddedTo) {
		now.Adding = record.Replaced // the sum would start from a number that may no longer be in the count
	}
	return &now, true, err
}

// withOtherCells is asItStands for a broken constraint. Ours puts back the cells that it reads, and the others stay as they stand.
func (o *Open) withOtherCells(c *record.Conflict) (*record.Conflict, error) {
	ours := c.Sides[Ours]
	if !o.InTurn || c.Column >= 0 || ours.Data == nil || !o.asChecked().hasLayout(c.Table) {
		return c, nil
	}
	row, err := o.asChecked().rowAt(c.Table, ours.Key)
	if err != nil || !row.Is(ours.ID()) {
		return c, err
	}
	now := *c
	now.Sides[Ours], err = withColumnsOf(c.Table, rowops.Change{Was: row, Now: ours}, c.Columns())
	return &now, err
}

// lastAnswerAfter returns the last of the answers for later sources that have changed a conflict's cell or its row, or nil.
func (o *Open) lastAnswerAfter(c *record.Conflict) (*storedAnswer, error) {
	last, whole, err := o.lastAnswersAt(c)
	if whole != nil && whole.source > c.Source {
		last = whole
	}
	if last == nil || last.source <= c.Source {
		return nil, err
	}
	return last, nil
}

// lastAnswersAt returns the answers that last changed a conflict's cell, and all of its row. Either may be nil.
func (o *Open) lastAnswersAt(c *record.Conflict) (cell, whole *storedAnswer, err error) {
	if o.Answered == 0 || c.Kind != record.Cell {
		return nil, nil, nil
	}
	if o.lastAnswers == nil {
		if err := o.findLastAnswers(); err != nil {
			return nil, nil, err
		}
	}
	row := o.FirstIDs.at(location{table: c.Table.ID, key: string(c.Key)})
	return o.lastAnswers[location{table: row.table, key: row.key, column: o.FirstIDs.of(c.ColumnID())}], o.lastAnswers[row], nil
}

// findLastAnswers sets lastAnswers. A sum doesn't hide the answer that it was added to. Those of the running statement
// are left out, since the tables don't have them yet.
func (o *Open) findLastAnswers() error {
	all := map[location]*storedAnswer{}
	for source := range o.Sources {
		answers, err := o.answersOf(source)
		if err != nil {
			return err
		}
		for _, a := range answers {
			at := o.FirstIDs.at(a.location())
			if a.key != nil && !a.fresh && !a.takes(Ours) && (!a.Adds() || all[at] == nil) {
				all[at] = &a
			}
		}
	}
	o.lastAnswers = all
	return nil
}
