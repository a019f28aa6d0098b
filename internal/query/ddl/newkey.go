package ddl

import (
	"slices"
	"tabletrail/internal/data/table"
)

// A commit shows only the key that a table had before it, and the one that it has after. So it can't show a key that came and
// went, or the moves under that. The table's Rekeyed tells a merge that there may be some.

// noteNewKeys returns the tables after a statement, with a new Rekeyed in each whose moves it has cut off.
func noteNewKeys(committed *table.Catalog, before, after table.Snapshot) (table.Snapshot, error) {
	moved, err := before.Env.MovedSpaces(before.Moves)
	if err != nil {
		return after, err
	}
	tables := after.Tables()
	changed := false
	for i, source := range table.MatchTables(before.Catalog, after.Catalog) {
		if source < 0 || isNewlyUntraced(committed, tables[i].Layout) {
			continue
		}
		was, now := before.Catalog.Tables[source], tables[i].Layout
		isCommitted := slices.ContainsFunc(committed.Tables, func(l *table.Layout) bool { return l.KeySpace() == was.KeySpace() })
		losesMoves := was.KeySpace() != now.KeySpace() && !isCommitted && slices.Contains(moved, was.KeySpace())
		schema := now.Clone()
		schema.Rekeyed = was.Rekeyed // which a rebuilt table lacks
		if losesMoves || !table.NewConverter(was, now).SameKeyColumns() {
			schema.Rekeyed = table.NewID()
		}
		if schema.Rekeyed == now.Rekeyed {
			continue
		}
		changed = true
		if tables[i].Layout, err = table.Compile(schema); err != nil {
			return after, err
		}
	}
	if !changed {
		return after, nil
	}
	return after.Reassemble(tables, after.Catalog.Views)
}
