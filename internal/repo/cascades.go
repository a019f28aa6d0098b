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
// It also records the foreign key, which may be gone by then.
func (w *Work) WatchCascades(ctx context.Context, editor *table.Editor) func(link *table.Link, key, cells []byte) error {
	committed := sync.OnceValues(func() (table.Snapshot, error) { return w.Repo.Graph.Snapshot(ctx, w.Head) })
	var noted *table.Link
	return func(link *table.Link, key, cells []byte) error {
		if link != noted {
			w.Facts = w.Facts.WithCascade(link)
			noted = link
		}
		if w.Facts.Marks(history.TagReassigned, link.Child.ID) {
			return nil
		}
		head, err := committed()
		if err != nil {
			return err
		}
		move, _, err := editor.MoveAt(link.Child, key)
		if err != nil {
			return err
		}
		same, err := showsCause(head, w.Facts, link, move, cells)
		if !same && err == nil {
			w.Facts = w.Facts.WithMark(history.TagReassigned, link.Child.ID)
		}
		return err
	}
}

// showsCause reports whether a commit on top of some tables, with these facts, would show all that a child loses with its
// parent. It would if the child had that parent before, or if it is new and leaves nothing behind. move is at its key.
func showsCause(before table.Snapshot, facts history.Fields, link *table.Link, move table.Move, cells []byte) (bool, error) {
	l := history.RefTo(link.Child).In(before.Catalog)
	if l == nil {
		return false, nil
	}
	traced := l.KeySpace() == link.Child.KeySpace() && !link.Child.MayRenumber(l) && !facts.Refilled(link.Child.ID) && !facts.WentBack()
	vanishes := traced && link.OnDelete == "CASCADE"
	if !vanishes && !bytes.Equal(move.Came, move.Key) {
		return false, nil
	}
	origin := move.Came
	if origin == nil {
		origin = move.Key // a new row has the children of one whose place it took
	}
	old, found, err := before.At(before.Catalog.Position(l.Name)).Rows.Get(origin)
	if !found {
		return vanishes, err
	}
	return hasSameParent(l, origin, old, link, move.Key, cells)
}

// hasSameParent reports whether a row of an earlier layout had a child's reference.
func hasSameParent(l *table.Layout, origin, old []byte, link *table.Link, key, cells []byte) (bool, error) {
	if bytes.Equal(origin, key) && bytes.Equal(old, cells) && table.SameSchema(l, link.Child) {
		return true, nil
	}
	columns := rowops.Pick(table.MatchColumns(l, link.Child), link.ChildColumns)
	if slices.Contains(columns, -1) {
		return false, nil
	}
	was, errWas := rowops.Decode(l, origin, old)
	now, err := rowops.Decode(link.Child, key, cells)
	if err := errors.Join(errWas, err); err != nil || was == nil || now == nil {
		return false, err
	}
	return rowops.EqualValues(rowops.Pick(was, columns), rowops.Pick(now, link.ChildColumns)), nil
}
