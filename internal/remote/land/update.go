package land

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"tabletrail/internal/data/history"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// errBranchGone is for a side branch that was deleted after the laptop's work was saved on it.
var errBranchGone = errors.New("the shared branch was deleted during the sync, and the host keeps its commits. The next sync makes the branch again")

// update brings the laptop's branch to the shared one, unless all its work is in review. If nothing was sent, the
// shared branch was taken to hold that work.
func (s *syncer) update(ctx context.Context, refs history.Refs, sent *submission) error {
	s.mu.Lock()
	inReview := s.report.Outcome == InReview
	review := refs[s.report.ReviewBranch]
	s.mu.Unlock()
	waitsWhole := false
	if inReview || sent == nil && len(s.tip.Parents) > 0 {
		landed, err := s.client.Reaches(history.Refs{s.branch: refs[s.branch]}, s.tip.Hash)
		if err != nil || !landed && (!inReview || s.holdsOnlyRows(review)) {
			return cmp.Or(err, errBranchGone)
		}
		waitsWhole = !landed
	}
	var err error
	wentOn := false
	if waitsWhole {
		wentOn, err = s.goOnWithoutDecisions(ctx, refs)
	} else {
		err = s.moveTo(ctx, refs)
	}
	if err != nil {
		return err
	}
	if err := s.client.Remember(); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.report.Head = refs[s.branch]
	s.report.WaitsWhole = waitsWhole
	s.report.WentOn = wentOn
	s.report.Unread = unreadIn(s.client.Current())
	s.countCarried(refs)
	s.reach(upToDate)
	return nil
}

// holdsOnlyRows reports whether a review branch's head is that of a split, whose other rows were merged.
func (s *syncer) holdsOnlyRows(review chunk.Hash) bool {
	head, err := s.client.Repo.Graph.Load(review)
	return err == nil && head.WaitsForReview()
}

func (s *syncer) moveTo(ctx context.Context, refs history.Refs) error {
	head, err := s.client.Build(ctx, refs[s.branch])
	if head == nil || err != nil {
		return err
	}
	return s.moveBranch(ctx, refs, head)
}

// edit changes the laptop's branch. ctx ends only its wait for another command, since the rest needs no network.
func (s *syncer) edit(ctx context.Context, change func(context.Context, *repo.Work) error) error {
	w, release, err := s.client.Repo.Lock(ctx)
	if err != nil {
		return err
	}
	defer release()
	ctx = context.WithoutCancel(ctx)
	if err := change(ctx, w); err != nil {
		return err
	}
	return w.Save(ctx)
}

// moveBranch brings a local branch up to the shared one's head. People may have gone on working during the sync, so the
// branch simply moves only if it and the working set allow that; otherwise their work is merged, or left as it is.
func (s *syncer) moveBranch(ctx context.Context, refs history.Refs, head *history.Commit) error {
	client, branch := s.client, s.branch
	g := client.Repo.Graph
	return s.edit(ctx, func(ctx context.Context, w *repo.Work) error {
		hash, exists := w.Branches[branch]
		if !exists {
			return nil
		}
		local, err := g.Load(hash)
		if err != nil {
			return err
		}
		if has, err := g.IsAncestor(head, local); has || err != nil {
			return err
		}
		behind, err := canSimplyMove(g, local, head)
		if err != nil {
			return err
		}
		switch {
		case w.Branch != branch && behind:
			w.Branches[branch] = head.Hash
			s.options.Moved(w, local, head)
			return nil
		case w.Branch != branch:
			return fmt.Errorf("%s gained commits during the sync: switch to it, and sync again", branch)
		case !w.Merge.IsZero():
			return errors.New("a merge was opened during the sync: finish it, and sync again")
		}
		if err = updateCurrent(ctx, client, w, refs, head, behind, s.sign()); err == nil {
			s.options.Moved(w, local, w.Head)
		}
		return err
	})
}

func updateCurrent(ctx context.Context, client *remote.Client, w *repo.Work, branches history.Refs, head *history.Commit, behind bool, who repo.Authorship) error {
	clash := errors.New("what was changed here during the sync clashes with others' work: commit it, and sync again")
	before := *w
	dirty := hasEditsToKeep(w)
	if dirty {
		if held, err := w.EditsHeldRows(ctx, head, branches); held || err != nil {
			return cmp.Or(err, errors.New("rows that wait for review were changed here during the sync: commit that, and sync again"))
		}
	}
	target := w.Head
	if behind {
		target = head
	}
	if err := w.MoveTo(ctx, target); err != nil {
		return err
	}
	if !behind {
		source := repo.Source{Name: client.Name + "/" + w.Branch, Commit: head}
		if outcome, err := w.MergeShared(ctx, []repo.Source{source}, branches, who, "Merge "+source.Name); err != nil || outcome.Conflicts > 0 {
			return cmp.Or(err, clash)
		}
	}
	if !dirty {
		return nil
	}
	if clashed, err := w.Redo(ctx, &before); err != nil || clashed {
		return cmp.Or(err, clash)
	}
	return nil
}

// canSimplyMove reports whether a branch loses nothing by moving from local to head. A database that has nothing but
// its first commit becomes a copy of the host's.
func canSimplyMove(g *history.Graph, local, head *history.Commit) (bool, error) {
	if len(local.Parents) == 0 {
		return true, nil
	}
	return g.IsAncestor(local, head)
}

// hasEditsToKeep reports whether the working set was changed during the sync.
func hasEditsToKeep(w *repo.Work) bool { return w.Dirty() }

// MoveBranch brings the current branch up to a head that no host's branch has, as a sync would. refs are the host's.
func MoveBranch(ctx context.Context, client *remote.Client, o Options, branch string, refs history.Refs, head *history.Commit) error {
	if _, err := client.Repo.Graph.Snapshot(ctx, head); err != nil {
		return err
	}
	s := &syncer{client: client, options: o, began: time.Now(), branch: branch}
	return s.moveBranch(ctx, refs, head)
}
