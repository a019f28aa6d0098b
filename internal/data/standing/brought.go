package standing

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
)

// An intake is what a review really brought into the tables of some work. That was not turned down, though the review may
// have decided against its row: a deletion may land after all, and a row that comes back has its author's corrections.
type intake struct {
	graph  *history.Graph
	review *history.Commit
	work   []*history.Commit
	// missed has, in the tables that were asked about, the columns of each write that the review did not bring. It lacks
	// the rows that the review left alone.
	missed map[table.ID]map[write][]int
}

// A write is what one commit did under one key.
type write struct {
	commit chunk.Hash
	key    string
}

// missedOf returns the columns of a commit's write that the review did not bring. known is false if it left the row alone.
func (in *intake) missedOf(ctx context.Context, made *history.Commit, l *table.Layout, key []byte) (columns []int, known bool, err error) {
	if in.missed[l.ID] == nil {
		if in.missed[l.ID], err = in.read(ctx, history.RefTo(l)); err != nil {
			return nil, false, err
		}
	}
	columns, known = in.missed[l.ID][write{made.Hash, string(key)}]
	return columns, known, nil
}

func (in *intake) read(ctx context.Context, of history.TableRef) (map[write][]int, error) {
	missed := map[write][]int{}
	brought, err := in.rowsBrought(ctx, of)
	if len(brought) == 0 || err != nil {
		return missed, err
	}
	for _, made := range slices.Backward(in.work) {
		if len(made.Parents) != 1 {
			continue
		}
		t, err := changesTo(ctx, in.graph, made, of)
		if err == nil && t.To != nil {
			err = enterMissed(missed, made, t, brought)
		}
		if err != nil {
			return nil, err
		}
	}
	return missed, nil
}

// changesTo returns what a commit did to one table. To is nil if it did nothing, or dropped it.
func changesTo(ctx context.Context, g *history.Graph, c *history.Commit, of history.TableRef) (table.TableDelta, error) {
	diff, err := changesOf(ctx, g, c)
	if err != nil {
		return table.TableDelta{}, err
	}
	for _, t := range diff.Tables {
		if t.To != nil && of.Is(history.RefTo(t.To)) {
			return t, nil
		}
	}
	return table.TableDelta{}, nil
}

// A broughtRow is what a review did to one row.
type broughtRow struct {
	layout *table.Layout
	// cells has the values that it changed, by position. It is nil if it deleted the row.
	cells map[int]value.Value
	// matched has the positions that some work is known to have given those values, and ended says the same of the deletion.
	// What that work had replaced counts as brought too.
	matched map[int]bool
	ended   bool
}

// rowsBrought returns the rows of a table that the review changed, up to mostPlaces.
func (in *intake) rowsBrought(ctx context.Context, of history.TableRef) (map[table.RowID]*broughtRow, error) {
	t, err := changesTo(ctx, in.graph, in.review, of)
	if t.To == nil || err != nil {
		return nil, err
	}
	rows := map[table.RowID]*broughtRow{}
	for change, err := range table.DiffByID(t.Rows) {
		if err != nil || len(rows) == mostPlaces {
			return rows, err
		}
		row := &broughtRow{layout: t.To, matched: map[int]bool{}}
		if row.cells, err = cellsWritten(t.To, change); err != nil {
			return nil, err
		}
		for i, c := range t.To.Columns {
			if c.Type.Kind == value.KindCounter && len(in.review.Parents) > 2 { // an equal sum may be another branch's
				delete(row.cells, i)
			}
		}
		rows[change.ID()] = row
	}
	return rows, nil
}

// cellsWritten returns the values that a change gives a row, by position, in memory of their own. It is nil for a deletion.
func cellsWritten(l *table.Layout, change table.RowChange) (map[int]value.Value, error) {
	was, errWas := rowops.Decode(l, change.OldKey, change.Old)
	now, errNow := rowops.Decode(l, bytes.Clone(change.NewKey), bytes.Clone(change.New))
	if err := cmp.Or(errWas, errNow); now == nil || err != nil {
		return nil, err
	}
	cells := map[int]value.Value{}
	for i, v := range now {
		if was == nil || !was[i].Equal(v) {
			cells[i] = v
		}
	}
	return cells, nil
}

// enterMissed enters one commit's writes. Those of all later work must have been entered.
func enterMissed(missed map[write][]int, made *history.Commit, t table.TableDelta, brought map[table.RowID]*broughtRow) error {
	for change, err := range table.DiffByID(t.Rows) {
		if err != nil {
			return err
		}
		row := brought[change.ID()]
		if row == nil {
			continue
		}
		cells, err := cellsWritten(t.To, change)
		if err != nil {
			return err
		}
		columns := row.missed(t.To, cells)
		for _, key := range [...][]byte{change.OldKey, change.NewKey} {
			at := write{made.Hash, string(key)}
			missed[at] = append(missed[at], columns...)
		}
	}
	return nil
}

// missed returns those of a write's columns that the review did not bring. A deletion has nil cells, and writes all columns.
func (r *broughtRow) missed(l *table.Layout, cells map[int]value.Value) (columns []int) {
	if r.ended = r.ended || cells == nil && r.cells == nil; r.ended {
		return nil
	}
	for i, at := range table.MatchColumns(r.layout, l) {
		own, wrote := cells[i]
		if v, changed := r.cells[at]; wrote && changed && v.Equal(own) {
			r.matched[at] = true
		}
		if cells == nil || wrote && !r.matched[at] {
			columns = append(columns, i)
		}
	}
	return columns
}
