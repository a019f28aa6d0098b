package desk

import (
	"fmt"
	"slices"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/split"
	"tabletrail/internal/members"
)

// A theft is reported late, so rows that were held before a revocation may be the thief's. The rule of names has let their
// commits pass by then, and doesn't judge them again.

// markRevoked says of a branch which revoked laptops made its work. Its commits are those that the shared branch lacks.
func (r *Review) markRevoked(g *history.Graph, roster members.Roster, commits []*history.Commit) error {
	if slices.ContainsFunc(r.Holds, func(h split.Hold) bool { return h.Rule == rules.Names }) {
		return nil // which says so already
	}
	work, err := g.WorkIn(commits)
	if err != nil {
		return err
	}
	prover := members.NewProver(g).Heeding(members.AnyRelayer)
	for _, c := range slices.Backward(work) {
		if revoked, err := prover.IsByRevoked(roster, c); err != nil {
			return err
		} else if revoked {
			r.Revoked = true
			r.Why = seq.Distinct(append(r.Why, fmt.Sprintf("has work of %s from a laptop that has been revoked since", c.Author)))
		}
	}
	return nil
}
