package ui

import (
	"context"
	"slices"
	"strings"
	"time"

	"tabletrail"
)

// mostHeld is the most held rows of one branch that are sent.
const mostHeld = 1000

// A heldRow is a change that is saved on the host, and waits there for review.
type heldRow struct {
	Table string `json:"table"`
	// Kind says what it would do to the row. It is empty for a definition, which Definition then has.
	Kind       tabletrail.ChangeKind `json:"kind"`
	Definition string                `json:"definition"`
	// Edited means that it would bring back a row that its author edited and another deleted, and so is no new one.
	Edited bool `json:"edited"`
	// Key is that of the row in the working set, if it is there. Name is what messages call it.
	Key  tabletrail.RowID `json:"key"`
	Name string           `json:"name"`
	// Old is the row as the shared branch has it, and New as it waits, both in the working set's columns.
	rowChange

	Author string    `json:"author"`
	Own    bool      `json:"own"`
	Reason string    `json:"reason"`
	Branch string    `json:"branch"`
	Since  time.Time `json:"since"`
}

type heldRows struct {
	Rows []heldRow `json:"rows"`
	// Columns are those of each table that the rows are in. More means that rows were left out.
	Columns map[string][]column `json:"columns"`
	More    bool                `json:"more"`
}

// held lists the rows that wait, in one table or in all. Each branch gets its share, so that a large one hides no other.
func held(ctx context.Context, state *tabletrail.State, in struct{ Table string }) (heldRows, error) {
	found := heldRows{Rows: []heldRow{}, Columns: map[string][]column{}}
	data := state.Working()
	for row, err := range state.FirstHeld(ctx, in.Table, mostHeld+1) {
		if err != nil {
			return found, err
		}
		shown := heldRow{Table: row.Table, Author: row.Author, Own: row.Own, Reason: plainReason(row.Reason), Branch: row.Branch, Since: row.Since}
		shown.Edited = strings.Contains(row.Reason, "someone else deleted the row") || strings.Contains(row.Reason, "the row has left its region")
		if n := len(found.Rows) - mostHeld; n >= 0 && found.Rows[n].Branch == row.Branch {
			found.More = true
			continue
		}
		t, missing := data.Table(row.Table)
		switch {
		case row.RowKey == "":
			shown.Definition = row.Held
		case missing != nil:
			continue // its table waits too, and stands for it
		default:
			found.Columns[t.Name] = columnsOf(t.Columns)
			if err := shown.describe(data, t, row); err != nil {
				return found, err
			}
		}
		found.Rows = append(found.Rows, shown)
	}
	return found, nil
}

func (h *heldRow) describe(data *tabletrail.Snapshot, t *tabletrail.Table, row *tabletrail.HeldRow) error {
	stored, err := t.RowByKey(row.RowKey)
	if err != nil {
		return err
	}
	if stored != nil {
		h.Key = stored.ID
	}
	shared := rowFromJSON(t.Schema, row.Shared)
	waiting := shared
	h.Kind = tabletrail.Deleted
	h.Old = clipAll(shared, gridBytes)
	if row.Values != nil {
		waiting = make([]tabletrail.Value, len(t.Columns))
		for n, name := range row.Columns {
			if i, err := t.Position(name); err == nil {
				waiting[i] = row.Values[n]
			}
		}
		h.New = clipAll(waiting, gridBytes)
		h.Kind = tabletrail.Added
	}
	if shared != nil && row.Values != nil {
		h.Kind = tabletrail.Changed
		for i := range waiting {
			if !sameCell(h.Old[i], h.New[i]) {
				h.Changed = append(h.Changed, i)
			}
		}
	}
	if waiting == nil {
		h.Name = row.RowKey // both sides have deleted it since
		return nil
	}
	h.Titles, err = parentsOf(data, t.Schema).titles(waiting)
	h.Name = nameOf(t.Schema, waiting, h.Titles)
	return err
}

// rowFromJSON reads a row for showing. What doesn't fit the schema is left out, and a long value is cut short.
func rowFromJSON(schema *tabletrail.Schema, object string) []tabletrail.Value {
	if object == "" {
		return nil
	}
	values := make([]tabletrail.Value, len(schema.Columns))
	for _, m := range members(object) {
		i := slices.IndexFunc(schema.Columns, func(c tabletrail.Column) bool { return c.Name == m.name })
		if i >= 0 && m.cell != nil {
			values[i], _ = schema.Columns[i].Parse(*m.cell)
		}
	}
	return values
}
