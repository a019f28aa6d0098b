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
	committed, err := w.Repo.Graph.Catalog(w.Head)
	if err != nil {
		return nil, err
	}
	for _, l := range w.Data.Catalog.Tables {
		if passesKeys(facts, moved, history.RefTo(l).In(committed), l) {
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
	if slices.ContainsFunc(commits, (*history.Commit).HidesRetyping) {
		w.Facts = w.Facts.WithMark(history.TagUnmarked, "")
	}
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

// mayPassKeys reports whether some commits may have given a key of a table to another row, and left no mark to say so.
func (w *Work) mayPassKeys(commits []*history.Commit, l *table.Layout) (passes bool, err error) {
	for i := 0; i < len(commits) && !passes && err == nil; i++ {
		if c := commits[i]; !c.KeepsIDs() && len(c.Parents) > 0 {
			passes, err = w.mayPassKeysIn(c, history.RefTo(l))
		}
	}
	return passes, err
}

// mayPassKeysIn is mayPassKeys for one commit. A deletion is enough, since any later work may have used its key.
func (w *Work) mayPassKeysIn(c *history.Commit, ref history.TableRef) (bool, error) {
	g := w.Repo.Graph
	parent, err := g.Load(c.Parents[0])
	if err != nil {
		return false, err
	}
	before, errBefore := g.Catalog(parent)
	after, errAfter := g.Catalog(c)
	if err := errors.Join(errBefore, errAfter); err != nil || ref.In(before) == nil {
		return false, err
	}
	l := ref.In(after)
	if l == nil {
		return true, nil
	}
	if deleted, listed := c.DeletedKeys(l.ID); len(deleted) > 0 || !listed && c.MayDelete() {
		return true, nil
	}
	moved, err := w.Repo.Env.MovedSpaces(c.Fields.Moves())
	return passesKeys(c.Fields, moved, ref.In(before), l), err
}

// passesKeys reports whether an earlier release's change to a table, from was to now, moved rows or put some in others' places.
func passesKeys(facts history.Fields, moved []table.KeySpace, was, now *table.Layout) bool {
	isRecorded := func(tag history.Tag) bool { return facts.Marks(tag, now.ID) }
	return was != nil && (was.ID != now.ID || was.Rekeyed != now.Rekeyed || slices.Contains(moved, was.KeySpace()) || slices.Contains(moved, now.KeySpace()) ||
		slices.ContainsFunc([]history.Tag{history.TagRefilled, history.TagVacated, history.TagRetyped, history.TagTookWhole}, isRecorded))
}
