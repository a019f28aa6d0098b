package repo

import (
	"context"
	"errors"

	"tabletrail/internal/history"
	"tabletrail/internal/merge"
)

// A MergeKind says how a merge ended.
type MergeKind string

// The ways in which a merge ends.
const (
	UpToDate    MergeKind = "up-to-date"
	FastForward MergeKind = "fast-forward"
	Merged      MergeKind = "merged"
	Conflicted  MergeKind = "conflicts"
)

// A MergeOutcome is how a merge ended, and how many conflict rows it left.
type MergeOutcome struct {
	Kind      MergeKind `json:"outcome"`
	Conflicts int       `json:"conflicts"`
}

// MergeIn merges theirs into the current branch, and commits if nothing clashes. Otherwise it leaves the merge open,
// with source named in its conflict rows. That is no error, so that the Work is saved.
func (w *Work) MergeIn(ctx context.Context, theirs *history.Commit, source string, who Signature) (MergeOutcome, error) {
	g := w.Repo.Graph
	if contained, err := g.IsAncestor(theirs, w.Head); contained || err != nil {
		return MergeOutcome{Kind: UpToDate}, err
	}
	if err := w.RequireClean(); err != nil {
		return MergeOutcome{}, err
	}
	if behind, err := g.IsAncestor(w.Head, theirs); err != nil {
		return MergeOutcome{}, err
	} else if behind {
		return MergeOutcome{Kind: FastForward}, w.MoveTo(ctx, theirs)
	}
	m, err := merge.Start(ctx, g, w.Head)
	if err != nil {
		return MergeOutcome{}, err
	}
	if _, err := m.Add(ctx, theirs, source); err != nil {
		return MergeOutcome{}, err
	}
	result, err := m.Result(ctx)
	if err != nil || result.Conflicts > 0 {
		return MergeOutcome{}, errors.Join(err, ErrConflicts)
	}
	w.Data = result.Data
	w.Head, err = g.Write(ctx, history.Draft{Parents: result.Parents, Data: w.Data, Author: who.Author, Time: who.Time, Message: "Merge " + source})
	return MergeOutcome{Kind: Merged}, err
}
