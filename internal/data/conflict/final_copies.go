package conflict

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/storage/chunk"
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
	if way.Alone, err = o.earlierBringer(c, refills); way.Alone == "" && err == nil {
		way.Reverts, err = o.revertsOfRefills(ctx, refills, c, shared)
	}
	if err != nil {
		return err
	}
	refusal := o.refuseAsFinal(c.String(), shared, way)
	if len(way.Reverts) > 0 {
		refusal.landsWith = refills[len(refills)-1]
	}
	return refusal
}

// earlierBringer names the first source before a conflict's own that has brought one of some commits, or its held rows. Those
// can't be reverted before they have landed.
func (o *Open) earlierBringer(c *record.Conflict, commits []*history.Commit) (string, error) {
	for _, src := range o.Sources[:c.Source] {
		sides, err := o.graph.LoadAll([]chunk.Hash{o.Parents[0], src.Theirs.Commit})
		if err != nil {
			return "", err
		}
		brought, err := o.graph.Ancestry(sides[0]).Missing(sides[1])
		if err == nil {
			brought, err = o.graph.WorkIn(brought)
		}
		if err != nil || len(history.Union(brought, commits)) < len(brought)+len(commits) {
			return src.Name, err
		}
	}
	return "", nil
}

// revertsOfRefills returns those of some commits in a table's family, newest first, or none if they would take back other work,
// or one of them has been reverted before.
func (o *Open) revertsOfRefills(ctx context.Context, refills []*history.Commit, c *record.Conflict, side Side) (reverts []Revert, _ error) {
	past, err := o.pastsAgainst(c.Source)
	if err != nil {
		return nil, err
	}
	undoings, err := o.graph.Ancestry(past.heads[side.Other()]...).MissingOf(history.Tagged(history.TagWentBack), past.heads[side]...)
	if err != nil {
		return nil, err
	}
	for _, commit := range slices.Backward(refills) {
		if slices.ContainsFunc(undoings, func(other *history.Commit) bool { return other.Reverted() == commit.Hash }) {
			return nil, nil
		}
		catalog, err := o.graph.Catalog(commit)
		if err != nil {
			return nil, err
		}
		family := familyIn(catalog, c.Table)
		if hasMore, err := hasTypedWork(ctx, o.graph, commit, family); hasMore || err != nil {
			return nil, err
		}
		reverts = append(reverts, Revert{Commit: commit.Hash.Short(), Tables: family})
	}
	return reverts, nil
}

func (o *Open) isPull() bool { return len(o.additions.Tagged(history.TagPulled)) > 0 }
