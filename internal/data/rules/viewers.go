package rules

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/members"
)

// A viewer's laptop refuses to commit. Whatever she has committed all the same, as before she heard of the rule, waits.

// ErrViewer marks something that a viewer may not do.
var ErrViewer = errors.New("is a viewer of this survey")

// HoldsAny reports whether the rules may hold work whose author's name is not in doubt.
func (r Rules) HoldsAny() bool { return r.Guarded() || len(r.Viewers) > 0 }

// OnlyViews reports whether an author is a viewer. A curator, whom a merge may have made one, is not.
func (r Rules) OnlyViews(author string) bool {
	address := members.Address(author)
	return slices.Contains(r.Viewers, address) && !slices.Contains(r.Curators, address) && !slices.Contains(r.local, address)
}

// RequireNoViewer returns an error that wraps ErrViewer if an author is one.
func (r Rules) RequireNoViewer(author string) error {
	if r.OnlyViews(author) {
		return fmt.Errorf("%s %w", members.Address(author), ErrViewer)
	}
	return nil
}

// CheckViewers refuses a change of the rules by which somebody would be both a viewer and a curator, or its author a viewer.
func CheckViewers(head, data table.Snapshot, author string) error {
	was, errWas := Of(head)
	now, err := Of(data)
	isBoth := func(r Rules, address string) bool {
		return slices.Contains(r.Viewers, address) && (slices.Contains(r.Curators, address) || len(r.RegionsCuratedBy(address)) > 0)
	}
	for _, address := range now.Viewers {
		if isBoth(now, address) && !isBoth(was, address) {
			return fmt.Errorf("%s would be both a curator and a viewer: take that address out of one rule first", address)
		}
	}
	if now.OnlyViews(author) && !was.OnlyViews(author) {
		return fmt.Errorf("%w: %s would be a viewer, and so could not commit that rule", ErrLockedOut, members.Address(author))
	}
	return cmp.Or(errWas, err)
}

func (r Rules) hasMoreViewersThan(other Rules) bool {
	return slices.ContainsFunc(r.Viewers, func(address string) bool { return !slices.Contains(other.Viewers, address) })
}

// ofViewers returns a breach for each table and view of a backlog's change that a viewer has written, or has merged work into.
// Only the suspects among its commits count.
func (r Rules) ofViewers(ctx context.Context, g *history.Graph, change table.Delta, commits, suspects []*history.Commit) (breaches []Breach, err error) {
	var work []*history.Commit
	for _, address := range r.Viewers {
		own, err := workOf(g, address, commits)
		if err != nil {
			return nil, err
		}
		if r.OnlyViews(address) {
			work = append(work, own...)
		}
	}
	work = slices.DeleteFunc(slices.Clone(suspects), func(c *history.Commit) bool {
		isHers := r.OnlyViews(c.Author) && !c.IsLanders()
		return !isHers && !slices.ContainsFunc(work, func(other *history.Commit) bool { return other.Hash == c.Hash })
	})
	if len(work) == 0 {
		return nil, nil
	}
	written, err := writtenBy(ctx, g, work)
	for _, b := range Changes(change) {
		b.Rule = Viewers
		if written.haveMade(b) && !slices.ContainsFunc(breaches, b.Is) {
			b.Reason = "has a viewer's changes to " + b.Name
			breaches = append(breaches, b)
		}
	}
	return breaches, err
}
