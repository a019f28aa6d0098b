package land

import (
	"cmp"
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// Nothing in the cargo says which of two unrelated syncs was made first. So a curator's lock or revocation goes home before
// all that it doesn't build on, and that is judged as any work is that reaches the home late.

// putStricterFirst reorders the cargo in that way for a home that has or had a standby, and otherwise keeps its order.
// It reports whether the laptop's own tip is one that must go first.
func (s *syncer) putStricterFirst(ctx context.Context, cargo []remote.Load, refs history.Refs) (isOwn bool, _ error) {
	if len(cargo) < 2 || !s.client.AtHome() || !s.options.Second.IsKnown() || refs[repo.MainBranch].IsZero() {
		return false, nil
	}
	onHost, err := s.client.OnHost(refs)
	if err != nil {
		return false, err
	}
	firsts, err := stricterTips(ctx, s.client.Repo.Graph, onHost, refs[repo.MainBranch], cargo)
	if err != nil {
		return false, err
	}
	lead := map[chunk.Hash]int{} // it is greatest for the first of those, and what that builds on
	for i, first := range slices.Backward(firsts) {
		brought, err := onHost.Missing(first)
		if err != nil {
			return false, err
		}
		for _, c := range brought {
			lead[c.Hash] = len(firsts) - i
		}
		isOwn = isOwn || first.Hash == s.tip.Hash
	}
	slices.SortStableFunc(cargo, func(x, y remote.Load) int { return cmp.Compare(lead[y.Tip.Hash], lead[x.Tip.Hash]) })
	return isOwn, nil
}

// stricterTips returns, lowest first, the tips for main that are the first to bring a commit by which one of main's
// curators has made the rules stricter.
func stricterTips(ctx context.Context, g *history.Graph, onHost *history.Ancestry, main chunk.Hash, cargo []remote.Load) (firsts []*history.Commit, _ error) {
	head, err := g.Load(main)
	if err != nil {
		return nil, err
	}
	inForce, err := rules.Alone(ctx, g, head)
	if err != nil {
		return nil, err
	}
	tips := bundle(slices.DeleteFunc(slices.Clone(cargo), func(l remote.Load) bool { return l.Branch != repo.MainBranch })).tips()
	slices.SortStableFunc(tips, func(x, y *history.Commit) int { return cmp.Compare(x.Height, y.Height) })
	seen := map[chunk.Hash]bool{}
	for _, tip := range tips {
		brought, err := onHost.Missing(tip)
		if err != nil {
			return nil, err
		}
		for _, c := range brought {
			if !seen[c.Hash] && inForce.Governs(c.Author) {
				if is, err := isStricterThanParents(ctx, g, c); err != nil {
					return nil, err
				} else if is && !slices.Contains(firsts, tip) {
					firsts = append(firsts, tip)
				}
			}
			seen[c.Hash] = true
		}
	}
	return firsts, nil
}

func isStricterThanParents(ctx context.Context, g *history.Graph, c *history.Commit) (is bool, _ error) {
	parents, err := g.LoadAll(c.Parents)
	for _, parent := range parents {
		if is, err = rules.AreStricter(ctx, g, parent, c); !is {
			break
		}
	}
	return is, err
}
