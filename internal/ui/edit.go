package ui

import (
	"bytes"
	"context"
	"fmt"

	"tabletrail"
	"tabletrail/internal/inspect"
	"tabletrail/internal/query/write"
	"tabletrail/internal/repo"
	"tabletrail/internal/table"
	"tabletrail/internal/value"
)

// tryOrSave changes the database in one durable step or, for a trial, changes only a view of it.
func tryOrSave(ctx context.Context, db *tabletrail.DB, trial bool, change func(*repo.Work) error) error {
	if !trial {
		return db.Internal().Edit(ctx, change)
	}
	w, err := db.Internal().View()
	if err != nil {
		return err
	}
	return change(w)
}

// writeTo changes one table of w under the rules of SQL. It goes round SQL itself, which can't find a row by a hidden key.
func writeTo(ctx context.Context, w *repo.Work, name string, change func(*write.Table) error) error {
	editor := w.Data.Edit()
	writer := write.New(ctx, editor, write.Rules{Merging: !w.Merge.IsZero()})
	t, err := writer.Table(name)
	if err != nil {
		return err
	}
	if err := change(t); err != nil {
		return err
	}
	debts, err := writer.Finish(nil)
	if err == nil {
		err = debts.Settle(ctx, editor)
	}
	if err == nil {
		w.Data, err = editor.Snapshot(ctx)
	}
	return err
}

// writeRow is writeTo for a change that leaves a row. It saves the change, and returns the row as it is stored.
func writeRow(ctx context.Context, db *tabletrail.DB, name string, change func(*repo.Work, *write.Table) (write.Row, error)) (shown shownRow, err error) {
	err = db.Internal().Edit(ctx, func(w *repo.Work) error {
		var key []byte
		err := writeTo(ctx, w, name, func(t *write.Table) error {
			row, err := change(w, t)
			key = bytes.Clone(row.Key)
			return err
		})
		if err == nil {
			shown, err = rowAt(ctx, w, rowRef{name, key}, glance)
		}
		return err
	})
	return shown, err
}

// insertRow adds a row. Columns that are left out get their defaults.
func insertRow(ctx context.Context, db *tabletrail.DB, in struct {
	Table string
	Cells map[string]cell
}) (shownRow, error) {
	return writeRow(ctx, db, in.Table, func(_ *repo.Work, t *write.Table) (none write.Row, err error) {
		values := make([]value.Value, len(t.Columns))
		for i := range values {
			if values[i], err = t.Default(i); err != nil {
				return none, err
			}
		}
		for name, typed := range in.Cells {
			i, err := position(t.Layout, name)
			if err != nil {
				return none, err
			}
			if values[i], err = parseCell(t.Columns[i], typed); err != nil {
				return none, err
			}
		}
		return t.Insert(values, write.Abort, nil)
	})
}

// updateCell sets one cell, if it still holds what the person saw.
func updateCell(ctx context.Context, db *tabletrail.DB, in struct {
	rowRef
	Column     string
	Was, Value cell
}) (shownRow, error) {
	return writeRow(ctx, db, in.Table, func(w *repo.Work, t *write.Table) (none write.Row, err error) {
		old, err := in.find(w.Data)
		if err != nil {
			return none, err
		}
		i, err := position(t.Layout, in.Column)
		if err != nil {
			return none, err
		}
		if !sameCell(cellOf(old.Column(i)), in.Was) {
			return none, fmt.Errorf("the cell was changed meanwhile, so %w", errStale)
		}
		v, err := parseCell(t.Columns[i], in.Value)
		if err != nil {
			return none, err
		}
		return t.Update(write.Row{Key: in.Key, Cells: old.cells}, []int{i}, []value.Value{v}, write.Abort)
	})
}

// deleteRow deletes a row, if it is still as the person saw it, and returns all that this changes through foreign keys too.
func deleteRow(ctx context.Context, db *tabletrail.DB, in struct {
	rowRef
	Seen  string
	Trial bool
}) (effects []inspect.Summary, err error) {
	err = tryOrSave(ctx, db, in.Trial, func(w *repo.Work) error {
		before := w.Data
		old, err := in.find(before)
		if err != nil {
			return err
		}
		if seenOf(old.cells) != in.Seen {
			return fmt.Errorf("the row was changed meanwhile, so %w", errStale)
		}
		err = writeTo(ctx, w, in.Table, func(t *write.Table) error { return t.Delete(write.Row{Key: in.Key, Cells: old.cells}) })
		if err == nil {
			effects, err = summariesBetween(ctx, before, w.Data)
		}
		return err
	})
	return effects, err
}

func summariesBetween(ctx context.Context, before, after table.Snapshot) ([]inspect.Summary, error) {
	d, err := inspect.Snapshots(ctx, before, after)
	if err != nil {
		return nil, err
	}
	return d.Summarize(ctx)
}
