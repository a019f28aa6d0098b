package repo

import (
	"context"
	"maps"
	"strings"

	"tabletrail/internal/data/conflict"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/dispute"
	"tabletrail/internal/data/split"
	"tabletrail/internal/data/table"
)

// splitterFor returns a splitter that knows of the rows that wait on any of a remote's branches, or at home.
func (w *Work) splitterFor(branches history.Refs) (*split.Splitter, error) {
	heard, err := w.Metadata.HeardOfHome()
	if err != nil {
		return nil, err
	}
	maps.Copy(heard, branches)
	return w.Repo.splitterOf(heard)
}

// splitterOf returns a splitter that knows of the review branches among some.
func (r *Repo) splitterOf(branches history.Refs) (*split.Splitter, error) {
	s := &split.Splitter{Graph: r.Graph}
	for _, name := range branches.Names() {
		if !strings.HasPrefix(name, reviewPrefix) {
			continue
		}
		head, err := r.Graph.Load(branches[name])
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
	if outcome, err := w.joinOvertaken(ctx, sources, branches, who); err != nil || outcome.Conflicts > 0 {
		return outcome, err
	}
	sources, err := w.withReplacedLeftOut(ctx, sources, who)
	if err != nil {
		return MergeOutcome{}, err
	}
	return w.MergeAll(ctx, sources, who, message)
}

// joinOvertaken takes in the held rows that the current branch has gone on with. It stops at the first that clash.
func (w *Work) joinOvertaken(ctx context.Context, sources []Source, branches history.Refs, who Authorship) (MergeOutcome, error) {
	s, err := w.splitterFor(branches)
	if err != nil {
		return MergeOutcome{}, err
	}
	for _, src := range sources {
		reviews, err := w.reviewsToJoin(ctx, s, src.Commit, who)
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
	return MergeOutcome{}, nil
}

// reviewsToJoin returns the reviews that go before a merge of theirs. A member gets none that would ask about held rows.
// His later edits then meet the shared version, as if he had heard of the hold, and the first ones go on waiting.
func (w *Work) reviewsToJoin(ctx context.Context, s *split.Splitter, theirs *history.Commit, who Authorship) ([]*history.Commit, error) {
	reviews, err := s.Overtaken(ctx, theirs, w.Head)
	if len(reviews) == 0 || err != nil {
		return nil, err
	}
	if inForce, err := w.RulesAt(ctx, theirs); inForce.Trusts(who.Author) || err != nil {
		return reviews, err
	}
	return s.Unasked(ctx, theirs, w.Head, reviews)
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
	if err != nil {
		return false, err
	}
	for _, review := range reviews {
		held, err := dispute.HoldingsOf(w.Repo.Graph, review)
		if err != nil {
			return false, err
		}
		if touches, err := held.Touches(ctx, edits); touches || err != nil {
			return touches, err
		}
	}
	return false, nil
}
