package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"path/filepath"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// An earlierSave is an import of which the file may be a later save.
type earlierSave struct {
	repo.Import
	// record is set if this laptop imported it, and knows all its edits. Otherwise only its new rows are known.
	record *origin.Record
	// before and after differ by those edits and the edits of the imports that it continues, in the table's present layout.
	before, after tree.Tree
	patches       []patch
	overlap

	// Once it is known to be one, previous is the one that was found before, if any, and rows is the file's base with
	// the edits of them all. There are several if it was imported elsewhere, or taken for another file, in between.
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

// has reports whether the edits of an import are among those of the saves.
func (s *earlierSave) has(id string) bool {
	for save := range s.all() {
		if save.ID == id || slices.ContainsFunc(save.patches, func(p patch) bool { return p.id == id }) {
			return true
		}
	}
	return false
}

// A patch is the edits of one import.
type patch struct {
	id            string
	before, after tree.Tree
}

// ownSaves returns the last save of each file that this laptop has imported, and that may have begun as this one did.
// imports has the latest first.
func (im *importer) ownSaves(ctx context.Context, d *draft, imports []repo.Import) (saves []*earlierSave, err error) {
	kept := im.records.ByEdits()
	imports = slices.DeleteFunc(slices.Clone(imports), func(i repo.Import) bool { return i.Undone || kept[i.ID] == nil })
	continued := map[string]bool{}
	for _, i := range imports {
		if continued[i.ID] {
			continue
		}
		lineage := im.records.Lineage(i.ID)
		maps.Copy(continued, lineage)
		var records origin.Records
		for _, member := range slices.Backward(imports) {
			if lineage[member.ID] {
				records = append(records, kept[member.ID])
			}
		}
		s := &earlierSave{Import: i, record: kept[i.ID]}
		s.Unkeyed = slices.ContainsFunc(records, func(r *origin.Record) bool { return r.Unkeyed })
		if im.base.record == nil && !s.Unkeyed {
			continue
		}
		if s.patches, err = im.loadPatches(ctx, d, records); len(s.patches) > 0 {
			saves = append(saves, s)
			err = s.join(ctx, d)
		}
		if err != nil && !errors.Is(err, table.ErrRekey) {
			return nil, err
		}
	}
	return saves, nil
}

// loadPatches returns the edits of those imports that follow on from the draft's base, and from each other.
func (im *importer) loadPatches(ctx context.Context, d *draft, records origin.Records) (patches []patch, err error) {
	rows := d.base
	for _, r := range records {
		p := patch{id: r.Edits}
		if p.before, err = origin.LoadIn(ctx, im.work, r.EditedIn, r.Before, d.layout); err != nil {
			return nil, err
		}
		if p.after, err = origin.LoadIn(ctx, im.work, r.EditedIn, r.After, d.layout); err != nil {
			return nil, err
		}
		fits := !d.isKnown // the table as it is has them all
		if !fits {
			fits, err = p.startsFrom(d.layout, rows)
		}
		if fits && d.isKnown && len(records) > 1 {
			rows, err = withEdits(ctx, d.layout, rows, tree.Diff(p.before, p.after))
		}
		if err != nil {
			return nil, err
		}
		if fits {
			patches = append(patches, p)
		}
	}
	return patches, nil
}

// join gives the save the edits of its patches, one after another.
func (s *earlierSave) join(ctx context.Context, d *draft) (err error) {
	patches := s.patches
	if len(patches) == 1 {
		s.before, s.after = patches[0].before, patches[0].after
		return nil
	}
	s.before = d.env.Trees.Open(chunk.Hash{})
	s.after = s.before
	for i, p := range patches {
		if s.after, err = withEdits(ctx, d.layout, s.after, tree.Diff(p.before, p.after)); err != nil {
			return err
		}
		back := patches[len(patches)-1-i]
		if s.before, err = withEdits(ctx, d.layout, s.before, tree.Diff(back.after, back.before)); err != nil {
			return err
		}
	}
	return nil
}

// startsFrom reports whether some rows are as the import found them, wherever it edited. Its file may have been taken for
// another version then, with the same result.
func (s patch) startsFrom(l *table.Layout, rows tree.Tree) (bool, error) {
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
