package conflict

import (
	"cmp"
	"context"
	"slices"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
)

// A conflict that was answered may no longer arise when its turn is played again, because an answer in an earlier turn
// has brought back the row or the column that this source wrote in, say. If the answer turned this source's change down,
// that must still hold.

// keepOut keeps out the changes that were turned down and that no longer clash.
func (t *turn) keepOut(ctx context.Context, answers []storedAnswer) error {
	for _, a := range answers {
		c := a.conflictIn(t.editor.Catalog())
		if c == nil || c.Kind == record.Rule || a.takes(Theirs) || t.series.overturned[locationOf(c)] == 0 {
			continue
		}
		c.Source = t.first
		standing, err := t.conflicts.Get(c.NewID())
		switch {
		case standing != nil || err != nil:
		case c.Kind == record.Cell || c.Kind == record.Delete:
			err = t.reopen(ctx, c, a.theirKey)
		case c.Aspects == record.OfExistence:
			err = t.leaveOut(ctx, c)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// leaveOut puts a table or a column back as it was before this turn. A broken constraint stays until the tables are
// checked again, since the turn may have broken it from another table.
func (t *turn) leaveOut(ctx context.Context, c *record.Conflict) error {
	before, err := t.side(ctx, c.Source, Ours)
	if err != nil {
		return err
	}
	rows, _ := before.table(c.Table)
	if rows == nil || c.Column >= 0 && before.column(c.Table, c.Column) == nil {
		return nil
	}
	for other, err := range t.conflicts.All(record.TablePlace(c.Table.Name)) {
		if err == nil && !other.Kind.IsConstraint() && other.Kind != record.Rule && (c.Column < 0 || slices.Equal(other.Columns(), []int{c.Column})) {
			err = t.conflicts.Remove(other)
		}
		if err != nil {
			return err
		}
	}
	if c.Column >= 0 {
		return t.copyColumn(ctx, c.Table, c.Column, before, nil)
	}
	_, err = t.putTable(ctx, before, rows.Name, c.Table)
	return err
}

// reopen adds a conflict over a cell or a whole row, and puts ours back in the tables.
func (t *turn) reopen(ctx context.Context, c *record.Conflict, theirKey []byte) error {
	for side := range c.Sides {
		key := c.Key
		if c.Kind != record.Cell && Side(side) == Theirs && theirKey != nil {
			key = theirKey
		}
		if err := t.readSide(ctx, c, Side(side), key); err != nil {
			return err
		}
	}
	// A conflict over the whole row takes the place of those in its cells.
	for other, err := range t.conflicts.All(record.RowPlace(c.Table.Name, c.Key)) {
		switch {
		case err != nil:
			return err
		case other.Kind != record.Cell && !other.Kind.IsConstraint():
			return nil
		case other.Kind == record.Cell && c.Kind == record.Delete:
			if err := t.conflicts.Remove(other); err != nil {
				return err
			}
		}
	}
	if err := t.conflicts.Add(c); err != nil {
		return err
	}
	if c.Kind == record.Cell {
		return t.put(ctx, c, choiceOf(c, Ours))
	}
	return t.putOursBack(ctx, c, theirKey)
}

// putOursBack puts the row of a reopened delete conflict as ours has it, in the tables that the turn opened with.
func (t *turn) putOursBack(ctx context.Context, c *record.Conflict, theirKey []byte) error {
	b, err := t.sideBridge(ctx, c.Source, Ours)
	if err != nil {
		return err
	}
	if theirKey == nil {
		theirKey = c.Key
	}
	p := &placement{table: c.Table}
	if p.Change, err = b.bothVersions(c.Table, theirKey, false); err != nil {
		return err
	}
	if p.Now, err = b.restate(ctx, c.Table, p.Now, func(reference) bool { return false }); err != nil {
		return err
	}
	if _, err := t.place(ctx, []*placement{p}, t.typesOf(ctx, c.Source, Ours)); err != nil {
		return err
	}
	c.Sides[Ours] = p.Now
	if t.opened, err = t.editor.Snapshot(ctx); err != nil {
		return err
	}
	t.OpenedMoves = t.opened.Moves
	t.Opened, err = t.opened.Save()
	return cmp.Or(err, t.conflicts.Update(c))
}

// readSide fills in one side of a conflict with that side's row under a key or, for a cell conflict, its cell.
func (t *turn) readSide(ctx context.Context, c *record.Conflict, side Side, key []byte) error {
	version, err := t.side(ctx, c.Source, side)
	if err != nil {
		return err
	}
	if c.Kind != record.Cell {
		c.Sides[side], err = version.row(c.Table, key)
		return err
	}
	v, err := version.cell(c.Table, key, c.Column)
	c.Sides[side].Data = rowops.EncodeCell(v)
	return err
}
