package dispute

import (
	"bytes"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/moves"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// Holdings are the rows and definitions that one split holds. Its reasons may name a whole table, but then only the
// rows that its backlog changed there wait. Holdings are not safe for concurrent use.
type Holdings struct {
	graph *history.Graph
	// first is the split's first commit, and with has the held rows: it is the second, or the backlog's tip.
	first, with *history.Commit
	reasons     tree.Tree
	// definitions says that some of those wait.
	definitions bool
	// change leads from first to with. It is read when it is needed.
	change *table.Delta
	// keys has the sorted digests of the keys in each of its tables that has been asked about.
	keys map[*table.Layout][]uint64
	// ties has the changes of key by which a held row may be found under another.
	ties *moves.Ties
}

// HoldingsOf returns what a split holds, given either of its commits.
func HoldingsOf(g *history.Graph, c *history.Commit) (*Holdings, error) {
	parent, err := g.Load(c.Parents[0])
	h := &Holdings{graph: g, first: c, with: parent, keys: map[*table.Layout][]uint64{}}
	if c.WaitsForReview() {
		h.first = parent
		h.with = c
	}
	h.reasons = g.Env.Trees.Open(c.Holding().Reasons)
	h.definitions = c.Holding().Definitions > 0
	return h, err
}

// Follow has RowsIn, and all that rests on it, know a held row under any key that some commits gave it or took from it.
func (h *Holdings) Follow(commits []*history.Commit) { h.ties = moves.TiesOf(h.graph, commits) }

// HasTable reports whether anything waits in a table or view.
func (h *Holdings) HasTable(name string) (bool, error) {
	places := h.reasons.Cursor()
	place := record.TablePlace(name)
	return places.Seek(place) && bytes.HasPrefix(places.Key(), place), places.Err()
}

// HasRow reports whether a row of any version of a table waits. If that can't be told from its key, it may, and so counts.
func (h *Holdings) HasRow(ctx context.Context, l *table.Layout, key []byte) (bool, error) {
	if _, named, err := h.reasons.Get(record.RowPlace(l.Name, key)); named || err != nil {
		return named, err
	}
	if _, whole, err := h.reasons.Get(record.RowPlace(l.Name, nil)); !whole {
		return false, err
	}
	change, err := h.Change(ctx)
	if err != nil || h.first.MayHoldElsewhere() { // format 2 also held rows that it didn't change
		return err == nil, err
	}
	at := slices.IndexFunc(change.Tables, func(t table.TableDelta) bool {
		return t.From != nil && t.To != nil && t.To.ID == l.ID && t.To.KeySpace() == l.KeySpace()
	})
	if at < 0 {
		return true, nil
	}
	keys, err := h.keysIn(change.Tables[at])
	_, changed := slices.BinarySearch(keys, history.CellsDigest(key))
	return changed, err
}

// has is HasRow for a place, which may be a definition.
func (h *Holdings) has(ctx context.Context, d bases.Doubt) (held bool, err error) {
	if d.Keys == nil && h.definitions {
		return record.IsHeld(h.reasons, d.Name, nil)
	}
	for i := 0; i < len(d.Keys) && !held && err == nil; i++ {
		held, err = h.HasRow(ctx, d.Table, d.Keys[i])
	}
	return held, err
}

// HasPlace reports whether an answer may be about anything that waits.
func (h *Holdings) HasPlace(ctx context.Context, p Place) (held bool, err error) {
	if p.Table == nil {
		return h.HasTable(p.Name)
	}
	if named, err := h.HasTable(p.Table.Name); err != nil {
		return false, err
	} else if !named || len(p.Keys) == 0 {
		return h.hasVersionOf(ctx, p.Table)
	}
	for i := 0; i < len(p.Keys) && !held && err == nil; i++ {
		held, err = h.hasAlong(ctx, p.Table, p.Keys[i])
	}
	return held, err
}

func (h *Holdings) keysIn(t table.TableDelta) ([]uint64, error) {
	if keys, known := h.keys[t.To]; known {
		return keys, nil
	}
	var keys []uint64
	for change, err := range t.Rows {
		if err != nil {
			return nil, err
		}
		keys = append(keys, history.CellsDigest(change.Key))
	}
	slices.Sort(keys)
	h.keys[t.To] = keys
	return keys, nil
}

// Change returns the changes that wait.
func (h *Holdings) Change(ctx context.Context) (table.Delta, error) {
	if h.change != nil {
		return *h.change, nil
	}
	change, err := h.graph.Delta(ctx, h.first, h.with)
	if err == nil {
		h.change = &change
	}
	return change, err
}

// Touches reports whether a change is to any row that waits, or to any definition at all.
func (h *Holdings) Touches(ctx context.Context, change table.Delta) (bool, error) {
	if change.From.Hash() != change.To.Hash() {
		return true, nil
	}
	return h.hasAnyOf(ctx, change)
}

// HasWorkOf reports whether anything that a commit of the backlog itself changed may wait. A merge changes only what
// differs from all its parents, and a clean one changes nothing.
func (h *Holdings) HasWorkOf(ctx context.Context, c *history.Commit) (bool, error) {
	if len(c.Parents) > 1 && c.Resolutions.IsZero() {
		return false, nil
	}
	parents, err := h.graph.LoadAll(c.Parents)
	has := err == nil
	for i := 0; i < len(parents) && has; i++ {
		var own table.Delta
		if own, err = h.graph.Delta(ctx, parents[i], c); err != nil {
			return false, err
		}
		has, err = h.hasAnyOf(ctx, own)
	}
	return has, err
}

// hasAnyOf reports whether any part of a change may be among those that wait.
func (h *Holdings) hasAnyOf(ctx context.Context, change table.Delta) (has bool, err error) {
	for _, name := range change.ChangedViews() {
		if has, err = h.HasTable(name); has || err != nil {
			return has, err
		}
	}
	for i := 0; i < len(change.Tables) && !has && err == nil; i++ {
		has, err = h.HasAnyIn(ctx, change.Tables[i])
	}
	return has, err
}

// HasAnyIn reports whether any change to one table may be among those that wait.
func (h *Holdings) HasAnyIn(ctx context.Context, t table.TableDelta) (bool, error) {
	if !table.SameSchema(t.From, t.To) {
		return h.hasVersionOf(ctx, t.Layout())
	}
	if some, err := h.HasTable(t.To.Name); !some {
		if err != nil || !h.definitions {
			return false, err
		}
		return h.hasVersionOf(ctx, t.To) // under another name
	}
	for _, err := range h.RowsIn(ctx, t) {
		return err == nil, err
	}
	return false, nil
}

// RowsIn yields those of a table's changes that are to rows which wait.
func (h *Holdings) RowsIn(ctx context.Context, t table.TableDelta) tree.Changes {
	return func(yield func(tree.Change, error) bool) {
		some, err := h.HasTable(t.Layout().Name)
		if !some && err == nil {
			return
		}
		if err != nil {
			yield(tree.Change{}, err)
			return
		}
		for change, err := range t.Rows {
			held := false
			if err == nil {
				held, err = h.hasAlong(ctx, t.Layout(), change.Key)
			}
			if (held || err != nil) && !yield(change, err) {
				return
			}
		}
	}
}

// hasAlong is HasRow for a key, and for all that are tied to it.
func (h *Holdings) hasAlong(ctx context.Context, l *table.Layout, key []byte) (bool, error) {
	chain, err := h.ties.Chain(ctx, l, key)
	if err != nil {
		return false, err
	}
	return h.has(ctx, bases.Doubt{Table: l, Keys: chain})
}

// hasVersionOf reports whether anything waits in a table, by any of its names.
func (h *Holdings) hasVersionOf(ctx context.Context, l *table.Layout) (bool, error) {
	if named, err := h.HasTable(l.Name); named || err != nil {
		return named, err
	}
	change, err := h.Change(ctx)
	return slices.ContainsFunc(change.Tables, func(t table.TableDelta) bool { return t.Layout().ID == l.ID }), err
}
