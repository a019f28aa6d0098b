package conflict

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
)

// Nothing says which of the rows that a query or a file has made are copies of ended ones, and which are new work. So no
// answer deletes them once they have landed. The other side's changes are made again by hand, or the refill is reverted first.

// requireNoCopiesLost refuses a side of a tangle that lacks such rows.
func (o *Open) requireNoCopiesLost(ctx context.Context, c *record.Conflict, taken Side) error {
	shared, aspect := Ours, record.OfOurCopies
	if o.isPull() {
		shared, aspect = Theirs, record.OfTheirCopies
	}
	if taken == shared || c.Aspects&aspect == 0 || len(o.Parents) == 0 || o.Mode == Plain && !o.isPull() {
		return nil
	}
	refills, err := o.refillsBehind(ctx, c, shared)
	if err != nil {
		return err
	}
	way := WayOn{Why: "landed rows that a query or a file made may be copies or new work", Redo: true}
	for _, commit := range slices.Backward(refills) {
		catalog, err := o.graph.Catalog(commit)
		if err != nil {
			return err
		}
		way.Reverts = append(way.Reverts, Revert{Commit: commit.Hash.Short(), Tables: familyIn(catalog, c.Table)})
	}
	refusal := o.refuseAsFinal(c.String(), shared, way)
	if len(refills) > 0 {
		refusal.landsWith = refills[len(refills)-1]
	}
	return refusal
}

func (o *Open) isPull() bool { return len(o.additions.Tagged(history.TagPulled)) > 0 }
