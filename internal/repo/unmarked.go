package repo

import (
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/moves"
	"tabletrail/internal/data/table"
)

// An earlier release left no marks in the rows that it moved or typed in again. It listed their keys instead, and nothing
// keeps such lists up any more. So a working set that has such changes says so, and names the tables in which they changed keys.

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
		if changesKeys(facts, moved, history.RefTo(l).In(committed), l) {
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

// doubtKeysOf records that the working set repeats or takes back some commits, if any of them left no marks, and in which of
// some tables those changed keys.
func (w *Work) doubtKeysOf(commits []*history.Commit, tables []*table.Layout) error {
	past := w.unmarkedPast(commits)
	for _, l := range tables {
		old, err := past.OldWork(l)
		if err != nil {
			return err
		}
		if old != moves.NoOldWork {
			w.Facts = w.Facts.WithMark(history.TagUnmarked, "")
		}
		if old == moves.OldKeyChanges {
			w.Facts = w.Facts.WithMark(history.TagRefilled, l.ID)
		}
	}
	return nil
}

// unmarkedPast returns those of some commits that left no marks.
func (w *Work) unmarkedPast(commits []*history.Commit) moves.Past {
	return moves.Past{Log: moves.NewLog(w.Repo.Graph, slices.DeleteFunc(slices.Clone(commits), (*history.Commit).KeepsIDs)...)}
}

// changesKeys reports whether an earlier release's uncommitted change to a table, from was to now, changed its keys.
func changesKeys(facts history.Fields, moved []table.KeySpace, was, now *table.Layout) bool {
	return was != nil && (was.ID != now.ID || was.Rekeyed != now.Rekeyed || slices.Contains(moved, was.KeySpace()) ||
		slices.Contains(moved, now.KeySpace()) || facts.Marks(history.TagTookWhole, now.ID))
}
