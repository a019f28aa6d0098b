package gate

import (
	"cmp"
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
	if !inForce.HasFence() && len(inForce.Checks) == 0 || err != nil {
		return inForce, err
	}
	heads := func() ([]*history.Commit, error) { return []*history.Commit{w.Head}, nil }
	return new(rules.Locks).Follow(ctx, w.Repo.Graph, inForce, heads)
}

// WouldCross returns the reasons for which locked columns, frozen rows and checks would hold the uncommitted changes and, if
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

// FrozenUnseen names the tables in which a curator's sync with the home has frozen rows that others had changed first.
func FrozenUnseen(ctx context.Context, l *laptop.Laptop, before, after *repo.Work, home string) ([]string, error) {
	inForce, err := rules.Of(before.Data)
	if before.Branch != repo.MainBranch || len(inForce.Frozen) == 0 || !inForce.Guarded() || err != nil {
		return nil, err
	}
	who, err := l.Sign(before)
	if !inForce.Trusts(who.Author) || err != nil {
		return nil, err
	}
	parted, last, err := ownWork(before, home, who.Author)
	if last == nil {
		return nil, err
	}
	g := after.Repo.Graph
	if change, err := g.Delta(ctx, parted, last); err != nil || !inForce.Fence(g.Env, before.Data.Catalog).IsNear(change) {
		return nil, err
	}
	base, errBase := g.Snapshot(ctx, parted)
	own, errOwn := g.Snapshot(ctx, last)
	merged, err := g.Snapshot(ctx, after.Head)
	if err := cmp.Or(errBase, errOwn, err); err != nil {
		return nil, err
	}
	return inForce.FrozenUnseen(ctx, base, own, merged)
}

// ownWork returns where the head parted from a remote's main, and the last work of this copy's author since, or nil.
// A carrier may have brought others' work on top of that.
func ownWork(w *repo.Work, remote, author string) (parted, last *history.Commit, err error) {
	if parted, err = partedFrom(w, remote); parted == nil {
		return nil, nil, err
	}
	commits, err := w.Repo.Graph.Ancestry(parted).Missing(w.Head)
	self := w.Metadata.Self(author)
	for _, c := range slices.Backward(commits) {
		bySync, err := w.Repo.Graph.MadeBySync(c)
		if err != nil {
			return nil, nil, err
		}
		if self.Is(c.Author) && !bySync {
			return parted, c, nil
		}
	}
	return parted, nil, err
}

// partedFrom returns the last commit that the head shares with a remote's main, or nil.
func partedFrom(w *repo.Work, remote string) (*history.Commit, error) {
	branches, err := w.Metadata.RemoteBranches(remote)
	if branches[repo.MainBranch].IsZero() || err != nil {
		return nil, err
	}
	shared, err := w.Repo.Graph.Load(branches[repo.MainBranch])
	if err != nil {
		return nil, err
	}
	return w.Repo.Graph.Ancestry(shared).FirstBase(w.Head)
}
