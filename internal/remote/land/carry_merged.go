package land

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
)

// withoutMerged leaves out of the cargo what a curator has merged by hand on the laptop's branch. That travels inside
// the merge. Sent before it, it would be judged alone, and the merge would not have heard of its hold.
func (s *syncer) withoutMerged(ctx context.Context, refs history.Refs, cargo []remote.Load) ([]remote.Load, error) {
	if len(cargo) == 0 || refs[s.branch].IsZero() || refs[repo.MainBranch].IsZero() {
		return cargo, nil
	}
	g := s.client.Repo.Graph
	merged, err := s.mergedByCurator(ctx, refs)
	if len(merged) == 0 || err != nil {
		return cargo, err
	}
	goesFirst := g.Ancestry()
	for _, load := range cargo {
		if !remote.Among(merged, load.Tip.Hash) || load.Branch != s.branch {
			goesFirst.Add(load.Tip)
		}
	}
	var kept []remote.Load
	for _, load := range cargo { // one that another builds on stays, so that its rows wait under their author's name
		if stays, err := goesFirst.Contains(load.Tip); err != nil {
			return nil, err
		} else if stays {
			kept = append(kept, load)
		}
	}
	return kept, nil
}

// mergedByCurator returns the commits that this laptop, if it is a curator's, has brought in by the merges by hand that a host lacks.
// What her branch already had, as from a sync with the carrier, she has not accepted.
func (s *syncer) mergedByCurator(ctx context.Context, refs history.Refs) ([]*history.Commit, error) {
	g := s.client.Repo.Graph
	shared, err := g.Load(refs[s.branch])
	if err != nil {
		return nil, err
	}
	commits, err := g.Ancestry(shared).Missing(s.tip)
	merges := slices.DeleteFunc(commits, func(c *history.Commit) bool { return !c.IsChosen() || !s.isOwn(c) })
	if len(merges) == 0 || err != nil {
		return nil, err
	}
	main, err := g.Load(refs[repo.MainBranch])
	if err != nil {
		return nil, err
	}
	inForce, err := rules.At(ctx, g, shared, main)
	if !inForce.Guarded() || !inForce.Trusts(merges[0].Author) || err != nil {
		return nil, err
	}
	var merged []*history.Commit
	for _, c := range merges {
		brought, err := g.BroughtBy(c)
		if err != nil {
			return nil, err
		}
		merged = append(merged, brought...)
	}
	return merged, nil
}
