package repo

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/base/remedy"
	"tabletrail/internal/data/conflict"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/storage/chunk"
)

// ErrAlreadyUndone means that a revert has been made before.
var ErrAlreadyUndone = errors.New("already undone")

// Revert undoes what c changed against its parent n, counting from 1, and commits that unless it clashes with later
// work. With n = 0, c must not be a merge. If an earlier revert of c is still in effect, the error wraps
// ErrAlreadyUndone.
func (w *Work) Revert(ctx context.Context, c *history.Commit, n int, who Authorship) (MergeOutcome, error) {
	parent, err := w.revertTarget(c, n)
	if err != nil {
		return MergeOutcome{}, err
	}
	if err := w.refuseUndone(ctx, c, false); err != nil {
		return MergeOutcome{}, err
	}
	review, authors, err := w.reviewHolding(ctx, c, parent)
	switch {
	case err != nil:
		return MergeOutcome{}, err
	case review != nil:
		return w.revertHeld(ctx, c, parent, review, authors, who)
	default:
		return w.revertTo(ctx, c, parent, who)
	}
}

func (w *Work) revertTo(ctx context.Context, c, parent *history.Commit, who Authorship) (MergeOutcome, error) {
	undone := merge.Version{Commit: parent, Author: who.Author}
	result, err := conflict.Apply(ctx, w.Repo.Graph, merge.Version{Commit: c}, merge.Version{Commit: w.Head}, undone, "revert "+c.Hash.Short())
	if err != nil {
		return MergeOutcome{}, err
	}
	unchanged := result.Conflicts == 0 && result.Data.Hash() == w.Head.Snapshot
	if unchanged || result.Conflicts > 0 {
		if err := w.refuseUndone(ctx, c, true); unchanged || err != nil {
			return MergeOutcome{Kind: UpToDate}, err
		}
	}
	outcome, err := w.adopt(ctx, result)
	if err == nil {
		w.Facts = w.Facts.With(history.Reverting(c))
		err = w.takeBackImports(c, parent)
	}
	if err != nil || outcome.Kind == Conflicted {
		return outcome, err
	}
	subject, _, _ := strings.Cut(c.Message, "\n")
	return outcome, w.Commit(ctx, who, fmt.Sprintf("Revert %q\n\nThis undoes commit %s.", subject, c.Hash))
}

// revertTarget returns the parent to go back to, if c can be reverted.
func (w *Work) revertTarget(c *history.Commit, n int) (*history.Commit, error) {
	switch {
	case len(c.Parents) == 0:
		return nil, fmt.Errorf("%s is the first commit, which changed nothing", c.Hash.Short())
	case c.Holding() != nil && !c.WaitsForReview():
		return nil, fmt.Errorf("%s only held rows back, and is nobody's work: a review brings them in", c.Hash.Short())
	case n == 0 && len(c.Parents) > 1:
		return nil, remedy.ChooseParent.About(len(c.Parents), fmt.Errorf("%s is a merge", c.Hash.Short()), ": say which parent to go back to")
	case n < 0 || n > len(c.Parents):
		return nil, fmt.Errorf("%s has no parent %d", c.Hash.Short(), n)
	}
	if err := w.RequireClean(); err != nil {
		return nil, err
	}
	ours, err := w.Repo.Graph.IsAncestor(c, w.Head)
	if err != nil {
		return nil, err
	}
	if !ours {
		return nil, fmt.Errorf("%s is not in the history of %s", c.Hash.Short(), w.Branch)
	}
	return w.Repo.Graph.Load(c.Parents[max(n, 1)-1])
}

// refuseUndone returns an error if a commit has reverted c, and has not been reverted itself. A revert of which a curator
// turned down some or all counts only if another is in vain, since it would clash or change nothing.
func (w *Work) refuseUndone(ctx context.Context, c *history.Commit, inVain bool) error {
	later, err := w.Repo.Graph.Ancestry(c).MissingOf(history.Tagged(history.TagWentBack), w.Head)
	if err != nil {
		return err
	}
	reverted := map[chunk.Hash]bool{}
	for _, by := range slices.Backward(later) {
		if reverted[by.Hash] || by.Reverted().IsZero() {
			continue
		}
		if out, err := w.wasTurnedDown(ctx, by); err != nil {
			return err
		} else if out && !inVain {
			continue
		}
		if by.Reverted() == c.Hash {
			return fmt.Errorf("%s is %w, by %s in commit %s", c.Hash.Short(), ErrAlreadyUndone, by.Author, by.Hash.Short())
		}
		reverted[by.Reverted()] = true
	}
	return nil
}

// wasTurnedDown reports whether a curator has taken any of a commit's changes out of the current branch.
func (w *Work) wasTurnedDown(ctx context.Context, c *history.Commit) (bool, error) {
	g := w.Repo.Graph
	refusals, err := g.Ancestry(c).MissingOf(history.Tagged(history.TagTurnsDown, history.TagVerdict), w.Head)
	var out []*history.Commit
	for i := 0; i < len(refusals) && len(out) == 0 && err == nil; i++ {
		out, err = w.takenOutAmong(ctx, refusals[i], c)
	}
	return len(out) > 0, err
}

// takenOutAmong returns c if a refusal takes out any of its changes.
func (w *Work) takenOutAmong(ctx context.Context, refusal, c *history.Commit) ([]*history.Commit, error) {
	if refusal.Holding() != nil {
		return w.heldAmong(ctx, refusal, []*history.Commit{c})
	}
	rejected, err := w.Repo.Graph.Rejected(refusal)
	if err == nil {
		rejected, err = w.Repo.Graph.WorkIn(rejected)
	}
	return slices.DeleteFunc(rejected, func(other *history.Commit) bool { return other.Hash != c.Hash }), err
}
