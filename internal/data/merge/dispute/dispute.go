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
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/table"
)

// A Merge is what Mark needs to know of one.
type Merge struct {
	Graph *history.Graph
	// Common holds the commits that both sides have. Ours and Theirs are those that only one has.
	Common       *history.Ancestry
	Ours, Theirs []*history.Commit
	// Open holds the answers that ours has given in a merge that is not committed yet, and Catalog its tables.
	Open    []record.Resolution
	Catalog *table.Catalog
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
// it has what they decided. It also returns the commits that take disputed work out, for the merge's commit to record.
func Mark(ctx context.Context, m Merge, base bases.Version) (_ bases.Version, asked []*history.Commit, err error) {
	if base, err = m.compareAnswers(ctx, base); err != nil {
		return base, nil, err
	}
	return m.markDisputedWork(ctx, base)
}

// A Doubt is a cell, a row if Column is -1, or a whole table if Key is nil.
type Doubt struct {
	Table  *table.Layout
	Key    []byte
	Column int
}

// MarkDoubts returns a base that is unknown in some places, as far as it has them.
func MarkDoubts(ctx context.Context, g *history.Graph, base bases.Version, doubts []Doubt) (bases.Version, error) {
	base, err := bases.MarkUnknown(ctx, g, base, func(m *bases.Marker) (err error) {
		for i := 0; i < len(doubts) && err == nil; i++ {
			err = m.Mark(doubts[i].Table, doubts[i].Key, func(column int) bool { return doubts[i].Column < 0 || column == doubts[i].Column })
		}
		return err
	})
	for _, d := range doubts {
		if d.Key == nil && err == nil {
			base, err = withUnknownDefinition(base, d.Table.Name, d.Table)
		}
	}
	return base, err
}
