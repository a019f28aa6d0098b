package merge

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/dispute"
	"tabletrail/internal/storage/chunk"
)

// A side may have written what the base has. That counts in a review, against a row that has come back, and where both
// sides have undone one commit.

// Review says that theirs has waited. Its merge then clashes wherever the work behind a head has written, even if that has
// left what the base has. The head is the commit that its turn starts from.
func (m *Merger) Review(theirs, head *history.Commit) {
	m.reviewed = theirs
	m.reviewer = head
	m.next = nil
}

// markRewritten marks those places in a source's base.
func (m *Merger) markRewritten(ctx context.Context, src *source, marker *bases.Marker) error {
	if src.theirs.Commit != m.reviewed || len(src.bases) != 1 {
		return nil
	}
	var err error
	src.rewritten, err = dispute.Rewritten(ctx, m.graph, src.bases[0], m.reviewer, m.reviewed)
	return errors.Join(err, marker.MarkAll(ctx, src.rewritten))
}

// markRevived marks the rows that one side has brought back, unaware that the other has deleted them too.
func (m *Merger) markRevived(ctx context.Context, src *source, marker *bases.Marker) error {
	sides, err := m.mayHaveRevived(src)
	if len(sides) == 0 || err != nil {
		return err
	}
	change, err := src.base.ChangesTo(ctx, m.graph, src.theirs)
	for i := 0; i < len(sides) && err == nil; i++ {
		revival := dispute.Revival{Tables: m.editor.Clone(), Others: []*history.Commit{src.theirs.Commit}, Common: m.graph.Ancestry(src.bases...), Change: change}
		if sides[i] == Theirs {
			theirs, err := src.theirs.Snapshot(ctx, m.graph)
			if err != nil {
				return err
			}
			revival.Tables = theirs.Edit()
			revival.Others = m.heads()
		}
		doubts, errDoubts := revival.Doubts(ctx, m.graph)
		err = errors.Join(errDoubts, marker.MarkAll(ctx, doubts))
	}
	return err
}

// mayHaveRevived returns the sides for which that is worth a search. A deletion of theirs is hidden only by a merge.
func (m *Merger) mayHaveRevived(src *source) (sides []Side, err error) {
	work, err := m.graph.WorkIn(src.brought)
	if len(src.bases) == 0 || err != nil {
		return nil, err
	}
	if slices.ContainsFunc(work, (*history.Commit).MayRevive) {
		sides = append(sides, Theirs)
	}
	isMerge := func(c *history.Commit) bool { return len(c.Parents) > 1 }
	if !slices.ContainsFunc(src.brought, isMerge) || !slices.ContainsFunc(src.brought, (*history.Commit).MayDelete) {
		return sides, nil
	}
	own, err := m.since.Between(history.Reviving(), m.graph.Ancestry(src.bases...), m.known)
	if slices.ContainsFunc(own, (*history.Commit).MayRevive) {
		sides = append(sides, Ours)
	}
	return sides, err
}

// markRedone is for a commit that one side has reverted, and the other has reverted or turned down. If the first has
// since done some of it again, it has what the base has there, and the other's undoing would take that too.
func (m *Merger) markRedone(ctx context.Context, src *source, marker *bases.Marker) (err error) {
	undoes := func(c *history.Commit) bool { return c.TurnsDown() || !c.Reverted().IsZero() }
	if len(src.bases) == 0 || !slices.ContainsFunc(src.brought, undoes) {
		return nil
	}
	commits := [3][]*history.Commit{Theirs: src.brought}
	undoing := history.Tagged(history.TagWentBack, history.TagTurnsDown)
	if commits[Ours], err = m.since.Between(undoing, m.graph.Ancestry(src.bases...), m.known); err != nil {
		return err
	}
	for _, side := range [...]Side{Ours, Theirs} {
		undone, err := undoneBy(m.graph, commits[side.Other()])
		for _, c := range commits[side] {
			if undone[c.Reverted()] && err == nil {
				err = m.markRedoneBy(ctx, side, src, c.Reverted(), marker)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// undoneBy returns the commits that some others revert or turn down.
func undoneBy(g *history.Graph, commits []*history.Commit) (map[chunk.Hash]bool, error) {
	undone := map[chunk.Hash]bool{}
	for _, c := range commits {
		if !c.Reverted().IsZero() {
			undone[c.Reverted()] = true
		}
		if !c.TurnsDown() {
			continue
		}
		rejected, errWhole := g.Rejected(c)
		behind, errPart := g.WorkBehind(c)
		work, err := g.WorkIn(append(rejected, behind...))
		if err := errors.Join(errWhole, errPart, err); err != nil {
			return nil, err
		}
		for _, own := range work {
			undone[own.Hash] = true
		}
	}
	return undone, nil
}

// markRedoneBy marks where one side has done again what a commit did.
func (m *Merger) markRedoneBy(ctx context.Context, side Side, src *source, undone chunk.Hash, marker *bases.Marker) error {
	c, err := m.graph.Ancestry(src.bases...).Find(undone)
	if c == nil || len(c.Parents) != 1 {
		return err
	}
	parent, err := m.graph.Load(c.Parents[0])
	if err != nil {
		return err
	}
	var doubts []bases.Doubt
	if side == Ours {
		doubts, err = dispute.RewrittenIn(ctx, m.graph, c, parent, m.editor.Clone(), m.graph.Ancestry(c), m.heads())
	} else {
		doubts, err = dispute.Rewritten(ctx, m.graph, c, src.theirs.Commit, parent)
	}
	return errors.Join(err, marker.MarkAll(ctx, doubts))
}
