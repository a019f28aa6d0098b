package land

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/repo"
)

// A decision is never put back, so a curator's sync waits whole if it clashes with another curator's. A laptop that
// kept such commits would hear nothing more until they were reviewed, and would go on showing a decision that doesn't
// stand. If it has done nothing but decide, it leaves them on their review branch.

// goOnWithoutDecisions moves the branch to the shared head if all its work waits and is only decisions. It reports whether it did.
func (s *syncer) goOnWithoutDecisions(ctx context.Context, refs history.Refs) (wentOn bool, err error) {
	if s.branch != repo.MainBranch || !s.client.AtHome() || refs[s.branch].IsZero() {
		return false, nil
	}
	g := s.client.Repo.Graph
	if only, err := s.onlyDecided(ctx, refs); !only {
		return false, err
	}
	head, err := s.client.Build(ctx, refs[s.branch])
	if head == nil || err != nil {
		return false, err
	}
	if inForce, err := rules.At(ctx, g, head, head); inForce.HoldBacklog || err != nil {
		return false, err
	}
	err = s.edit(ctx, func(ctx context.Context, w *repo.Work) error {
		wentOn = w.Branch == s.branch && w.Head.Hash == s.tip.Hash && w.RequireClean() == nil
		if !wentOn {
			return nil
		}
		was := w.Head
		if err = w.MoveTo(ctx, head); err == nil {
			s.options.Moved(w, was, w.Head)
		}
		return err
	})
	return wentOn && err == nil, err
}

// onlyDecided reports whether the laptop's work that the shared branch lacks is merges, and edits of what those decide about.
func (s *syncer) onlyDecided(ctx context.Context, refs history.Refs) (bool, error) {
	g := s.client.Repo.Graph
	head, err := g.Load(refs[s.branch])
	if err != nil {
		return false, err
	}
	shared := g.Ancestry(head)
	waiting, err := shared.Missing(s.tip)
	if err != nil {
		return false, err
	}
	own := slices.DeleteFunc(waiting, func(c *history.Commit) bool { return c.Holding() != nil || c.IsLanders() || !s.isOwn(c) })
	if only, err := s.onlyMerged(shared, own); !only {
		return false, err
	}
	edits, err := editsBeyondDecisions(ctx, g, own)
	return !edits && err == nil, err
}

// onlyMerged reports whether each commit that this laptop has made on the branch, and that the shared one lacks, is a merge.
// own are those of its author's that wait, on any line.
func (s *syncer) onlyMerged(shared *history.Ancestry, own []*history.Commit) (bool, error) {
	g := s.client.Repo.Graph
	ownEditWaits := slices.ContainsFunc(own, func(c *history.Commit) bool { return len(c.Parents) < 2 })
	for c, err := range g.Line(s.tip, (*history.Commit).FirstParent) {
		landed := false
		if err == nil {
			landed, err = shared.Contains(c)
		}
		if landed || err != nil || len(c.Parents) < 2 || c.IsLanders() {
			return landed, err
		}
		if ownEditWaits && !s.isOwn(c) { // the branch has moved on to a colleague's merge of that edit
			return false, nil
		}
	}
	return false, nil
}
