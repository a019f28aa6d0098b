package ui

import (
	"context"
	"fmt"
	"slices"

	"tabletrail"
)

// seenColumns are a table's columns as the page had them. Some may have been renamed, moved or dropped since.
// There are none if the page has no older ones in mind.
type seenColumns []column

// positionIn returns where a column that was seen stands in a table, or -1. One that was kept without an ID goes by its name.
func (c column) positionIn(t *tabletrail.Table) int {
	for i, now := range t.Columns {
		if c.ID == t.ColumnID(i) || c.ID == "" && c.Name == now.Name {
			return i
		}
	}
	return -1
}

// follow gives the columns that a merge has joined with others the IDs of those.
func (seen seenColumns) follow(state *tabletrail.State, table string) error {
	witness, err := state.Witness(table)
	for i := 0; i < len(seen) && err == nil; i++ {
		if seen[i].ID != "" {
			seen[i].ID, err = witness.ColumnNow(seen[i].ID)
		}
	}
	return err
}

// followColumns returns some columns that were seen, with the IDs under which they go on.
func followColumns(_ context.Context, state *tabletrail.State, in struct {
	Table   string
	Columns seenColumns
}) (seenColumns, error) {
	return in.Columns, in.Columns.follow(state, in.Table)
}

// renamed returns some cells under the names that their columns have now.
func (seen seenColumns) renamed(t *tabletrail.Table, cells []cellEdit) ([]cellEdit, error) {
	cells = slices.Clone(cells)
	for n, edit := range cells {
		at := slices.IndexFunc(seen, func(c column) bool { return c.Name == edit.Column })
		if at < 0 {
			continue
		}
		i := seen[at].positionIn(t)
		if i < 0 {
			return nil, fmt.Errorf("the column %s that this was typed for is no longer in %s", edit.Column, t.Name)
		}
		cells[n].Column = t.Columns[i].Name
	}
	return cells, nil
}

// arrange puts a row of a table into the columns that were seen.
func (seen seenColumns) arrange(t *tabletrail.Table, row *shownRow) {
	if len(seen) == 0 || row == nil {
		return
	}
	var changed []int
	for at, c := range seen {
		if slices.Contains(row.Changed, c.positionIn(t)) {
			changed = append(changed, at)
		}
	}
	row.Changed = changed
	row.Cells = seen.cells(t, row.Cells)
	row.Clipped = rearranged(seen, t, row.Clipped)
	row.Titles = rearranged(seen, t, row.Titles)
	row.References = rearranged(seen, t, row.References)
}

// cells returns those of a whole row in the columns that were seen.
func (seen seenColumns) cells(t *tabletrail.Table, row []cell) []cell {
	if len(seen) == 0 {
		return row
	}
	cells := make([]cell, len(seen))
	for at, c := range seen {
		if i := c.positionIn(t); i >= 0 {
			cells[at] = row[i]
		}
	}
	return cells
}

// rearranged returns what is known of a row's cells by the positions that were seen.
func rearranged[T any](seen seenColumns, t *tabletrail.Table, byPosition map[int]T) map[int]T {
	if len(seen) == 0 {
		return byPosition
	}
	moved := map[int]T{}
	for at, c := range seen {
		if v, ok := byPosition[c.positionIn(t)]; ok {
			moved[at] = v
		}
	}
	return moved
}
