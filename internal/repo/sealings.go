package repo

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/storage/chunk"
)

// sealingBinds reports whether this laptop must heed that a column is private in another version. It need not if that is
// only somebody else's proposal, which no curator has made or taken.
func (w *Work) sealingBinds(ctx context.Context, column string, version *history.Commit) (bool, error) {
	home, err := w.RemoteHead(Survey, MainBranch)
	if home == nil || home.Hash == version.Hash {
		return true, err
	}
	inForce, err := w.RulesAt(ctx, home)
	if err != nil {
		return false, err
	}
	search := sealingSearch{work: w, column: column, inForce: inForce, seen: map[chunk.Hash]bool{}}
	search.isOwn = version.Hash == w.Branches[MainBranch]
	return search.bindsAt(ctx, version, w.Repo.Graph.Ancestry(home))
}

// A sealingSearch goes back through the commits in which a column is private, to those that made it so.
type sealingSearch struct {
	work    *Work
	column  string
	inForce rules.Rules
	// isOwn says that it began at this laptop's main, whose sealings count whoever made them.
	isOwn bool
	seen  map[chunk.Hash]bool
}

// bindsAt passes over the commits that have landed, since the home's head says what has become of their columns.
func (s sealingSearch) bindsAt(ctx context.Context, c *history.Commit, landed *history.Ancestry) (bool, error) {
	if s.seen[c.Hash] {
		return false, nil
	}
	if has, err := landed.Contains(c); has || err != nil {
		return false, err
	}
	s.seen[c.Hash] = true
	earlier, isHeld, err := s.sourcesOf(c)
	if err != nil {
		return false, err
	}
	if isHeld {
		landed = s.work.Repo.Graph.Ancestry() // the home has those commits, but without what waits
	}
	if len(earlier) == 0 || c.IsChosen() || c.LandedAtHome() {
		if binds, err := s.hasSay(ctx, c); binds || err != nil {
			return binds, err
		}
	}
	for _, parent := range earlier {
		if binds, err := s.bindsAt(ctx, parent, landed); binds || err != nil {
			return binds, err
		}
	}
	return false, nil
}

// sourcesOf returns the commits from which one has the private column, and reports whether it holds their sealing for review.
func (s sealingSearch) sourcesOf(c *history.Commit) (sources []*history.Commit, isHeld bool, err error) {
	parents := c.Parents
	if c.WaitsForReview() {
		parents = parents[:1]
	}
	sources, err = s.privateAmong(parents...)
	if !c.WaitsForReview() || len(sources) > 0 || err != nil {
		return sources, false, err
	}
	sources, err = s.privateAmong(c.Holding().Tip)
	return sources, true, err
}

// privateAmong returns those of some commits in which the column is private.
func (s sealingSearch) privateAmong(hashes ...chunk.Hash) (commits []*history.Commit, err error) {
	for _, h := range hashes {
		c, err := s.work.Repo.Graph.Load(h)
		if err != nil {
			return nil, err
		}
		bared, err := s.work.baredSince(c)
		if err != nil {
			return nil, err
		}
		if slices.Contains(bared, s.column) {
			commits = append(commits, c)
		}
	}
	return commits, nil
}

// hasSay reports whether a commit's definitions need nobody's consent.
func (s sealingSearch) hasSay(ctx context.Context, c *history.Commit) (bool, error) {
	if s.isOwn || c.LandedAtHome() {
		return true, nil
	}
	if !s.inForce.Trusts(c.Author) {
		return false, nil
	}
	doubt, err := s.inForce.DoubtOfNames(ctx, s.work.Repo.Graph, []*history.Commit{c})
	return doubt == "", err
}
