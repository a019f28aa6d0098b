package files

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"tabletrail/internal/table"
	"tabletrail/internal/tree"
	"tabletrail/internal/value"
)

// A file that is imported a second time must bring only its new edits: a COUNTER would otherwise take the old ones
// twice. But the first import may have been thrown away since, by restore or merge --abort, or be on another branch.
// So each of its edits is looked for in the commit that followed it, and counts only if it is found there.

// baseRows returns the rows against which a record's file is to be merged, in the table's present layout.
func (im *importer) baseRows(ctx context.Context, r *record) (tree.Tree, error) {
	l := im.table.Layout
	rows, err := r.carry(ctx, im.work, r.Rows, l)
	if err != nil || r.Import == nil {
		return rows, err
	}
	t := &tracer{layout: l, base: l.NewRow(), held: l.NewRow(), was: l.NewRow(), seen: l.NewRow()}
	if t.witnesses, err = im.witnesses(ctx, r.Import); err != nil {
		return rows, err
	}
	for _, s := range slices.Backward(r.Import.Steps) {
		var base tree.Tree
		if base, t.before, err = r.carryStep(ctx, im.work, s, l); err != nil {
			return rows, err
		}
		if rows, err = base.Apply(ctx, t.kept(tree.Diff(base, rows))); err != nil {
			return rows, err
		}
	}
	return rows, nil
}

// rememberImport notes the rows that the file stands for, so that importing it again brings only later edits.
func (im *importer) rememberImport(ctx context.Context, base *suspect, held tree.Tree) error {
	const mostSteps = 16
	w := im.work
	last := &lastImport{Head: w.Head.Hash, Author: im.who.Author}
	if base.Import != nil && base.Import.Head == last.Head {
		for _, s := range base.Import.Steps {
			from, before, err := base.carryStep(ctx, w, s, im.table.Layout)
			if err != nil {
				return err
			}
			last.Steps = append(last.Steps, step{from.Root(), before.Root()})
		}
	}
	if last.Steps = slices.Compact(append(last.Steps, step{base.rows.Root(), im.table.Rows.Root()})); len(last.Steps) > mostSteps {
		last.Steps = slices.Delete(last.Steps, 1, 2) // restore goes back to the first, and merge --abort to the last
	}
	r := &record{ID: newID(), Export: base.Export, Path: im.path, Stamp: im.stamp, Time: time.Now().Truncate(time.Second), Table: im.table.Name,
		Catalog: w.Data.Catalog.Hash(), Rows: held.Root(), Commit: base.Commit, Import: last}
	w.Note(r.remember)
	return nil
}

// witnesses returns the table as it was next committed after an import, or as it is if nothing has been since.
func (im *importer) witnesses(ctx context.Context, last *lastImport) (found []tree.Tree, err error) {
	w := im.work
	if w.Head.Hash == last.Head {
		return []tree.Tree{im.table.Rows}, nil
	}
	head, err := w.Repo.Graph.Load(last.Head)
	if err != nil {
		return nil, err
	}
	for c, err := range w.Repo.Graph.Log(w.Head) {
		if err != nil || c.Height <= head.Height {
			return found, err
		}
		if len(c.Parents) != 1 || c.Parents[0] != last.Head {
			continue
		}
		r, err := recordAt(ctx, w, c, im.table.Layout)
		if err != nil {
			return nil, err
		}
		if r == nil || c.Author != last.Author && c.Author != im.who.Author {
			continue
		}
		rows, err := r.carry(ctx, w, r.Rows, im.table.Layout)
		if err != nil {
			return nil, err
		}
		found = append(found, rows)
	}
	return found, nil
}

// A tracer looks for an import's edits.
type tracer struct {
	layout                *table.Layout
	before                tree.Tree
	witnesses             []tree.Tree
	base, held, was, seen *table.Row
}

// kept returns as much of the edits as the database has kept.
func (t *tracer) kept(edits tree.Changes) tree.Edits {
	return func(yield func(tree.Edit, error) bool) {
		for edit, err := range edits {
			var cells []byte
			if err == nil {
				cells, err = t.taken(edit)
			}
			if !yield(tree.Edit{Key: edit.Key, Value: cells, Delete: cells == nil}, err) || err != nil {
				return
			}
		}
	}
}

// taken returns a row with as much of an edit as the database has taken, or nil for no row.
func (t *tracer) taken(edit tree.Change) ([]byte, error) {
	cells := edit.Old
	before, _, err := t.before.Get(edit.Key)
	for _, witness := range t.witnesses {
		seen, _, failure := witness.Get(edit.Key)
		switch err = errors.Join(err, failure); {
		case err != nil:
		case edit.Old == nil || edit.New == nil || seen == nil || before == nil:
			// Where the row was there on both sides, or on neither, only the file's own content shows that it was taken.
			if (seen == nil) == (edit.New == nil) && ((before == nil) != (seen == nil) || bytes.Equal(seen, edit.New)) {
				return edit.New, nil
			}
		default:
			cells, err = t.takenCells(edit.Key, cells, edit.New, before, seen)
		}
	}
	return cells, err
}

func (t *tracer) takenCells(key, base, held, before, seen []byte) ([]byte, error) {
	if err := errors.Join(t.base.Reset(key, base), t.held.Reset(key, held), t.was.Reset(key, before), t.seen.Reset(key, seen)); err != nil {
		return nil, err
	}
	values := t.base.AppendValues(nil)
	for i, c := range t.layout.Columns {
		taken := slices.Equal(t.seen.Raw(i), t.held.Raw(i))
		if c.Type.Kind == value.KindCounter && !values[i].IsNull() && !t.held.Column(i).IsNull() {
			taken = !slices.Equal(t.seen.Raw(i), t.was.Raw(i))
		}
		if taken {
			values[i] = t.held.Column(i)
		}
	}
	return t.layout.AppendCells(nil, values), nil
}
