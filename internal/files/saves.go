package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"path/filepath"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/tree"
)

// An earlierSave is an import of which the file may be a later save.
type earlierSave struct {
	repo.Import
	// record is set if this laptop imported it, and knows all its edits. Otherwise only its new rows are known.
	record *origin.Record
	// before and after differ by those edits, in the table's present layout.
	before, after tree.Tree
	overlap

	// Once it is known to be one, previous is the one that was found before, if any, and rows is the file's base with
	// the edits of them all.
	previous *earlierSave
	rows     tree.Tree
}

// all yields the save and those that were found before it. s may be nil.
func (s *earlierSave) all() iter.Seq[*earlierSave] {
	return func(yield func(*earlierSave) bool) {
		for save := s; save != nil && yield(save); {
			save = save.previous
		}
	}
}

// ids returns the IDs of the saves, in the order in which they were found.
func (s *earlierSave) ids() (ids []string) {
	for save := range s.all() {
		ids = slices.Insert(ids, 0, save.ID)
	}
	return ids
}

// own returns the record of the save that this laptop imported, or nil.
func (s *earlierSave) own() *origin.Record {
	for save := range s.all() {
		if save.record != nil {
			return save.record
		}
	}
	return nil
}

// lineage returns the IDs of the saves and of those that they continue, the latest first.
func (s *earlierSave) lineage() []string {
	const most = 256
	ids := s.ids()
	if own := s.own(); own != nil {
		ids = append(ids, own.Earlier...)
	}
	return ids[:min(len(ids), most)]
}

// hasUnkeyed reports whether any of the saves added rows without a key.
func (s *earlierSave) hasUnkeyed() bool {
	return slices.ContainsFunc(slices.Collect(s.all()), func(save *earlierSave) bool { return save.Unkeyed })
}

// startsFrom reports whether some rows are as the save found them, wherever it edited. Its file may have been taken for
// another version when it was imported, with the same result.
func (s *earlierSave) startsFrom(l *table.Layout, rows tree.Tree) (bool, error) {
	for change, err := range tree.Diff(s.before, s.after) {
		before, after, row, decodeErr := decodeChange(l, change, rows)
		if err := errors.Join(err, decodeErr); err != nil || (row == nil) != (before == nil) {
			return false, err
		}
		for i := range min(len(before), len(after)) {
			if !before[i].Equal(after[i]) && !before[i].Equal(row[i]) {
				return false, nil
			}
		}
	}
	return true, nil
}

// isRepeatedIn reports whether some rows have all those edits of the import that the file still has.
func (s *earlierSave) isRepeatedIn(d *draft, rows tree.Tree) (bool, error) {
	for change, err := range tree.Diff(s.before, s.after) {
		before, after, other, decodeErr := decodeChange(d.layout, change, rows)
		row, rowErr := origin.Row(d.layout, d.rows, change.Key)
		if err := errors.Join(err, decodeErr, rowErr); err != nil {
			return false, err
		}
		if after != nil && row != nil && other == nil {
			return false, nil
		}
		for i := range min(len(before), len(after), len(row)) {
			if !before[i].Equal(after[i]) && row[i].Equal(after[i]) && !other[i].Equal(after[i]) {
				return false, nil
			}
		}
	}
	return true, nil
}

// decodeChange returns both sides of a change, and the row with its key among some others. Each is nil for no row.
func decodeChange(l *table.Layout, change tree.Change, rows tree.Tree) (before, after, row []value.Value, err error) {
	var errs [3]error
	before, errs[0] = origin.Decode(l, change.Key, change.Old)
	after, errs[1] = origin.Decode(l, change.Key, change.New)
	row, errs[2] = origin.Row(l, rows, change.Key)
	return before, after, row, errors.Join(errs[:]...)
}

// withEdits returns some rows with the cells and rows that the changes lead to, whatever they had before.
func withEdits(ctx context.Context, l *table.Layout, rows tree.Tree, changes tree.Changes) (tree.Tree, error) {
	return rows.Apply(ctx, func(yield func(tree.Edit, error) bool) {
		for change, err := range changes {
			cells := change.New
			if err == nil && change.Old != nil && change.New != nil && !rows.Root().IsZero() {
				cells, err = withChangedCells(l, change, rows)
			}
			if !yield(tree.Edit{Key: change.Key, Value: cells, Delete: cells == nil}, err) {
				return
			}
		}
	})
}

func withChangedCells(l *table.Layout, change tree.Change, rows tree.Tree) ([]byte, error) {
	before, after, row, err := decodeChange(l, change, rows)
	if err != nil || row == nil {
		return change.New, err
	}
	for i := range row {
		if !before[i].Equal(after[i]) {
			row[i] = after[i]
		}
	}
	return l.AppendCells(nil, row), nil
}

// name is what the file was called, if this laptop knows.
func (s *earlierSave) name() string {
	if s.record == nil || s.record.Path == "" {
		return ""
	}
	return filepath.Base(s.record.Path)
}

func (s *earlierSave) describe() string {
	what := "the import of " + cmp.Or(s.name(), "a file")
	if s.Commit == nil {
		return what + ", which is not committed yet"
	}
	return fmt.Sprintf("%s by %s on %s, in %s", what, s.Commit.Author, origin.When(s.Commit.Time), origin.Subject(s.Commit))
}
