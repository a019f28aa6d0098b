package border

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// Shares are a change to the whole survey, divided among its regions. They leave out the shared tables, which every
// region takes as they are: see WithShared. They are safe for concurrent use.
type Shares struct {
	// Map, env and catalog are the later version's.
	*Map
	env     *table.Env
	catalog *table.Catalog
	// TouchShared says that the change may edit a shared table.
	TouchShared bool

	mu sync.Mutex
	// edits are by region. A share is nil once it has been dropped.
	edits map[string]share
}

// A share has one region's edits, by table of the later catalog.
type share map[*table.Layout][]tree.Edit

func (s *Shares) add(region string, l *table.Layout, key, cells []byte) {
	if region == Nowhere {
		return
	}
	if s.edits[region] == nil {
		s.edits[region] = share{}
	}
	s.edits[region][l] = append(s.edits[region][l], editOf(key, cells))
}

func (s *Shares) of(region string) (own, common share, dropped bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	own, listed := s.edits[region]
	return own, s.edits[Everywhere], listed && own == nil
}

// Touch reports whether the change edits a region's own rows, rules or members.
func (s *Shares) Touch(region string) bool {
	own, common, _ := s.of(region)
	return len(own)+len(common) > 0
}

// Give reports whether the change surely writes a row of a region's own.
func (s *Shares) Give(region string, l *table.Layout, key []byte) bool {
	own, _, _ := s.of(region)
	at, found := slices.BinarySearchFunc(own[l], key, func(e tree.Edit, key []byte) int { return bytes.Compare(e.Key, key) }) // those that move come last
	return found && !own[l][at].Delete
}

// Drop frees a region's share. The other methods may then no longer be called for it.
func (s *Shares) Drop(region string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.edits[region] != nil {
		s.edits[region] = nil
	}
}

// Dropped reports whether it has been.
func (s *Shares) Dropped(region string) bool {
	_, _, dropped := s.of(region)
	return dropped
}

// A Guess is what a region has made of its part by itself. That is mostly what the whole has made of the region's work.
type Guess struct {
	Data   table.Snapshot
	Change table.Delta
}

// Apply returns a region's part of the later version, given its part of the earlier. The shared tables stay behind, or are
// empty if their definitions change. A table is taken from the guess, which may be empty, if that has just the same edits.
func (s *Shares) Apply(ctx context.Context, region string, part table.Snapshot, guess Guess) (table.Snapshot, error) {
	env := part.Env
	catalog, err := catalogIn(env, s.env, s.catalog)
	if err != nil {
		return part, err
	}
	own, common, _ := s.of(region)
	rows := slices.Repeat([]tree.Tree{env.Trees.Open(chunk.Hash{})}, len(catalog.Tables))
	for i, source := range table.MatchTables(part.Catalog, catalog) {
		l := s.catalog.Tables[i]
		if source >= 0 && (!s.IsShared(l) || table.SameSchema(part.Catalog.Tables[source], l)) {
			rows[i], err = env.Carry(ctx, part.At(source), catalog.Tables[i])
		}
		edits := slices.Concat(own[l], common[l])
		slices.SortStableFunc(edits, deletionsFirst)
		switch {
		case err != nil:
		case len(edits) > 0 && part.Catalog.Hash() == catalog.Hash() && guess.makes(l, edits):
			rows[i] = guess.Data.At(i).Rows
		default:
			rows[i], err = Apply(ctx, rows[i], edits)
		}
		if err != nil {
			return part, err
		}
	}
	return env.NewSnapshot(catalog, rows), nil
}

// makes reports whether the guess's changes to a table are just some edits. It is false if they can't be read.
func (g Guess) makes(l *table.Layout, edits []tree.Edit) bool {
	at := slices.IndexFunc(g.Change.Tables, func(t table.TableDelta) bool { return t.To.Name == l.Name })
	if at < 0 {
		return false
	}
	for c, err := range g.Change.Tables[at].Rows {
		if err != nil || len(edits) == 0 || !bytes.Equal(c.Key, edits[0].Key) || !tree.SameValue(c.New, edits[0].Value) {
			return false
		}
		edits = edits[1:]
	}
	return len(edits) == 0
}

// deletionsFirst lets a row stay that a region had as everybody's and now has as its own, or the other way round.
func deletionsFirst(a, b tree.Edit) int {
	switch order := bytes.Compare(a.Key, b.Key); {
	case order != 0 || a.Delete == b.Delete:
		return order
	case a.Delete:
		return -1
	}
	return 1
}

// WithShared returns a region's part with the shared tables of a snapshot that has the same definitions, and this map.
func (m *Map) WithShared(part, data table.Snapshot) (table.Snapshot, error) {
	rows := make([]tree.Tree, len(part.Catalog.Tables))
	for i, t := range part.Tables() {
		rows[i] = t.Rows
		if m.isSharedName(t.Layout) {
			root := data.At(i).Rows.Root()
			if err := CopyChunks(data.Env, part.Env, root); err != nil {
				return part, err
			}
			rows[i] = part.Env.Trees.Open(root)
		}
	}
	return part.Env.NewSnapshot(part.Catalog, rows), nil
}

// PatchShared is WithShared, given the edits that lead to those tables from the part's. It checks their old cells.
func (m *Map) PatchShared(ctx context.Context, part table.Snapshot, change table.Delta) (_ table.Snapshot, err error) {
	rows := make([]tree.Tree, len(part.Catalog.Tables))
	for i, t := range part.Tables() {
		rows[i] = t.Rows
	}
	for _, t := range change.Tables {
		if m.isSharedName(t.To) && err == nil {
			i := part.Catalog.Position(t.To.Name)
			rows[i], err = part.At(i).Patch(ctx, t.Rows)
		}
	}
	if err != nil {
		return part, err
	}
	return part.Env.NewSnapshot(part.Catalog, rows), nil
}

// isSharedName is IsShared for a table of the same catalog in any Env.
func (m *Map) isSharedName(l *table.Layout) bool {
	for regional := range m.up {
		if regional.Name == l.Name {
			return false
		}
	}
	return !l.IsReserved()
}
