package tabletrail

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tabletrail/internal/data/value"
	"tabletrail/internal/query/write"
	"tabletrail/internal/repo"
)

// An Editor changes the working set inside [DB.Edit]. It names rows by their IDs, so it reaches those that SQL can't
// tell apart, in a table without a key. Defaults, constraints and foreign keys act as they do in SQL, which is much
// quicker for many rows. A call that fails changes nothing, and its error may be a [*ConstraintError].
type Editor struct {
	db   *DB
	work *repo.Work
}

// Edit waits for any other writer, and calls change. What that did is saved in one durable step, unless it returns an
// error. Nobody else can write meanwhile, so change may first check that the database is as its caller saw it.
// It is a transaction to the program's other writers, which fail with ErrBusy while it does nothing.
func (db *DB) Edit(ctx context.Context, change func(*Editor) error) error {
	return db.repo.Edit(ctx, func(w *repo.Work) error {
		db.repo.PauseWriter()
		defer db.repo.ResumeWriter()
		return change(&Editor{db: db, work: w})
	})
}

// begin tells the program's other writers that the editor is at work, until done is called.
func (e *Editor) begin() (done func()) {
	e.db.repo.ResumeWriter()
	return e.db.repo.PauseWriter
}

// State returns the database with the changes so far. It must not be used after Edit returns.
func (e *Editor) State() *State { return e.db.stateOf(new(*e.work)) }

// Insert adds a row with these values, by the position of their columns. The other columns get their defaults.
func (e *Editor) Insert(ctx context.Context, table string, cells map[int]Value) (RowID, error) {
	return e.write(ctx, table, cells, func(t *write.Table) (write.Row, error) {
		values := make([]value.Value, len(t.Columns))
		for i := range values {
			fallback, err := t.Default(i)
			if err != nil {
				return write.Row{}, err
			}
			values[i] = fallback
		}
		for i, v := range cells {
			values[i] = value.Value(v)
		}
		return t.Insert(values, write.Abort, nil)
	})
}

// Update sets cells of one row, by the position of their columns. It returns the row's ID, which is new if its key changed.
func (e *Editor) Update(ctx context.Context, table string, id RowID, cells map[int]Value) (RowID, error) {
	old, err := e.stored(table, id)
	if err != nil {
		return nil, err
	}
	positions := slices.Sorted(maps.Keys(cells))
	values := convertAll(positions, func(i int) value.Value { return value.Value(cells[i]) })
	return e.write(ctx, table, cells, func(t *write.Table) (write.Row, error) {
		return t.Update(old, positions, values, write.Abort)
	})
}

// Add adds an amount, which may be negative, to a COUNTER in one row, as SET n = coalesce(n, 0) + amount does. Unlike
// a value from Update, it merges with what others have added.
func (e *Editor) Add(ctx context.Context, table string, id RowID, column int, amount int64) error {
	old, err := e.stored(table, id)
	if err != nil {
		return err
	}
	l := e.work.Data.Catalog.Table(table)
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
	added := Editor{db: e.db, work: new(*e.work)}
	if id, err = added.Update(ctx, table, id, map[int]Value{column: Value(value.Int(sum))}); err != nil {
		return err
	}
	if !was.IsNull() {
		if err := added.work.NoteAddition(ctx, l, column, id, amount); err != nil {
			return err
		}
	}
	*e.work = *added.work
	return nil
}

// Delete deletes one row, with all that goes along through foreign keys.
func (e *Editor) Delete(ctx context.Context, table string, id RowID) error {
	old, err := e.stored(table, id)
	if err != nil {
		return err
	}
	_, err = e.write(ctx, table, nil, func(t *write.Table) (write.Row, error) { return write.Row{}, t.Delete(old) })
	return err
}

// Restore is [DB.Restore].
func (e *Editor) Restore(ctx context.Context, revision string, tables ...string) error {
	defer e.begin()()
	c, err := e.work.Resolve(revision)
	if err != nil {
		return err
	}
	restored := *e.work
	if err := restored.Restore(ctx, c, tables...); err != nil {
		return err
	}
	*e.work = restored
	return nil
}

// Restore puts the named tables, or all of them, back as they are at a revision such as "HEAD". Their uncommitted
// changes are lost. The rules and the members go back beyond HEAD only if they are named. It commits nothing.
func (db *DB) Restore(ctx context.Context, revision string, tables ...string) error {
	if _, err := db.repo.View(); errors.Is(err, ErrDamagedChanges) && revision == "HEAD" && len(tables) == 0 {
		if err := db.repo.DropDamagedChanges(ctx); err != nil {
			return err
		}
	}
	return db.Edit(ctx, func(e *Editor) error { return e.Restore(ctx, revision, tables...) })
}

// stored returns a row as the working set holds it. The error wraps ErrNoRow.
func (e *Editor) stored(table string, id RowID) (write.Row, error) {
	t, err := e.work.Data.Table(table)
	if err != nil {
		return write.Row{}, err
	}
	cells, found, err := t.Rows.Get(id)
	if err != nil {
		return write.Row{}, err
	}
	if !found {
		return write.Row{}, fmt.Errorf("%w in %s", ErrNoRow, t.Name)
	}
	return write.Row{Key: id, Cells: cells}, nil
}

// write runs one change to a table as a statement of its own, and returns the ID of the row that it leaves.
func (e *Editor) write(ctx context.Context, table string, cells map[int]Value, change func(*write.Table) (write.Row, error)) (RowID, error) {
	defer e.begin()()
	editor := e.work.Data.Edit()
	work := *e.work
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
		return nil, withConstraint(err)
	}
	id := bytes.Clone(row.Key)
	deferred, err := writer.Finish(nil)
	if err == nil {
		err = deferred.Check(ctx, editor)
	}
	if err != nil {
		return nil, withConstraint(err)
	}
	if work.Data, err = editor.Snapshot(ctx); err != nil {
		return nil, err
	}
	work.SuspendInserts(inserts)
	*e.work = work
	return id, nil
}
