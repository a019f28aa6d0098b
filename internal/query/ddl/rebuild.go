package ddl

import (
	"context"
	"slices"

	"tabletrail/internal/data/table"
)

// People rebuild a table by filling a new one from it, and dropping it or giving its name to the copy. The copy then
// takes over the table's identity, so that history and merges see one table that was altered, renamed and edited.

// InheritColumns returns to with the identities of the columns of from that it is filled from. origins has, for each
// column, the position of the one whose values it gets as they are, or -1. A column with -1 is matched by its name.
func InheritColumns(to, from *table.Layout, origins []int) (*table.Layout, error) {
	schema := to.Clone()
	taken := map[int]bool{}
	heirs := map[int]bool{}
	inherit := func(i, source int) {
		if source >= 0 && !taken[source] && !heirs[i] {
			taken[source] = true
			heirs[i] = true
			schema.Columns[i].Remade = schema.Columns[i].Making()
			schema.Columns[i].ID = from.Columns[source].ID
		}
	}
	for i, c := range to.Columns {
		if namesake := from.Position(c.Name); origins[i] < 0 || origins[i] == namesake {
			inherit(i, namesake)
		}
	}
	for i, origin := range origins {
		inherit(i, origin)
	}
	for i, c := range schema.Columns {
		if !heirs[i] && slices.ContainsFunc(from.Columns, func(source table.Column) bool { return source.ID == c.ID }) {
			schema.Columns[i].ID = table.NewID() // it was filled from that column before, and emptied
		}
	}
	return table.Compile(schema)
}

// Succeed completes the outcome of a statement that found the tables as in before. A committed table that it dropped,
// or whose committed name a copy now has, passes its identity on to that copy.
func Succeed(ctx context.Context, committed *table.Catalog, before table.Snapshot, outcome Outcome) (Outcome, error) {
	names := map[table.ID]string{}
	for _, l := range committed.Tables {
		names[l.ID] = l.Name
	}
	for _, old := range before.Tables() {
		name, isCommitted := names[old.ID]
		if holder := outcome.Data.Catalog.Table(name); !isCommitted || holder != nil && holder.ID == old.ID {
			continue
		}
		heir, err := heirOf(old, names, outcome.Data)
		if err == nil && heir.Layout != nil {
			outcome, err = handOver(ctx, old, heir, outcome)
		}
		if err != nil {
			return outcome, err
		}
	}
	var err error
	if outcome.Data, err = noteNewKeys(committed, before, outcome.Data); err != nil {
		return outcome, err
	}
	outcome.Data, err = backfillRemade(committed, outcome.Data)
	return outcome, err
}

// heirOf returns the uncommitted copy that takes a table's place, if there is one. committed has the committed names.
func heirOf(old table.Table, committed map[table.ID]string, data table.Snapshot) (table.Table, error) {
	var heirs []table.Table
	for _, t := range data.Tables() {
		if committed[t.ID] != "" || !t.CopyOf(old.Layout) {
			continue
		}
		if same(t.Name, committed[old.ID]) {
			return t, nil
		}
		known, err := knowsRows(t, old, data)
		if err != nil {
			return table.Table{}, err
		}
		if known && !data.Catalog.Has(old.ID) {
			heirs = append(heirs, t)
		}
	}
	if len(heirs) != 1 {
		return table.Table{}, nil // it was split up, and no one table stands for it
	}
	return heirs[0], nil
}

// knowsRows reports whether a copy's keys tell which rows of the table they are. Hidden keys do if they were kept
// or their moves recorded, which goes for all of them or none.
func knowsRows(heir, old table.Table, data table.Snapshot) (bool, error) {
	first := heir.Rows.Cursor()
	if !heir.Keyless() || !first.Next() {
		return true, first.Err()
	}
	if _, kept, err := old.Rows.Get(first.Key()); kept || err != nil {
		return kept, err
	}
	_, moved, err := data.Env.OpenMoves(data.Moves, heir.KeySpace()).Get(first.Key())
	return moved, err
}

// handOver gives the heir a table's identity and moves. If that table is still there, it is a new one from now on.
func handOver(ctx context.Context, old, heir table.Table, outcome Outcome) (Outcome, error) {
	known, err := knowsRows(heir, old, outcome.Data)
	if err != nil {
		return outcome, err
	}
	tables := outcome.Data.Tables()
	var renewed []string
	for i, t := range tables {
		schema := t.Clone()
		switch {
		case t.ID == old.ID:
			schema.ID = table.NewID()
		case t.ID == heir.ID && known: // otherwise a merge finds it by its name, and its rows by their content
			schema.ID = old.ID
		default:
			continue
		}
		if tables[i].Layout, err = table.Compile(schema); err != nil {
			return outcome, err
		}
		renewed = append(renewed, t.Name)
	}
	data, err := outcome.Data.Reassemble(tables, outcome.Data.Catalog.Views)
	if err != nil {
		return outcome, err
	}
	if known {
		if data, err = passMoves(ctx, data, heir.Layout); err != nil {
			return outcome, err
		}
	}
	// Deferred checks of foreign keys name their tables by identity, which has changed, so they are listed again.
	outcome.Data = data
	for _, link := range data.Catalog.Links() {
		if slices.Contains(renewed, link.Child.Name) {
			outcome.Unchecked = append(outcome.Unchecked, link)
		}
	}
	return outcome, nil
}

// passMoves records the moves that were made in a copy as made in the table that it has become.
func passMoves(ctx context.Context, data table.Snapshot, heir *table.Layout) (table.Snapshot, error) {
	var changes []table.KeyChange
	for move, err := range data.Env.OpenMoves(data.Moves, heir.KeySpace()).All() {
		if err != nil {
			return data, err
		}
		if move.Came != nil && !slices.Equal(move.Came, move.Key) {
			changes = append(changes, table.KeyChange{From: move.Came, To: move.Key})
		}
	}
	e := data.Edit()
	if err := e.ForgetMoves(ctx, heir); err != nil {
		return data, err
	}
	if err := e.RecordMoves(data.Catalog.Table(heir.Name), changes...); err != nil {
		return data, err
	}
	return e.Snapshot(ctx)
}
