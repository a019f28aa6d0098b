package repo

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A commit holds no value that its diff doesn't show. So the first key of a row is the one that it is first committed with,
// and any that it had before is forgotten: that may be a person's number, which was replaced for that very reason.

// forgetUncommittedKeys gives each row that is new since the last commit, and has moved, its present key as its first.
func (w *Work) forgetUncommittedKeys(ctx context.Context) error {
	if len(w.Facts.Tagged(history.TagBirths)) == 0 || w.unmoved == w.position() {
		return nil
	}
	head, err := w.Repo.Graph.Snapshot(ctx, w.Head)
	if err != nil {
		return err
	}
	for _, t := range w.Data.Tables() {
		committed := w.Repo.Env.Trees.Open(chunk.Hash{})
		if at := head.Catalog.PositionOf(t.ID); at >= 0 {
			committed = head.At(at).Rows
		}
		if t.Rows, err = t.Rows.Apply(ctx, w.reborn(t, committed)); err != nil {
			return err
		}
		if w.Data, err = w.Data.With(t); err != nil {
			return err
		}
	}
	return nil
}

// reborn yields those rows of one table. They get another birth, since their own may have been given to their keys before.
func (w *Work) reborn(t table.Table, committed tree.Tree) tree.Edits {
	stems := w.Facts.Stems()
	isFirstLoad := w.Facts.Marks(history.TagBirths, t.ID)
	var inserts Inserts
	return func(yield func(tree.Edit, error) bool) {
		for c, err := range tree.Diff(committed, t.Rows) {
			birth := table.BirthOf(c.New)
			isNew := birth == 0 && isFirstLoad || birth != 0 && slices.Contains(stems, birth.Stem())
			if err == nil && (!isNew || len(table.FormerKey(c.New)) == 0) {
				continue
			}
			if err == nil && birth != 0 {
				birth, err = inserts.birthFor(w, birth.ByQuery())
			}
			if !yield(tree.Edit{Key: c.Key, Value: birth.Mark(c.New)}, err) || err != nil {
				return
			}
		}
	}
}
