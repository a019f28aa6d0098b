package ui

import (
	"context"
	"fmt"

	"tabletrail"
)

// The branches of a review are merged in turn, and each conflict row has the sides of its own turn. A decision about a
// later branch, or an edit by hand, may have replaced ours since. To keep ours then keeps what stands in the tables.

// standingOf reports whether ours has been replaced, and returns the cells that stand in its place, by column.
// There are none if the row is gone.
func standingOf(data *tabletrail.Snapshot, c *tabletrail.Conflict) (cells map[string]cell, overtaken bool) {
	t, err := data.Table(c.Table)
	if err != nil || c.RowKey == "" || c.Kind != "cell" && c.Kind != "delete" {
		return nil, false
	}
	row, err := t.RowByKey(c.RowKey)
	ours := c.Sides[tabletrail.Ours]
	switch {
	case err != nil:
		return nil, false
	case c.Kind == "cell":
		return standingCell(t, row, c)
	case row == nil:
		return nil, !ours.IsNull() && !hasKeyOf(t, ours.Text()) // ours may have given it another key
	case !ours.IsNull() && !isEditOf(t, row, ours.Text()):
		return nil, false
	}
	cells = map[string]cell{}
	for i, column := range t.Columns {
		cells[column.Name] = clip(row.Values[i], detailBytes)
	}
	return cells, true
}

// standingCell is standingOf for a conflict over one cell of a row, which may be nil.
func standingCell(t *tabletrail.Table, row *tabletrail.Row, c *tabletrail.Conflict) (cells map[string]cell, overtaken bool) {
	if row == nil {
		return nil, true
	}
	i, err := t.Position(c.Column)
	if err != nil || sameCell(cellOf(row.Values[i]), cellOf(c.Sides[tabletrail.Ours])) {
		return nil, false
	}
	return map[string]cell{c.Column: clip(row.Values[i], detailBytes)}, true
}

// isEditOf reports whether a row has the key of one that is spelled in JSON, and another value in some column.
func isEditOf(t *tabletrail.Table, row *tabletrail.Row, spelled string) (edited bool) {
	parsed := rowFromJSON(t.Schema, spelled)
	for _, m := range members(spelled) {
		i, err := t.Position(m.name)
		if err != nil {
			continue
		}
		stands := clip(row.Values[i], detailBytes)
		if sameCell(stands, m.cell) || m.cell != nil && stands != nil && sameCell(stands, cellOf(parsed[i])) {
			continue
		}
		if t.Columns[i].Key {
			return false
		}
		edited = true
	}
	return edited
}

// hasKeyOf reports whether a table may have a row with the key of one that is spelled in JSON.
func hasKeyOf(t *tabletrail.Table, spelled string) bool {
	values := rowFromJSON(t.Schema, spelled)
	if values == nil {
		return true
	}
	if len(t.Key) == 0 {
		return false
	}
	var key []tabletrail.Value
	for _, i := range t.Key {
		key = append(key, values[i])
	}
	row, err := t.Lookup(key...)
	return err != nil || row != nil
}

// showStanding puts what stands in the tables in the place of ours, if that has been replaced.
func (c *clash) showStanding(data *tabletrail.Snapshot, row *tabletrail.Conflict) {
	cells, overtaken := standingOf(data, row)
	if !overtaken {
		return
	}
	c.Overtaken = true
	c.OurAuthor = ""
	c.Absent[tabletrail.Ours] = cells == nil
	for n, line := range c.Lines {
		c.Lines[n].Sides[tabletrail.Ours] = cells[line.Column]
	}
}

// requireGiven refuses an answer to a cell that a decision about a later branch would replace without asking again.
func requireGiven(ctx context.Context, before, after *tabletrail.State, picks func(*tabletrail.Conflict) bool, o tabletrail.ResolveOptions) error {
	type cellPlace struct {
		rowPlace
		column string
	}
	ignored := map[cellPlace]cell{}
	for c, err := range before.Conflicts(ctx) {
		if err != nil {
			return err
		}
		if c.Kind != "cell" || !picks(c) {
			continue
		}
		now, stays := replacedCell(before.Working(), after.Working(), c)
		if !stays {
			continue
		}
		if wanted, ok := answerTo(before.Working(), c, o); ok && !sameCell(clip(wanted, detailBytes), now) {
			ignored[cellPlace{placeOf(c), c.Column}] = now
		}
	}
	if len(ignored) == 0 {
		return nil
	}
	for c, err := range after.Conflicts(ctx) {
		if err != nil {
			return err
		}
		delete(ignored, cellPlace{placeOf(c), c.Column})
	}
	for place := range ignored {
		return fmt.Errorf("that would change nothing, since a decision about later work sets %s of the row %s. "+
			"Take that decision back, or keep its value here and then correct the cell in the table", place.column, place.key)
	}
	return nil
}

// replacedCell returns the cell of a conflict, and reports whether that has replaced ours, and is alike before and after.
func replacedCell(before, after *tabletrail.Snapshot, c *tabletrail.Conflict) (_ cell, stays bool) {
	_, overtaken := standingOf(before, c)
	was, had := cellIn(before, c)
	now, has := cellIn(after, c)
	return now, (overtaken || c.Revised) && had && has && sameCell(was, now)
}

// cellIn returns what some tables have in the cell of a conflict, and whether they have that cell.
func cellIn(data *tabletrail.Snapshot, c *tabletrail.Conflict) (_ cell, found bool) {
	t, err := data.Table(c.Table)
	if err != nil {
		return nil, false
	}
	row, errRow := t.RowByKey(c.RowKey)
	i, err := t.Position(c.Column)
	if row == nil || errRow != nil || err != nil {
		return nil, false
	}
	return clip(row.Values[i], detailBytes), true
}

// answerTo returns the value that is asked for in a cell, if that is named and is not ours.
func answerTo(data *tabletrail.Snapshot, c *tabletrail.Conflict, o tabletrail.ResolveOptions) (tabletrail.Value, bool) {
	for _, side := range []tabletrail.Side{tabletrail.Base, tabletrail.Theirs} {
		if o.Take == side.String() {
			return c.Sides[side], true
		}
	}
	t, err := data.Table(c.Table)
	if err != nil || o.Value == nil {
		return tabletrail.Value{}, false
	}
	i, err := t.Position(c.Column)
	if err != nil {
		return tabletrail.Value{}, false
	}
	v, err := o.Value(t.Columns[i])
	return v, err == nil
}
