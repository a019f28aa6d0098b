package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/tree"
)

// What was taken back or turned down comes in again with its file. But an answer or a later decision may have kept any of
// it. A row without a key would then be there twice, so for those the table has the last word.

// withoutVanished leaves out the imports that were undone, and of which no new row is left.
func (im *importer) withoutVanished(ctx context.Context, imports []repo.Import) (left []repo.Import, _ error) {
	for _, i := range imports {
		if i.Undone {
			rows, err := im.withImport(ctx, im.base.rows, i)
			if err != nil && !errors.Is(err, table.ErrRekey) {
				return nil, err
			}
			if err == nil && rows.Root() == im.base.rows.Root() {
				continue
			}
		}
		left = append(left, i)
	}
	return left, nil
}

// refuseWhileRevertWaits is for a file that repeats an import. Nothing says yet whether that one's rows will stay.
func (im *importer) refuseWhileRevertWaits(ctx context.Context, i repo.Import) error {
	if waits, err := im.work.RevertWaits(ctx, i); !waits || err != nil {
		return err
	}
	return revertWaits(i)
}

func revertWaits(i repo.Import) error {
	earlier := save{imports: []repo.Import{i}}
	return fmt.Errorf("the file repeats %s, whose revert waits for review, so its rows may yet be deleted: "+
		"import it once that is decided and you have synced", earlier.describe())
}

// refuseUndecided refuses an export, a download or a list that repeats a keyed edit of an import whose revert waits. The table
// still has that edit, so the file would seem to have brought it, and the revert would then take it away.
func (im *importer) refuseUndecided(ctx context.Context, d *draft) (err error) {
	if d.fresh {
		return nil
	}
	var since *history.Commit
	if r := im.base.record; r != nil {
		if since, err = im.work.Repo.Graph.Load(r.Commit); err != nil {
			return err
		}
	}
	imports, err := im.work.ImportsWhoseRevertWaits(ctx, im.table.Layout, since)
	if err != nil {
		return err
	}
	for _, i := range imports {
		if repeats, err := im.repeatsKeyedEdit(ctx, d, i); err != nil && !errors.Is(err, table.ErrRekey) {
			return err
		} else if repeats {
			return revertWaits(i)
		}
	}
	return nil
}

// repeatsKeyedEdit reports whether the file has an edit of an import. If it has a base of its own, that must lack the edit.
func (im *importer) repeatsKeyedEdit(ctx context.Context, d *draft, i repo.Import) (bool, error) {
	if im.base.record == nil && im.feed == nil {
		changes, err := im.work.ChangesBeside(ctx, i, d.layout)
		if err != nil {
			return false, err
		}
		return d.repeatsAny(changes)
	}
	rows, err := im.withWholeImport(ctx, d.base, i)
	if err != nil {
		return false, err
	}
	return d.repeatsAny(tree.Diff(d.base, rows))
}

// repeatsAny reports whether the file makes one of some changes too. A private cell can't be compared, so it may.
func (d *draft) repeatsAny(changes tree.Changes) (bool, error) {
	for change, err := range changes {
		before, after, row, decodeErr := decodeChange(d.layout, change, d.rows)
		if err := cmp.Or(err, decodeErr, d.err); err != nil {
			return false, err
		}
		isRepeated := func(i int) bool {
			isEdited := before == nil || !before[i].Equal(after[i])
			return isEdited && !d.omits(change.Key, i) && (after[i].Equal(row[i]) || d.layout.Columns[i].Type.Kind == value.KindPrivate)
		}
		switch isHeld := d.holds(change.Key); {
		case after == nil && !isHeld && (d.deletes || d.drops(change.Key)):
			return true, nil
		case after != nil && isHeld && row != nil && slices.ContainsFunc(d.given(), isRepeated):
			return true, nil
		}
	}
	return false, d.err
}

// withImport returns some rows with those of an import's edits that are in effect.
func (im *importer) withImport(ctx context.Context, rows tree.Tree, i repo.Import) (tree.Tree, error) {
	if i.Undone && !i.Unkeyed {
		return rows, nil
	}
	whole, err := im.withWholeImport(ctx, rows, i)
	if err != nil || !i.Undone && len(i.Declined) == 0 {
		return whole, err
	}
	if !i.Undone {
		before, beforeErr := withoutDeclined(ctx, im.table.Layout, rows, i.Declined)
		after, afterErr := withoutDeclined(ctx, im.table.Layout, whole, i.Declined)
		if err := errors.Join(beforeErr, afterErr); err != nil {
			return rows, err
		}
		if rows, err = rows.Patch(ctx, tree.Diff(before, after)); err != nil || !i.Unkeyed {
			return rows, err
		}
	}
	return rows.Patch(ctx, im.newRowsLeft(tree.Diff(rows, whole)))
}

// newRowsLeft yields those of some changes that add a row which the table still has.
func (im *importer) newRowsLeft(changes tree.Changes) tree.Changes {
	return func(yield func(tree.Change, error) bool) {
		for change, err := range changes {
			var cells []byte
			found := false
			if err == nil && change.Old == nil {
				cells, found, err = im.table.Rows.Get(change.Key)
			}
			isLeft := found && table.IDOf(change.Key, cells) == table.IDOf(change.Key, change.New)
			if (isLeft || err != nil) && !yield(change, err) {
				return
			}
		}
	}
}
