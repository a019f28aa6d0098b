package vacated

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// A Book brings a working set's lists up to date with changes that SQL did not make.
type Book struct {
	committed table.Snapshot
	facts     history.Fields
	lists     Lists
	// retyped is told of each committed key under which another row than the committed one is inserted.
	retyped func(table.KeySpace, []byte)
}

// OpenBook returns the book of a working set that has these facts.
func OpenBook(committed table.Snapshot, facts history.Fields, retyped func(table.KeySpace, []byte)) *Book {
	return &Book{committed: committed, facts: facts, lists: Lists{}, retyped: retyped}
}

// tableIn returns the table with an identity, which is zero if there is none.
func tableIn(data table.Snapshot, id table.ID) table.Table {
	at := slices.IndexFunc(data.Catalog.Tables, func(l *table.Layout) bool { return l.ID == id })
	if at < 0 {
		return table.Table{}
	}
	return data.At(at)
}

// NoteInserts lists the keys under which some changes to a table insert a row.
func (b *Book) NoteInserts(l *table.Layout, changes tree.Changes) error {
	return b.note(l, changes, func(c tree.Change) bool { return c.Old == nil })
}

// NoteUndoneInserts is NoteInserts for the changes of a commit, or those on top of one, that has been taken back. Those also
// show a row that was reverted or moved back to its key as inserted. So one that comes just as it is committed is that row.
func (b *Book) NoteUndoneInserts(l *table.Layout, changes tree.Changes) error {
	committed := NewOriginal(tableIn(b.committed, l.ID), l)
	if committed == nil {
		return nil
	}
	for c, err := range changes {
		found, equal := false, false
		if err == nil && c.Old == nil {
			found, equal, err = committed.Find(c.Key, c.New)
		}
		if err == nil && found && !equal {
			err = b.noteRow(l, committed, c)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// note lists the keys of the changes that are picked.
func (b *Book) note(l *table.Layout, changes tree.Changes, picked func(tree.Change) bool) error {
	committed := NewOriginal(tableIn(b.committed, l.ID), l)
	if committed == nil {
		return nil
	}
	for c, err := range changes {
		if err == nil && picked(c) {
			err = b.noteRow(l, committed, c)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// noteRow lists the key of an inserted row, and marks the table if it was committed with another row there.
func (b *Book) noteRow(l *table.Layout, committed *Original, c tree.Change) error {
	found, equal, err := committed.Find(c.Key, c.New)
	if !found {
		return err
	}
	if !equal {
		b.facts = b.facts.WithMark(history.TagRetyped, l.ID)
		b.retyped(l.KeySpace(), c.Key)
	}
	return b.lists.Note(b.committed.Env, b.facts, committed, c.Key)
}

// NoteImport lists the keys under which an import has inserted rows. A file doesn't say which rows were deleted first. So
// if it has shrunk a table and left no row with the values that it had, all that are left count as inserted.
func (b *Book) NoteImport(before, after table.Snapshot) error {
	for _, now := range after.Tables() {
		was := tableIn(before, now.ID)
		if was.Layout == nil || was.Rows.Root() == now.Rows.Root() {
			continue
		}
		emptied, err := mayHaveEmptied(was, now)
		switch {
		case emptied:
			err = b.note(now.Layout, tree.Diff(was.Rows, now.Rows), func(c tree.Change) bool { return c.New != nil })
		case err == nil && was.Rows.Root() != tableIn(b.committed, now.ID).Rows.Root():
			err = b.NoteInserts(now.Layout, tree.Diff(was.Rows, now.Rows))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// mayHaveEmptied reports whether a table has shrunk, and has no row left with the values that it had.
func mayHaveEmptied(was, now table.Table) (bool, error) {
	had, err := was.Rows.Count()
	if err != nil {
		return false, err
	}
	left, err := now.Rows.Count()
	if left >= had || err != nil {
		return false, err
	}
	alike := table.SameSchema(was.Layout, now.Layout)
	reader := rowops.NewChangeReader(now.Layout)
	for c, err := range tree.Diff(was.Rows, now.Rows) {
		var before, after *table.Row
		if alike {
			before, after, err = reader.Read(c, err)
		}
		if err != nil || isFilledIn(now.Layout, before, after) {
			return false, err
		}
		if c.New != nil {
			left--
		}
	}
	return left == 0, nil
}

// isFilledIn reports whether a row had values outside its key, and still has them all.
func isFilledIn(l *table.Layout, was, now *table.Row) bool {
	if was == nil || now == nil {
		return false
	}
	some := false
	for _, i := range rowops.CellColumns(l) {
		if was.Column(i).IsNull() {
			continue
		}
		if rowops.Wrote(was, now, i) {
			return false
		}
		some = true
	}
	return some
}

// Adopt takes in the lists that a working set had on top of another commit, which has this catalog.
func (b *Book) Adopt(facts history.Fields, catalog *table.Catalog) error {
	for _, l := range catalog.Tables {
		if Comparing(facts, l.ID) {
			b.facts = WithComparing(b.facts, l.ID)
		}
		if !slices.ContainsFunc(facts, isListOf(l.ID)) {
			continue
		}
		if err := b.adoptList(l, savedIn(b.committed.Env, facts, l.ID)); err != nil {
			return err
		}
	}
	return nil
}

func (b *Book) adoptList(l *table.Layout, list tree.Tree) error {
	committed := NewOriginal(tableIn(b.committed, l.ID), l)
	if committed == nil {
		return nil
	}
	keys := list.Edit().Cursor()
	for keys.Next() {
		if err := b.lists.Note(b.committed.Env, b.facts, committed, keys.Key()); err != nil {
			return err
		}
	}
	return keys.Err()
}

// Close returns the working set's tables and facts. Where rows are being compared, it records the replaced ones.
func (b *Book) Close(ctx context.Context, data table.Snapshot) (_ table.Snapshot, _ history.Fields, err error) {
	for _, l := range data.Catalog.Tables {
		if b.lists[l.ID] != nil && Comparing(b.facts, l.ID) {
			if data, err = b.recordReplaced(ctx, data, l); err != nil {
				return data, nil, err
			}
		}
	}
	facts, err := b.lists.AddTo(ctx, b.facts)
	return data, facts, err
}

func (b *Book) recordReplaced(ctx context.Context, data table.Snapshot, l *table.Layout) (table.Snapshot, error) {
	committed := NewOriginal(tableIn(b.committed, l.ID), l)
	e := data.Edit()
	rows, err := e.Table(l.Name)
	if committed == nil || err != nil {
		return data, err
	}
	replaced, err := b.lists.TakeReplaced(data.Env, b.facts, committed, rows)
	if len(replaced) == 0 {
		return data, err
	}
	b.facts = b.facts.WithMark(history.TagRefilled, l.ID)
	if err := e.RecordMoves(l, replaced...); err != nil {
		return data, err
	}
	return e.Snapshot(ctx)
}
