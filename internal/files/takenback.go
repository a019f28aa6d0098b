package files

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/tree"
)

// A file may lack an edit that an earlier import brought. If it is a later save of that file, somebody has taken the edit
// back, and it must go. If it is another person's copy, the edit must stay. Only the user knows.

// lackedEdits describes the first few of an import's edits that the table has, and that the file would take back.
func (d *draft) lackedEdits(changes tree.Changes) (lacked []string, err error) {
	for change, err := range changes {
		before, after, now, decodeErr := decodeChange(d.layout, change, d.current)
		base, baseErr := origin.Row(d.layout, d.base, change.Key)
		if err := errors.Join(err, decodeErr, baseErr, d.err); err != nil {
			return nil, err
		}
		if edit := d.describeLacked(change.Key, base, before, after, now); edit != "" {
			lacked = append(lacked, edit)
		}
		if len(lacked) == mostShown {
			break
		}
	}
	return lacked, d.err
}

// describeLacked is lackedEdits for one row. It returns "" if the file takes nothing back there.
func (d *draft) describeLacked(key []byte, base, before, after, now []value.Value) string {
	isKept := base != nil && d.Holds(key)
	switch {
	case after == nil && now == nil && isKept:
		return "it has " + origin.Describe(d.layout, base) + ", which that import deleted"
	case after == nil || now == nil:
	case before == nil && base == nil && d.mayTakeOut(key, after):
		return "it lacks " + origin.Describe(d.layout, after) + ", which that import added"
	case before != nil && isKept:
		if i := d.lackedCell(key, base, before, after, now); i >= 0 {
			return fmt.Sprintf("it lacks that import's edit to %s in %s", d.layout.Columns[i].Name, origin.Describe(d.layout, now))
		}
	}
	return ""
}

// mayTakeOut reports whether the file lacks a row, and either deletes such rows or has a new key that may be its correction.
func (d *draft) mayTakeOut(key []byte, row []value.Value) bool {
	return (d.deletes || d.Added > d.madeUp) && !d.Holds(key) && !d.hasContent(row)
}

// lackedCell returns a column in which a row was edited and the file still has the base's value, or -1.
func (d *draft) lackedCell(key []byte, base, before, after, now []value.Value) int {
	row, err := origin.Row(d.layout, d.rows, key)
	if row == nil {
		d.err = errors.Join(d.err, err)
		return -1
	}
	for _, i := range d.overlay.columns {
		isEdit := !before[i].Equal(after[i]) && !base[i].Equal(after[i]) && !base[i].Equal(now[i])
		if isEdit && row[i].Equal(base[i]) && !d.Omits(key, i) {
			return i
		}
	}
	return -1
}

// mayShareExport reports whether the file may have begun as the same export as an import's file, with no sign of that in
// its edits.
func (im *importer) mayShareExport(i repo.Import) bool {
	return im.mayBeExport() && i.IsCopy && (i.Export == im.base.export || im.base.export == "")
}

// lackedOfOwnSave is lackedEdits for an import on this laptop. It returns none if the two files can't have begun as one.
func (im *importer) lackedOfOwnSave(d *draft, s *earlierSave) ([]string, error) {
	changes := tree.Diff(s.before, s.after)
	switch {
	case s.repeated > 0 || im.mayShareExport(s.Import):
		return d.lackedEdits(changes)
	case !im.sharesRevision(s.record):
		return nil, nil
	case d.deletes:
		return d.lackedEdits(changes)
	default: // a script may add its rows in batches
		return d.lackedEdits(withoutNewRows(changes))
	}
}

func withoutNewRows(changes tree.Changes) tree.Changes {
	return func(yield func(tree.Change, error) bool) {
		for change, err := range changes {
			if (err != nil || change.Old != nil) && !yield(change, err) {
				return
			}
		}
	}
}

// sharesRevision reports whether an import on this laptop began as the same commit as the file, and as no export. So do
// two writes of one script's data frame.
func (im *importer) sharesRevision(r *origin.Record) bool {
	return !r.Overwrote && r.Export == "" && im.base.export == "" && r.Commit == im.base.record.Commit
}

// askLackedEdits returns a Question if the file may take back edits of an import of which this laptop has only the commit.
func (im *importer) askLackedEdits(ctx context.Context, d *draft, imports []repo.Import) error {
	if !d.isKnown || slices.Contains(im.namedSaves(), SameAsNone) {
		return nil
	}
	kept := im.records.ByEdits()
	for _, i := range imports {
		if !i.IsCopy || kept[i.ID] != nil && !i.Undone {
			continue
		}
		s := &earlierSave{Import: i}
		lacked, err := im.lackedOfCommit(ctx, d, s)
		if errors.Is(err, table.ErrRekey) {
			lacked, err = []string{"the table's key has changed since, so the two can't be compared"}, nil
		}
		if err != nil {
			return err
		}
		if len(lacked) > 0 && (im.mayShareExport(i) || s.repeated > 0) {
			return im.askTakenBack(ctx, d, s, lacked)
		}
	}
	return nil
}

// lackedOfCommit is lackedEdits for all that an import's commit changed. If there are any, it fills in the overlap.
func (im *importer) lackedOfCommit(ctx context.Context, d *draft, s *earlierSave) ([]string, error) {
	changes, err := im.work.ChangesBeside(ctx, s.Import, d.layout)
	if err != nil {
		return nil, err
	}
	lacked, err := d.lackedEdits(changes)
	if len(lacked) == 0 || err != nil || im.mayShareExport(s.Import) {
		return lacked, err
	}
	return lacked, im.compare(d, s, changes)
}

func (im *importer) askTakenBack(ctx context.Context, d *draft, s *earlierSave, lacked []string) error {
	if err := im.askBase(ctx, d); err != nil {
		return err
	}
	why := fmt.Sprintf("the file may be a later save of the one in %s, with some of its edits taken back. If so, import it on that laptop, "+
		"or take those edits back with SQL first", s.describe())
	separate := Choice{Text: "It is a separate file, so that import's edits stay", Answer: im.sameAs(d, SameAsNone)}
	return &Question{Kind: AskRepeat, Why: why, Rows: lacked, Choices: []Choice{separate}}
}
