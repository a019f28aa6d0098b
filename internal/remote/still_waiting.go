package remote

import (
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// A sync that waits whole has no mark of the rule that held it, and that rule may have been relaxed since. So if a home
// lacks such a sync, as after a restore or a forced move, it gets it on the review branch where it waited.

// keepWaiting adds to the cargo the review branches that held a whole sync at a home, and that this one lacks. The loads
// in them get their names.
func (h holdings) keepWaiting(cargo []Load, n *repo.Metadata) ([]Load, error) {
	for _, carrier := range otherThanHome(n) {
		sights, err := sightsOfHome(h.repo, n, carrier)
		if err != nil {
			return nil, err
		}
		for _, sight := range sights {
			for _, review := range sight.Names() {
				if cargo, err = h.keepWaitingOn(cargo, carrier, sight, review); err != nil {
					return nil, err
				}
			}
		}
	}
	return cargo, nil
}

// keepWaitingOn is keepWaiting for one of a home's refs.
func (h holdings) keepWaitingOn(cargo []Load, carrier string, sight history.Refs, review string) ([]Load, error) {
	if !IsReview(review) || IsRescued(review) {
		return cargo, nil
	}
	shared := AwaitedBy(sight, review)
	lacking, err := h.addUnlessEnded(nil, carrier, repo.Tip{Branch: shared, Commit: sight[review]})
	if len(lacking) == 0 || lacking[0].Tip.WaitsForReview() { // a split records its rules
		return cargo, err
	}
	head := lacking[0].Tip
	landed := h.repo.Graph.Ancestry()
	if err := h.repo.AddHeads(landed, refsWhere(sight, func(ref string) bool { return ref == shared })); err != nil {
		return nil, err
	}
	waiting, err := landed.Missing(head)
	for i, l := range cargo {
		if l.Branch == shared && !l.Tip.WaitsForReview() && Among(waiting, l.Tip.Hash) {
			cargo[i].Branch = review
		}
	}
	if !slices.ContainsFunc(cargo, func(l Load) bool { return l.Branch == review && l.Tip.Hash == head.Hash }) {
		cargo = append(cargo, Load{Carrier: carrier, Branch: review, Tip: head})
	}
	return cargo, err
}

// sightsOfHome returns the branches of a home that a carrier tells of, and those that it has from its own time as the home.
func sightsOfHome(r *repo.Repo, n *repo.Metadata, name string) ([]history.Refs, error) {
	stored := n.Remotes[name]
	carrier, err := loadMirror(r.Store, stored)
	if err != nil {
		return nil, err
	}
	sights := []history.Refs{heardIn(carrier.Refs)}
	if wasHome, err := isFormerHome(r, n, name); !wasHome || err != nil {
		return sights, err
	}
	for _, tip := range stored.Cargo {
		maps.DeleteFunc(carrier.Refs, func(ref string, head chunk.Hash) bool { return IsReview(ref) && head == tip.Commit })
	}
	return append(sights, carrier.Refs), nil
}
