package files

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/table"
	"tabletrail/internal/tree"
)

// mergeWith takes the file's edits, which turn base into edited, into a table that has changed since base.
func (im *importer) mergeWith(ctx context.Context, base *suspect, edited tree.Tree) error {
	w, now := im.work, im.table
	then, err := base.snapshot(ctx, w)
	if err != nil {
		return err
	}
	// Both sides get the table's present layout, so that the merge sees no change of schema.
	tables := slices.DeleteFunc(then.Tables(), func(t table.Table) bool { return t.ID == base.layout.ID || table.Fold(t.Name) == table.Fold(now.Name) })
	from, err := w.Repo.Env.Assemble(append(tables, table.Table{Layout: now.Layout, Rows: base.rows}), then.Catalog.Views)
	if err != nil {
		return err
	}
	theirs, err := from.With(table.Table{Layout: now.Layout, Rows: edited})
	if err != nil {
		return err
	}
	if err := im.checkEdits(ctx, theirs, tree.Diff(base.rows, edited)); err != nil {
		return err
	}
	outcome, err := w.MergeData(ctx, from, theirs, im.source(), im.who)
	if err != nil {
		return err
	}
	im.result.Conflicts = int64(outcome.Conflicts)
	merged, err := w.Data.Table(now.Name)
	if err != nil {
		return err
	}
	n := Counts{}
	for change, err := range tree.Diff(now.Rows, merged.Rows) {
		if err != nil {
			return err
		}
		n.countChange(change.Old, change.New)
	}
	im.result.Added, im.result.Changed, im.result.Deleted = n.Added, n.Changed, n.Deleted
	return nil
}

// checkEdits refuses an edit that breaks a constraint both among the tables as they were and as they are. That is a
// mistake in the file. One that clashes only with newer work is left to the merge, which makes it a conflict row.
func (im *importer) checkEdits(ctx context.Context, theirs table.Snapshot, edits tree.Changes) error {
	name := im.table.Name
	then, err := theirs.Edit().Checker(name)
	if err != nil {
		return err
	}
	present := im.work.Data.Edit()
	rows, err := present.Table(name)
	if err != nil {
		return err
	}
	var suspect []*table.Violation
	var changes []tree.Change
	for edit, err := range edits {
		if err == nil {
			err = errors.Join(rows.Set(edit.Key, edit.New), ctx.Err())
		}
		if err == nil {
			err = then.All(ctx, edit, func(v *table.Violation) error {
				if v.Kind != table.ForeignKeyViolation {
					return v
				}
				suspect, changes = append(suspect, v), append(changes, tree.Change{Key: slices.Clone(edit.Key), Old: slices.Clone(edit.Old), New: slices.Clone(edit.New)})
				return nil
			})
		}
		if err != nil {
			return err
		}
	}
	now, err := present.Checker(name)
	for i := 0; i < len(changes) && err == nil; i++ {
		err = now.ForeignKeys(ctx, changes[i], func(v *table.Violation) error {
			if v.Table.ID == suspect[i].Table.ID && slices.Equal(v.Key, suspect[i].Key) {
				return v
			}
			return nil
		})
	}
	return err
}
