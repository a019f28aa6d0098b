package rules

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/members"
)

// Work may arrive together with the invitation or the promotion that allows it, as when a home has been restored. That
// counts as if it had come first. It only adds: what the rules and the members say of anybody already stands.

// WithGrantsIn returns the rules with the keys and the curators that proved curators have added in some commits, and the
// laptops that have joined there. The commits are given oldest first.
func (r Rules) WithGrantsIn(ctx context.Context, g *history.Graph, commits []*history.Commit) (Rules, error) {
	charter, err := NewCharter(g)
	if err != nil {
		return r, err
	}
	granting := grants{before: r, now: r, charter: charter, graph: g, prover: members.NewProver(g)}
	for _, c := range commits {
		if len(c.Parents) == 1 && c.Holding() == nil || c.IsReview() {
			if err := granting.take(ctx, c); err != nil {
				return r, err
			}
		}
	}
	return granting.now, nil
}

// grants follows the rules from one commit to the next.
type grants struct {
	before, now Rules
	charter     Charter
	graph       *history.Graph
	prover      *members.Prover
}

func (g *grants) take(ctx context.Context, c *history.Commit) error {
	parent, err := g.graph.Load(c.Parents[0])
	if err != nil {
		return err
	}
	was, errWas := g.charter.At(ctx, parent)
	is, errIs := g.charter.At(ctx, c)
	if err := errors.Join(errWas, errIs); err != nil || was.Roots() == is.Roots() {
		return err
	}
	if may, err := g.mayGrant(ctx, c); !may || err != nil {
		return err
	}
	from, errFrom := g.charter.Rules(was)
	to, errTo := g.charter.Rules(is)
	if err := errors.Join(errFrom, errTo); err != nil {
		return err
	}
	g.followCurators(from.Curators, to.Curators)
	g.now.Members, err = g.now.Members.Following(ctx, from.Members, to.Members, g.before.Members)
	return err
}

// mayGrant reports whether a commit is a proved curator's, or does no more than list a laptop that has the right to be listed.
func (g *grants) mayGrant(ctx context.Context, c *history.Commit) (bool, error) {
	if !g.now.NamesProved {
		return g.now.Trusts(c.Author), nil
	}
	gate, err := g.now.Gate(ctx, g.graph, g.prover, []*history.Commit{c})
	if err != nil {
		return false, err
	}
	if joins := gate.LetsJoin(c); joins || !g.now.Trusts(c.Author) {
		return joins, nil
	}
	if vouched, err := gate.IsVouchedFor(c); vouched || err != nil {
		return vouched, err
	}
	doubt, err := gate.Doubt(c)
	return doubt == "", err
}

// followCurators makes one change of the list, but takes off only those who were added.
func (g *grants) followCurators(from, to []string) {
	if !g.before.Guarded() { // everybody is one already
		return
	}
	curators := slices.DeleteFunc(slices.Clone(g.now.Curators), func(name string) bool {
		return has(from, name) && !has(to, name) && !has(g.before.Curators, name)
	})
	for _, name := range to {
		if !has(from, name) && !has(curators, name) {
			curators = append(curators, name)
		}
	}
	g.now.Curators = curators
}
