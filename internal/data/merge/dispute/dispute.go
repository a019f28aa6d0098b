// Package dispute finds where the two sides of a merge have decided differently.
//
// A three-way merge sees only values, and a decision may change none: keeping ours doesn't, and neither does accepting
// work that the base has. So decisions count as writes, and [Mark] makes the base unknown wherever two of them meet and
// differ. The sides then clash there unless they are equal. There are three such places:
//
//   - Each side has answered a conflict row about one cell, row or definition (answers.go).
//   - One side has turned work down, and the other has merged it (rejections.go).
//   - Theirs has taken out work that ours has, and the merge is guarded (rejections.go).
package dispute

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/table"
)

// A Merge is what Mark needs to know of one.
type Merge struct {
	Graph *history.Graph
	// Common holds the commits that both sides have. Ours and Theirs are those that only one has.
	Common       *history.Ancestry
	Ours, Theirs []*history.Commit
	// Guarded says that ours is the survey's own branch, from which nothing that was done elsewhere takes work back.
	Guarded bool
	// Moves returns the changes of key between two commits, for each table of their delta.
	Moves func(from, to *history.Commit, delta table.Delta) ([][]table.KeyChange, error)
}

// Possible reports whether the commits that theirs brings can be in dispute with anything. Plain edits can't.
func Possible(theirs []*history.Commit) bool {
	return slices.ContainsFunc(theirs, func(c *history.Commit) bool { return len(c.Parents) > 1 || c.Holding() != nil })
}

// Mark returns the base of a merge, unknown wherever the sides have decided differently. Where they have decided alike,
// it has what they decided.
func Mark(ctx context.Context, m Merge, base bases.Version) (bases.Version, error) {
	base, err := m.compareAnswers(ctx, base)
	if err != nil {
		return base, err
	}
	return m.markDisputedWork(ctx, base)
}
