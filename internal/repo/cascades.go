package repo

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// WatchCascades returns a function for each child that the deletion of its parent reaches. If the child has been given that
// parent since the last commit, the next one won't show the cause. So it marks the table, for a split to hold the two together.
func (w *Work) WatchCascades(ctx context.Context) func(link *table.Link, key, cells []byte) error {
	committed := sync.OnceValues(func() (table.Snapshot, error) { return w.Repo.Graph.Snapshot(ctx, w.Head) })
	return func(link *table.Link, key, cells []byte) error {
		if w.Facts.Marks(history.TagReassigned, link.Child.ID) {
			return nil
		}
		head, err := committed()
		if err != nil {
			return err
		}
		same, err := hasSameParent(head, link, key, cells)
		if !same && err == nil {
			w.Facts = w.Facts.WithMark(history.TagReassigned, link.Child.ID)
		}
		return err
	}
}

// undoCascades makes those marks for changes that were made on top of commits which have been taken back, and that will now
// share a commit with them. The head is already the oldest one's parent, and was the newest.
func (w *Work) undoCascades(ctx context.Context, undone []*history.Commit) error {
	newest, err := w.Repo.Graph.Snapshot(ctx, undone[0])
	if err != nil {
		return err
	}
	delta, err := table.Diff(ctx, newest, w.Data)
	if err != nil {
		return err
	}
	watch := w.WatchCascades(ctx)
	for _, c := range undone[:len(undone)-1] {
		own, err := w.Repo.Graph.OwnDelta(ctx, c)
		if err != nil {
			return err
		}
		if err := replayCascades(own, watch); err != nil {
			return err
		}
	}
	return replayCascades(delta, watch)
}

// replayCascades calls watch for each row that some changes may have reached by deleting its parent.
func replayCascades(delta table.Delta, watch func(link *table.Link, key, cells []byte) error) error {
	placeOf := func(l *table.Layout) int {
		return slices.IndexFunc(delta.Tables, func(t table.TableDelta) bool { return t.To != nil && t.To.ID == l.ID })
	}
	for _, link := range delta.To.Links() {
		acts := link.Broken == nil && link.OnDelete != "" && link.OnDelete != "RESTRICT"
		if !acts || placeOf(link.Target) < 0 || placeOf(link.Child) < 0 {
			continue
		}
		for change, err := range delta.Tables[placeOf(link.Child)].Rows {
			if err == nil && change.Old != nil {
				err = watch(link, change.Key, change.Old)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// hasSameParent reports whether some tables have a row under a child's key, with the child's reference.
func hasSameParent(tables table.Snapshot, link *table.Link, key, cells []byte) (bool, error) {
	l := history.RefTo(link.Child).In(tables.Catalog)
	if l == nil {
		return false, nil
	}
	old, found, err := tables.At(tables.Catalog.Position(l.Name)).Rows.Get(key)
	if !found || bytes.Equal(old, cells) && table.SameSchema(l, link.Child) {
		return found, err
	}
	columns := rowops.Pick(table.MatchColumns(l, link.Child), link.ChildColumns)
	if slices.Contains(columns, -1) {
		return false, nil
	}
	was, errWas := rowops.Decode(l, key, old)
	now, err := rowops.Decode(link.Child, key, cells)
	if err := errors.Join(errWas, err); err != nil || was == nil || now == nil {
		return false, err
	}
	return rowops.EqualValues(rowops.Pick(was, columns), rowops.Pick(now, link.ChildColumns)), nil
}
