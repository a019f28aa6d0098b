package remote

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// Only main has rules. Of any other branch, and of a tag, the home checks only the names.

// ErrUnproved marks work that the rule of names keeps off a side branch or a tag.
var ErrUnproved = fmt.Errorf("%w share work whose name no admitted laptop proves", rules.ErrNotCurator)

// RequireProved returns an error that wraps ErrUnproved if the rule of names holds what a side branch or a tag would gain
// at a home with these refs. What main or another shared branch has taken is not judged again.
func RequireProved(ctx context.Context, g *history.Graph, refs history.Refs, ref string, tip *history.Commit) error {
	if refs[repo.MainBranch].IsZero() {
		return nil
	}
	main, err := g.Load(refs[repo.MainBranch])
	if err != nil {
		return err
	}
	inForce, err := rules.Alone(ctx, g, main)
	if !inForce.NamesProved || err != nil {
		return err
	}
	if inForce, err = inForce.WithNamesAt(ctx, g, main); err != nil {
		return err
	}
	commits, err := untaken(g, refs, ref, tip)
	if len(commits) == 0 || err != nil {
		return err
	}
	doubt, err := WithJoinsOn(ctx, g, refs, inForce).DoubtOfNames(ctx, g, commits)
	if doubt == "" || err != nil {
		return err
	}
	return fmt.Errorf("%w: %s %s", ErrUnproved, strings.TrimPrefix(ref, format.TagPrefix), doubt)
}

// untaken returns the commits that a ref would gain, without those that main lacks and a shared branch or a tag has, or
// had until it was deleted.
func untaken(g *history.Graph, refs history.Refs, ref string, tip *history.Commit) ([]*history.Commit, error) {
	main, heads, err := repo.MainAndOthers(g, refs, hasLanded)
	if err != nil {
		return nil, err
	}
	elsewhere, err := g.Ancestry(main).Missing(heads...)
	if err != nil {
		return nil, err
	}
	taken := hashesOf(elsewhere)
	if taken[tip.Hash] {
		return nil, nil
	}
	had := g.Ancestry()
	if !refs[ref].IsZero() {
		head, err := g.Load(refs[ref])
		if err != nil {
			return nil, err
		}
		had.Add(head)
	}
	commits, err := had.Missing(tip)
	return slices.DeleteFunc(commits, func(c *history.Commit) bool { return taken[c.Hash] }), err
}

func hashesOf(commits []*history.Commit) map[chunk.Hash]bool {
	hashes := map[chunk.Hash]bool{}
	for _, c := range commits {
		hashes[c.Hash] = true
	}
	return hashes
}

// hasLanded reports whether a ref names work that doesn't wait.
func hasLanded(ref string) bool {
	return !IsReview(ref) && !isDismissal(ref) && !IsRescued(ref) && !strings.HasPrefix(ref, format.HeardPrefix)
}

// WithJoinsOn returns the rules for a home with these refs, on any of whose branches an invitation may have been used.
func WithJoinsOn(ctx context.Context, g *history.Graph, refs history.Refs, inForce rules.Rules) rules.Rules {
	inForce.Members = inForce.Members.WithJoinsOn(ctx, g, func() (*history.Commit, []*history.Commit, error) {
		return repo.MainAndOthers(g, refs, hasLanded)
	})
	return inForce
}
