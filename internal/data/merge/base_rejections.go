package merge

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/storage/chunk"
)

// A decision is an act that two sides can share only if it turns down work that both have. Two laptops that each give
// up a count of their own have done two things, even if the counts are equal.

// A rejection says whose work the decisions of a merge commit may have turned down.
type rejection struct {
	// common is work that both sides have or may have done, and own that of the merge's side alone.
	common, own bool
}

// sharedDecisions returns the merges among commits that may have turned down work which the bases have, and which of
// those may also have turned down other work.
func (m *Merger) sharedDecisions(commits, bases []*history.Commit, rejectsOwn map[chunk.Hash]bool) ([]*history.Commit, error) {
	common := m.graph.Ancestry(bases...)
	var merges []*history.Commit
	for _, c := range commits {
		if !hasDecisions(c) {
			continue
		}
		rejected, err := m.rejectionIn(c, common)
		if err != nil {
			return nil, err
		}
		if rejected.common {
			merges = append(merges, c)
		}
		rejectsOwn[c.Hash] = rejected.own
	}
	return merges, nil
}

func (m *Merger) rejectionIn(merge *history.Commit, common *history.Ancestry) (rejected rejection, err error) {
	losers, err := m.rejectedCommits(merge)
	if err != nil {
		return rejected, err
	}
	for _, c := range losers {
		isCommon, err := common.Contains(c)
		if err != nil {
			return rejected, err
		}
		rejected.common = rejected.common || isCommon || c.Fields.HasActs() || hasDecisions(c)
		rejected.own = rejected.own || !isCommon
	}
	return rejected, nil
}

// A contest is one source of a merge commit, and a side that lost some conflict with it.
type contest struct {
	source chunk.Hash
	loser  Side
}

// rejectedCommits returns the commits that only the losing side of some conflict had. A commit may be listed twice.
func (m *Merger) rejectedCommits(merge *history.Commit) (rejected []*history.Commit, err error) {
	contests := map[contest]bool{}
	for r, err := range record.Resolutions(m.graph, merge) {
		if err != nil {
			return nil, err
		}
		for _, side := range [...]Side{Ours, Theirs} {
			if rowops.TextOf(r.Values[record.TakeColumn]) != side.String() {
				contests[contest{r.TheirCommit, side}] = true
			}
		}
	}
	parents := make([]*history.Commit, len(merge.Parents))
	for i, h := range merge.Parents {
		if parents[i], err = m.graph.Load(h); err != nil {
			return nil, err
		}
	}
	for lost := range contests {
		commits, err := m.losersOf(lost, parents)
		if err != nil {
			return nil, err
		}
		rejected = append(rejected, commits...)
	}
	return rejected, nil
}

func (m *Merger) losersOf(lost contest, parents []*history.Commit) ([]*history.Commit, error) {
	at := slices.IndexFunc(parents, func(c *history.Commit) bool { return c.Hash == lost.source })
	switch {
	case at < 0:
		return m.graph.Ancestry().Missing(parents...)
	case lost.loser == Theirs:
		return m.graph.Ancestry(parents[0]).Missing(parents[at])
	default:
		return m.graph.Ancestry(parents[at]).Missing(parents...)
	}
}

// markRejectedCounts is for a view from which its side's own counts were taken away, though a decision may have done so
// already. Joined is the view before that. Such a count is unknown wherever a decision may have reached it.
func (m *Merger) markRejectedCounts(ctx context.Context, base, joined, view Version, decided *decisions) (Version, error) {
	undone, err := joined.ChangesTo(ctx, m.graph, view)
	if err != nil {
		return Version{}, err
	}
	changed, err := base.ChangesTo(ctx, m.graph, view)
	if err != nil {
		return Version{}, err
	}
	marked, err := m.markUnknown(ctx, view, func(u *unknownMarker) error {
		if err := u.countsInBoth(undone, changed); err != nil {
			return err
		}
		return u.countsDecided(undone, decided)
	})
	if err != nil || marked.Data.Hash() == view.Data.Hash() {
		return view, err
	}
	return marked, nil
}
