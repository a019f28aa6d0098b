package remote

import (
	"context"
	"fmt"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/split"
	"tabletrail/internal/repo"
)

// PutInReview sets a review branch among refs to the last of some commits, and returns its name. That is the one which
// is wanted, unless it has work that is not among the commits, and that doesn't have them either.
func (client *Client) PutInReview(refs history.Refs, wanted string, commits []*history.Commit) (string, error) {
	tip := commits[len(commits)-1].Hash
	for name, n := wanted, 2; ; name, n = fmt.Sprint(wanted, "-", n), n+1 {
		head, taken := refs[name]
		if !taken || Among(commits, head) {
			refs[name] = tip
			return name, nil
		}
		held, err := client.Reaches(history.Refs{name: head}, tip)
		if held || err != nil {
			return name, err
		}
	}
}

// RestoreHolds adds to refs a review branch for each hold that the home's main gains without one, and returns the
// commits that it made for them. A host that was restored may get a hold back from a laptop that lacks its branch.
func (client *Client) RestoreHolds(ctx context.Context, refs history.Refs, gained []*history.Commit) (made []*history.Commit, err error) {
	holds, err := client.unwatchedHolds(refs, gained)
	if err != nil {
		return nil, err
	}
	for _, first := range holds {
		second, err := split.WriteAgain(ctx, client.Repo.Graph, first)
		if err != nil {
			return nil, err
		}
		waiting := []*history.Commit{second}
		if _, err := client.PutInReview(refs, ReviewBranch(refs, repo.MainBranch, waiting), waiting); err != nil {
			return nil, err
		}
		made = append(made, second)
	}
	return made, nil
}

// unwatchedHolds returns the first commits of splits that main gains, and whose second is on no review branch.
func (client *Client) unwatchedHolds(refs history.Refs, gained []*history.Commit) ([]*history.Commit, error) {
	holds := slices.DeleteFunc(history.OpenSplits(gained), func(c *history.Commit) bool { return c.TurnsDown() || c.MayHoldElsewhere() })
	if len(holds) == 0 {
		return nil, nil
	}
	g := client.Repo.Graph
	heads, err := ReviewHeads(g, refs, repo.MainBranch)
	if err != nil {
		return nil, err
	}
	if holds = withoutSecondIn(holds, heads); len(holds) == 0 { // as with a split that has just been made
		return nil, nil
	}
	waiting, err := g.Ancestry(gained...).Missing(heads...)
	return withoutSecondIn(holds, waiting), err
}

// withoutSecondIn returns those first commits of splits whose second is not among some others.
func withoutSecondIn(holds, others []*history.Commit) []*history.Commit {
	seconds := slices.DeleteFunc(slices.Clone(others), func(c *history.Commit) bool { return !c.WaitsForReview() })
	return history.OpenSplits(slices.Concat(holds, seconds))
}
