package repo

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/vacated"
	"tabletrail/internal/storage/tree"
)

// SQL keeps the working set's lists of vacated keys itself. This file keeps them for every other writer.

// NoteInserts lists the committed keys under which rows have been inserted since the working set had some tables.
func (w *Work) NoteInserts(ctx context.Context, before table.Snapshot) error {
	return w.noteVacated(ctx, w.Head, func(book *vacated.Book) error {
		delta, err := table.Diff(ctx, before, w.Data)
		if err != nil {
			return err
		}
		return noteEach(delta, book.NoteInserts)
	})
}

// NoteImported is NoteInserts for the changes of an import.
func (w *Work) NoteImported(ctx context.Context, before table.Snapshot) error {
	return w.noteVacated(ctx, w.Head, func(book *vacated.Book) error { return book.NoteImport(before, w.Data) })
}

// noteVacated changes the lists of a working set that is on top of a commit.
func (w *Work) noteVacated(ctx context.Context, head *history.Commit, note func(*vacated.Book) error) error {
	committed, err := w.Repo.Graph.Snapshot(ctx, head)
	if err != nil {
		return err
	}
	book := vacated.OpenBook(committed, w.Facts, w.Departures.Add)
	if err := note(book); err != nil {
		return err
	}
	data, facts, err := book.Close(ctx, w.Data)
	if err == nil {
		w.Data = data
		w.Facts = facts
	}
	return err
}

// noteEach hands a book the changes of each table that is still there.
func noteEach(delta table.Delta, note func(*table.Layout, tree.Changes) error) error {
	for _, t := range delta.Tables {
		if t.To == nil {
			continue
		}
		if err := note(t.To, t.Rows); err != nil {
			return err
		}
	}
	return nil
}

// respellVacated spells the keys in the lists as the head does. They were listed on top of another commit.
func (w *Work) respellVacated(ctx context.Context, listedOn *history.Commit) error {
	lists := w.Facts.Tagged(history.TagVacated)
	if len(lists) == 0 {
		return nil
	}
	catalog, err := w.Repo.Graph.Catalog(listedOn)
	if err != nil {
		return err
	}
	w.Facts = w.Facts.Without(func(f history.Field) bool { return f.Tag == history.TagVacated })
	return w.noteVacated(ctx, w.Head, func(book *vacated.Book) error { return book.Adopt(lists, catalog) })
}

// undoVacated gives the working set the lists that it would have if some of the newest commits had not been made. Those
// are the lists that each had, and the keys that one deleted and later work used again.
func (w *Work) undoVacated(ctx context.Context, steps []undoStep) error {
	uncommitted := w.Facts
	w.Facts = w.Facts.Without(func(f history.Field) bool { return f.Tag == history.TagVacated })
	return w.noteVacated(ctx, steps[len(steps)-1].parent, func(book *vacated.Book) error {
		head, err := w.Repo.Graph.Snapshot(ctx, w.Head)
		if err == nil {
			err = book.Adopt(uncommitted, head.Catalog)
		}
		if err != nil {
			return err
		}
		deleted := false
		for _, step := range slices.Backward(steps) {
			if err := w.undoVacatedBy(ctx, book, step, deleted); err != nil {
				return err
			}
			deleted = deleted || step.commit.MayDelete() || len(step.commit.Parents) > 1
		}
		if !deleted {
			return nil
		}
		delta, err := table.Diff(ctx, head, w.Data)
		if err != nil {
			return err
		}
		return noteEach(delta, book.NoteUndoneInserts)
	})
}

// undoVacatedBy is undoVacated for one commit. deleted says that an earlier one may have deleted a row.
func (w *Work) undoVacatedBy(ctx context.Context, book *vacated.Book, step undoStep, deleted bool) error {
	lists, err := history.LoadFields(w.Repo.Store, step.ended.Vacated)
	if err != nil {
		return err
	}
	catalog, err := w.Repo.Graph.Catalog(step.parent)
	if err != nil {
		return err
	}
	if err := book.Adopt(lists, catalog); !deleted || err != nil {
		return err
	}
	delta, err := w.Repo.Graph.OwnDelta(ctx, step.commit)
	if err != nil {
		return err
	}
	return noteEach(delta, book.NoteUndoneInserts)
}
