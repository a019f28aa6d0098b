package audit

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/conflict"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/split"
	"tabletrail/internal/members"
	"tabletrail/internal/storage/chunk"
)

// Earlier releases merged by other rules, so making their merges and splits again proves nothing against them. But a
// forger too can give a commit an earlier stamp. So only those are excused that an earlier release could have made,
// and that a member answers for or main had before its first commit with a later stamp.

// highestStamps returns, for each of the arrival's commits, the highest stamp of it and of those that it builds on.
func (h *hearing) highestStamps() (map[chunk.Hash]int, error) {
	highest := map[chunk.Hash]int{}
	for _, c := range h.Commits {
		stamp := c.Stamp()
		for i := 0; i < len(c.Parents) && stamp < history.Format; i++ {
			below, known := highest[c.Parents[i]]
			if !known {
				parent, err := h.graph.Load(c.Parents[i])
				if err != nil {
					return nil, err
				}
				below = parent.Stamp()
			}
			stamp = max(stamp, below)
		}
		highest[c.Hash] = stamp
	}
	return highest, nil
}

// excusable returns the commits that pass even if they come out otherwise today.
func (h *hearing) excusable() (map[chunk.Hash]bool, error) {
	highest, err := h.highestStamps()
	excusable := map[chunk.Hash]bool{}
	for _, c := range h.Commits {
		mayBeOld := c.HasEarlierRules() && highest[c.Hash] == c.Stamp()
		excusable[c.Hash] = mayBeOld && (h.Stamp <= c.Stamp() || h.doubts[c.Hash] == "")
	}
	return excusable, err
}

// excuse passes those of the excusable merges and splits that differ from what today's rules give, and lists them.
func (h *hearing) excuse(excusable map[chunk.Hash]bool) {
	for _, c := range h.Commits {
		isRemade := c.IsLanders() || rules.IsRejoining(c) || c.Holding() != nil && h.followsItsAuthor(c)
		if isRemade && excusable[c.Hash] && h.doubts[c.Hash] != "" {
			delete(h.doubts, c.Hash)
			h.earlier = append(h.earlier, c.Hash)
		}
	}
}

// listEarlier is for a survey that trusts names, where nobody is accused. Its curators too must learn which merges to look at.
func (a *auditor) listEarlier(ctx context.Context, commits []*history.Commit) error {
	for _, c := range commits {
		if !a.remerges || !c.IsLanders() || !c.HasEarlierRules() {
			continue
		}
		alike, err := rules.ComesOutAlike(ctx, a.graph, c, func(*merge.Merger, *history.Commit) error { return nil })
		if err != nil {
			return err
		}
		if !alike {
			a.earlier = append(a.earlier, c.Hash)
		}
	}
	return nil
}

// listUnproved lists the earlier merges that people made, and the earlier splits, which no proof of names makes again.
func (a *auditor) listUnproved(ctx context.Context, commits []*history.Commit) (err error) {
	for _, c := range commits {
		var differs bool
		switch {
		case !a.remerges || !c.HasEarlierRules() || slices.Contains(a.earlier, c.Hash):
		case c.Holding() != nil:
			differs, err = a.wouldHoldMore(ctx, c, commits)
		case len(c.Parents) > 1 && !c.IsLanders() && !rules.IsRejoining(c) && !c.TurnsDown():
			differs, err = conflict.ComesOutOtherwise(ctx, a.graph, c)
		}
		if err != nil {
			return err
		}
		if differs {
			a.earlier = append(a.earlier, c.Hash)
		}
	}
	return nil
}

// wouldHoldMore reports whether a split has let changes land that would wait today. It arrived among some commits.
func (a *auditor) wouldHoldMore(ctx context.Context, first *history.Commit, commits []*history.Commit) (bool, error) {
	holding := first.Holding()
	if holding.Waits || len(holding.Bases) == 0 {
		return false, nil
	}
	met := holding.Bases
	for _, c := range slices.Backward(commits) {
		if i := slices.Index(c.Parents, first.Hash); i > 0 && c.IsLanders() {
			met = c.Parents[:i]
		}
	}
	tip, errTip := a.graph.Load(holding.Tip)
	m, err := rules.MergerOf(ctx, a.graph, met)
	if err := errors.Join(errTip, err); err != nil {
		return false, err
	}
	splitter := split.Splitter{Graph: a.graph, Rules: a.trusted}
	today, err := splitter.Split(ctx, m, tip)
	return today.Rows > holding.Rows, err
}

// gate returns one for the arrival's commits, which knows those that main had before its first stamped commit.
func (h *hearing) gate(ctx context.Context, inForce rules.Rules) (*members.Gate, error) {
	gate, err := inForce.Gate(ctx, h.graph, h.prover, h.Commits)
	if h.Stamp > 0 || err != nil {
		return gate, err
	}
	highest, err := h.highestStamps()
	gate.LandedEarlier = map[chunk.Hash]bool{}
	for hash, stamp := range highest {
		gate.LandedEarlier[hash] = stamp == 0
	}
	return gate, err
}
