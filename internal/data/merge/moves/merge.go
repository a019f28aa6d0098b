package moves

import (
	"cmp"
	"context"
	"sync"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// An Input is a merge whose rows have been merged by key.
type Input struct {
	Graph *history.Graph
	// Merged holds the tables, and Tables has an entry for each of them.
	Merged *table.Editor
	Tables []*Table
	// Routes lead from the base to each side.
	Routes [3]*Route
	// Commits returns the commits that a side has and the base lacks, oldest first. It may leave out those that
	// don't pass a filter.
	Commits func(Side, history.Filter) ([]*history.Commit, error)
	// Refills returns at least those commits of a side that refilled a table, held ones included.
	Refills func(Side) ([]*history.Commit, error)
	// Log returns a log that has those commits.
	Log func(Side) (*Log, error)
	// IsLong says that a side has so many commits that looking for a few keys is quicker than reading its Log.
	IsLong [3]bool
	// Clash records a conflict.
	Clash func(*record.Conflict) error
	// Trying says that conflicts need only be counted.
	Trying bool
	// Undoes says that theirs comes before the base, as in a revert.
	Undoes bool
	// Committed says that each side's commits are all that leads to it from the base.
	Committed bool
}

// A Table is one table of an Input. All its rows are given in the merged layout.
type Table struct {
	*table.Layout
	// Ours returns the cells that ours has under a key, or nil.
	Ours func(key []byte) ([]byte, error)
	// Changes returns what a side changed, or nil if that is surely nothing. Ours may be costly to read.
	Changes func(Side) (tree.Changes, error)
	// Layouts are those for each side's trail, and nil if its moves don't lead to the merged keys.
	Layouts [3][]*table.Layout
	// Rebuilt says which sides rebuilt the table, and Realigned which did so in a way that gave rows unrelated hidden keys.
	Rebuilt, Realigned [3]bool
	// Lacked are the new columns that each side lacks, and whose default is not constant.
	Lacked [3][]int
	// Untraced says for which sides nothing is known of the rows that they changed: any may be any of the base's.
	Untraced [3]bool
	// Unmatched says that both sides have the table, but that it is taken whole from one. The other's rows are not known.
	Unmatched bool
	// Knots are sets of keys among which a side may have moved, removed and brought back rows in any way.
	Knots [3][][][]byte

	// Contested are the keys that both sides changed, and Removals says that a side has no row under one of them.
	Contested [][]byte
	Removals  bool
	// BothAdded are those among them that the base lacks, and under which the sides have unlike rows.
	BothAdded [][]byte
	// Orphans has the keys of the rows that an earlier try left without a parent.
	Orphans map[string]bool
	// Twins has the keys of the new rows that both sides may have taken from one file. The base has a stand-in for each.
	Twins map[string]bool
	// Misfits are the values that don't fit a new type, by key.
	Misfits map[string][]Misfit

	// Write puts a row in the merged table, or removes it if cells is nil.
	Write func(key, cells []byte) error
	// Forget drops the conflicts that the merge by key found under a contested key.
	Forget func(key []byte) error
	// MergeCells merges the cells of a row that both sides changed, and that will have this key. It is nil if
	// only one side changed the table.
	MergeCells func(key []byte, row Versions) ([]byte, error)

	// slots are the tracked keys.
	slots  map[string]*slot
	trails [3]*Trail
	// contested has the keys of Contested, once there is a reason to look them up.
	contested map[string]bool
}

// A Misfit is a value as one side wrote it.
type Misfit struct {
	Side   Side
	Column int
	Value  value.Value
}

// Versions are one row in the three versions, each under its own key. A side that lacks the row holds nothing.
type Versions [3]rowops.Row

// trailOn returns the trail of a side's version of the table.
func (t *Table) trailOn(r *Route, side Side) (*Trail, error) {
	if t.Layouts[side] == nil {
		return nil, nil
	}
	return r.Trail(t.Layout, t.Layouts[side]...)
}

// Tracks reports whether Merge has dealt with the rows under a key.
func (t *Table) Tracks(key []byte) bool { return t.slots[string(key)] != nil }

// IsContested reports whether a key is one of Contested.
func (t *Table) IsContested(key []byte) bool {
	if t.contested == nil {
		t.contested = map[string]bool{}
		for _, key := range t.Contested {
			t.contested[string(key)] = true
		}
	}
	return t.contested[string(key)]
}

// Moved reports whether a key is tracked, or either side moved a row from or to it. It is for after Merge.
func (t *Table) Moved(key []byte) (bool, error) {
	if t.Tracks(key) {
		return true, nil
	}
	return t.isMoved(key)
}

func (t *Table) isMoved(key []byte) (bool, error) {
	if touched, err := t.trails[Ours].Touches(key); touched || err != nil {
		return err == nil, err
	}
	return t.trails[Theirs].Touches(key)
}

// An UnmatchedError means that a table must clash whole. Either it has no key and was rebuilt, and one side's version of a
// row that both touched can't be found, or a tangle in it is too large, or has children in an Unmatched table.
type UnmatchedError struct{ Table *Table }

func (e *UnmatchedError) Error() string { return "the rows of " + e.Table.Name + " can't be matched" }

// Merge merges the rows that moved or were removed, and their children. It records the moves that ours gets.
func Merge(ctx context.Context, in Input) error {
	m, err := start(ctx, in)
	if err != nil {
		return err
	}
	if err := m.trackAll(ctx); err != nil {
		return err
	}
	if err := m.write(); err != nil {
		return err
	}
	for _, t := range m.tables {
		if err := m.mergeRemovals(ctx, t); err != nil {
			return err
		}
	}
	return nil
}

// A merger holds what is known of an Input's rows.
type merger struct {
	Input
	tables []*tracker
	links  []*link
	// shelf holds the large values of the tracked rows, and shelved says where, by their hashes.
	shelf   *tree.Editor
	shelved map[chunk.Hash]place
	// grew is set whenever a key is tracked.
	grew bool
	// all are the moves in all of each side's commits, once they are needed.
	all [3]*Route
	// bothRevive is findRevivers, asked once.
	bothRevive func() (bool, error)
}

func start(ctx context.Context, in Input) (_ *merger, err error) {
	m := &merger{Input: in, shelf: rowops.EmptyTree(in.Graph.Env).Edit(), shelved: map[chunk.Hash]place{}}
	m.bothRevive = sync.OnceValues(m.findRevivers)
	byLayout := map[string]*tracker{}
	for _, t := range in.Tables {
		byLayout[t.Name] = &tracker{Table: t, merger: m}
		m.tables = append(m.tables, byLayout[t.Name])
		for _, side := range bothSides {
			if t.trails[side], err = t.trailOn(in.Routes[side], side); err != nil {
				return nil, err
			}
			byLayout[t.Name].listKnots(side)
			if err := byLayout[t.Name].listUntraced(side); err != nil {
				return nil, err
			}
		}
	}
	for _, l := range in.Merged.Catalog().Links() {
		if l.Broken == nil {
			m.links = append(m.links, newLink(l, byLayout[l.Child.Name], byLayout[l.Target.Name]))
		}
	}
	for _, t := range m.tables {
		if err := cmp.Or(t.listRefills(ctx, Ours), t.listRefills(ctx, Theirs)); err != nil {
			return nil, err
		}
	}
	return m, ctx.Err()
}

// trackAll tracks keys and judges their rows, until that calls for no more keys.
func (m *merger) trackAll(ctx context.Context) error {
	for _, t := range m.tables {
		if err := cmp.Or(t.trackContested(ctx), t.trackRevivals(ctx), t.trackSpared(ctx)); err != nil {
			return err
		}
	}
	for {
		m.grew = false
		for _, stage := range []func(context.Context) error{m.findRows, m.judge, m.trackChildren} {
			if m.grew {
				break
			}
			if err := stage(ctx); err != nil {
				return err
			}
		}
		if !m.grew || ctx.Err() != nil {
			return ctx.Err()
		}
	}
}
