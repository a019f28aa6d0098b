package remote

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/members"
	"tabletrail/internal/members/signature"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// A main that the home has lost, and that has gone another way than the home's, is a fork. One that can't land by itself
// waits whole, and no part of it lands until a curator has merged that.

// ForkBranch is where a fork waits. Further ones get a number after it.
const ForkBranch = ReviewPrefix + "main.lost"

// IsFork reports whether a review branch has a fork.
func IsFork(branch string) bool { return strings.HasPrefix(branch, ForkBranch) }

// A Fork is work that the home's main lacks, and that only a curator's merge lets in.
type Fork struct {
	// Branch is empty for rescued work that was rejected under an earlier release, which its owner may still send.
	Branch string
	Head   chunk.Hash
	// Tightens says that it revokes somebody or has a stricter rule. All other work then waits for it.
	Tightens bool
	// commits are those that main lacks, oldest first, and own has their hashes.
	commits []*history.Commit
	own     map[chunk.Hash]bool
}

// ForksAt returns those of a home with these refs.
func ForksAt(ctx context.Context, g *history.Graph, refs history.Refs) (forks []Fork, err error) {
	waiting := refsWhere(refs, func(ref string) bool { return IsFork(ref) || isDismissal(ref) })
	if len(waiting) == 0 || refs[repo.MainBranch].IsZero() {
		return nil, nil
	}
	main, err := g.Load(refs[repo.MainBranch])
	if err != nil {
		return nil, err
	}
	for _, name := range waiting.Names() {
		fork, err := openFork(ctx, g, main, name, waiting[name])
		if err != nil {
			return nil, err
		}
		forks = append(forks, fork)
	}
	return forks, nil
}

func openFork(ctx context.Context, g *history.Graph, main *history.Commit, ref string, hash chunk.Hash) (Fork, error) {
	head, err := g.Load(hash)
	if err != nil {
		return Fork{}, err
	}
	landed := g.Ancestry(main)
	own, err := landed.Missing(head)
	fork := Fork{Head: hash, commits: own, own: hashesOf(own)}
	if isDismissal(ref) || err != nil {
		return fork, err
	}
	fork.Branch = ref
	base, err := landed.FirstBase(head)
	if base != nil {
		fork.Tightens, err = rules.AreStricter(ctx, g, base, head)
	}
	return fork, err
}

// HasAnyOf reports whether any of some commits is part of the fork.
func (f Fork) HasAnyOf(commits []*history.Commit) bool {
	return slices.ContainsFunc(commits, func(c *history.Commit) bool { return f.own[c.Hash] })
}

// WithGrantsOf returns the home's rules for a review of some forks: with the curators and the laptops that its own curators
// have let in there.
func WithGrantsOf(ctx context.Context, g *history.Graph, forks []Fork, inForce rules.Rules) (_ rules.Rules, err error) {
	for _, f := range forks {
		if f.Branch != "" && err == nil {
			inForce, err = inForce.WithGrantsIn(ctx, g, f.commits)
		}
	}
	return inForce, err
}

// InTheWay returns the forks for which a backlog must wait under some rules. Its commits are those that main lacks, oldest first.
func InTheWay(forks []Fork, inForce rules.Rules, commits []*history.Commit) []Fork {
	if len(forks) == 0 {
		return nil
	}
	merged := mergedByCurators(inForce, commits)
	unmerged := slices.DeleteFunc(slices.Clone(commits), func(c *history.Commit) bool { return merged[c.Hash] })
	endsFork := slices.ContainsFunc(forks, func(f Fork) bool { return merged[f.Head] })
	return slices.DeleteFunc(slices.Clone(forks), func(f Fork) bool { return !f.HasAnyOf(unmerged) && (!f.Tightens || endsFork) })
}

// mergedByCurators returns the ancestors of the merges that curators have made among some commits, given oldest first.
func mergedByCurators(inForce rules.Rules, commits []*history.Commit) map[chunk.Hash]bool {
	merged := map[chunk.Hash]bool{}
	for _, c := range slices.Backward(commits) {
		var parents []chunk.Hash
		switch {
		case merged[c.Hash]:
			parents = c.Parents
		case c.IsChosen() && inForce.Trusts(c.Author):
			parents = c.Parents[1:]
		}
		for _, h := range parents {
			merged[h] = true
		}
	}
	return merged
}

// requireUnrevokedInForks refuses a laptop that a waiting fork has revoked. A push passes no lander, so it can't wait for that fork.
func (client *Client) requireUnrevokedInForks(ctx context.Context, refs history.Refs) error {
	g := client.Repo.Graph
	forks, err := ForksAt(ctx, g, refs)
	if err != nil {
		return err
	}
	self := client.self()
	key := signature.Key(self.Key)
	for _, f := range slices.DeleteFunc(forks, func(f Fork) bool { return !f.Tightens }) {
		theirs, err := client.rulesAt(ctx, history.Refs{repo.MainBranch: f.Head})
		if err != nil {
			return err
		}
		person, err := theirs.Members.Person(members.Address(self.Author))
		if err != nil {
			return err
		}
		if _, listed := person.Row(key); listed && !person.MaySign(key) {
			return fmt.Errorf("this laptop is revoked in %s, which waits for a curator, so it can't change the survey", f.Branch)
		}
	}
	return nil
}
