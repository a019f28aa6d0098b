package land

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
)

// withoutMerged leaves out of the cargo what a curator has merged by hand from a carrier. That travels inside the merge,
// which takes its place. Sent before it, it would be judged alone, and the merge would not have heard of its hold.
func (s *syncer) withoutMerged(ctx context.Context, refs history.Refs, cargo []remote.Load) ([]remote.Load, error) {
	if len(cargo) == 0 || refs[s.branch].IsZero() || refs[repo.MainBranch].IsZero() {
		return cargo, nil
	}
	merges, err := s.curatorsMerges(ctx, refs, cargo)
	for _, merge := range slices.Backward(merges) {
		if err == nil {
			cargo, err = s.withMerge(cargo, merge)
		}
	}
	return cargo, err
}

// withMerge is withoutMerged for one merge. That goes by itself only if another load would otherwise bring its work first.
// What her branch already had, as from a sync with the carrier, she has not accepted.
func (s *syncer) withMerge(cargo []remote.Load, merge *history.Commit) ([]remote.Load, error) {
	g := s.client.Repo.Graph
	brought, err := g.BroughtBy(merge)
	if err != nil {
		return nil, err
	}
	isAccepted := func(l remote.Load) bool { return l.Branch == s.branch && remote.Among(brought, l.Tip.Hash) }
	first := slices.IndexFunc(cargo, isAccepted)
	if first < 0 {
		return cargo, nil
	}
	own := remote.Load{Carrier: cargo[first].Carrier, Branch: s.branch, Tip: merge}
	cargo = slices.DeleteFunc(cargo, isAccepted)
	if !slices.ContainsFunc(cargo[first:], func(l remote.Load) bool { return l.Branch == s.branch }) {
		return cargo, nil
	}
	cargo = slices.DeleteFunc(cargo, func(l remote.Load) bool { return l.Branch == s.branch && l.Tip.Hash == merge.Hash })
	return slices.Insert(cargo, 0, own), nil
}

// curatorsMerges returns, oldest first, the merges from a carrier that curators have made by hand, that a host lacks, and
// that the laptop's branch or its cargo has. One that was rejected accepts nothing, and travels inside its rejection.
func (s *syncer) curatorsMerges(ctx context.Context, refs history.Refs, cargo []remote.Load) ([]*history.Commit, error) {
	g := s.client.Repo.Graph
	shared, err := g.Load(refs[s.branch])
	if err != nil {
		return nil, err
	}
	heads := []*history.Commit{s.tip}
	for _, l := range cargo {
		if l.Branch == s.branch {
			heads = append(heads, l.Tip)
		}
	}
	commits, err := g.Ancestry(shared).Missing(heads...)
	if err == nil {
		commits, err = g.Standing(commits) // without heads, since its author's branch may still end in a rejected merge
	}
	merges := slices.DeleteFunc(commits, func(c *history.Commit) bool {
		return !c.IsChosen() || len(c.Fields.Tagged(history.TagFromCarrier)) == 0
	})
	if len(merges) == 0 || err != nil {
		return nil, err
	}
	main, err := g.Load(refs[repo.MainBranch])
	if err != nil {
		return nil, err
	}
	inForce, err := rules.At(ctx, g, shared, main)
	if !inForce.Guarded() || err != nil {
		return nil, err
	}
	return s.byCurators(ctx, merges, append(heads[1:], shared), main)
}

// byCurators returns the merges whose authors are curators at each of some tips. So none overtakes its author's demotion.
func (s *syncer) byCurators(ctx context.Context, merges, tips []*history.Commit, main *history.Commit) ([]*history.Commit, error) {
	for _, tip := range tips {
		inForce, err := rules.At(ctx, s.client.Repo.Graph, tip, main)
		if err != nil {
			return nil, err
		}
		merges = slices.DeleteFunc(merges, func(c *history.Commit) bool { return !inForce.Trusts(c.Author) })
	}
	return merges, nil
}
