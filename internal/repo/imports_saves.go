package repo

import (
	"context"
	"encoding/json"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// Other laptops read a file's edits from the commit's diff, which lacks those that were taken back before the commit.
// So the working set keeps the edits, and the commit says whether it hides any. It doesn't say which.

// SavedEdits are those of one history.Save.
type SavedEdits struct {
	Import string
	// Before and After are trees that differ by the edits, in a table with this Schema.
	Before, After chunk.Hash
	Schema        table.Schema
	// Whole, unless it is zero, names a version of the table's rows that has them all.
	Whole chunk.Hash
	// Onto names the table's rows just before the import.
	Onto chunk.Hash
}

// KeepSavedEdits keeps some edits of a table until the next commit.
func (w *Work) KeepSavedEdits(id table.ID, e SavedEdits) error {
	text, err := json.Marshal(e)
	roots := slices.DeleteFunc([]chunk.Hash{e.Before, e.After}, chunk.Hash.IsZero)
	w.Facts = w.Facts.With(history.Field{Tag: history.TagSavedEdits, Table: id, Bytes: text, Trees: roots})
	return err
}

// keepSavedEditsOf is for a commit that is undone. Its diff stands for the edits of each save that it hid none of.
func (w *Work) keepSavedEditsOf(ctx context.Context, c, parent *history.Commit) error {
	saves, err := c.Fields.Saves()
	if len(saves) == 0 {
		return err
	}
	data, err := w.Repo.Graph.Snapshot(ctx, c)
	for i := 0; i < len(saves) && err == nil; i++ {
		at := data.Catalog.PositionOf(saves[i].Table)
		if at < 0 || saves[i].HidesEdits {
			continue
		}
		t := data.At(at)
		if before, unfit := w.rowsAt(ctx, parent, t.Layout); unfit == nil {
			e := SavedEdits{Import: saves[i].Import, Before: before.Root(), After: t.Rows.Root(), Schema: t.Schema, Onto: before.Root()}
			if !saves[i].HasOtherWork {
				e.Whole = e.After
			}
			err = w.KeepSavedEdits(t.ID, e)
		}
	}
	return err
}

// rowsAt returns those that a table had at a commit, in a later layout.
func (w *Work) rowsAt(ctx context.Context, c *history.Commit, l *table.Layout) (tree.Tree, error) {
	data, err := w.Repo.Graph.Snapshot(ctx, c)
	if err != nil || data.Catalog.PositionOf(l.ID) < 0 {
		return rowops.EmptyTree(w.Repo.Env), err
	}
	return w.Repo.Env.Carry(ctx, data.At(data.Catalog.PositionOf(l.ID)), l)
}

// withSavesChecked returns a commit's fields, in which each save says whether it hides edits, and has other work.
func (w *Work) withSavesChecked(ctx context.Context, fields history.Fields) (history.Fields, error) {
	saves, err := fields.Saves()
	if len(saves) == 0 {
		return fields, err
	}
	isShown, isAlone := map[string]bool{}, map[string]bool{}
	for _, f := range w.Facts.Tagged(history.TagSavedEdits) {
		var e SavedEdits
		if err := json.Unmarshal(f.Bytes, &e); err != nil {
			return nil, err
		}
		if isShown[e.Import], err = w.shows(ctx, f.Table, e); err != nil {
			return nil, err
		}
		isAlone[e.Import] = w.hasOnly(ctx, f.Table, e)
	}
	fields = fields.Without(func(f history.Field) bool { return f.Tag == history.TagSave })
	for _, s := range saves {
		s.HidesEdits = !isShown[s.Import]
		s.HasOtherWork = !isAlone[s.Import]
		fields = fields.With(s.Field())
	}
	return fields, nil
}

// hasOnly reports whether some edits are sure to be all the uncommitted work in a table.
func (w *Work) hasOnly(ctx context.Context, id table.ID, e SavedEdits) bool {
	at := w.Data.Catalog.PositionOf(id)
	if at < 0 {
		return false
	}
	now := w.Data.At(at)
	committed, err := w.rowsAt(ctx, w.Head, now.Layout)
	return err == nil && committed.Root() == e.Onto && now.Rows.Root() == e.Whole
}

// shows reports whether the working set is sure to have each of some edits, or a correction of it that its diff shows.
func (w *Work) shows(ctx context.Context, id table.ID, e SavedEdits) (bool, error) {
	at := w.Data.Catalog.PositionOf(id)
	if at < 0 || e.Before == e.After {
		return e.Before == e.After, nil
	}
	now := w.Data.At(at)
	then, err := table.Compile(e.Schema)
	if err != nil || !e.Whole.IsZero() && now.Rows.Root() == e.Whole {
		return err == nil, err
	}
	env := w.Repo.Env
	committed, committedErr := w.rowsAt(ctx, w.Head, now.Layout)
	before, beforeErr := env.Carry(ctx, table.Table{Layout: then, Rows: env.Trees.Open(e.Before)}, now.Layout)
	after, afterErr := env.Carry(ctx, table.Table{Layout: then, Rows: env.Trees.Open(e.After)}, now.Layout)
	if errors.Join(committedErr, beforeErr, afterErr) != nil { // as when the table has got another key
		return false, ctx.Err()
	}
	had, has := committed.Edit().Finder(), now.Rows.Edit().Finder()
	for edit, err := range tree.Diff(before, after) {
		isShown, readErr := showsEdit(now.Layout, edit, had, has)
		if err := errors.Join(err, readErr, ctx.Err()); !isShown || err != nil {
			return false, err
		}
	}
	return true, nil
}

func showsEdit(l *table.Layout, edit tree.Change, committed, working *tree.Finder) (bool, error) {
	cells, isThere, err := working.Get(edit.Key)
	if err != nil || !isThere || edit.New == nil || table.SameCells(cells, edit.New) {
		return isThere == (edit.New != nil), err
	}
	old, _, oldErr := committed.Get(edit.Key)
	exported, exportedErr := rowops.Decode(l, edit.Key, edit.Old)
	edited, editedErr := rowops.Decode(l, edit.Key, edit.New)
	had, hadErr := rowops.Decode(l, edit.Key, old)
	has, hasErr := rowops.Decode(l, edit.Key, cells)
	if err := errors.Join(oldErr, exportedErr, editedErr, hadErr, hasErr); err != nil {
		return false, err
	}
	for i := range edited {
		if has[i].Equal(edited[i]) || exported != nil && exported[i].Equal(edited[i]) {
			continue
		}
		if exported != nil && has[i].Equal(exported[i]) || had != nil && has[i].Equal(had[i]) {
			return false, nil
		}
	}
	return true, nil
}
