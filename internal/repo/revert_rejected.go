package repo

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/merge/dispute"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// A row that a curator rejected has nothing to undo, as long as it still is as it was before the commit. If it has changed
// since, a later review may have let it in after all, so the merge decides.

// withoutRejected returns the base of a revert with such rows as the parent has them.
func (w *Work) withoutRejected(ctx context.Context, u undoing, base merge.Version) (merge.Version, error) {
	g := w.Repo.Graph
	rejected, err := w.rejectedSince(u.commit)
	if len(rejected) == 0 || len(u.commit.Parents) != 1 || err != nil {
		return base, err
	}
	change, errChange := g.Delta(ctx, u.parent, u.commit)
	data, errData := base.Snapshot(ctx, g)
	if err := errors.Join(errChange, errData); err != nil {
		return base, err
	}
	editor := data.Edit()
	for _, t := range change.Tables {
		if t.To == nil || !table.SameSchema(t.From, t.To) || !table.SameSchema(t.To, w.Data.Catalog.Table(t.To.Name)) {
			continue
		}
		changes, err := w.rejectedIn(ctx, t, u.commit, rejected)
		for i := 0; i < len(changes) && err == nil; i++ {
			err = putBackIfAsBefore(editor, w.Data, t.To, changes[i])
		}
		if err != nil {
			return base, err
		}
	}
	edited, err := editor.Snapshot(ctx)
	if edited.Hash() != data.Hash() {
		base.Data = &edited
	}
	return base, err
}

// rejectedIn returns those of a commit's changes to one table that each of some rejected commits stands for.
func (w *Work) rejectedIn(ctx context.Context, t table.TableDelta, c *history.Commit, rejected []*history.Commit) (changes []tree.Changes, err error) {
	for _, other := range rejected {
		if other.Hash == c.Hash {
			return []tree.Changes{t.Rows}, nil
		}
		backlog, err := w.Repo.Graph.WorkBehind(other)
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(backlog, func(own *history.Commit) bool { return own.Hash == c.Hash }) {
			continue
		}
		holdings, err := dispute.HoldingsOf(w.Repo.Graph, other)
		if err != nil {
			return nil, err
		}
		holdings.Follow(backlog)
		changes = append(changes, holdings.RowsIn(ctx, t))
	}
	return changes, nil
}

// putBackIfAsBefore undoes in a base those of some changes of which the present tables have nothing.
func putBackIfAsBefore(base *table.Editor, present table.Snapshot, l *table.Layout, changes tree.Changes) error {
	rows, errRows := base.Table(l.Name)
	now, errNow := present.Table(l.Name)
	if err := errors.Join(errRows, errNow); err != nil {
		return err
	}
	for change, err := range table.DiffByID(changes) {
		asBefore := false
		if err == nil && change.Old != nil { // a new row that is not there needs no undoing anyway
			asBefore, err = isAsBefore(now, change)
		}
		if asBefore && change.New != nil {
			err = rows.Set(change.NewKey, nil)
		}
		if asBefore && err == nil {
			err = rows.Carry(change.OldKey, change.Old)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isAsBefore reports whether a table has a row under its key from before a change, with the cells that the change replaced.
func isAsBefore(t table.Table, change table.RowChange) (bool, error) {
	cells, found, err := t.Rows.Get(change.OldKey)
	if !found || err != nil || !table.IDOf(change.OldKey, cells).Is(change.ID()) {
		return false, err
	}
	if change.New == nil {
		return true, nil
	}
	was, made := t.NewRow(), t.NewRow()
	now := t.NewRow()
	if err := errors.Join(was.Reset(change.OldKey, change.Old), made.Reset(change.NewKey, change.New), now.Reset(change.OldKey, cells)); err != nil {
		return false, err
	}
	return !slices.ContainsFunc(rowops.CellColumns(t.Layout), func(i int) bool { return rowops.Wrote(was, made, i) && rowops.Wrote(was, now, i) }), nil
}
