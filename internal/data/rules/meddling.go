package rules

import (
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/members"
	"tabletrail/internal/storage/chunk"
)

// MeddledWith returns the waiting work among some commits, given oldest first, that they go on from though neither its
// author nor a curator has had a hand in that. Nobody else may settle it, or write over it. heads are those of the
// branch's review branches.
func (r Rules) MeddledWith(commits []*history.Commit, heads map[chunk.Hash]bool) (waiting []chunk.Hash) {
	for _, c := range commits {
		waits := heads[c.Hash] || c.WaitsForReview() && r.main == nil // another branch gets those that main has settled
		if waits && r.meddles(commits, c) {
			waiting = append(waiting, c.Hash)
		}
	}
	return waiting
}

func (r Rules) meddles(commits []*history.Commit, waiting *history.Commit) bool {
	after := map[chunk.Hash]bool{waiting.Hash: true}
	others := false
	for _, c := range commits {
		if !slices.ContainsFunc(c.Parents, func(parent chunk.Hash) bool { return after[parent] }) {
			continue
		}
		after[c.Hash] = true
		switch {
		case c.IsLanders() || c.Holding() != nil || IsRejoining(c) && c.Reverted().IsZero(): // it says nothing of its own
		case r.Trusts(c.Author) || members.Address(c.Author) == members.Address(waiting.Author):
			return false
		default:
			others = true
		}
	}
	return others
}
