package land

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/members"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
)

// withoutMerged leaves out of the cargo what a curator has merged by hand from a carrier. That travels inside the merge,
// which takes its place. Sent before it, it would be judged alone, and the merge would not have heard of its hold.
func (s *syncer) withoutMerged(ctx context.Context, refs history.Refs, cargo []remote.Load) ([]remote.Load, error) {
	if len(cargo) == 0 || refs[s.branch].IsZero() || refs[repo.MainBranch].IsZero() {
		return cargo, nil
	}
	merges, err := s.curatorsMerges(ctx, refs, cargo)
	for _, merge := range slices.Backward(merges) {
		if err == nil {
			cargo, err = s.withMerge(ctx, cargo, merge)
		}
	}
	return cargo, err
}

// withMerge is withoutMerged for one merge. What her branch already had, as from a sync with the carrier, she has not
// accepted. The merge keeps its turn, unless an earlier load would bring the accepted work first. It then goes just before
// that one. If it would so overtake work that it clashes with, it takes the place of nothing.
func (s *syncer) withMerge(ctx context.Context, cargo []remote.Load, merge *history.Commit) ([]remote.Load, error) {
	brought, err := s.client.Repo.Graph.BroughtBy(merge)
	if err != nil {
		return nil, err
	}
	isAccepted := func(l remote.Load) bool { return l.Branch == s.branch && remote.Among(brought, l.Tip.Hash) }
	accepted := slices.DeleteFunc(slices.Clone(cargo), func(l remote.Load) bool { return !isAccepted(l) })
	rest := slices.DeleteFunc(slices.Clone(cargo), isAccepted)
	turn, err := s.firstWithAny(rest, remote.Load{Tip: merge})
	if err != nil {
		return nil, err
	}
	at, err := s.firstWithAny(rest[:turn], accepted...)
	if at == turn || err != nil {
		return rest, err
	}
	for _, l := range rest[at:turn] {
		if l.Branch != s.branch {
			continue
		}
		if clashes, err := s.client.ClashesOn(ctx, history.Refs{l.Branch: l.Tip.Hash}, remote.Work{Branch: l.Branch, Tip: merge}); clashes || err != nil {
			return cargo, err
		}
	}
	rest = slices.DeleteFunc(rest, func(l remote.Load) bool { return l.Branch == s.branch && l.Tip.Hash == merge.Hash })
	return slices.Insert(rest, at, remote.Load{Carrier: accepted[0].Carrier, Branch: s.branch, Tip: merge}), nil
}

// firstWithAny returns the position of the first load for the laptop's branch that has any of some others, or else the cargo's length.
func (s *syncer) firstWithAny(cargo []remote.Load, others ...remote.Load) (int, error) {
	for i, l := range cargo {
		if l.Branch != s.branch {
			continue
		}
		within := s.client.Repo.Graph.Ancestry(l.Tip)
		for _, other := range others {
			if has, err := within.Contains(other.Tip); has || err != nil {
				return i, err
			}
		}
	}
	return len(cargo), nil
}

// curatorsMerges returns, oldest first, the merges from a carrier that curators have made by hand, that a host lacks, and
// that the laptop's branch or its cargo has. One that was rejected accepts nothing, and travels inside its rejection.
func (s *syncer) curatorsMerges(ctx context.Context, refs history.Refs, cargo []remote.Load) ([]*history.Commit, error) {
	g := s.client.Repo.Graph
	shared, err := g.Load(refs[s.branch])
	if err != nil {
		return nil, err
	}
	heads := []*history.Commit{s.tip}
	for _, l := range cargo {
		if l.Branch == s.branch {
			heads = append(heads, l.Tip)
		}
	}
	commits, err := g.Ancestry(shared).Missing(heads...)
	if err == nil {
		commits, err = g.Standing(commits) // without heads, since its author's branch may still end in a rejected merge
	}
	merges := slices.DeleteFunc(commits, func(c *history.Commit) bool {
		return !c.IsChosen() || len(c.Fields.Tagged(history.TagFromCarrier)) == 0
	})
	if len(merges) == 0 || err != nil {
		return nil, err
	}
	var entitled []*history.Commit
	for _, merge := range merges {
		if may, err := s.mayAccept(ctx, refs, cargo, merge); err != nil {
			return nil, err
		} else if may {
			entitled = append(entitled, merge)
		}
	}
	return entitled, nil
}

// mayAccept reports whether a merge is a curator's on a host with these refs, and no load ends that. So none overtakes
// the demotion of its author, or the revocation of its laptop.
func (s *syncer) mayAccept(ctx context.Context, refs history.Refs, cargo []remote.Load, merge *history.Commit) (bool, error) {
	g := s.client.Repo.Graph
	right := rightToAccept{graph: g, merge: merge}
	for _, branch := range slices.Compact([]string{repo.MainBranch, s.branch}) {
		shared, err := g.Load(refs[branch])
		if err != nil {
			return false, err
		}
		if holds, err := right.holdsAt(ctx, shared); !holds || err != nil {
			return false, err
		}
		for _, l := range cargo {
			if l.Branch != branch {
				continue
			}
			if ends, err := right.endsAt(ctx, shared, l.Tip); ends || err != nil {
				return false, err
			}
		}
		right.main = shared
	}
	return true, nil
}

// A rightToAccept is that of a merge's author and laptop to let others' work through.
type rightToAccept struct {
	graph *history.Graph
	merge *history.Commit
	// main is set for another branch, since its members decide there too.
	main *history.Commit
}

// endsAt reports whether the right is gone at a tip, though it held where that parted from a shared head. A tip may
// simply be from before the author was named.
func (r rightToAccept) endsAt(ctx context.Context, shared, tip *history.Commit) (bool, error) {
	if holds, err := r.holdsAt(ctx, tip); holds || err != nil {
		return false, err
	}
	base, err := r.graph.Ancestry(shared).FirstBase(tip)
	if base == nil || err != nil {
		return false, err
	}
	return r.holdsAt(ctx, base)
}

// holdsAt reports whether the rules at a head name the author as a curator, and don't doubt that name.
func (r rightToAccept) holdsAt(ctx context.Context, head *history.Commit) (bool, error) {
	g, merge := r.graph, r.merge
	inForce, err := rules.Alone(ctx, g, head)
	if err == nil {
		inForce, err = inForce.WithNamesAt(ctx, g, r.main)
	}
	if !inForce.Guarded() || !inForce.Trusts(merge.Author) || err != nil {
		return false, err
	}
	if !inForce.NamesProved {
		return true, nil
	}
	commits, err := g.Ancestry(head).Missing(merge)
	if err != nil {
		return false, err
	}
	gate, err := members.NewProver(g).Gate(ctx, inForce.Members, commits)
	if err != nil {
		return false, err
	}
	doubt, err := gate.Doubt(merge)
	return doubt == "", err
}
