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
