package audit

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/members"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// Somebody may be revoked or taken off the curators between the restore of a host and the putting back of what it had.
// What had landed of theirs is no less honest for that. The proof is a merge into main at home, signed by another member
// who is still admitted, and made on a main that lacked the change.

// hearLandedBefore tries the commits under such a merge again, without the revocations and demotions that came after it.
func (h *hearing) hearLandedBefore(ctx context.Context, inForce rules.Rules) error {
	if len(h.doubts) == 0 && h.after.Roots() == h.rows.Roots() {
		return nil
	}
	under := h.under(func(c *history.Commit) bool { return c.LandedAtHome() && len(c.Parents) > 1 && h.doubts[c.Hash] == "" })
	past := &earlierRules{hearing: h, inForce: inForce, gates: map[chunk.Hash]*members.Gate{}, demoted: map[chunk.Hash][]string{}}
	for _, c := range h.Commits {
		if lander := under[c.Hash]; lander != nil {
			if err := past.hearUnder(ctx, lander, c); err != nil {
				return err
			}
		}
	}
	return nil
}

// earlierRules are those that held when landers made their merges.
type earlierRules struct {
	*hearing
	inForce rules.Rules
	// gates are kept by the root of the members then, and demoted by the merge.
	gates   map[chunk.Hash]*members.Gate
	demoted map[chunk.Hash][]string
}

// hearUnder tries a commit by the rules of a lander's merge, if it is doubted or its author was a curator then.
func (e *earlierRules) hearUnder(ctx context.Context, lander, c *history.Commit) (err error) {
	demoted, known := e.demoted[lander.Hash]
	if !known {
		if demoted, err = e.demotedSince(ctx, e.inForce, lander); err != nil {
			return err
		}
		e.demoted[lander.Hash] = demoted
	}
	if e.doubts[c.Hash] == "" && !slices.Contains(demoted, members.Address(c.Author)) {
		return nil
	}
	then, err := e.membersBefore(ctx, lander)
	if err != nil {
		return err
	}
	if e.gates[then.Root()] == nil {
		unrevoked := e.inForce
		unrevoked.Members, err = e.inForce.Members.RevokedAsIn(ctx, members.RosterIn(then))
		if err == nil {
			e.gates[then.Root()], err = e.gate(ctx, unrevoked)
		}
		if err != nil {
			return err
		}
	}
	earlier := e.inForce
	earlier.Curators = slices.Concat(earlier.Curators, demoted)
	return e.hearOne(ctx, e.gates[then.Root()], earlier, c)
}

// demotedSince returns who is no longer a curator, and was one where a lander's merge parts from the main that has been
// checked. It returns nobody if the lander is among them.
func (h *hearing) demotedSince(ctx context.Context, inForce rules.Rules, lander *history.Commit) ([]string, error) {
	checked, err := h.graph.Load(h.auditor.Head)
	if err != nil {
		return nil, err
	}
	base, err := h.graph.Ancestry(checked).FirstBase(lander)
	if base == nil || base.Hash == checked.Hash || err != nil {
		return nil, err
	}
	then, err := rules.Alone(ctx, h.graph, base)
	demoted := slices.DeleteFunc(slices.Clone(then.Curators), inForce.Trusts)
	if slices.Contains(demoted, members.Address(lander.Author)) {
		return nil, err
	}
	return demoted, err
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
