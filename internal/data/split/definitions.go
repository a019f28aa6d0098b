package split

import (
	"fmt"
	"slices"

	"tabletrail/internal/data/table"
)

// changedDefinitions returns the parts of tables' and views' definitions that a delta makes, alters or drops.
func changedDefinitions(delta table.Delta) map[cell]bool {
	changed := map[cell]bool{}
	if delta.From.Hash() == delta.To.Hash() {
		return changed
	}
	was, now := definitionsIn(delta.From), definitionsIn(delta.To)
	for _, side := range []map[cell]string{was, now} {
		for at := range side {
			if was[at] != now[at] {
				changed[at] = true
			}
		}
	}
	return changed
}

// definitionsIn gives each part a text that is not empty. Keys and indexes go by their columns' IDs, which a rename leaves.
func definitionsIn(catalog *table.Catalog) map[cell]string {
	parts := map[cell]string{}
	for _, view := range catalog.Views {
		parts[cell{definition: "view " + table.Fold(view.Name)}] = view.SQL
	}
	for _, l := range catalog.Tables {
		parts[cell{table: l.ID, definition: "name"}] = l.Name
		parts[cell{table: l.ID, definition: "key"}] = fmt.Sprint(l.KeySpace())
		for _, c := range l.Columns {
			parts[cell{table: l.ID, column: c.ID, definition: "name"}] = c.Name
			parts[cell{table: l.ID, column: c.ID, definition: "type"}] = fmt.Sprint(c.Type, c.NotNull, c.Default, c.Collate)
		}
		for _, rule := range constraintsOf(l) {
			parts[cell{table: l.ID, definition: rule}] = rule
		}
	}
	return parts
}

// constraintsOf describes a table's indexes, foreign keys and checks, which have no IDs of their own.
func constraintsOf(l *table.Layout) (all []string) {
	idsOf := func(names []string) (ids []table.ID) {
		for _, c := range l.Columns {
			if slices.ContainsFunc(names, func(name string) bool { return table.Fold(name) == table.Fold(c.Name) }) {
				ids = append(ids, c.ID)
			}
		}
		return ids
	}
	for _, index := range l.Indexes {
		all = append(all, fmt.Sprintln("index", index.Name, idsOf(index.Columns), index.Unique))
	}
	for _, key := range l.ForeignKeys {
		all = append(all, fmt.Sprintln("reference", idsOf(key.Columns), key.OnDelete, key.OnUpdate))
	}
	for _, check := range l.Checks {
		all = append(all, fmt.Sprintln("check", check.Expr))
	}
	return all
}
