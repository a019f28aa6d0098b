package audit

import (
	"context"

	"tabletrail/internal/data/rules"
	"tabletrail/internal/members"
	"tabletrail/internal/storage/chunk"
)

// Earlier releases merged by other rules, so making their merges and splits again proves nothing against them. But a
// forger too can leave out the stamp that names today's rules. So only those are excused that an earlier release could
// have made, and that a member answers for or main had before its first stamped commit.

// unstamped returns the arrival's commits that have no stamp, and build on none that has.
func (h *hearing) unstamped() (map[chunk.Hash]bool, error) {
	old := map[chunk.Hash]bool{}
	for _, c := range h.Commits {
		old[c.Hash] = !c.IsStamped()
		for i := 0; i < len(c.Parents) && old[c.Hash]; i++ {
			isOld, known := old[c.Parents[i]]
			if !known {
				parent, err := h.graph.Load(c.Parents[i])
				if err != nil {
					return nil, err
				}
				isOld = !parent.IsStamped()
			}
			old[c.Hash] = isOld
		}
	}
	return old, nil
}

// excusable returns the commits that pass even if they come out otherwise today.
func (h *hearing) excusable() (map[chunk.Hash]bool, error) {
	old, err := h.unstamped()
	for hash := range old {
		old[hash] = old[hash] && (!h.Stamped || h.doubts[hash] == "")
	}
	return old, err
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

// gate returns one for the arrival's commits, which knows those that main had before its first stamped commit.
func (h *hearing) gate(ctx context.Context, roster members.Roster) (*members.Gate, error) {
	gate, err := h.prover.Gate(ctx, roster, h.Commits)
	if !h.Stamped && err == nil {
		gate.LandedEarlier, err = h.unstamped()
	}
	return gate, err
}
