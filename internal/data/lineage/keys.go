package lineage

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// A row keeps its ID when its key is corrected, so its past is that of several keys.

// A course is a trace for each key that a row has had, all over the same stages. The first is for its newest key.
type course struct {
	id     table.RowID
	traces []*trace
	// replaced has, for the stages before a commit put the row in another's place, that other's ID.
	replaced map[*stage]table.RowID
	// keys are those that the newest layout can encode. A new one may need more stages.
	keys [][]byte
	// born is the trace of the key that the row was born with, and strangers are other rows that have had that key.
	born      *trace
	strangers []table.RowID
}

// courseOf follows the row that has an encoded key in the newest commit.
func (l *Lineage) courseOf(ctx context.Context, key []byte) (*course, error) {
	for keys := [][]byte{key}; ; {
		traces, err := l.traceAll(ctx, keys)
		if err != nil {
			return nil, err
		}
		c := &course{traces: traces, keys: keys, replaced: map[*stage]table.RowID{}}
		newest := traces[0].stages[len(traces[0].stages)-1]
		cells := traces[0].states[newest.place].cells
		if cells == nil {
			return c, nil
		}
		c.id = table.IDOf(traces[0].keys[newest.era], cells)
		if err := c.addFormerKeys(ctx); len(c.keys) == len(keys) || err != nil {
			return c, err
		}
		keys = c.keys
	}
}

// idIn returns the ID that the row has in a stage.
func (c *course) idIn(s *stage) table.RowID {
	if id, ok := c.replaced[s]; ok {
		return id
	}
	return c.id
}

// at returns the trace that has the row in a stage, or nil.
func (c *course) at(s *stage) *trace {
	for _, t := range c.traces {
		if cells := t.states[s.place].cells; hasID(t.keys[s.era], cells, c.idIn(s)) {
			return t
		}
	}
	return nil
}

// addFormerKeys adds the row's first key, and each between which and a known one a commit moved it.
func (c *course) addFormerKeys(ctx context.Context) error {
	newest := c.traces[0]
	if err := c.addKey(ctx, newest.Layout, []byte(c.id.First)); err != nil {
		return err
	}
	for _, s := range slices.Backward(newest.stages) {
		for i, parent := range s.parents {
			if id, ok := c.replaced[s]; ok && c.at(parent) == nil {
				c.replaced[parent] = id
			}
			if c.at(s) == nil || c.at(parent) != nil || parent.layout == nil {
				continue
			}
			layout, key, err := c.keyInParent(ctx, s, i)
			switch {
			case err != nil:
			case key != nil:
				err = c.addKey(ctx, layout, key)
			case len(s.Parents) == 1 && s.Holding() == nil:
				err = c.noteReplaced(ctx, s, parent)
			}
			if err != nil {
				return err
			}
		}
	}
	return c.addNextKeys(ctx)
}

func (c *course) addNextKeys(ctx context.Context) error {
	for _, s := range c.traces[0].stages {
		if err := c.addNextKey(ctx, s); err != nil {
			return err
		}
	}
	return nil
}

// addNextKey adds the key to which a stage moves the row from a known one. A merge of two such moves has the key of neither.
func (c *course) addNextKey(ctx context.Context, s *stage) error {
	if len(s.parents) != 1 || s.Holding() != nil || !s.sameKeys || c.at(s) != nil {
		return nil
	}
	t := c.at(s.parents[0])
	if t == nil || t.states[s.place].edit == nil {
		return nil
	}
	key, err := t.movedBy(ctx, s, func(change tree.Change) bool { return hasID(change.Key, change.New, c.idIn(s)) })
	if key == nil || err != nil {
		return err
	}
	return c.addKey(ctx, s.layout, key)
}

