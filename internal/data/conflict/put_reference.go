package conflict

import (
	"context"
	"fmt"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
)

// takeReference settles a cell of a reference of several columns, and alike those of its other cells that are still open.
func (o *Open) takeReference(ctx context.Context, c *record.Conflict, side Side) error {
	cells := []*record.Conflict{c}
	for other, err := range o.conflicts.All(record.RowPlace(c.Table.Name, c.Key)) {
		if err != nil {
			return err
		}
		if other.InReference() && other.Subject == c.Subject && other.Source == c.Source && other.Column != c.Column {
			cells = append(cells, other)
		}
	}
	for _, cell := range cells {
		if rowops.HasUnknown(cell.Sides[side].Data) {
			return fmt.Errorf("%s %w", cell, errNoOneBase)
		}
		chosen := choiceOf(cell, side)
		chosen.reference = cells
		if err := o.settle(ctx, cell, chosen); err != nil {
			return err
		}
	}
	return nil
}

// withReference returns a row with all the cells of a chosen reference as the chosen side has them.
func (o *Open) withReference(row rowops.Row, chosen choice) (_ rowops.Row, err error) {
	for _, stored := range chosen.reference {
		if c, ok := stored.In(o.toCurrent); ok && err == nil {
			row.Data, err = rowops.WithCell(c.Table, row, c.Column, rowops.DecodeCell(c.Sides[chosen.side].Data))
		}
	}
	return row, err
}
