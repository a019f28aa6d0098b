package ui

import (
	"context"

	"tabletrail"
)

// mostDroppedValues is how many of a dropped column's values are counted.
const mostDroppedValues = 20_000

// A droppedColumn is one that a change removes, with how many Values it holds. More means that they are more than that.
type droppedColumn struct {
	Table  string `json:"table"`
	Column string `json:"column"`
	Values int    `json:"values"`
	More   bool   `json:"more"`
}

// droppedColumns lists those of a diff, and counts their values in the tables that it would be made to.
func droppedColumns(ctx context.Context, diff *tabletrail.Diff, data *tabletrail.Snapshot) ([]droppedColumn, error) {
	dropped := []droppedColumn{}
	for _, t := range diff.Tables {
		for _, name := range t.DroppedColumns() {
			c := droppedColumn{Table: t.Schema.Name, Column: name}
			if err := c.count(ctx, data); err != nil {
				return nil, err
			}
			dropped = append(dropped, c)
		}
	}
	return dropped, nil
}

// count leaves Values at 0, and sets More, if the column has another name in data, or its table has.
func (c *droppedColumn) count(ctx context.Context, data *tabletrail.Snapshot) error {
	t, missing := data.Table(c.Table)
	if missing == nil {
		_, missing = t.Position(c.Column)
	}
	if missing != nil {
		c.More = true
		return nil
	}
	for _, err := range allRows(ctx, t, tabletrail.Search{Filters: []tabletrail.Filter{{Column: c.Column, Op: "not-empty"}}}) {
		if err != nil {
			return err
		}
		if c.Values == mostDroppedValues {
			c.More = true
			break
		}
		c.Values++
	}
	return nil
}
