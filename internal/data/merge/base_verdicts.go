package merge

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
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
