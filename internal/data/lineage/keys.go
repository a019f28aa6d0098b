package lineage

import (
	"bytes"
	"context"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// A row keeps its ID when its key is corrected, so its past is that of several keys.

// A course is a trace for each key that a row has had, all over the same stages. The first is for its newest key.
type course struct {
	id     table.RowID
	traces []*trace
}

// courseOf follows the row that has a key in the newest commit.
func (l *Lineage) courseOf(ctx context.Context, key []value.Value) (*course, error) {
	for keys := [][]value.Value{key}; ; {
		traces, err := l.traceAll(ctx, keys)
		if err != nil {
			return nil, err
		}
		c := &course{traces: traces}
		newest := traces[0].stages[len(traces[0].stages)-1]
		cells := traces[0].states[newest.place].cells
		if cells == nil {
			return c, nil
		}
		c.id = table.IDOf(traces[0].keys[newest.era], cells)
		if keys, err = c.withFormerKeys(ctx, keys); len(keys) == len(traces) || err != nil {
			return c, err
		}
	}
}

// at returns the trace that has the row in a stage, or nil.
func (c *course) at(s *stage) *trace {
	for _, t := range c.traces {
		if cells := t.states[s.place].cells; cells != nil && table.IDOf(t.keys[s.era], cells).Is(c.id) {
			return t
		}
	}
	return nil
}

// withFormerKeys adds to some keys the row's first one, and each from which a commit moved it to a known one.
func (c *course) withFormerKeys(ctx context.Context, keys [][]value.Value) ([][]value.Value, error) {
	l := c.traces[0].Lineage
	add := func(layout *table.Layout, encoded []byte) {
		row := layout.NewRow()
		if encoded == nil || row.Reset(encoded, nil) != nil { // the table had another key then
			return
		}
		key := row.KeyValues()
		isKnown := func(known []value.Value) bool { return slices.EqualFunc(known, key, value.Value.Equal) }
		if !slices.ContainsFunc(keys, isKnown) {
			keys = append(keys, key)
		}
	}
	add(l.Layout, []byte(c.id.First))
	for _, s := range c.traces[0].stages {
		t := c.at(s)
		if t == nil || t.states[s.place].edit == nil || len(s.Parents) != 1 || !s.MovesRows() || c.at(s.base()) != nil {
			continue
		}
		former, err := l.keyBefore(ctx, s, c.id)
		if err != nil {
			return nil, err
		}
		add(s.layout, former)
	}
	return keys, nil
}

// keyBefore returns the key from which a stage's commit has moved a row, or nil.
func (l *Lineage) keyBefore(ctx context.Context, s *stage, id table.RowID) ([]byte, error) {
	all := versions{Lineage: l, stages: []*stage{s}}
	changes, err := all.changes(ctx, 0)
	if err != nil {
		return nil, err
	}
	for change, err := range changes {
		if err != nil || change.Old != nil && table.IDOf(change.Key, change.Old).Is(id) {
			return bytes.Clone(change.Key), err
		}
	}
	return nil, nil
}
