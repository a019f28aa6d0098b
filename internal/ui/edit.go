package ui

import (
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

// written names the row that a call wrote. Values are those of its declared key.
type written struct {
	Key    []byte `json:"key"`
	Values []cell `json:"values"`
}

func writtenOf(t *write.Table, row write.Row) (written, error) {
	result, reader := written{Key: append([]byte{}, row.Key...), Values: []cell{}}, t.NewRow()
	if err := reader.Reset(row.Key, row.Cells); err != nil {
		return result, err
	}
	for i := range t.Columns {
		if t.InKey(i) {
			result.Values = append(result.Values, cellOf(reader.Column(i)))
		}
	}
	return result, nil
}

// insertRow adds a row. Columns that are left out get their defaults.
func insertRow(ctx context.Context, db *tabletrail.DB, in struct {
	Table string
	Cells map[string]cell
}) (result written, err error) {
	err = db.Internal().Edit(ctx, func(w *repo.Work) error {
		return writeTo(ctx, w, in.Table, func(t *write.Table) (err error) {
			values := make([]value.Value, len(t.Columns))
			for i := range values {
				if values[i], err = t.Default(i); err != nil {
					return err
				}
			}
			for name, typed := range in.Cells {
				i, err := position(t.Layout, name)
				if err != nil {
					return err
				}
				if values[i], err = parseCell(t.Columns[i], typed); err != nil {
					return err
				}
			}
			row, err := t.Insert(values, write.Abort, nil)
			if err == nil {
				result, err = writtenOf(t, row)
			}
			return err
		})
	})
	return result, err
}

// updateCell sets one cell, if it still holds what the person saw.
func updateCell(ctx context.Context, db *tabletrail.DB, in struct {
	rowRef
	Column     string
	Was, Value cell
}) (result written, err error) {
	err = db.Internal().Edit(ctx, func(w *repo.Work) error {
		old, err := in.find(w.Data)
		if err != nil {
			return err
		}
		i, err := position(old.table.Layout, in.Column)
		if err != nil {
			return err
		}
		if now := cellOf(old.Column(i)); !sameCell(now, in.Was) {
			shown := "nothing"
			if now != nil {
				shown = "“" + *clip(old.Column(i), glance) + "”"
			}
			return fmt.Errorf("%s was changed meanwhile and now holds %s, so %w", in.Column, shown, errStale)
		}
		v, err := parseCell(old.table.Columns[i], in.Value)
		if err != nil {
			return err
		}
		return writeTo(ctx, w, in.Table, func(t *write.Table) error {
			row, err := t.Update(write.Row{Key: in.Key, Cells: old.cells}, []int{i}, []value.Value{v}, write.Abort)
			if err == nil {
				result, err = writtenOf(t, row)
			}
			return err
		})
	})
	return result, err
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
