// Package rowedit changes single rows of a working set, which it finds by their stored keys. Each call is a statement of its
// own: defaults, constraints and foreign keys act as in SQL, and a call that fails changes nothing.
package rowedit

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/value"
	"tabletrail/internal/query/write"
	"tabletrail/internal/repo"
	"tabletrail/internal/repo/inspect"
)

// Insert adds a row with these values, by the position of their columns.
func Insert(ctx context.Context, w *repo.Work, table string, cells map[int]value.Value) ([]byte, error) {
	before := *w
	id, err := insert(ctx, w, table, cells)
	if err != nil {
		return nil, err
	}
	// Only now is its key known, by which it may be a committed row that comes back.
	cells, replaced, err := withCommittedSeals(ctx, w, table, id, cells)
	if replaced || err != nil {
		*w = before
	}
	if !replaced {
		return id, err
	}
	return insert(ctx, w, table, cells)
}

func insert(ctx context.Context, w *repo.Work, table string, cells map[int]value.Value) ([]byte, error) {
	return apply(ctx, w, table, cells, func(t *write.Table) (write.Row, error) {
		values := make([]value.Value, len(t.Columns))
		for i := range values {
			fallback, err := t.Default(i)
			if err != nil {
				return write.Row{}, err
			}
			values[i] = fallback
		}
		for i, v := range cells {
			values[i] = v
		}
		return t.Insert(values, write.Abort, nil)
	})
}

// Update sets cells of one row, by the position of their columns.
func Update(ctx context.Context, w *repo.Work, table string, id []byte, cells map[int]value.Value) ([]byte, error) {
	old, err := stored(w, table, id)
	if err != nil {
		return nil, err
	}
	if cells, _, err = withCommittedSeals(ctx, w, table, id, cells); err != nil {
		return nil, err
	}
	before := *w
	moved, err := update(ctx, w, table, old, cells)
	if err != nil || bytes.Equal(moved, id) {
		return moved, err
	}
	if err = restoreSeals(ctx, w, table, moved); err != nil { // under its new key it may be a committed row that comes back
		*w = before
	}
	return moved, err
}

func update(ctx context.Context, w *repo.Work, table string, old write.Row, cells map[int]value.Value) ([]byte, error) {
	positions := slices.Sorted(maps.Keys(cells))
	values := seq.Map(positions, func(i int) value.Value { return cells[i] })
	return apply(ctx, w, table, cells, func(t *write.Table) (write.Row, error) {
		return t.Update(old, positions, values, write.Abort)
	})
}

// Add adds an amount, which may be negative, to a COUNTER in one row, as SET n = coalesce(n, 0) + amount does.
func Add(ctx context.Context, w *repo.Work, table string, id []byte, column int, amount int64) error {
	old, err := stored(w, table, id)
	if err != nil {
		return err
	}
	l := w.Data.Catalog.Table(table)
	if column < 0 || column >= len(l.Columns) || l.Columns[column].Type.Kind != value.KindCounter {
		return fmt.Errorf("%s has no COUNTER at position %d", l.Name, column)
	}
	row := l.NewRow()
	if err := row.Reset(old.Key, old.Cells); err != nil {
		return err
	}
	was := row.Column(column)
	sum := was.Int() + amount
	if sum < was.Int() != (amount < 0) {
		return fmt.Errorf("%s.%s can't hold %d + %d", l.Name, l.Columns[column].Name, was.Int(), amount)
	}
	added := new(*w)
	if id, err = Update(ctx, added, table, id, map[int]value.Value{column: value.Int(sum)}); err != nil {
		return err
	}
	if !was.IsNull() {
		if err := added.NoteAddition(ctx, l, column, id, amount); err != nil {
			return err
		}
	}
	*w = *added
	return nil
}

// Delete deletes one row, with all that goes along through foreign keys.
func Delete(ctx context.Context, w *repo.Work, table string, id []byte) error {
	old, err := stored(w, table, id)
	if err != nil {
		return err
	}
	_, err = apply(ctx, w, table, nil, func(t *write.Table) (write.Row, error) { return write.Row{}, t.Delete(old) })
	return err
}

// stored returns a row as the working set holds it. The error wraps ErrNoRow.
func stored(w *repo.Work, table string, id []byte) (write.Row, error) {
	t, err := w.Data.Table(table)
	if err != nil {
		return write.Row{}, err
	}
	cells, found, err := t.Rows.Get(id)
	if err != nil {
		return write.Row{}, err
	}
	if !found {
		return write.Row{}, fmt.Errorf("%w in %s", inspect.ErrNoRow, t.Name)
	}
	return write.Row{Key: id, Cells: cells}, nil
}

// apply runs one change to a table as a statement of its own, and returns the ID of the row that it leaves.
func apply(ctx context.Context, w *repo.Work, table string, cells map[int]value.Value, change func(*write.Table) (write.Row, error)) ([]byte, error) {
	editor := w.Data.Edit()
	work := *w
	inserts := work.ResumeInserts()
	writer := write.For(ctx, &work, editor, &inserts, write.Rules{Merging: !work.Merge.IsZero()})
	t, err := writer.Table(table)
	if err != nil {
		return nil, err
	}
	for i := range cells {
		if i < 0 || i >= len(t.Columns) {
			return nil, fmt.Errorf("%s has no column at position %d", t.Name, i)
		}
	}
	row, err := change(t)
	if err != nil {
		return nil, err
	}
	id := bytes.Clone(row.Key)
	deferred, err := writer.Finish(nil)
	if err == nil {
		err = deferred.Check(ctx, editor)
	}
	if err != nil {
		return nil, err
	}
	if work.Data, err = editor.Snapshot(ctx); err != nil {
		return nil, err
	}
	work.SuspendInserts(inserts)
	*w = work
	return id, nil
}
