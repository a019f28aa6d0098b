package dispute

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/value"
)

// A hold may take in rows that were waiting already. If the home loses that hold in a restore, and accepts those rows
// before it is back, the base has them too. The hold would then take them away again.

// isLostHold reports whether one of their commits is a hold at home, and comes without the commit that writes its rows again.
func (m Merge) isLostHold(hold *history.Commit) bool {
	writesAgain := func(c *history.Commit) bool { return c.WaitsForReview() && c.Parents[0] == hold.Hash }
	return hold.Holding() != nil && !hold.WaitsForReview() && !TakesOut(hold) && !slices.ContainsFunc(m.Commits[record.Theirs], writesAgain)
}

// markAcceptedMeanwhile marks the waiting rows that such a hold took in, if ours has accepted them.
func (m Merge) markAcceptedMeanwhile(ctx context.Context, hold *history.Commit) error {
	waited, err := m.waitedBelow(hold)
	if len(waited) == 0 || err != nil {
		return err
	}
	if accepted, err := m.chose(m.Commits[record.Ours], hold, waited); !accepted {
		return err
	}
	ownHolds, err := m.Own(record.Ours, history.Tagged(history.TagHolding))
	mark := func(ctx context.Context, w write) error {
		if len(ownHolds) > 0 && w.Keys != nil && w.Column >= 0 && w.Table.Columns[w.Column].Type.Kind == value.KindCounter {
			return nil // the book of counts knows additions that both sides have held
		}
		return m.markIfInBase(ctx, w)
	}
	for i := 0; i < len(waited) && err == nil; i++ { // the hold itself may have them under other keys than the base
		err = m.eachWrite(ctx, waited[i], mark)
	}
	return err
}

// waitedBelow returns the commits in a hold's backlog that both sides have, and that write held rows again.
func (m Merge) waitedBelow(hold *history.Commit) (waited []*history.Commit, err error) {
	backlog, err := m.Graph.BacklogOf(hold.Holding())
	for i := 0; i < len(backlog) && err == nil; i++ {
		var common bool
		if common, err = m.Common.Contains(backlog[i]); common && backlog[i].WaitsForReview() {
			waited = append(waited, backlog[i])
		}
	}
	return waited, err
}
