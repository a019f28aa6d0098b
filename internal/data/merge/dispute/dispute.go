// Package dispute finds where the two sides of a merge have both decided.
//
// A three-way merge sees only values, and a decision may change none: keeping ours doesn't, and neither does accepting
// work that the base has. So decisions count as writes, and [Merge.Mark] makes the base unknown wherever two of them
// meet. The sides then clash there unless they are equal. There are four such places:
//
//   - Each side has answered a conflict row about one cell, row or definition (answers.go), or about one constraint (constraints.go).
//   - One side has turned work down, and the other has merged it, or decided about its rows or tables (rejections.go).
//     A curator's revert of somebody else's held rows turns those down (reverts.go).
//   - Theirs has taken out work that ours has, and the merge is guarded (rejections.go, lost_hold.go).
//   - One side writes held rows again, and the other went on with them before it heard of the hold (held.go), or has
//     their author's later word on them (later.go).
//
// A revert and a review also ask wherever other work has written: see [Rewritten].
package dispute

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// A Merge is what Mark needs to know of one.
type Merge struct {
	Graph  *history.Graph
	Memory *Memory
	// Base is the one to be marked, and Marker marks it.
	Base   bases.Version
	Marker *bases.Marker
	// Common holds the commits that both sides have, and Commits are those that only one has. Of ours, they need only be
	// those of Deciders and Overtakable.
	Common  *history.Ancestry
	Commits [3][]*history.Commit
	// Heads are each side's first, and Own returns the commits that only it has, or at least those that pass a filter.
	Heads [3]*history.Commit
	Own   func(record.Side, history.Filter) ([]*history.Commit, error)
	// Tips are all the commits that make up each side. Ours has several once sources have been merged in.
	Tips [3][]*history.Commit
	// Guarded says that ours is the survey's own branch, from which nothing that was done elsewhere takes work back.
	Guarded bool
	// Moves returns the changes of key between two commits, for each table of their delta.
	Moves func(from, to *history.Commit, delta table.Delta) ([][]table.KeyChange, error)

	// answersBy returns what answersIn finds in a side's Commits. It looks only once.
	answersBy [3]func() (answers, error)
}

// Deciders passes the commits that decide.
func Deciders() history.Filter {
	return history.Deciding().Or(history.Chosen(), history.RewritingOldHolds())
}

// Overtakable returns our commits that write held rows again, if theirs may have gone on without hearing of their splits.
// That takes a commit of theirs which lacks part of the bases.
func (m Merge) Overtakable(bases []*history.Commit) ([]*history.Commit, error) {
	follows := map[chunk.Hash]bool{bases[0].Hash: len(bases) == 1}
	for _, c := range m.Commits[record.Theirs] {
		if !slices.ContainsFunc(c.Parents, func(h chunk.Hash) bool { return follows[h] }) {
			own, err := m.Own(record.Ours, history.RewritingUpTo(bases...))
			return slices.DeleteFunc(own, func(c *history.Commit) bool { return !c.WaitsForReview() }), err
		}
		follows[c.Hash] = true
	}
	return nil, nil
}

// Possible reports whether the commits that theirs brings can be in dispute with anything. Plain edits can't, but the
// answers in a revert or an import can.
func Possible(theirs []*history.Commit) bool {
	return slices.ContainsFunc(theirs, func(c *history.Commit) bool {
		return len(c.Parents) > 1 || c.Holding() != nil || !c.Resolutions.IsZero()
	})
}

// Mark marks each place in dispute. It returns the commits that take disputed work out, for the merge's commit to record.
func (m Merge) Mark(ctx context.Context) (asked []chunk.Hash, err error) {
	for side, commits := range m.Commits { // what was turned down whole neither decides nor takes out anything
		if m.Commits[side], err = m.Graph.Standing(commits, m.Tips[side]...); err != nil {
			return nil, err
		}
		m.answersBy[side] = sync.OnceValues(func() (answers, error) { return m.answersIn(m.Commits[side]) })
	}
	if err := m.markAnswers(ctx); err != nil {
		return nil, err
	}
	for _, side := range [...]record.Side{record.Ours, record.Theirs} {
		if err := m.markWithdrawals(ctx, side); err != nil {
			return nil, err
		}
		for _, c := range m.Commits[side] {
			stands, err := m.markIfStoodBy(ctx, c, side)
			if stands {
				asked = append(asked, c.Hash)
			}
			switch {
			case err != nil:
			case m.Guarded && side == record.Theirs && m.isLostHold(c):
				err = m.markAcceptedMeanwhile(ctx, c)
			case c.IsReview():
				err = m.markRepeatedRefusals(ctx, c, side)
			case c.WaitsForReview():
				err = cmp.Or(m.markWentOn(ctx, side.Other(), c), m.markListedCells(ctx, c))
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return asked, nil
}
