package repo

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"strings"

	"tabletrail/internal/data/conflict"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/split"
	"tabletrail/internal/data/table"
)

// splitterFor returns a splitter that knows of the rows that wait on any of a remote's branches, or at home.
func (w *Work) splitterFor(branches history.Refs) (*split.Splitter, error) {
	s := &split.Splitter{Graph: w.Repo.Graph}
	heard, err := w.Metadata.HeardOfHome()
	if err != nil {
		return nil, err
	}
	maps.Copy(heard, branches)
	branches = heard
	for _, name := range branches.Names() {
		head, err := w.Repo.Graph.Load(branches[name])
		if err == nil {
			err = s.Await(head)
		}
		if err != nil {
			return nil, err
		}
	}
	return s, nil
}

// MergeShared is MergeAll for commits of a remote that has these branches. If the current branch has gone on with rows
// that the remote has held back since, it first takes those rows in again, so that their clash comes to this copy whole.
func (w *Work) MergeShared(ctx context.Context, sources []Source, branches history.Refs, who Authorship, message string) (MergeOutcome, error) {
	s, err := w.splitterFor(branches)
	if err != nil {
		return MergeOutcome{}, err
	}
	for _, src := range sources {
		reviews, err := s.Overtaken(ctx, src.Commit, w.Head)
		if err != nil {
			return MergeOutcome{}, err
		}
		for _, review := range reviews {
			outcome, err := w.join(ctx, review, who)
			if err != nil || outcome.Conflicts > 0 {
				return outcome, err
			}
		}
	}
	return w.MergeAll(ctx, sources, who, message)
}

// join takes held rows in again.
func (w *Work) join(ctx context.Context, review *history.Commit, who Authorship) (MergeOutcome, error) {
	const name = "the rows that wait for review"
	return w.mergeAs(ctx, []Source{{Name: name, Commit: review}}, conflict.Plain, who, "Merge "+name, history.Field{Tag: history.TagJoined})
}

// EditsHeldRows reports whether the uncommitted changes are to rows that a remote's commit has held back, and the
// current branch still has.
func (w *Work) EditsHeldRows(ctx context.Context, theirs *history.Commit, branches history.Refs) (bool, error) {
	s, err := w.splitterFor(branches)
	if err != nil {
		return false, err
	}
	reviews, err := s.Unheard(theirs, w.Head)
	if len(reviews) == 0 || err != nil {
		return false, err
	}
	committed, err := w.Repo.Graph.Snapshot(ctx, w.Head)
	if err != nil {
		return false, err
	}
	edits, err := table.Diff(ctx, committed, w.Data)
	for _, review := range reviews {
		touches := false
		if err == nil {
			touches, err = split.Touches(w.Repo.Graph, review, edits)
		}
		if touches || err != nil {
			return touches, err
		}
	}
	return false, nil
}

// reviewHolding returns the head of a branch of the home on which rows of a commit wait, if the current branch lacks them.
func (w *Work) reviewHolding(ctx context.Context, c *history.Commit) (*history.Commit, error) {
	branches, err := w.Metadata.RemoteBranches(Survey)
	if err != nil {
		return nil, err
	}
	s, err := w.splitterFor(branches)
	if err != nil {
		return nil, err
	}
	return s.Holder(ctx, w.Head, c)
}

// revertHeld reverts a commit of which some rows wait for review. It does so on the review branch and merges that, so
// that what has landed is undone, and what waits is withdrawn.
func (w *Work) revertHeld(ctx context.Context, c, parent, review *history.Commit, who Authorship) (MergeOutcome, error) {
	entangled := fmt.Errorf("rows of %s wait for review, with others that clash: it can be reverted once those are settled", c.Hash.Short())
	// Held definitions are put back as they were. If others have changed some since, the withdrawal may undo nothing.
	held, err := w.Repo.Graph.Load(review.Parents[0])
	if err != nil || c.Catalog != parent.Catalog && held.Catalog != w.Head.Catalog {
		return MergeOutcome{}, cmp.Or(err, entangled)
	}
	aside := *w
	if err := aside.MoveTo(ctx, review); err != nil {
		return MergeOutcome{}, err
	}
	outcome, err := aside.revertTo(ctx, c, parent, who)
	if outcome.Kind == Conflicted {
		return MergeOutcome{}, entangled
	}
	if outcome.Kind == UpToDate || err != nil {
		return outcome, err
	}
	m, err := merge.Start(ctx, w.Repo.Graph, w.Head)
	if err != nil {
		return MergeOutcome{}, err
	}
	if clashes, err := m.TryRevert(ctx, aside.Head); clashes > 0 || err != nil {
		return MergeOutcome{}, cmp.Or(err, entangled)
	}
	merged, err := m.Result(ctx)
	if err != nil {
		return MergeOutcome{}, err
	}
	w.Data = merged.Data
	w.Facts = w.Facts.With(history.Field{Tag: history.TagJoined}) // nobody chose the other held rows, so a rule still holds them
	subject, _, _ := strings.Cut(c.Message, "\n")
	draft := history.Draft{Parents: merged.Parents, Message: fmt.Sprintf("Withdraw %q from review", subject)}
	return MergeOutcome{Kind: Merged}, w.write(ctx, draft, who)
}
