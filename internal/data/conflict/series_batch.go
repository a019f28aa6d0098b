package conflict

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// A commit costs far more than a small merge, and a turn reads in it only what was decided about its own rows. So turns
// that just edit rows, and each different ones, share a commit, as the syncs of a lander's batch do.

// A batch is some turns that get one commit.
type batch struct {
	merger *merge.Merger
	// parents are the commit that the batch started from, and one for each of its sources.
	parents []*history.Commit
	sources []storedSource
	// tables are as the turns have left them, conflicts are those without an answer, and log has the resolutions.
	tables    *table.Editor
	conflicts *record.Ledger
	log       *tree.Editor
	// rows are those of the turns' footprints, and closed says that no other turn may join.
	rows   map[rowID]bool
	closed bool
	// opened is set if the last turn's answers may have reached beyond their cells. It is the tables before those.
	opened *table.Snapshot
}

// newBatch returns an empty batch, given a merger that has just started from ours.
func newBatch(g *history.Graph, m *merge.Merger, ours *history.Commit, mode Mode) *batch {
	if mode >= Guarded {
		m.Guard()
	}
	b := &batch{merger: m, parents: []*history.Commit{ours}, conflicts: record.NewLedger(g.Env), log: rowops.EmptyTree(g.Env).Edit(), rows: map[rowID]bool{}}
	b.tables, _ = m.State()
	return b
}

// admits reports whether a turn may join.
func (b *batch) admits(f footprint) bool {
	return len(b.sources) == 0 || !b.closed && f.simple && !slices.ContainsFunc(f.rows, func(row rowID) bool { return b.rows[row] })
}

// enter takes in a turn that has been settled as far as it has answers.
func (b *batch) enter(t playedTurn, tables *table.Editor) {
	b.parents = append(b.parents, t.Theirs.Commit)
	b.sources = append(b.sources, storedSource{Name: t.Name, Theirs: storedVersion{Commit: t.Theirs.Commit.Hash}, Head: t.head.Hash, Asked: t.Asked})
	b.tables = tables
	b.closed = !t.footprint.simple || b.opened != nil
	for _, row := range t.footprint.rows {
		b.rows[row] = true
	}
}

// commit writes what a person would who committed the batch now. The tables hold our side of each open conflict, so that
// counts as taken.
func (b *batch) commit(ctx context.Context, g *history.Graph) (_ *history.Commit, err error) {
	d := history.Draft{Parents: b.parents, Derived: true}
	o := &Open{graph: g, log: b.log, versions: map[storedVersion]*versionReader{}}
	o.Sources = b.sources
	for _, c := range b.parents {
		o.Parents = append(o.Parents, c.Hash)
	}
	o.Logged = record.AssumedSerial
	for c, err := range b.conflicts.All(nil) {
		if err == nil && !c.Kind.IsConstraint() {
			err = o.logResolution(c, Ours.String(), c.Sides[Ours])
		}
		if err != nil {
			return nil, err
		}
	}
	if o.Reaching = b.opened != nil; o.Reaching {
		o.opened = *b.opened
	}
	if d.Data, err = b.tables.Snapshot(ctx); err != nil {
		return nil, err
	}
	if d.Resolutions, err = o.Notes(ctx, d.Data); err != nil {
		return nil, err
	}
	d.Fields = history.Fields(nil).With(o.Facts()...)
	start, err := g.Snapshot(ctx, b.parents[0])
	if err != nil {
		return nil, err
	}
	if prepared, err := rules.Prepare(ctx, start, d.Data); err == nil { // the real commit refuses a rule that can't be read
		d.Data = prepared
	}
	return g.Write(ctx, d)
}
