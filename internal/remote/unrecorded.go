package remote

import (
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// A former home has no record of the tips that it took in, and neither has a carrier of an earlier format. Its branches must tell them.

// addUnrecorded adds the tips that show in a carrier's branches.
func (h holdings) addUnrecorded(cargo []Load, n *repo.Metadata, carrier string) ([]Load, error) {
	branches, err := n.RemoteBranches(carrier)
	if err == nil {
		cargo, err = h.addTipsOfMain(cargo, carrier, branches)
	}
	if err != nil {
		return nil, err
	}
	wasHome, err := isFormerHome(h.repo, n, carrier)
	for _, name := range branches.Names() {
		var tips []*history.Commit
		if name != repo.MainBranch && format.IsShared(name) && err == nil {
			tips, err = h.sideTips(branches, name)
		}
		for _, c := range tips {
			if (wasHome || !c.IsStamped()) && err == nil { // any other was recorded, or only pushed
				cargo, err = h.addUnlessEnded(cargo, carrier, repo.Tip{Branch: name, Commit: c.Hash})
			}
		}
	}
	return cargo, err
}

// isFormerHome reports whether a remote has the identity of one of the survey's earlier homes.
func isFormerHome(r *repo.Repo, n *repo.Metadata, name string) (bool, error) {
	home, err := format.DecodeHome(n.Home)
	if err != nil {
		return false, err
	}
	identity, err := KnownIdentity(r, n.Remotes[name])
	return slices.ContainsFunc(home.Earlier, identity.IsAlike), err
}

// sideTips returns the tips of another shared branch than main: those that its landers merged and the host lacks, its
// head, and then the heads of the work that waits for it.
func (h holdings) sideTips(branches history.Refs, branch string) ([]*history.Commit, error) {
	hashes := []chunk.Hash{branches[branch]}
	for _, review := range slices.DeleteFunc(Reviews(branches, branch), IsRescued) {
		hashes = append(hashes, branches[review])
	}
	heads, err := h.repo.Graph.LoadAll(hashes)
	if err != nil {
		return nil, err
	}
	known, err := h.of(branch)
	if err != nil {
		return nil, err
	}
	known = known.Clone()
	if err := h.repo.AddHeads(known, refsWhere(branches, func(ref string) bool { return ref == repo.MainBranch })); err != nil {
		return nil, err
	}
	lacking, err := known.Missing(heads[0])
	return append(tipsAmong(lacking, mergedOnTheWayTo(heads[0], lacking)), heads...), err
}

// mergedOnTheWayTo returns those of some commits, given oldest first, that landers merged along a head's first parents.
// What they merged on a branch that somebody then merged by hand travels inside that merge.
func mergedOnTheWayTo(head *history.Commit, commits []*history.Commit) []*history.Commit {
	isMerged := map[chunk.Hash]bool{}
	next := head.Hash
	for _, c := range slices.Backward(commits) {
		if c.Hash != next || len(c.Parents) == 0 {
			continue
		}
		next = c.Parents[0]
		for _, parent := range c.Parents {
			isMerged[parent] = c.IsLanders() || isMerged[parent]
		}
	}
	return slices.DeleteFunc(slices.Clone(commits), func(c *history.Commit) bool { return !isMerged[c.Hash] })
}

// addUnlessEnded is addIfLacking, but leaves out a tip that has been merged into main or deleted, even if its branch's
// name is in use again.
func (h holdings) addUnlessEnded(cargo []Load, carrier string, tip repo.Tip) ([]Load, error) {
	more, err := h.addIfLacking(cargo, carrier, tip)
	if len(more) == len(cargo) || err != nil {
		return more, err
	}
	ended := h.repo.Graph.Ancestry()
	if err := h.repo.AddHeads(ended, refsWhere(h.refs, func(ref string) bool { return ref == repo.MainBranch || isDeletedHead(ref) })); err != nil {
		return nil, err
	}
	if has, err := ended.Contains(more[len(cargo)].Tip); has || err != nil {
		return cargo, err
	}
	return more, nil
}

// addTipsOfMain adds the tips that show in main and its review branches. Rescued work may never have been meant for main.
func (h holdings) addTipsOfMain(cargo []Load, carrier string, branches history.Refs) ([]Load, error) {
	var heads []*history.Commit
	for _, name := range slices.DeleteFunc(branches.Names(), func(name string) bool { return !repo.IsMainOrItsReview(name) || IsRescued(name) }) {
		head, err := h.repo.Graph.Load(branches[name])
		if err != nil {
			return nil, err
		}
		heads = append(heads, head)
	}
	set, err := h.of(repo.MainBranch)
	if err != nil {
		return nil, err
	}
	lacking, err := set.Missing(heads...)
	if err != nil {
		return nil, err
	}
	tips, err := landedFirst(h.repo, branches, tipsAmong(lacking, heads))
	for _, c := range tips {
		if err == nil {
			cargo, err = h.addIfLacking(cargo, carrier, repo.Tip{Branch: repo.MainBranch, Commit: c.Hash})
		}
	}
	return cargo, err
}

// landedFirst puts the tips that a host's main has before those that wait there. Sent in the order of their making, a
// waiting one might arrive before the work that it clashed with, or the revocation for which it was held.
func landedFirst(r *repo.Repo, branches history.Refs, tips []*history.Commit) ([]*history.Commit, error) {
	main := r.Graph.Ancestry()
	if err := r.AddHeads(main, refsWhere(branches, func(name string) bool { return name == repo.MainBranch })); err != nil {
		return nil, err
	}
	var landed, waiting []*history.Commit
	for _, c := range tips {
		if has, err := main.Contains(c); err != nil {
			return nil, err
		} else if has {
			landed = append(landed, c)
		} else {
			waiting = append(waiting, c)
		}
	}
	return append(landed, waiting...), nil
}

// tipsAmong returns those of some commits that are heads, or that were merged by a lander which recorded no tips. The
// second commit of a split stands for the work that was split.
func tipsAmong(commits, heads []*history.Commit) []*history.Commit {
	isTip := map[chunk.Hash]bool{}
	for _, head := range heads {
		isTip[head.Hash] = true
	}
	for _, c := range commits {
		for _, parent := range c.Parents {
			isTip[parent] = isTip[parent] || c.LandedAtHome()
		}
	}
	return slices.DeleteFunc(commits, func(c *history.Commit) bool {
		return !c.WaitsForReview() && (!isTip[c.Hash] || c.IsLanders() || c.Holding() != nil)
	})
}
