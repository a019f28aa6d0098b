package repo

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// ErrPlainValues means that work was not sent, since it has plain values of a column that has become private.
var ErrPlainValues = errors.New("this work was not sent")

// A baredError refuses new plain values in a column, which is named as TABLE.COLUMN.
type baredError struct {
	error
	column string
}

// RequireNoPlainValues refuses to send tip if a commit that can still be taken back has new plain values in a column which the
// survey's main has made private. The error wraps ErrPlainValues.
func (w *Work) RequireNoPlainValues(ctx context.Context, tip *history.Commit) error {
	g := w.Repo.Graph
	home, err := w.RemoteHead(Survey, MainBranch)
	if home == nil || w.Metadata.Unsent.Newest.IsZero() {
		return err
	}
	atHome, err := g.Catalog(home)
	if err != nil || !atHome.Uses(value.KindPrivate) {
		return err
	}
	commits, err := w.unsentLacking(atHome, tip)
	for _, c := range commits {
		var bared baredError
		if err := w.requireCommitPrivateAsIn(ctx, home, c); !errors.As(err, &bared) {
			if err != nil {
				return err
			}
			continue
		}
		if stuck, err := w.hasNewKeySince(c, tip); err != nil {
			return err
		} else if !stuck {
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

// hasNewKeySince reports whether Undo could never get from tip to an earlier commit, since a key of a group lies between.
func (w *Work) hasNewKeySince(earlier, tip *history.Commit) (bool, error) {
	for c := tip; c.Height > earlier.Height; {
		parent, err := w.Repo.Graph.Load(c.FirstParent())
		if err != nil {
			return false, err
		}
		if err := w.requireNoNewKey(undoStep{commit: c, parent: parent}); errors.Is(err, ErrCannotUndo) {
			return true, nil
		} else if err != nil {
			return false, err
		}
		c = parent
	}
	return false, nil
}
