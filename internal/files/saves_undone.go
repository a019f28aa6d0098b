package files

import (
	"context"
	"errors"
	"fmt"

	"tabletrail/internal/data/table"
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
	earlier := save{imports: []repo.Import{i}}
	return fmt.Errorf("the file repeats %s, whose revert waits for review, so its rows may yet be deleted: "+
		"import it once that is decided and you have synced", earlier.describe())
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
