package remote

import (
	"context"
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// DoubtsFounding reports whether the rule of names holds a branch or a tag that is new to a home with these refs.
// What main or another shared branch has taken is not judged again.
func DoubtsFounding(ctx context.Context, g *history.Graph, refs history.Refs, tip *history.Commit) (bool, error) {
	main, err := g.Load(refs[repo.MainBranch])
	if err != nil {
		return false, err
	}
	inForce, err := rules.Alone(ctx, g, main)
	if !inForce.NamesProved || err != nil {
		return false, err
	}
	if inForce, err = inForce.WithNamesAt(ctx, g, main); err != nil {
		return false, err
	}
	inForce = WithJoinsOn(ctx, g, refs, inForce)
	taken, err := takenElsewhere(g, refs, main)
	if taken[tip.Hash] || err != nil {
		return false, err
	}
	commits, err := g.Ancestry().Missing(tip)
	if err != nil {
		return false, err
	}
	return inForce.DoubtsNames(ctx, g, slices.DeleteFunc(commits, func(c *history.Commit) bool { return taken[c.Hash] }))
}

// takenElsewhere returns the commits that main lacks, and that a shared branch or a tag has, or had until it was deleted.
func takenElsewhere(g *history.Graph, refs history.Refs, main *history.Commit) (map[chunk.Hash]bool, error) {
	_, heads, err := repo.MainAndOthers(g, refs, hasLanded)
	if err != nil {
		return nil, err
	}
	commits, err := g.Ancestry(main).Missing(heads...)
	taken := map[chunk.Hash]bool{}
	for _, c := range commits {
		taken[c.Hash] = true
	}
	return taken, err
}

// hasLanded reports whether a ref names work that doesn't wait.
func hasLanded(ref string) bool {
	return !IsReview(ref) && !isDismissal(ref) && !strings.HasPrefix(ref, format.HeardPrefix)
}

// WithJoinsOn returns the rules for a home with these refs, on any of whose branches an invitation may have been used.
func WithJoinsOn(ctx context.Context, g *history.Graph, refs history.Refs, inForce rules.Rules) rules.Rules {
	inForce.Members = inForce.Members.WithJoinsOn(ctx, g, func() (*history.Commit, []*history.Commit, error) {
		return repo.MainAndOthers(g, refs, hasLanded)
	})
	return inForce
}
