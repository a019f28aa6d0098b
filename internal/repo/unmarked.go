package repo

import (
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
)

// An earlier release left no marks in the rows that it moved or typed in again. It listed their keys instead, and nothing
// keeps such lists up any more. So a working set that has such changes tells merges to doubt those tables' keys.

// unmarked returns what the working set records of some changes by an earlier release, given what that recorded.
func (w *Work) unmarked(facts history.Fields) (history.Fields, error) {
	moved, err := w.Repo.Env.MovedSpaces(facts.Moves())
	if err != nil {
		return nil, err
	}
	for _, l := range w.Data.Catalog.Tables {
		if slices.Contains(moved, l.KeySpace()) || facts.Marks(history.TagVacated, l.ID) {
			facts = facts.WithMark(history.TagRefilled, l.ID)
		}
	}
	return facts.WithMark(history.TagUnmarked, "").Without(func(f history.Field) bool {
		return f.Tag == history.TagMoves || f.Tag == history.TagVacated || f.Tag == history.TagRetyped
	}), nil
}

// noteUnmarkedBetween is for work that takes some tables, or all, from one commit back to another.
func (w *Work) noteUnmarkedBetween(from, to *history.Commit, only ...table.ID) error {
	commits, err := w.unmarkedBetween(from, to)
	if err != nil {
		return err
	}
	return w.doubtKeysOf(commits, slices.DeleteFunc(slices.Clone(w.Data.Catalog.Tables), func(l *table.Layout) bool {
		return len(only) > 0 && !slices.Contains(only, l.ID)
	}))
}

// unmarkedBetween returns the commits that don't keep IDs, and that only one of two commits has.
func (w *Work) unmarkedBetween(a, b *history.Commit) ([]*history.Commit, error) {
	g := w.Repo.Graph
	ofA, errA := g.Ancestry(b).MissingOf(history.Unmarked(), a)
	ofB, errB := g.Ancestry(a).MissingOf(history.Unmarked(), b)
	return slices.Concat(ofA, ofB), errors.Join(errA, errB)
}

// doubtKeysOf records in which of some tables the working set repeats or takes back commits that may have passed keys on.
func (w *Work) doubtKeysOf(commits []*history.Commit, tables []*table.Layout) error {
	for _, l := range tables {
		passes, err := w.mayPassKeys(commits, l)
		if err != nil {
			return err
		}
		if passes {
			w.Facts = w.Facts.WithMark(history.TagUnmarked, "").WithMark(history.TagRefilled, l.ID)
		}
	}
	return nil
}

// mayPassKeys reports whether some commits may have given a key of a table to another row, and left no mark to say so. A
// deletion is enough, since any later work may have used its key.
func (w *Work) mayPassKeys(commits []*history.Commit, l *table.Layout) (bool, error) {
	for _, c := range commits {
		if c.KeepsIDs() {
			continue
		}
		deleted, listed := c.DeletedKeys(l.ID)
		if len(deleted) > 0 || !listed && c.MayDelete() || c.Fields.Refilled(l.ID) {
			return true, nil
		}
		if moved, err := w.Repo.Env.MovedSpaces(c.Fields.Moves()); slices.Contains(moved, l.KeySpace()) || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}
