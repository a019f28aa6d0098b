package split

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/counts"
	"tabletrail/internal/data/merge/moves"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A cell is known by what no rename, new column or new key changes.
type cell struct {
	table, column table.ID
	// key is the least of all that its row has had. It is empty for all of a column.
	key string
	// definition is set for a part of a definition, which is written over as a cell is.
	definition string
}

// wholeRow returns the cell that stands for its row's being there.
func (c cell) wholeRow() cell { return cell{table: c.table, key: c.key} }

func (c cell) wholeColumn() cell { return cell{table: c.table, column: c.column} }

// A write is what a commit did to one cell.
type write struct {
	commit *history.Commit
	// adds says that it only added to a count, which leaves the earlier value in it.
	adds bool
	// The commit has another value than the parents in replaces, and that of those in keeps.
	replaces, keeps []*history.Commit
	// row is its row, under the key that the commit found it by, or else gave it.
	row cell
	// had and has say whether that was there before the commit, and is after it.
	had, has bool
	// entry is the write that entered the row, if that is among the edits.
	entry *write
}

// sets reports whether it can take the place of another write to its cell. A new row takes that of a deletion alone.
func (w *write) sets(at cell) bool {
	return !w.adds && (w.had || !w.has || at == at.wholeRow())
}

// A cellChange is what one changed row does to a cell.
type cellChange struct {
	key            []byte
	adds, had, has bool
}

// take adds a change since one parent. A row that moves has two.
func (w *write) take(change cellChange, parent *history.Commit) {
	if !w.had {
		w.row.key = string(change.key)
	}
	w.had = w.had || change.had
	w.has = w.has || change.has
	w.replaces = append(w.replaces, parent)
	w.keeps = slices.DeleteFunc(w.keeps, func(other *history.Commit) bool { return other == parent })
}

// A writeReader reads what commits wrote in some rows.
type writeReader struct {
	graph *history.Graph
	ties  *moves.Ties
	// reopened is shared by all readers of one backlog.
	reopened reopenedMerges
	// rowsOf returns those of a table's changes that are of interest.
	rowsOf func(table.TableDelta) tree.Changes
	// definitions, unless it is nil, has the only ones that are of interest.
	definitions map[cell]bool
	// within, unless it is nil, has the only tables, rows and whole columns that are of interest.
	within map[cell]bool
}

// reopenedMerges has what rules.Reopen returned for some commits. A backlog's are read for each review that waits.
type reopenedMerges map[chunk.Hash]reopenedMerge

type reopenedMerge struct {
	edits     table.Delta
	conflicts *record.Ledger
}

func (known reopenedMerges) of(ctx context.Context, g *history.Graph, c *history.Commit) (m reopenedMerge, err error) {
	m, found := known[c.Hash]
	if found {
		return m, nil
	}
	if m.edits, m.conflicts, err = rules.Reopen(ctx, g, c); err == nil {
		known[c.Hash] = m
	}
	return m, err
}

func (r writeReader) wants(at cell) bool { return r.within == nil || r.within[at] }

// narrowedTo returns a reader that passes over all rows but those with any of some cells.
func (r writeReader) narrowedTo(cells map[cell][]*write) writeReader {
	r.within = map[cell]bool{}
	for at := range cells {
		if at.definition != "" {
			continue
		}
		r.within[cell{table: at.table}] = true
		if at.key == "" {
			r.within[at] = true
		} else {
			r.within[at.wholeRow()] = true
		}
	}
	return r
}

