package land

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/members/audit"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
)

// attest returns the commit to put back for a main that the home has lost. That is its head, unless somebody who worked on it
// has been revoked or taken off the curators since. It is then a merge that changes nothing, by which this laptop signs that the work had landed.
func (s *syncer) attest(ctx context.Context, host remote.Fetched, lost *history.Commit) (*history.Commit, error) {
	g := s.client.Repo.Graph
	if host.Refs[repo.MainBranch].IsZero() {
		return lost, nil
	}
	main, err := g.Load(host.Refs[repo.MainBranch])
	if err != nil {
		return nil, err
	}
	base, err := g.Ancestry(main).FirstBase(lost)
	if base == nil || base.Hash == lost.Hash || base.Hash == main.Hash {
		return lost, err
	}
	if changed, err := membersChanged(ctx, g, base, main); !changed {
		return lost, err
	}
	if passes, err := passesOn(ctx, g, main, lost); passes || err != nil {
		return lost, err
	}
	joined, err := s.joinOn(ctx, lost)
	if err != nil {
		return nil, err
	}
	signed, err := s.landOn(ctx, base, joined)
	if signed == nil {
		return lost, err
	}
	if passes, err := passesOn(ctx, g, main, signed); !passes {
		return lost, err
	}
	return signed, nil
}

// joinOn returns a commit that also lists this laptop's key. One that has only read, or not yet synced, is not listed, and so can't vouch.
func (s *syncer) joinOn(ctx context.Context, c *history.Commit) (*history.Commit, error) {
	w, err := s.client.Repo.View()
	if err != nil {
		return nil, err
	}
	return w.JoinElsewhere(ctx, c, s.sign())
}

// membersChanged reports whether names are proved at a commit, with other members or curators than an earlier one has.
func membersChanged(ctx context.Context, g *history.Graph, from, to *history.Commit) (bool, error) {
	now, err := rules.Alone(ctx, g, to)
	if !now.NamesProved || err != nil {
		return false, err
	}
	then, err := rules.Alone(ctx, g, from)
	return err == nil && (!then.Members.Is(now.Members) || !slices.Equal(then.Curators, now.Curators)), err
}

func passesOn(ctx context.Context, g *history.Graph, main, tip *history.Commit) (bool, error) {
	commits, err := g.Ancestry(main).Missing(tip)
	if err != nil {
		return false, err
	}
	return audit.Passes(ctx, g, main, tip, commits)
}

// landOn returns a lander's merge of a commit into one of its ancestors, or nil if that would not have just its tables.
func (s *syncer) landOn(ctx context.Context, base, tip *history.Commit) (*history.Commit, error) {
	m, err := merge.Start(ctx, s.client.Repo.Graph, base)
	if err != nil {
		return nil, err
	}
	if clashes, err := m.TryAdd(ctx, tip); clashes > 0 || err != nil {
		return nil, err
	}
	who := s.sign()
	merged, err := m.Commit(ctx, history.Draft{Fields: history.Fields{history.LandedField(false)}, Author: who.Author, Time: who.Time, Message: "Put back what had landed"})
	if err != nil || merged.Snapshot != tip.Snapshot {
		return nil, err
	}
	return merged, nil
}
