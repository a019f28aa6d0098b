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

// An excuse says of one change, from was to now, whether a base that has a value there stays known.
type excuse func(was, now, base value.Value) bool

func never(_, _, _ value.Value) bool        { return false }
func lacksIt(was, _, base value.Value) bool { return base.Equal(was) }
func showsIt(_, now, base value.Value) bool { return !base.Equal(now) }

// markOwnWork marks what a commit wrote. A clean merge writes nothing.
func (m Merge) markOwnWork(ctx context.Context, c *history.Commit, unless excuse) error {
	if len(c.Parents) == 0 || len(c.Parents) > 1 && c.Resolutions.IsZero() && c.Holding() == nil {
		return nil
	}
	parent, err := m.Graph.Load(c.Parents[0])
	if err != nil {
		return err
	}
	return m.markWork(ctx, parent, c, unless)
}

// markWork marks whatever differs between two commits.
func (m Merge) markWork(ctx context.Context, without, with *history.Commit, unless excuse) error {
	work, err := m.Graph.Delta(ctx, without, with)
	if err != nil {
		return err
	}
	moves, err := m.Moves(without, with, work)
	for i, t := range work.Tables {
		if err == nil && !table.SameSchema(t.From, t.To) {
			err = m.Marker.Mark(ctx, bases.Doubt{Name: t.Layout().Name, Table: t.Layout()})
		}
		if err == nil && t.From != nil && t.To != nil {
			err = m.markRows(ctx, t, moves[i], unless)
		}
	}
	for _, name := range work.ChangedViews() {
		err = cmp.Or(err, m.Marker.Mark(ctx, bases.Doubt{Name: name}))
	}
	return err
}

// markRows marks the rows that came or went in a table, and the cells that changed.
func (m Merge) markRows(ctx context.Context, t table.TableDelta, moves []table.KeyChange, unless excuse) error {
	moved := table.KeysOf(moves)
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
			err = m.markChange(ctx, d, rowops.Shown(t.To, was), rowops.Shown(t.To, now), unless)
		}
		for d.Column = 0; d.Column < min(len(was), len(now)) && err == nil; d.Column++ {
			if !was[d.Column].Equal(now[d.Column]) {
				err = m.markChange(ctx, d, was[d.Column], now[d.Column], unless)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (m Merge) markChange(ctx context.Context, d bases.Doubt, was, now value.Value, unless excuse) error {
	d.Unless = func(base value.Value) bool { return unless(was, now, base) }
	return m.Marker.Mark(ctx, d)
}
