package merge

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
)

// A carrier may merge work that the home then holds with work that lands. If that merge meets the hold whole, all of it
// seems to be built on the held rows, and their counts clash. The home took the two in one after the other, so a base does too.

// mostParts is how many commits a merge is taken apart into. A larger one is joined whole, which at worst clashes.
const mostParts = 64

// baseOf returns the base of a merge with these nearest ancestors. Its moves start from the first, unless they name another.
func (m *Merger) baseOf(ctx context.Context, ancestors []*history.Commit) (Version, error) {
	order, err := m.joiningOrder(ancestors)
	if err != nil {
		return Version{}, err
	}
	base, err := m.finder.Base(ctx, order)
	if err != nil || base.Data == nil || order[0] == ancestors[0] || order[0].Movers()+ancestors[0].Movers() == 0 {
		return base, err
	}
	if start, err := m.graph.Env.MovesStart(base.Moves()); !start.IsZero() || err != nil {
		return base, err
	}
	e := base.Data.Edit()
	if err := e.StartMovesFrom(ctx, order[0].Hash); err != nil {
		return base, err
	}
	data, err := e.Snapshot(ctx)
	base.Data = &data
	return base, err
}

// joiningOrder returns the commits to join for a base. A merge that lacks a hold of its work comes last, after its parts.
func (m *Merger) joiningOrder(ancestors []*history.Commit) ([]*history.Commit, error) {
	var first, last []*history.Commit
	for _, c := range ancestors {
		unheard, err := m.lacksHold(c, ancestors)
		if err != nil {
			return nil, err
		}
		if unheard {
			last = append(last, c)
		} else {
			first = append(first, c)
		}
	}
	if len(first) == 0 || len(last) == 0 {
		return ancestors, nil
	}
	parts, err := m.partsOf(last, m.graph.Ancestry(first...))
	if len(parts) == 0 {
		return ancestors, err
	}
	return slices.Concat(first, parts, last), nil
}

// isPlainMerge reports whether a commit only joins its parents, and was not made on main at home.
func isPlainMerge(c *history.Commit) bool {
	return len(c.Parents) > 1 && c.Holding() == nil && c.Resolutions.IsZero() && !c.LandedAtHome()
}

// lacksHold reports whether a commit is a plain merge with work that other ancestors have held, and it has not.
func (m *Merger) lacksHold(c *history.Commit, ancestors []*history.Commit) (bool, error) {
	if len(ancestors) < 2 || !isPlainMerge(c) {
		return false, nil
	}
	own := m.graph.Ancestry(c)
	holds, err := own.MissingOf(history.Tagged(history.TagHolding), ancestors...)
	for i := 0; i < len(holds) && err == nil; i++ {
		if h := holds[i].Holding(); h != nil && !h.Waits {
			var tip *history.Commit
			if tip, err = own.Find(h.Tip); tip != nil {
				return true, nil
			}
		}
	}
	return false, err
}

// partsOf returns the commits that some plain merges join, oldest first, but for those that are known. It returns none if
// there are too many.
func (m *Merger) partsOf(merges []*history.Commit, known *history.Ancestry) (parts []*history.Commit, err error) {
	seen := slices.Clone(merges)
	for i := 0; i < len(seen); i++ {
		c := seen[i]
		has, err := known.Contains(c)
		switch {
		case err != nil || len(seen) > mostParts:
			return nil, err
		case has:
		case !isPlainMerge(c):
			parts = append(parts, c)
		default:
			parents, err := m.graph.LoadAll(c.Parents)
			if err != nil {
				return nil, err
			}
			seen = append(seen, slices.DeleteFunc(parents, func(parent *history.Commit) bool {
				return slices.ContainsFunc(seen, func(other *history.Commit) bool { return other.Hash == parent.Hash })
			})...)
		}
	}
	return history.Union(parts), nil
}