// inTablesOf returns a reader that reads no rows of a table which has none of some cells.
func (r writeReader) inTablesOf(cells map[cell]bool) writeReader {
	tables := map[table.ID]bool{}
	for at := range cells {
		tables[at.table] = true
	}
	rowsOf := r.rowsOf
	r.rowsOf = func(t table.TableDelta) tree.Changes {
		if !tables[t.Layout().ID] {
			return rowops.ListChanges()
		}
		return rowsOf(t)
	}
	return r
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
		r = r.inTablesOf(byHand)
	}
	writes := map[cell]*write{}
	for _, parent := range parents {
		delta, err := r.graph.Delta(ctx, parent, c)
		if err != nil {
			return nil, err
		}
		err = r.eachChanged(ctx, delta, c.Fields, func(at cell, change cellChange) {
			if byHand != nil && !byHand[at] {
				return
			}
			if writes[at] == nil {
				writes[at] = &write{commit: c, adds: change.adds, keeps: slices.Clone(parents), row: at.wholeRow()}
			}
			writes[at].take(change, parent)
		})
		if err != nil {
			return nil, err
		}
	}
	maps.DeleteFunc(writes, func(at cell, w *write) bool { return at == at.wholeRow() && w.had && w.has }) // it only moved
	return writes, nil
}

// settledIn returns the cells of a merge that its author may have chosen.
func (r writeReader) settledIn(ctx context.Context, c *history.Commit) (map[cell]bool, error) {
	if c.Resolutions.IsZero() {
		return nil, nil
	}
	reopened, err := r.reopened.of(ctx, r.graph, c)
	if err != nil {
		return nil, err
	}
	cells := map[cell]bool{}
	for conflict, err := range reopened.conflicts.All(nil) {
		if err != nil {
			return nil, err
		}
		if conflict.Key == nil {
			continue
		}
		l := conflict.Table
		key, err := r.leastKey(ctx, l, conflict.Key)
		if err != nil {
			return nil, err
		}
		cells[cell{table: l.ID, key: key}] = true
		for i, column := range l.Columns {
			if conflict.Column < 0 || conflict.Column == i {
				cells[cell{table: l.ID, column: column.ID, key: key}] = true
			}
		}
	}
	return cells, r.eachChanged(ctx, reopened.edits, nil, func(at cell, _ cellChange) { cells[at] = true })
}

// eachChanged calls found for the cells that a delta changes, and says whether some fields have only additions to each.
func (r writeReader) eachChanged(ctx context.Context, delta table.Delta, fields history.Fields, found func(cell, cellChange)) error {
	definitions, err := changedDefinitions(r.graph.Env, delta)
	if err != nil {
		return err
	}
	for at := range definitions {
		if r.definitions == nil || r.definitions[at] {
			found(at, cellChange{})
		}
	}
	for _, t := range delta.Tables {
		for _, at := range droppedColumns(t) {
			found(at, cellChange{})
		}
		if !r.wants(cell{table: t.Layout().ID}) {
			continue
		}
		if err := r.eachChangedIn(ctx, t, fields, found); err != nil {
			return err
		}
	}
	return nil
}

func (r writeReader) eachChangedIn(ctx context.Context, t table.TableDelta, fields history.Fields, found func(cell, cellChange)) error {
	l := t.Layout()
	reader := rowops.NewChangeReader(l)
	for change, err := range r.rowsOf(t) {
		was, now, err := reader.Read(change, err)
		if err != nil {
			return err
		}
		key, err := r.leastKey(ctx, l, change.Key)
		row := cell{table: l.ID, key: key}
		wanted := r.wants(row)
		how := cellChange{key: change.Key, had: was != nil, has: now != nil}
		if wanted && how.had != how.has {
			found(row, how)
		}
		for i := 0; i < len(l.Columns) && err == nil; i++ {
			at := cell{table: l.ID, column: l.Columns[i].ID, key: key}
			if (wanted || r.wants(at.wholeColumn())) && changesCell(was, now, i) {
				how.adds, err = counts.OnlyAddedTo(r.graph.Env, fields, l, i, change.Key)
				found(at, how)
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

func (r writeReader) leastKey(ctx context.Context, l *table.Layout, key []byte) (string, error) {
	chain, err := r.ties.Chain(ctx, l, key)
	if err != nil {
		return "", err
	}
	return string(slices.MinFunc(chain, bytes.Compare)), nil
}
