package split

import (
	"bytes"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/counts"
	"tabletrail/internal/data/merge/moves"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// A cell is known by what no rename, new column or new key changes.
type cell struct {
	table, column table.ID
	// key is the least of all that its row has had. It is empty for all of a column.
	key string
}

func (c cell) wholeColumn() cell { return cell{table: c.table, column: c.column} }

// A write is what a commit did to one cell.
type write struct {
	commit *history.Commit
	// adds says that it only added to a count, which leaves the earlier value in it.
	adds bool
	// The commit has another value than the parents in replaces, and that of those in keeps.
	replaces, keeps []*history.Commit
}

// A writeReader reads what commits wrote in some rows.
type writeReader struct {
	graph *history.Graph
	route *moves.Route
	// rowsOf returns those of a table's changes that are of interest.
	rowsOf func(table.TableDelta) tree.Changes
}

// writesOf returns those of a commit's author. In a merge they are the answers, and what was edited while it was open.
func (r writeReader) writesOf(ctx context.Context, c *history.Commit) (map[cell]*write, error) {
	parents, err := r.graph.LoadAll(c.Parents)
	if err != nil {
		return nil, err
	}
	var byHand map[cell]bool
	if len(parents) > 1 {
		if byHand, err = r.settledIn(ctx, c); len(byHand) == 0 || err != nil {
			return nil, err
		}
	}
	writes := map[cell]*write{}
	for _, parent := range parents {
		delta, err := r.graph.Delta(ctx, parent, c)
		if err != nil {
			return nil, err
		}
		err = r.eachChanged(delta, c.Fields, func(at cell, adds bool) {
			if byHand != nil && !byHand[at] {
				return
			}
			if writes[at] == nil {
				writes[at] = &write{commit: c, adds: adds, keeps: slices.Clone(parents)}
			}
			w := writes[at]
			w.replaces = append(w.replaces, parent)
			w.keeps = slices.DeleteFunc(w.keeps, func(other *history.Commit) bool { return other == parent })
		})
		if err != nil {
			return nil, err
		}
	}
	return writes, nil
}

// settledIn returns the cells of a merge that its author may have chosen.
func (r writeReader) settledIn(ctx context.Context, c *history.Commit) (map[cell]bool, error) {
	if c.Resolutions.IsZero() {
		return nil, nil
	}
	edits, conflicts, err := rules.Reopen(ctx, r.graph, c)
	if err != nil {
		return nil, err
	}
	cells := map[cell]bool{}
	for conflict, err := range conflicts.All(nil) {
		if err != nil {
			return nil, err
		}
		if conflict.Key == nil {
			continue
		}
		l := conflict.Table
		trail, err := r.route.Trail(l)
		if err != nil {
			return nil, err
		}
		key, err := leastKey(trail, conflict.Key)
		if err != nil {
			return nil, err
		}
		for i, column := range l.Columns {
			if conflict.Column < 0 || conflict.Column == i {
				cells[cell{l.ID, column.ID, key}] = true
			}
		}
	}
	return cells, r.eachChanged(edits, nil, func(at cell, _ bool) { cells[at] = true })
}

// eachChanged calls found for the cells that a delta changes, and says whether some fields have only additions to each.
func (r writeReader) eachChanged(delta table.Delta, fields history.Fields, found func(at cell, adds bool)) error {
	for _, t := range delta.Tables {
		for _, at := range droppedColumns(t) {
			found(at, false)
		}
		if err := r.eachChangedIn(t, fields, found); err != nil {
			return err
		}
	}
	return nil
}

func (r writeReader) eachChangedIn(t table.TableDelta, fields history.Fields, found func(at cell, adds bool)) error {
	l := t.Layout()
	trail, err := r.route.Trail(l, t.From)
	if err != nil {
		return err
	}
	reader := rowops.NewChangeReader(l)
	for change, err := range r.rowsOf(t) {
		was, now, err := reader.Read(change, err)
		if err != nil {
			return err
		}
		key, err := leastKey(trail, change.Key)
		for i := 0; i < len(l.Columns) && err == nil; i++ {
			if changesCell(was, now, i) {
				var adds bool
				adds, err = counts.OnlyAddedTo(r.graph.Env, fields, l, i, change.Key)
				found(cell{l.ID, l.Columns[i].ID, key}, adds)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// droppedColumns returns those that a table loses. One that is rebuilt loses all.
func droppedColumns(t table.TableDelta) (dropped []cell) {
	if t.From == nil || t.To == nil {
		return nil
	}
	for _, column := range t.From.Columns {
		if t.From.ID != t.To.ID || !slices.ContainsFunc(t.To.Columns, func(kept table.Column) bool { return kept.ID == column.ID }) {
			dropped = append(dropped, cell{table: t.From.ID, column: column.ID})
		}
	}
	return dropped
}

// changesCell reports whether a row's change is to a column. A deletion is to all, and a new row to those that it fills.
func changesCell(was, now *table.Row, i int) bool {
	if was == nil {
		return !now.Column(i).IsNull()
	}
	return now == nil || rowops.Wrote(was, now, i)
}

func leastKey(trail *moves.Trail, key []byte) (string, error) {
	if trail == nil {
		return string(key), nil
	}
	chain, err := trail.Chain(key)
	if err != nil {
		return "", err
	}
	return string(slices.MinFunc(chain, bytes.Compare)), nil
}
