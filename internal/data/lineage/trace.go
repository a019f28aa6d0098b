package lineage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A trace is one row in every stage of its past.
type trace struct {
	*past
	// keys has the row's key in the eras where it can be told.
	keys   map[*era][]byte
	states []rowState
}

// A rowState is what a trace knows of one stage.
type rowState struct {
	// edit is what the commit's own tree says of the row, if anything. A whole table gives no Old.
	edit *tree.Change
	// edited is the nearest stage with an edit among this one and those that it is built on, if there is one.
	edited *stage
	// cells is the row, or nil if there is none. borrowed says that they come from an edit which a merge takes over.
	cells    []byte
	borrowed bool
}

// trace works out the row with this key in every stage, oldest first, as a replay of the edits would.
func (l *Lineage) trace(ctx context.Context, key []value.Value) (*trace, error) {
	keyIn := func(e *era) []byte { return l.encodeKey(e, key) }
	p, err := l.pastOf(ctx, [][]byte{keyIn(l.eras[l.head.Catalog])})
	if err != nil {
		return nil, err
	}
	return l.traceIn(ctx, p, keyIn)
}

// traceAll is trace for several encoded keys, over the same stages.
func (l *Lineage) traceAll(ctx context.Context, keys [][]byte) ([]*trace, error) {
	p, err := l.pastOf(ctx, keys)
	traces := make([]*trace, len(keys))
	for i := 0; i < len(keys) && err == nil; i++ {
		traces[i], err = l.traceIn(ctx, p, recoder(l.Layout, keys[i]))
	}
	return traces, err
}

func (l *Lineage) traceIn(ctx context.Context, p *past, keyIn func(*era) []byte) (_ *trace, err error) {
	t := &trace{past: p, keys: map[*era][]byte{}, states: make([]rowState, len(p.stages))}
	for _, e := range l.eras {
		t.keys[e] = keyIn(e)
	}
	for i, s := range p.stages {
		if t.states[i].edit, err = t.lookUp(s, t.keys[s.era]); err != nil {
			return nil, err
		}
		if err := cmp.Or(t.step(ctx, s), ctx.Err()); err != nil {
			return nil, err
		}
	}
	return t, nil
}

func (t *trace) lookUp(s *stage, key []byte) (*tree.Change, error) {
	if key == nil || s.own.IsZero() {
		return nil, nil
	}
	found, ok, err := t.graph.Env.Trees.Open(s.own.Root).Get(key)
	switch {
	case err != nil || !ok && !s.own.Whole:
		return nil, err
	case s.own.Whole:
		return &tree.Change{Key: key, New: found}, nil
	}
	edit, err := history.DecodeEdit(key, found)
	return &edit, err
}

func (t *trace) step(ctx context.Context, s *stage) (err error) {
	m := &t.states[s.place]
	if m.edit != nil {
		m.edited = s
		m.cells = m.edit.New
		return nil
	}
	m.edited = t.lastEdited(s.base())
	if t.keys[s.era] == nil {
		return nil
	}
	lent, err := t.lastBorrowed(s)
	if lent != nil {
		m.cells = lent.New
		m.borrowed = true
	} else if err == nil {
		m.cells, err = t.inherited(ctx, s)
	}
	return err
}

func (t *trace) lastEdited(s *stage) *stage {
	if s == nil {
		return nil
	}
	return t.states[s.place].edited
}

// lastBorrowed returns the last edit of the row among those that a merge takes over, or nil.
func (t *trace) lastBorrowed(s *stage) (*tree.Change, error) {
	for _, r := range slices.Backward(s.Borrowed) {
		tip, err := t.graph.Load(r.Tip)
		if err != nil {
			return nil, err
		}
		for lender := t.lastEdited(t.byHash[r.Tip]); lender != nil && lender.Height+uint64(r.Count) > tip.Height; lender = t.lastEdited(lender.base()) {
			if !lender.own.Whole && table.SameSchema(lender.layout, s.layout) {
				return t.states[lender.place].edit, nil
			}
		}
	}
	return nil, nil
}

// inherited returns the row as s has it from the parent that it is built on, before any edit. Where keys were
// rewritten, any row might have become this one, and only the parent's snapshot can tell.
func (t *trace) inherited(ctx context.Context, s *stage) ([]byte, error) {
	from := s.base()
	if from == nil {
		return nil, nil
	}
	if from.era == s.era {
		return t.states[from.place].cells, nil
	}
	source := table.MatchTables(from.catalog, s.catalog)[s.position]
	if source < 0 {
		return nil, nil
	}
	if source == from.position && t.keys[from.era] != nil && table.NewConverter(from.layout, s.layout).SameKeys() {
		return t.carried(from, s)
	}
	rows, err := t.startOf(ctx, s)
	if err != nil {
		return nil, err
	}
	cells, _, err := rows.Get(t.keys[s.era])
	return cells, err
}

// carried returns the row of one stage in the layout of a later one, or nil if it is not the same row there.
func (t *trace) carried(from, to *stage) ([]byte, error) {
	e, cells := from.era, t.states[from.place].cells
	if cells == nil || e == to.era {
		return cells, nil
	}
	c := table.NewLenientConverter(e.layout, to.layout)
	key, cells, err := c.Row(t.keys[e], cells)
	if errors.Is(err, table.ErrRekey) || err == nil && !bytes.Equal(key, t.keys[to.era]) {
		return nil, nil
	}
	return append([]byte{}, cells...), err
}

// startOf returns the rows that a stage's edits start from. It builds the parent's snapshot, if that has the table.
func (l *Lineage) startOf(ctx context.Context, s *stage) (rows tree.Tree, err error) {
	none := l.graph.Env.Trees.Open(chunk.Hash{})
	parent := s.base()
	if parent == nil {
		return none, nil
	}
	source := table.MatchTables(parent.catalog, s.catalog)[s.position]
	if source < 0 {
		return none, nil
	}
	var data table.Snapshot
	against, err := l.graph.Load(s.Against())
	if err == nil {
		data, err = l.graph.Snapshot(ctx, against)
	}
	if err == nil {
		rows, err = l.graph.Env.Carry(ctx, data.At(source), s.layout)
	}
	if errors.Is(err, table.ErrRekey) {
		return none, nil
	}
	return rows, err
}
