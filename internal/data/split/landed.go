package split

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/table"
)

// A copy of the home applies the rules, but not again to what has landed at home. A backlog may bring that along.

// HasLanded reports whether this is a copy of the home, and has heard that a commit is on the home's main.
func (s *Splitter) HasLanded(c *history.Commit) (bool, error) {
	if s.Landed == nil {
		return false, nil
	}
	return s.Graph.IsAncestor(c, s.Landed)
}

// beyondLanded returns those of a backlog's breaches that are also breaches of what it has beyond the home's main.
func (s *Splitter) beyondLanded(ctx context.Context, inForce rules.Rules, commits []*history.Commit, breaches []rules.Breach) ([]rules.Breach, error) {
	if s.Landed == nil || len(breaches) == 0 {
		return breaches, nil
	}
	landed, err := among(s.Graph.Ancestry(s.Landed), commits)
	if len(landed) == 0 || err != nil {
		return breaches, err
	}
	own := outside(landed, commits)
	if len(own) == 0 {
		return nil, nil
	}
	beyond, err := inForce.Judge(ctx, s.Graph, own, func() (table.Delta, error) {
		return s.Graph.DeltaSince(ctx, s.Landed, own[len(own)-1])
	})
	switch {
	case doubtsNames(beyond):
		return breaches, err
	case doubtsNames(breaches): // the other rules have not been asked
		return beyond, err
	}
	return slices.DeleteFunc(breaches, func(b rules.Breach) bool { return !slices.ContainsFunc(beyond, b.Is) }), err
}
