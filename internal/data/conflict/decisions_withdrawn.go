package conflict

import (
	"slices"

	"tabletrail/internal/data/history"
)

// findWithdrawal sets WithdrawnBy in a decision that accepted work, if one of a head's commits has reverted any of that beside it.
func (v *Decision) findWithdrawal(g *history.Graph, head *history.Commit) error {
	if !v.IsOverRule() {
		return nil
	}
	reverts, err := g.Ancestry(v.Commit).MissingOf(history.Tagged(history.TagWentBack), head)
	if len(reverts) == 0 || err != nil {
		return err
	}
	accepted, err := g.BroughtBy(&history.Commit{Parents: append(v.Commit.Parents[:1:1], v.TheirCommit)})
	if err == nil {
		accepted, err = g.WorkIn(accepted)
	}
	if err != nil {
		return err
	}
	for _, revert := range reverts {
		isUndone := func(c *history.Commit) bool { return c.Hash == revert.Reverted() }
		if revert.Reverted() != v.TheirCommit && !slices.ContainsFunc(accepted, isUndone) {
			continue
		}
		follows, err := g.IsAncestor(v.Commit, revert)
		if err != nil {
			return err
		}
		if !follows {
			v.WithdrawnBy = revert
		}
	}
	return nil
}
