package merge

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// One curator may accept a branch while another rejects it. Both then have its commits, so the base has its changes, and
// the rejection would look like the only change since. The rows are made unknown there, so that the two clash.

// markDisputedWork makes the rows of each branch on which the sides' verdicts differ unknown in a source's base.
func (m *Merger) markDisputedWork(ctx context.Context, src *source) error {
	var theirs []history.Verdict
	for _, c := range src.brought {
		theirs = append(theirs, c.Verdicts()...)
	}
	if len(theirs) == 0 {
		return nil
	}
	own, err := m.commitsSince(src.bases)
	if err != nil {
		return err
	}
	for _, c := range own {
		for _, ours := range c.Verdicts() {
			if !slices.ContainsFunc(theirs, func(v history.Verdict) bool { return v.Head == ours.Head && v.Rejected != ours.Rejected }) {
				continue
			}
			changes, err := m.changesJudged(ctx, c, ours)
			if err != nil {
				return err
			}
			if src.base, err = bases.MarkUnknown(ctx, m.graph, src.base, func(u *bases.Marker) error { return u.Each(changes, markChange) }); err != nil {
				return err
			}
		}
	}
	return nil
}

// changesJudged returns the changes that one of a commit's verdicts was on.
func (m *Merger) changesJudged(ctx context.Context, c *history.Commit, v history.Verdict) (table.Delta, error) {
	shared, err := m.graph.Load(c.Parents[0])
	if err != nil {
		return table.Delta{}, err
	}
	head, err := m.graph.Load(v.Head)
	if err != nil {
		return table.Delta{}, err
	}
	return m.graph.DeltaSince(ctx, shared, head)
}

func markChange(rows *table.Rows, key []byte, was, now *table.Row) error {
	if was == nil || now == nil {
		return rows.Set(key, rowops.UnknownRow(rows.Layout))
	}
	return rowops.MarkUnknown(rows, key, slices.DeleteFunc(rowops.CellColumns(rows.Layout), func(i int) bool { return !rowops.Wrote(was, now, i) }))
}

// markRejectedCounts marks as unknown the counts that one side takes back, if the other has rejected rows that were held
// of that work. The rejection undoes the commit that held them, which is another act, and yet takes the same counts away.
func (f *actFinder) markRejectedCounts(ctx context.Context, base Version, side Side) (Version, error) {
	undone := map[chunk.Hash]bool{}
	for act, d := range f.done[side] {
		undone[act.Commit] = undone[act.Commit] || d.Times < 0
	}
	for _, c := range f.commits[side.Other()] {
		rejected, err := f.graph.Rejected(c)
		if err != nil {
			return Version{}, err
		}
		for _, held := range rejected {
			if base, err = f.markHeldCounts(ctx, base, held, undone); err != nil {
				return Version{}, err
			}
		}
	}
	return base, nil
}

// markHeldCounts marks the counts that wait in a commit, and that the undone commits behind it changed.
func (f *actFinder) markHeldCounts(ctx context.Context, base Version, held *history.Commit, undone map[chunk.Hash]bool) (Version, error) {
	work, err := f.graph.WorkBehind(held)
	work = slices.DeleteFunc(work, func(c *history.Commit) bool { return !undone[c.Hash] })
	if len(work) == 0 || err != nil {
		return base, err
	}
	waiting, err := f.graph.OwnDelta(ctx, held)
	if err != nil {
		return Version{}, err
	}
	return f.markUnknown(ctx, base, func(u *unknownMarker) error {
		for _, c := range work {
			own, err := f.graph.OwnDelta(ctx, c)
			if err == nil {
				err = u.countsInBoth(waiting, own)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}
