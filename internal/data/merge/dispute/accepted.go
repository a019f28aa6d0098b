package dispute

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// covers reports whether an answer about a table is also one to the question that a row's answer settled. It is if it
// took the table whole, or accepted work which the other had too.
func (m Merge) covers(ctx context.Context, whole, row Place) (bool, error) {
	if !whole.Answer.IsOverRule() {
		return whole.Answer.Get("column_name").IsNull(), nil
	}
	key := [3]chunk.Hash{row.Commit.Hash, whole.Commit.Hash, whole.Answer.TheirCommit}
	shared, err := remember(&m.Memory.accepted, key, func() (sharedWork, error) { return m.acceptedIn(ctx, row.Commit, whole) })
	return shared.all || shared.some && row.Keys == nil || slices.ContainsFunc(row.spots(), func(at spot) bool { return shared.rows[at] }), err
}

// A sharedWork is how much of an accepted branch another commit has: all of it, or else what it did to some rows. A branch
// that is accepted on one shared branch may bring work from another.
type sharedWork struct {
	all bool
	// some says that it has part of the work that waited.
	some bool
	rows map[spot]bool
}

func (m Merge) acceptedIn(ctx context.Context, c *history.Commit, acceptance Place) (shared sharedWork, err error) {
	branch, err := m.Graph.Load(acceptance.Answer.TheirCommit)
	if err != nil {
		return shared, err
	}
	has := m.Graph.Ancestry(c)
	if shared.all, err = showsAny(m.Graph, has, []*history.Commit{branch}); shared.all || err != nil {
		return shared, err
	}
	before, err := m.Graph.Load(acceptance.Commit.Parents[0])
	if err != nil {
		return shared, err
	}
	shared.rows = map[spot]bool{}
	work, err := m.Graph.Ancestry(before).Missing(branch)
	if err == nil {
		work, err = m.Graph.WorkIn(work)
	}
	if err == nil {
		shared.some, err = showsAny(m.Graph, has, work)
	}
	if err != nil {
		return shared, err
	}
	common, err := has.Bases(branch)
	for i := 0; i < len(common) && err == nil; i++ {
		err = m.addRowsBrought(ctx, before, common[i], shared.rows)
	}
	return shared, err
}

// addRowsBrought adds the rows that a merge of one commit into another changes.
func (m Merge) addRowsBrought(ctx context.Context, into, c *history.Commit, rows map[spot]bool) error {
	if had, err := m.Graph.IsAncestor(c, into); had || err != nil {
		return err
	}
	brought, err := m.Graph.DeltaSince(ctx, into, c)
	for _, t := range brought.Tables {
		for change, err := range t.Rows {
			if err != nil {
				return err
			}
			rows[spot{name: table.Fold(t.Layout().Name), key: string(change.Key)}] = true
		}
	}
	return err
}
