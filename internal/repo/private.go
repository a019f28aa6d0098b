package repo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
)

// A baredError refuses new plain values in a column, which is named as TABLE.COLUMN.
type baredError struct {
	error
	column string
}

// requireStillPrivate refuses a catalog in which a private column of the head has another type. Whoever went on working would
// then write in the clear without knowing.
func (w *Work) requireStillPrivate(next *table.Catalog) error {
	committed, err := w.Repo.Graph.Catalog(w.Head)
	if err != nil {
		return err
	}
	if opened := table.MadePublic(committed, next); len(opened) > 0 {
		return errPublicAgain(opened[0])
	}
	return nil
}

// requirePrivateKept makes the check of a change to the definitions again, since a revert or a restore is one too.
func (w *Work) requirePrivateKept() error {
	committed, err := w.Repo.Graph.Catalog(w.Head)
	if err != nil {
		return err
	}
	return w.Repo.Env.CheckPrivateKept(committed, w.Data.Catalog)
}

func errPublicAgain(column string) error {
	return fmt.Errorf("that would make the private column %s public again: for that, a curator who reads it reverts the commit that made it private, or first drops it and syncs", column)
}

// RequireNothingBared returns the error, if any, with which a commit of the working set would be refused for a private column's sake.
func (w *Work) RequireNothingBared(ctx context.Context, who Authorship) error {
	return w.requireNothingBared(ctx, who, []*history.Commit{w.Head})
}

// requireNothingBared refuses a commit of the working set that would make a private column public, or that has a new plain
// value in a column which is private in some version that this laptop has heard of.
func (w *Work) requireNothingBared(ctx context.Context, who Authorship, parents []*history.Commit) error {
	if len(w.Facts.Tagged(history.TagWentBack)) > 0 && w.requireStillPrivate(w.Data.Catalog) != nil {
		if inForce, err := w.RulesAt(ctx, w.Head); err != nil || inForce.Trusts(who.Author) {
			return err // a curator reverts the sealing
		}
	}
	mains, waiting, err := w.otherVersions()
	if err == nil && len(parents) == 1 {
		err = w.requireStillPrivate(w.Data.Catalog)
	}
	for _, other := range slices.Concat(mains, waiting) {
		if err == nil {
			err = w.requirePrivateAsIn(ctx, other, slices.Contains(mains, other), parents)
		}
	}
	return err
}

// otherVersions returns the heads of main, here and on every host, and of the work that waits for it.
func (w *Work) otherVersions() (mains, waiting []chunk.Hash, err error) {
	if w.Branch != MainBranch {
		mains = append(mains, w.Branches[MainBranch])
	}
	for _, remote := range append(w.Metadata.RemotesThatAre(Carrier), Survey) {
		branches, err := w.Metadata.RemoteBranches(remote)
		if err != nil {
			return nil, nil, err
		}
		mains = append(mains, branches[MainBranch])
		for name, head := range branches {
			if strings.HasPrefix(name, reviewPrefix) {
				waiting = append(waiting, head)
			}
		}
	}
	return slices.DeleteFunc(mains, chunk.Hash.IsZero), waiting, nil
}

// requirePrivateAsIn is requireNothingBared for one other version.
func (w *Work) requirePrivateAsIn(ctx context.Context, version chunk.Hash, isMain bool, parents []*history.Commit) error {
	g := w.Repo.Graph
	other, err := g.Load(version)
	if err != nil {
		return err
	}
	bared, err := w.baredSince(other)
	if len(bared) == 0 {
		return err
	}
	ahead, err := g.Ancestry(other).Missing(parents...)
	if err != nil {
		return err
	}
	base, err := g.Ancestry(parents...).FirstBase(other)
	if base == nil {
		return err
	}
	onceHad, err := w.baredSince(base)
	for _, column := range bared {
		switch {
		case err != nil:
		case !slices.Contains(onceHad, column):
			var binds bool
			if binds, err = w.sealingBinds(ctx, column, other); binds && err == nil {
				err = cmp.Or(w.requireNoPlainDownload(column), w.requireNoNewValue(ctx, column, parents))
			}
		case isMain:
			err = w.requireMeantPublic(column, ahead)
		}
	}
	return err
}

// baredSince names the plain columns of the working set that are private at a commit.
func (w *Work) baredSince(c *history.Commit) ([]string, error) {
	catalog, err := w.Repo.Graph.Catalog(c)
	if err != nil {
		return nil, err
	}
	return table.MadePublic(catalog, w.Data.Catalog), nil
}

// requireMeantPublic is for a column that this branch has had as a private one, before some commits. It may be plain now if
// one of those is a revert of its sealing, or if the survey's home no longer has it as a private one either.
func (w *Work) requireMeantPublic(column string, since []*history.Commit) error {
	home, err := w.RemoteHead(Survey, MainBranch)
	if err != nil {
		return err
	}
	if home != nil {
		if bared, err := w.baredSince(home); !slices.Contains(bared, column) {
			return err
		}
	}
	for _, c := range since {
		if reverts, err := w.revertsSealing(c, column); reverts || err != nil {
			return err
		}
	}
	return errPublicAgain(column)
}

func (w *Work) revertsSealing(c *history.Commit, column string) (bool, error) {
	if len(c.Fields.Tagged(history.TagWentBack)) == 0 {
		return false, nil
	}
	parent, err := w.Repo.Graph.Load(c.FirstParent())
	if err != nil {
		return false, err
	}
	before, errBefore := w.baredSince(parent)
	after, errAfter := w.baredSince(c)
	return slices.Contains(before, column) && !slices.Contains(after, column), errors.Join(errBefore, errAfter)
}

// requireNoNewValue refuses a value in a column of the working set that no parent has brought.
func (w *Work) requireNoNewValue(ctx context.Context, column string, parents []*history.Commit) error {
	lackedBy := map[string]int{}
	for _, parent := range parents {
		before, err := w.Repo.Graph.Snapshot(ctx, parent)
		if err != nil {
			return err
		}
		delta, errDelta := table.Diff(ctx, before, w.Data)
		written, err := valuesWritten(delta, column)
		if err := errors.Join(errDelta, err); err != nil {
			return err
		}
		for cell := range written {
			if lackedBy[cell]++; lackedBy[cell] == len(parents) {
				return baredError{fmt.Errorf("%s has been made private by work that this branch doesn't have yet, so its new values would be sent in the clear: "+
					"take them out until it has that work, or make the column private here too, or fetch if that work has been turned down", column), column}
			}
		}
	}
	return nil
}

// valuesWritten returns the plain values that some changes write in a column, which is named as TABLE.COLUMN.
func valuesWritten(delta table.Delta, column string) (map[string]bool, error) {
	written := map[string]bool{}
	for _, t := range delta.Tables {
		name, isOfTable := strings.CutPrefix(column, t.Layout().Name+".")
		at := t.Layout().Position(name)
		if !isOfTable || at < 0 {
			continue
		}
		was, now := t.Layout().NewRow(), t.Layout().NewRow()
		for row, err := range table.DiffByID(t.Rows) {
			if err == nil && row.New == nil {
				continue
			}
			if err := cmp.Or(err, was.Reset(row.NewKey, row.Old), now.Reset(row.NewKey, row.New)); err != nil {
				return nil, err
			}
			if v := now.Column(at); !v.IsNull() && !value.LooksSealed(v) && !v.Equal(was.Column(at)) {
				written[string(value.AppendCell(nil, v))] = true
			}
		}
	}
	return written, nil
}
