package dispute

import (
	"cmp"
	"context"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// A write is one place that some work changed or decided about.
type write struct {
	bases.Doubt
	// was and now are the cell, or the row as rowops.Shown gives it, if edited says that those are known.
	was, now value.Value
	edited   bool
}

// A marking marks the place of a write, or passes over it.
type marking func(context.Context, write) error

func (m Merge) markAlways(ctx context.Context, w write) error { return m.Marker.Mark(ctx, w.Doubt) }

// markIfInBase passes over a place in which the base is as it would be without the write.
func (m Merge) markIfInBase(ctx context.Context, w write) error {
	if w.edited {
		w.Unless = w.was.Equal
	}
	return m.Marker.Mark(ctx, w.Doubt)
}

// markIfLikeBase passes over an edit that differs from the base, and so clashes anyway.
func (m Merge) markIfLikeBase(ctx context.Context, w write) error {
	if w.edited {
		w.Unless = func(base value.Value) bool { return !base.Equal(w.now) }
	}
	return m.Marker.Mark(ctx, w.Doubt)
}

// eachWrite visits what a commit itself wrote. A merge writes only where it settles a clash.
func (m Merge) eachWrite(ctx context.Context, c *history.Commit, visit marking) error {
	if len(c.Parents) == 1 || c.Holding() != nil {
		parent, err := m.Graph.Load(c.Parents[0])
		if err != nil {
			return err
		}
		return m.eachChange(ctx, parent, c, visit)
	}
	for p, err := range Places(m.Graph, c) {
		if err == nil && !p.Answer.IsOverRule() {
			p.Existence = p.Column < 0
			err = visit(ctx, write{Doubt: p.Doubt})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// eachChange visits whatever differs between two commits.
func (m Merge) eachChange(ctx context.Context, without, with *history.Commit, visit marking) error {
	work, err := m.Graph.Delta(ctx, without, with)
	if err != nil {
		return err
	}
	moves, err := m.Moves(without, with, work)
	for i, t := range work.Tables {
		if err == nil && !table.SameSchema(t.From, t.To) {
			err = visit(ctx, write{Doubt: bases.Doubt{Name: t.Layout().Name, Table: t.Layout(), Parts: bases.PartsBetween(t.From, t.To)}})
		}
		if err == nil && t.From != nil && t.To != nil {
			err = eachChangeIn(ctx, t, table.KeysOf(moves[i]), visit)
		}
	}
	for _, name := range work.ChangedViews() {
		err = cmp.Or(err, visit(ctx, write{Doubt: bases.Doubt{Name: name}}))
	}
	return err
}

// eachChangeIn visits the rows that came or went in a table, and the cells that changed.
func eachChangeIn(ctx context.Context, t table.TableDelta, moved map[string]bool, visit marking) error {
	for change, err := range t.Rows {
		was, errWas := rowops.Decode(t.To, change.Key, change.Old)
		now, errNow := rowops.Decode(t.To, change.Key, change.New)
		err = cmp.Or(err, errWas, errNow)
		d := bases.Doubt{Name: t.To.Name, Table: t.To, Keys: [][]byte{change.Key}, Cells: change.New, Column: -1}
		if now == nil {
			d.Cells = change.Old
		}
		if err == nil && (was == nil || now == nil) {
			d.Existence = !moved[string(change.Key)] // the base may have a moved row under another key
			err = visit(ctx, write{d, rowops.Shown(t.To, was), rowops.Shown(t.To, now), true})
		}
		for d.Column = 0; d.Column < min(len(was), len(now)) && err == nil; d.Column++ {
			if !was[d.Column].Equal(now[d.Column]) {
				err = visit(ctx, write{d, was[d.Column], now[d.Column], true})
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
