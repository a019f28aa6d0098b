package audit

import (
	"context"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/members"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// Somebody may be revoked between the restore of a host and the putting back of what it had. What had landed of theirs
// is no less honest for that. The proof is a merge into main at home, signed by a member who is still admitted, and
// made on a main that lacked the revocation.

// hearLandedBefore tries each doubted commit under such a merge again, without the revocations that came after it.
func (h *hearing) hearLandedBefore(ctx context.Context, inForce rules.Rules) error {
	if len(h.doubts) == 0 {
		return nil
	}
	under := h.under(func(c *history.Commit) bool { return c.LandedAtHome() && len(c.Parents) > 1 && h.doubts[c.Hash] == "" })
	gates := map[chunk.Hash]*members.Gate{}
	for _, c := range h.Commits {
		lander := under[c.Hash]
		if lander == nil || h.doubts[c.Hash] == "" {
			continue
		}
		then, err := h.membersBefore(ctx, lander)
		if err != nil {
			return err
		}
		if gates[then.Root()] == nil {
			roster, err := inForce.Members.RevokedAsIn(ctx, members.RosterIn(then))
			if err == nil {
				gates[then.Root()], err = h.gate(ctx, roster)
			}
			if err != nil {
				return err
			}
		}
		if err := h.hearOne(gates[then.Root()], inForce, c); err != nil {
			return err
		}
	}
	return nil
}

// membersBefore returns the rows of the members that main had when a lander merged into it.
func (h *hearing) membersBefore(ctx context.Context, lander *history.Commit) (tree.Tree, error) {
	onto, err := h.graph.Load(lander.Parents[0])
	if err != nil {
		return tree.Tree{}, err
	}
	rows, err := h.charter.At(ctx, onto)
	return rows[1], err
}
