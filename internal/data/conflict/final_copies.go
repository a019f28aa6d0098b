package conflict

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/table"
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
	way.Reverts, err = o.revertsOfRefills(ctx, refills, c.Table)
	if err != nil {
		return err
	}
	refusal := o.refuseAsFinal(c.String(), shared, way)
	if len(way.Reverts) > 0 {
		refusal.landsWith = refills[len(refills)-1]
	}
	return refusal
}

// revertsOfRefills returns those of some commits in a table's family, newest first, or none if they would take back other work.
func (o *Open) revertsOfRefills(ctx context.Context, refills []*history.Commit, l *table.Layout) (reverts []Revert, _ error) {
	for _, commit := range slices.Backward(refills) {
		catalog, err := o.graph.Catalog(commit)
		if err != nil {
			return nil, err
		}
		family := familyIn(catalog, l)
		if hasMore, err := hasTypedWork(ctx, o.graph, commit, family); hasMore || err != nil {
			return nil, err
		}
		reverts = append(reverts, Revert{Commit: commit.Hash.Short(), Tables: family})
	}
	return reverts, nil
}

func (o *Open) isPull() bool { return len(o.additions.Tagged(history.TagPulled)) > 0 }
