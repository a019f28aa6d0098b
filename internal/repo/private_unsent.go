package repo

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
)

// ErrPlainValues means that work was not sent, since it has plain values of a column that has become private.
var ErrPlainValues = errors.New("this work was not sent")

// A baredError refuses new plain values in a column, which is named as TABLE.COLUMN.
type baredError struct {
	error
	column string
}

// RequireNoPlainValues refuses to send tip if a commit that can be taken back without loss has new plain values in a column
// which the survey's main, or this laptop's, has made private. The error wraps ErrPlainValues.
func (w *Work) RequireNoPlainValues(ctx context.Context, tip *history.Commit) error {
	if w.Metadata.Unsent.Newest.IsZero() {
		return nil
	}
	shared, err := w.Metadata.RemoteBranches(Survey)
	for _, main := range slices.Compact([]chunk.Hash{shared[MainBranch], w.Branches[MainBranch]}) {
		if err == nil && !main.IsZero() && main != tip.Hash {
			err = w.requireUnsentPrivateAsIn(ctx, main, tip)
		}
	}
	return err
}

// requireUnsentPrivateAsIn is RequireNoPlainValues for one head of main.
func (w *Work) requireUnsentPrivateAsIn(ctx context.Context, head chunk.Hash, tip *history.Commit) error {
	g := w.Repo.Graph
	main, err := g.Load(head)
	if err != nil {
		return err
	}
	catalog, err := g.Catalog(main)
	if err != nil || !catalog.Uses(value.KindPrivate) {
		return err
	}
	commits, err := w.unsentLacking(catalog, tip)
	past := g.Ancestry(main)
	for _, c := range commits {
		var bared baredError
		if err := w.requireCommitPrivateAsIn(ctx, main, c); !errors.As(err, &bared) {
			if err != nil {
				return err
			}
			continue
		}
		isPast, errPast := past.Contains(c)
		canUndo, errUndo := w.canUndoWithoutLoss(c, tip)
		if err := errors.Join(errPast, errUndo); err != nil {
			return err
		}
		if canUndo && !isPast {
			return fmt.Errorf("%w: %s has been made private, and anybody could read its values in %s. "+
				"Undo that commit and any later ones, which keeps their changes. Then make the column private here too, with ALTER TABLE, and commit again",
				ErrPlainValues, bared.column, describeCommit(c))
		}
	}
	return err
}

// unsentLacking returns, oldest first, the unsent commits of tip in which some private column of a catalog is plain.
func (w *Work) unsentLacking(private *table.Catalog, tip *history.Commit) (commits []*history.Commit, _ error) {
	if !w.Repo.isSealed(w.Metadata) {
		return nil, nil
	}
	leaving := w.Repo.Graph.Ancestry(tip)
	for unsent, err := range w.Metadata.eachUnsent() {
		if err != nil {
			return nil, err
		}
		c, err := leaving.Find(unsent.Commit)
		if err != nil {
			return nil, err
		}
		if c == nil {
			continue
		}
		catalog, err := w.Repo.Graph.Catalog(c)
		if err != nil {
			return nil, err
		}
		if len(table.MadePublic(private, catalog)) > 0 {
			commits = append(commits, c)
		}
	}
	slices.Reverse(commits)
	return commits, nil
}

// requireCommitPrivateAsIn checks a commit as if it were made now.
func (w *Work) requireCommitPrivateAsIn(ctx context.Context, version, c *history.Commit) error {
	data, errData := w.Repo.Graph.Snapshot(ctx, c)
	parents, errParents := w.Repo.Graph.LoadAll(c.Parents)
	if err := errors.Join(errData, errParents); err != nil {
		return err
	}
	then := *w
	then.Data = data
	then.Facts = c.Fields
	return then.requirePrivateAsIn(ctx, version.Hash, false, parents)
}

// canUndoWithoutLoss reports whether Undo can take back all from tip to an earlier commit, and keep every change. No merge or
// key of a group may lie between, and no branch that would have to be deleted may have work of its own.
func (w *Work) canUndoWithoutLoss(earlier, tip *history.Commit) (bool, error) {
	g := w.Repo.Graph
	line := map[chunk.Hash]bool{}
	c, err := w.underAnsweredMerge(earlier, tip)
	if err != nil {
		return false, err
	}
	for !line[earlier.Hash] {
		if len(c.Parents) != 1 {
			return false, nil
		}
		parent, err := g.Load(c.FirstParent())
		if err == nil {
			err = w.requireNoNewKey(undoStep{commit: c, parent: parent})
		}
		if errors.Is(err, ErrCannotUndo) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		line[c.Hash] = true
		c = parent
	}
	return w.hasNoBranchBeyond(earlier, line)
}

// hasNoBranchBeyond reports whether each branch that has an earlier commit ends in a line of commits.
func (w *Work) hasNoBranchBeyond(earlier *history.Commit, line map[chunk.Hash]bool) (bool, error) {
	g := w.Repo.Graph
	for _, hash := range w.Branches {
		head, err := g.Load(hash)
		if err == nil {
			head, err = w.underAnsweredMerge(earlier, head)
		}
		if err != nil {
			return false, err
		}
		if has, err := g.IsAncestor(earlier, head); err != nil || has && !line[head.Hash] {
			return false, err
		}
	}
	return true, nil
}

// underAnsweredMerge returns head, unless that is a merge which can be dropped and made again: it has nothing but answers, and a
// branch or the survey's main keeps its source. Then it returns the one parent that has an earlier commit.
func (w *Work) underAnsweredMerge(earlier, head *history.Commit) (*history.Commit, error) {
	if len(head.Parents) != 2 || len(head.Fields.Tagged(history.TagOnlyAnswered)) == 0 {
		return head, nil
	}
	g := w.Repo.Graph
	parents, errParents := g.LoadAll(head.Parents)
	home, errHome := w.RemoteHead(Survey, MainBranch)
	if err := errors.Join(errParents, errHome); err != nil || home == nil {
		return head, err
	}
	own, source := parents[0], parents[1]
	inOwn, errOwn := g.IsAncestor(earlier, own)
	inSource, errSource := g.IsAncestor(earlier, source)
	isShared, errShared := g.IsAncestor(source, home)
	isKept := isShared || slices.Contains(slices.Collect(maps.Values(w.Branches)), source.Hash)
	if err := errors.Join(errOwn, errSource, errShared); err != nil || !isKept || inOwn == inSource {
		return head, err
	}
	if inOwn {
		return own, nil
	}
	return source, nil
}
