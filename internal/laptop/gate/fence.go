package gate

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/rules/fence"
	"tabletrail/internal/data/table"
	"tabletrail/internal/laptop"
	"tabletrail/internal/repo"
)

// Followed returns the rules of some tables of the current branch, with what they named before any rename.
func Followed(ctx context.Context, w *repo.Work, data table.Snapshot) (rules.Rules, error) {
	inForce, err := rules.Of(data)
	if !inForce.HasFence() || err != nil {
		return inForce, err
	}
	heads := func() ([]*history.Commit, error) { return []*history.Commit{w.Head}, nil }
	return new(rules.Locks).Follow(ctx, w.Repo.Graph, inForce, heads)
}

// WouldCross returns the reasons for which locked columns and frozen rows would hold the uncommitted changes and, if
// withCommits is set, the commits that the shared branch lacks.
func WouldCross(ctx context.Context, l *laptop.Laptop, w *repo.Work, withCommits bool) ([]string, error) {
	if w.Branch != repo.MainBranch || w.Data.Catalog.Table(table.RulesTable) == nil {
		return nil, nil
	}
	committed, err := w.Repo.Graph.Snapshot(ctx, w.Head)
	if err != nil {
		return nil, err
	}
	inForce, err := Followed(ctx, w, committed)
	if !inForce.HasFence() || err != nil {
		return nil, err
	}
	var ofCommits []rules.Breach
	if withCommits {
		if ofCommits, err = breachesAhead(ctx, w); err != nil {
			return nil, err
		}
	}
	ofCommits = slices.DeleteFunc(ofCommits, func(b rules.Breach) bool { return !b.Tried })
	who, err := l.Sign(w)
	if err != nil || inForce.Trusts(who.Author) || !w.Merge.IsZero() {
		return reasonsOf(ofCommits), err
	}
	uncommitted, err := inForce.BreachesBy(ctx, fence.Effect{Before: committed, After: w.Data})
	return reasonsOf(append(ofCommits, uncommitted...)), err
}
