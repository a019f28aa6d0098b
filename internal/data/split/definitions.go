package split

import (
	"fmt"
	"slices"

	"tabletrail/internal/data/merge/schemaops"
	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
)

// changedDefinitions returns the parts of tables' and views' definitions that a delta makes, alters or drops.
// A view that only follows a rename is not among them.
func changedDefinitions(env *table.Env, delta table.Delta) (map[cell]bool, error) {
	changed := map[cell]bool{}
	if delta.From.Hash() == delta.To.Hash() {
		return changed, nil
	}
	was, now := definitionsIn(delta.From), definitionsIn(delta.To)
	renaming := schemaops.NewRenaming(delta.From, schemaops.SchemasOf(delta.To))
	for _, view := range delta.From.Views {
		followed, err := renaming.View(env, view)
		if err != nil {
			return nil, err
		}
		if at := viewCell(view); now[at] == followed.SQL {
			was[at] = followed.SQL
		}
	}
	for _, side := range []map[cell]string{was, now} {
		for at := range side {
			if was[at] != now[at] {
				changed[at] = true
			}
		}
	}
	return changed, nil
}

func viewCell(view table.View) cell { return cell{definition: "view " + table.Fold(view.Name)} }

// definitionsIn gives each part a text that is not empty. Keys and constraints go by their columns' IDs, which a rename leaves.
func definitionsIn(catalog *table.Catalog) map[cell]string {
	parts := map[cell]string{}
	for _, view := range catalog.Views {
		parts[viewCell(view)] = view.SQL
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
	idOf := func(name string) string {
		if i := l.Position(name); i >= 0 {
			return string(l.Columns[i].ID)
		}
		return name
	}
	for _, check := range l.Checks {
		all = append(all, fmt.Sprintln("check", sqltext.RenameIdentifiers(check.Expr, idOf)))
	}
	return all
}
