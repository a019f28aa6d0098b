package files

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/tree"
)

// Another laptop's import is known only by what its commit changed, so an edit that agreed with the table left no trace.
// Nor did one that was taken back before the commit. If the table has the old value now, the file would make that edit again.

// askAgreed returns a Question if the file has an edit that the table may have had at such an import, and has lost since.
func (im *importer) askAgreed(ctx context.Context, d *draft) error {
	if im.base.export == "" || d.edits() == 0 || slices.Contains(splitSaves(im.SameAs), SameAsNone) {
		return nil
	}
	saves, err := im.savesOfBase(ctx)
	if err != nil {
		return err
	}
	own := im.records.ByEdits()
	for _, s := range saves {
		for _, i := range s.imports {
			if own[i.ID] != nil || i.Commit == nil || i.Undone {
				continue
			}
			if err := im.askAgreedAt(ctx, d, i); err != nil {
				return err
			}
		}
	}
	return nil
}

func (im *importer) askAgreedAt(ctx context.Context, d *draft, i repo.Import) error {
	version, err := origin.At(ctx, im.work, i.Commit, im.table.Layout)
	if version == nil {
		return err
	}
	then, err := version.Load(ctx, im.work, im.table)
	if errors.Is(err, table.ErrRekey) {
		return nil // its rows can't be matched with the file's
	} else if err != nil {
		return err
	}
	saves, err := i.Commit.Fields.Saves()
	if err != nil {
		return err
	}
	why := "the table had the file's edit of %s when the same export was imported %s, and it has been taken back since"
	if slices.ContainsFunc(saves, func(s history.Save) bool { return s.Import == i.ID && s.HidesEdits }) {
		why = "the file's edit of %s may have come when the same export was imported %s, and been taken back before that commit"
		then = d.rows
	}
	row, err := d.firstRedone(ctx, then)
	if row == nil {
		return err
	}
	var known []string
	if d.earlier != nil {
		known = slices.Clone(d.earlier.ids)
	}
	why = fmt.Sprintf(why+": if this is that file, take the edit back there too, or make its new edits in a new export",
		origin.Describe(d.layout, row), origin.Credit(i.Commit))
	return &Question{Kind: AskRepeat, Why: why, Choices: []Choice{separateFile(known)}}
}

// firstRedone returns the first row with an edit that the table had then, and that has been taken back. It is nil for none.
func (d *draft) firstRedone(ctx context.Context, then tree.Tree) ([]value.Value, error) {
	if then.Root() == d.current.Root() {
		return nil, nil
	}
	for edit, err := range tree.Diff(d.base, d.rows) {
		old, _, oldErr := then.Get(edit.Key)
		current, _, currentErr := d.current.Get(edit.Key)
		if err := cmp.Or(err, oldErr, currentErr, ctx.Err()); err != nil {
			return nil, err
		}
		if (old == nil) == (current == nil) && bytes.Equal(old, current) {
			continue
		}
		_, edited, exported, editErr := decodeChange(d.layout, edit, d.exported)
		had, hadErr := origin.Decode(d.layout, edit.Key, old)
		has, hasErr := origin.Decode(d.layout, edit.Key, current)
		switch err := cmp.Or(editErr, hadErr, hasErr); {
		case err != nil:
			return nil, err
		case !redoes(exported, edited, had, has):
		case edited == nil:
			return exported, nil
		default:
			return edited, nil
		}
	}
	return nil, nil
}

// redoes reports whether a row, or a cell of it, has gone from what the file has back to what was exported. Nil is no row.
func redoes(exported, edited, had, has []value.Value) bool {
	if exported == nil || edited == nil || had == nil || has == nil {
		return (exported == nil) != (edited == nil) && (had == nil) == (edited == nil) && (has == nil) == (exported == nil)
	}
	for i := range edited {
		if !edited[i].Equal(exported[i]) && had[i].Equal(edited[i]) && has[i].Equal(exported[i]) {
			return true
		}
	}
	return false
}
