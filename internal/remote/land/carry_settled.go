package land

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/dispute"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/split"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
)

// isSettledLater reports whether a load clashes with a host that has these refs, and must travel inside a later tip in which
// a member has settled that: one of the cargo, or the laptop's own. Otherwise all that the crew has built on the answer would wait.
func (s *syncer) isSettledLater(ctx context.Context, refs history.Refs, load remote.Load, cargo []remote.Load) (bool, error) {
	if !s.client.AtHome() || load.Branch != repo.MainBranch || refs[repo.MainBranch].IsZero() {
		return false, nil
	}
	later, err := s.tipsThatAnswer(ctx, refs, load, append(slices.Clone(cargo), remote.Load{Branch: s.branch, Tip: s.tip}))
	if len(later) == 0 || err != nil {
		return false, err
	}
	if clashes, err := s.client.ClashesOn(ctx, refs, remote.Work{Branch: load.Branch, Tip: load.Tip}); !clashes {
		return false, err
	}
	for _, tip := range later {
		if clashes, err := s.client.ClashesOn(ctx, refs, remote.Work{Branch: load.Branch, Tip: tip}); !clashes || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}

// tipsThatAnswer returns those of some tips in which somebody who is no curator has settled a merge of a load's work, and
// that must take the load along.
func (s *syncer) tipsThatAnswer(ctx context.Context, refs history.Refs, load remote.Load, tips []remote.Load) (later []*history.Commit, err error) {
	g := s.client.Repo.Graph
	var heads []*history.Commit
	for _, l := range tips {
		if l.Branch == load.Branch {
			heads = append(heads, l.Tip)
		}
	}
	main, err := g.Load(refs[repo.MainBranch])
	if err != nil {
		return nil, err
	}
	answers, err := g.Ancestry(main, load.Tip).MissingOf(history.Deciding(), heads...)
	if len(answers) == 0 || err != nil {
		return nil, err
	}
	inForce, err := rules.At(ctx, g, main, main)
	if err != nil {
		return nil, err
	}
	for _, answer := range answers {
		if answer.Resolutions.IsZero() || !inForce.Guarded() || inForce.Trusts(answer.Author) {
			continue
		}
		tip, err := firstWith(g, heads, load.Tip, answer)
		along := false
		if tip != nil && err == nil {
			along, err = takesAlong(ctx, g, inForce, main, answer, load.Tip)
		}
		if err != nil {
			return nil, err
		}
		if along {
			later = append(later, tip)
		}
	}
	return later, nil
}

// takesAlong reports whether an answer could not land beside the work that it settles, were that held. It never takes
// work along whose values it drops with their column: those must reach a curator.
func takesAlong(ctx context.Context, g *history.Graph, inForce rules.Rules, main, answer, work *history.Commit) (bool, error) {
	if redefines, err := answersDefinition(g, answer); err != nil || !redefines && !inForce.HoldBacklog {
		return false, err
	}
	change, err := g.DeltaSince(ctx, main, work)
	if err != nil {
		return false, err
	}
	drops, err := split.DropsValues(ctx, g, answer, change)
	return !drops && err == nil, err
}

func answersDefinition(g *history.Graph, answer *history.Commit) (bool, error) {
	for place, err := range dispute.Places(g, answer) {
		if len(place.Keys) == 0 || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}

// firstWith returns the first of some heads that has an answer, or nil if there is none or the answer doesn't follow some work.
func firstWith(g *history.Graph, heads []*history.Commit, work, answer *history.Commit) (*history.Commit, error) {
	if follows, err := g.IsAncestor(work, answer); !follows {
		return nil, err
	}
	for _, head := range heads {
		if has, err := g.IsAncestor(answer, head); has || err != nil {
			return head, err
		}
	}
	return nil, nil
}
