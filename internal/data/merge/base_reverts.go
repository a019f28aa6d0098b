package merge

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/dispute"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/merge/twins"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// A revert asks before it takes out what other work has entered too. It does so when it is made, about the work that its
// author has heard of, and in a merge about the rest.

// otherWork is what some heads have and a common history lacks, and the tables that they come to.
type otherWork struct {
	graph  *history.Graph
	common *history.Ancestry
	heads  []*history.Commit
	tables *table.Editor
}

// BaseOfRevert returns c, unknown wherever the way back to its parent would pass over other work that a head has.
func BaseOfRevert(ctx context.Context, g *history.Graph, c, parent, head *history.Commit) (Version, error) {
	data, err := g.Snapshot(ctx, head)
	if err != nil {
		return Version{}, err
	}
	doubts, err := otherWork{g, g.Ancestry(c), []*history.Commit{head}, data.Edit()}.doubts(ctx, c, c, parent)
	marker := bases.NewMarker(g, Version{Commit: c})
	if err := errors.Join(err, marker.MarkAll(ctx, doubts)); err != nil {
		return Version{}, err
	}
	return marker.Base(ctx)
}

// doubts returns the places of the work in the undoing of a commit, which leads from one version to another.
func (w otherWork) doubts(ctx context.Context, undone, from, to *history.Commit) ([]bases.Doubt, error) {
	written, errWritten := dispute.RewrittenIn(ctx, w.graph, from, to, w.tables, w.common, w.heads)
	last, err := w.lastCopies(ctx, undone)
	return append(written, last...), errors.Join(errWritten, err)
}

// lastCopies returns the rows of a commit's import that stand for the work's own, since those were dropped in their favour.
func (w otherWork) lastCopies(ctx context.Context, undone *history.Commit) (doubts []bases.Doubt, err error) {
	if !hasImports(undone) {
		return nil, nil
	}
	index := twins.NewIndex(w.graph)
	others, err := w.common.MissingOf(twins.Bringing(), w.heads...)
	if err := errors.Join(err, index.Add([]*history.Commit{undone})); err != nil {
		return nil, err
	}
	reverted := history.RevertedAmong(others)
	for _, c := range others {
		if reverted[c.Hash] {
			continue
		}
		pairs, err := index.Find(ctx, c, []*history.Commit{c})
		for i := 0; i < len(pairs) && err == nil; i++ {
			doubts, err = w.appendIfLast(doubts, pairs[i])
		}
		if err != nil {
			return nil, err
		}
	}
	return doubts, nil
}

// appendIfLast appends the rows of our copy, unless all of theirs is left.
func (w otherWork) appendIfLast(doubts []bases.Doubt, pair twins.Pair) ([]bases.Doubt, error) {
	if left, err := countRows(w.tables, pair.Theirs.Table, pair.Theirs.Keys); left == len(pair.Theirs.Keys) || err != nil {
		return doubts, err
	}
	for _, key := range pair.Ours.Keys {
		doubts = append(doubts, bases.Doubt{Name: pair.Ours.Table.Name, Table: pair.Ours.Table, Keys: [][]byte{key}, Column: -1})
	}
	return doubts, nil
}

// markReverts marks where one side's revert of a shared commit would pass over the other side's work.
func (m *Merger) markReverts(ctx context.Context, src *source, marker *bases.Marker) error {
	common := m.graph.Ancestry(src.bases...)
	heads := [3][]*history.Commit{Ours: m.heads(), Theirs: {src.theirs.Commit}}
	for _, side := range [...]Side{Ours, Theirs} {
		reverts, err := m.standingReverts(side, src, common)
		if err != nil {
			return err
		}
		if len(reverts) == 0 {
			continue
		}
		tables, err := m.tablesOf(ctx, src)
		other := otherWork{m.graph, common, heads[side.Other()], tables[side.Other()]}
		for i := 0; i < len(reverts) && err == nil; i++ {
			err = other.markRevert(ctx, reverts[i], tables[side], marker)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// standingReverts returns a side's reverts, but for those that it has reverted in their turn.
func (m *Merger) standingReverts(side Side, src *source, common *history.Ancestry) (commits []*history.Commit, err error) {
	if side == Theirs {
		commits, err = m.graph.WorkIn(src.brought)
	} else if len(src.brought) > 1 { // a single commit of theirs hides nothing of what it wrote
		commits, err = m.since.Between(history.Tagged(history.TagWentBack), common, m.known)
	}
	reverted := history.RevertedAmong(commits)
	return slices.DeleteFunc(slices.Clone(commits), func(c *history.Commit) bool {
		return c.Reverted().IsZero() || len(c.Parents) != 1 || reverted[c.Hash]
	}), err
}

// markRevert marks the places of the work in one revert. It is given the tables of the revert's side.
func (w otherWork) markRevert(ctx context.Context, revert *history.Commit, own *table.Editor, marker *bases.Marker) error {
	undone, err := w.common.Find(revert.Reverted())
	if undone == nil {
		return err
	}
	before, err := w.graph.Load(revert.Parents[0])
	if err != nil {
		return err
	}
	doubts, err := w.doubts(ctx, undone, before, revert)
	for i := 0; i < len(doubts) && err == nil; i++ {
		err = markIfUndone(ctx, doubts[i], own, marker)
	}
	return err
}

// markIfUndone passes over a cell that is undone in the base already, and a row that is back on the revert's side. Rows
// that the revert itself brings back are left to markRevived.
func markIfUndone(ctx context.Context, d bases.Doubt, own *table.Editor, marker *bases.Marker) error {
	switch {
	case d.Existence:
		return nil
	case d.Column < 0:
		if kept, err := countRows(own, d.Table, d.Keys); kept > 0 || err != nil {
			return err
		}
	default:
		before, err := rowops.Decode(d.Table, d.Keys[0], d.Cells)
		if err != nil {
			return err
		}
		d.Unless = func(inBase value.Value) bool { return !inBase.Equal(before[d.Column]) }
	}
	return marker.Mark(ctx, d)
}

// tablesOf returns the three versions of a source's merge, for reading.
func (m *Merger) tablesOf(ctx context.Context, src *source) ([3]*table.Editor, error) {
	base, errBase := src.base.Snapshot(ctx, m.graph)
	theirs, err := src.theirs.Snapshot(ctx, m.graph)
	if err := errors.Join(errBase, err); err != nil {
		return [3]*table.Editor{}, err
	}
	return [3]*table.Editor{base.Edit(), m.editor.Clone(), theirs.Edit()}, nil
}