// noteReplaced is for a stage that adds the row. If another ended there under the same key, the row's past goes on with that one's.
func (c *course) noteReplaced(ctx context.Context, s, parent *stage) error {
	t := c.at(s)
	cells, err := t.carried(parent, s)
	if cells == nil || err != nil {
		return err
	}
	id := table.IDOf(t.keys[parent.era], t.states[parent.place].cells)
	if to, err := t.movedBy(ctx, s, func(change tree.Change) bool { return hasID(change.Key, change.New, id) }); to != nil || err != nil {
		return err
	}
	c.replaced[parent] = id
	return c.addKey(ctx, c.traces[0].Layout, []byte(id.First))
}

// keyInParent returns the other key that the row had in a stage's parent i, or nil, and the layout that encodes it.
func (c *course) keyInParent(ctx context.Context, s *stage, i int) (_ *table.Layout, key []byte, err error) {
	t, parent := c.at(s), s.parents[i]
	if (s.layout.Pinned || parent.layout.Pinned) && !table.NewConverter(parent.layout, s.layout).SameKeyColumns() {
		rows, err := t.rowsIn(ctx, s.Parents[i], parent.era)
		if err == nil {
			key, err = KeyOf(ctx, rows, c.idIn(s))
		}
		return parent.layout, key, err
	}
	if t.states[s.place].edit != nil && len(s.Parents) == 1 {
		key, err = t.movedBy(ctx, s, func(change tree.Change) bool { return hasID(change.Key, change.Old, c.idIn(s)) })
	}
	return s.layout, key, err
}

// addKey notes a key of some layout. One of other columns gets its trace at once, since the stages then have all of the table's edits.
func (c *course) addKey(ctx context.Context, layout *table.Layout, encoded []byte) error {
	newest := c.traces[0]
	keyIn := recoder(layout, encoded)
	if table.NewConverter(layout, newest.Layout).SameKeyColumns() {
		key := keyIn(newest.eras[newest.head.Catalog])
		if key != nil && !slices.ContainsFunc(c.keys, func(known []byte) bool { return bytes.Equal(known, key) }) {
			c.keys = append(c.keys, key)
		}
		return nil
	}
	t, err := newest.traceIn(ctx, newest.past, keyIn)
	c.traces = append(c.traces, t)
	return err
}

// recoder returns a function that gives a layout's key as an era encodes it, or nil if the era can't.
func recoder(layout *table.Layout, encoded []byte) func(*era) []byte {
	then := &Lineage{Layout: layout}
	key := decodeKey(layout, encoded)
	return func(e *era) []byte {
		if layout.Keyless() && e.layout != nil && e.layout.Keyless() {
			return encoded
		}
		return then.encodeKey(then.newEra(e.catalog, e.position), key)
	}
}

// decodeKey returns a key's values. It returns none for a hidden key, or for one of another layout.
func decodeKey(layout *table.Layout, encoded []byte) []value.Value {
	row := layout.NewRow()
	if layout.Keyless() || row.Reset(encoded, nil) != nil {
		return nil
	}
	return row.KeyValues()
}

// movedBy returns the key of a wanted change of a stage's commit, if that moves rows. Otherwise it returns nil.
func (l *Lineage) movedBy(ctx context.Context, s *stage, wanted func(tree.Change) bool) ([]byte, error) {
	if !s.MovesRows() {
		return nil, nil
	}
	all := versions{Lineage: l, stages: []*stage{s}}
	changes, err := all.changes(ctx, 0)
	if err != nil {
		return nil, err
	}
	for change, err := range changes {
		if err != nil || wanted(change) {
			return bytes.Clone(change.Key), err
		}
	}
	return nil, nil
}

func hasID(key, cells []byte, id table.RowID) bool {
	return cells != nil && table.IDOf(key, cells).Is(id)
}

// KeyOf returns the key of the row with an ID, or nil. It reads all rows, unless that one has its first key.
func KeyOf(ctx context.Context, rows tree.Tree, id table.RowID) ([]byte, error) {
	first := []byte(id.First)
	if cells, _, err := rows.Get(first); err != nil || hasID(first, cells, id) {
		return first, err
	}
	for row, err := range under(nil, rows) {
		if err := cmp.Or(err, ctx.Err()); err != nil || hasID(row.Key, row.New, id) {
			return bytes.Clone(row.Key), err
		}
	}
	return nil, nil
}
