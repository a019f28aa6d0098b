package definitions

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// The rows from before a column have what ADD COLUMN gave them. A new row whose writer had not heard of the column gets
// that too, unless it has been withdrawn. Then it gets the present default, or none.

// withdrewDefault reports whether a side has withdrawn the first default of a column of its table: it has no default now,
// or no commit since the base had that one, or no row has it any more.
func (in Input) withdrewDefault(side Side, t table.Table, i int) (bool, error) {
	c := &t.Columns[i]
	if len(c.Backfill) == 0 || c.HasLateDefault() {
		return false, nil
	}
	if c.Backfilled().IsNull() || rowops.DecodeCell(c.Fill).IsNull() {
		return true, nil
	}
	former, err := in.Former(side)
	hadIt := func(catalog *table.Catalog) bool { return hasFirstDefault(history.RefTo(t.Layout).In(catalog), c) }
	if !slices.ContainsFunc(former, hadIt) || err != nil {
		return true, err
	}
	cursor := t.Rows.Cursor()
	for cursor.Next() {
		if row, err := rowops.Decode(t.Layout, cursor.Key(), cursor.Value()); err != nil || row[i].Equal(c.Backfilled()) {
			return false, err
		}
	}
	return true, cursor.Err()
}

func hasFirstDefault(l *table.Layout, c *table.Column) bool {
	return l != nil && slices.ContainsFunc(l.Columns, func(was table.Column) bool { return was.ID == c.ID && len(was.Backfill) == 0 })
}

// NoteNewRows tells a table's converters which rows a side has inserted, if it lacks a column whose first default was
// withdrawn. bore reports whether its work inserted the rows of a birth.
func (in Input) NoteNewRows(ctx context.Context, p *Table, side Side, bore func(Side, table.Birth) (bool, error)) error {
	if lacksOne, err := in.findWithdrawn(ctx, p, side.Other()); !lacksOne || err != nil {
		return err
	}
	changes, err := in.Changes(ctx, p, side)
	if err != nil {
		return err
	}
	p.newRows[side] = map[table.RowID]bool{}
	for c, err := range table.DiffByID(changes.All()) {
		if err == nil && c.Old == nil {
			p.newRows[side][c.ID()], err = bore(side, c.ID().Birth)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findWithdrawn marks the columns that only one side has, and whose first defaults it withdrew. It reports whether there are any.
func (in Input) findWithdrawn(ctx context.Context, p *Table, adder Side) (found bool, _ error) {
	if p.Only != Base {
		return false, nil
	}
	for _, c := range p.Columns {
		own := c.Sides[adder]
		if own == nil || c.Sides[Base] != nil || c.Sides[adder.Other()] != nil || len(own.Backfill) == 0 {
			continue
		}
		rows, err := in.Rows(ctx, p, adder)
		if err == nil {
			l := p.Sides[adder]
			c.isWithdrawn, err = in.withdrewDefault(adder, table.Table{Layout: l, Rows: rows}, l.Position(own.Name))
		}
		if err != nil {
			return false, err
		}
		found = found || c.isWithdrawn
	}
	return found, nil
}
