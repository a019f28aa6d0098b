package files

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// Of a file that was imported elsewhere, this laptop has only the diff of the commit. Edits to cells that are made
// again change nothing or clash. But a new row without a key would be added again, and one that has been deleted
// since would come back. So the file is compared with the rows that each such commit added.

// findRowsAddedBefore is findEarlierSave for a file that may add rows which an import has added.
func (im *importer) findRowsAddedBefore(ctx context.Context, d *draft, imports []repo.Import) (*earlierSave, error) {
	if d.Added == 0 {
		return nil, nil
	}
	named := im.namedSaves()
	for _, i := range imports {
		isNamed := slices.Contains(named, i.ID)
		if !isNamed && (slices.Contains(named, SameAsNone) || !i.Unkeyed && !d.isKnown) {
			continue
		}
		changes, err := im.work.ChangesBeside(ctx, i, d.layout)
		if err != nil {
			return nil, err
		}
		a := &addedBefore{earlierSave: &earlierSave{Import: i}, draft: d, changes: changes}
		switch err := a.compare(); {
		case errors.Is(err, table.ErrRekey):
		case err != nil:
			return nil, err
		case isNamed || a.matters || !d.isKnown && im.mayAddAgain(a.earlierSave):
			return im.leaveOut(ctx, a, isNamed)
		}
	}
	return nil, nil
}

// leaveOut returns the save whose edits are the rows that were added before, once the user has named it.
func (im *importer) leaveOut(ctx context.Context, a *addedBefore, isNamed bool) (*earlierSave, error) {
	d, s := a.draft, a.earlierSave
	hasAll, err := a.gather(ctx)
	switch {
	case err != nil:
		return nil, err
	case hasAll && isNamed:
		return s, nil
	case hasAll:
		s.dropped = 0
		return nil, im.askAboutSaves(ctx, d, []*earlierSave{s})
	}
	if err := im.askBase(ctx, d); err != nil {
		return nil, err
	}
	separate := Choice{Text: "It is a separate file, and all its rows are new", Answer: im.sameAs(d, SameAsNone)}
	why := fmt.Sprintf("the file may repeat some new rows of %s. Only the laptop that imported that file can tell what was edited since: "+
		"import it there, or take out the rows that %s has already", s.describe(), im.table.Name)
	return nil, &Question{Kind: AskRepeat, Why: why, Rows: a.examples, Choices: []Choice{separate}}
}

// addedBefore compares a file with the rows that the commit of an import added.
type addedBefore struct {
	*earlierSave
	draft   *draft
	changes tree.Changes
	// examples describe the first of them that the file may have too.
	examples []string
}

// compare fills in the overlap. Any import might share rows with a file of unknown origin, so then it looks only at the sample.
func (a *addedBefore) compare() error {
	d := a.draft
	sampled := 0
	for change, err := range a.changes {
		if err == nil && (change.Old != nil || !d.isKnown && !a.Samples(change.Key)) {
			continue
		}
		_, row, now, decodeErr := decodeChange(d.layout, change, d.current)
		if err := errors.Join(err, decodeErr, d.err); err != nil {
			return err
		}
		if a.compareRow(change.Key, row, now != nil) && len(a.examples) < mostShown {
			a.examples = append(a.examples, origin.Describe(d.layout, row))
		}
		if sampled++; !d.isKnown && (sampled == history.MostSampled || sampled == len(a.Sample)) {
			break
		}
	}
	return d.err
}

// compareRow reports whether the file may add a row again. isThere says that the table still has it.
func (a *addedBefore) compareRow(key []byte, row []value.Value, isThere bool) (mayRepeat bool) {
	d := a.draft
	switch {
	case !d.isKnown && isThere && a.isInFile(row):
		a.repeated++
		return true
	case !d.isKnown:
		a.dropped++
		return false
	case d.baseHas(key) || a.Undone && !isThere:
		return false
	}
	mayRepeat = !isThere && d.Holds(key) || a.Rekeyed && !d.Holds(key) || a.mayBeUnkeyedInFile(row)
	a.matters = a.matters || mayRepeat
	return mayRepeat
}

// mayBeUnkeyedInFile reports whether the file may have a row without its key. That was made up, or has been dropped since.
func (a *addedBefore) mayBeUnkeyedInFile(row []value.Value) bool {
	d := a.draft
	return (a.Unkeyed || a.IsCopy && d.layout.Keyless()) && d.HasUnkeyed() && d.Likeness(row) != origin.Unlike
}

// isInFile reports whether the file has a sampled row, as far as that was committed as its own file had it.
func (a *addedBefore) isInFile(row []value.Value) bool {
	return a.draft.hasContent(row) || len(a.Rewritten) > 0 && a.draft.addsRowWith(row, a.Rewritten)
}

// gather fills in the trees, and reports whether the file has every row as it was added. If not, nothing tells a row
// that was edited in the file from one that was corrected in the table.
func (a *addedBefore) gather(ctx context.Context) (hasAll bool, err error) {
	d := a.draft
	a.before = d.env.Trees.Open(chunk.Hash{})
	added := a.before.Edit()
	for change, err := range a.changes {
		if err == nil && (change.Old != nil || d.isKnown && d.baseHas(change.Key)) {
			continue
		}
		_, row, inFile, decodeErr := decodeChange(d.layout, change, d.rows)
		if err := errors.Join(err, decodeErr); err != nil {
			return false, err
		}
		if !a.draft.hasContent(row) && (!d.isKnown || !slices.EqualFunc(row, inFile, value.Value.Equal)) {
			return false, nil
		}
		if err := added.Put(change.Key, change.New); err != nil {
			return false, err
		}
	}
	a.after, err = added.Flush(ctx)
	return true, err
}

// addsRowWith reports whether one of the first rows that the file adds has a row's values, but for some columns.
func (d *draft) addsRowWith(row []value.Value, except []table.ID) bool {
	columns := slices.DeleteFunc(d.contentColumns(), func(i int) bool { return slices.Contains(except, d.layout.Columns[i].ID) })
	stored := d.layout.NewRow()
	return len(columns) > 0 && slices.ContainsFunc(d.added[:min(len(d.added), mostHeldOfPlain)], func(a *addedRow) bool {
		return a.madeUp && stored.Reset(a.key, a.cells) == nil && !slices.ContainsFunc(columns, func(i int) bool { return !stored.Column(i).Equal(row[i]) })
	})
}

// baseHas reports whether the draft's base has a row with this key.
func (d *draft) baseHas(key []byte) bool {
	_, found, err := d.base.Get(key)
	d.err = errors.Join(d.err, err)
	return found
}
