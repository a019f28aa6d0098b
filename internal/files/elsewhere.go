package files

import (
	"bytes"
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
		switch a, err := im.compareAddedBefore(ctx, d, i, d.layout); {
		case errors.Is(err, table.ErrRekey):
			if err := im.askUnderOldKey(ctx, d, i); err != nil {
				return nil, err
			}
		case err != nil:
			return nil, err
		case isNamed || a.matters || !d.isKnown && im.mayAddAgain(a.earlierSave):
			return im.leaveOut(ctx, a, isNamed)
		}
	}
	return nil, nil
}

// compareAddedBefore compares the file with the rows of an import, which it reads in the layout l.
func (im *importer) compareAddedBefore(ctx context.Context, d *draft, i repo.Import, l *table.Layout) (*addedBefore, error) {
	changes, err := im.work.ChangesBeside(ctx, i, l)
	if err != nil {
		return nil, err
	}
	a := &addedBefore{earlierSave: &earlierSave{Import: i}, draft: d, layout: l, changes: changes}
	return a, a.compare()
}

// askUnderOldKey is for an import whose rows can't be found, since the table has got another key. Their cells still show
// whether the file has them.
func (im *importer) askUnderOldKey(ctx context.Context, d *draft, i repo.Import) error {
	if d.isKnown || i.Undone {
		return nil
	}
	keyless, err := table.Compile(table.Schema{ID: d.layout.ID, Name: d.layout.Name, Columns: d.layout.Columns})
	if err != nil {
		return err
	}
	a, err := im.compareAddedBefore(ctx, d, i, keyless)
	if err != nil || !im.mayAddAgain(a.earlierSave) {
		return err
	}
	return im.askSeparate(a, "The table has got another key since, so they can't be followed:")
}

// askSeparate returns the Question for a file that may repeat rows which can't be left out for it.
func (im *importer) askSeparate(a *addedBefore, reason string) error {
	separate := Choice{Text: "It is a separate file, and all its rows are new", Answer: im.sameAs(a.draft, SameAsNone)}
	why := fmt.Sprintf("the file may repeat some new rows of %s. %s take out the rows that %s has already", a.describe(), reason, im.table.Name)
	return &Question{Kind: AskRepeat, Why: why, Rows: a.examples, Choices: []Choice{separate}}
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
	return nil, im.askSeparate(a, "Only the laptop that imported that file can tell what was edited since: import it there, or")
}

// addedBefore compares a file with the rows that the commit of an import added.
type addedBefore struct {
	*earlierSave
	draft *draft
	// layout is that of the changes: the draft's, or the same without its key.
	layout  *table.Layout
	changes tree.Changes
	// examples describe the first of them that the file may have too.
	examples []string
}

// compare fills in the overlap. Any import might share rows with a file of unknown origin, so then it looks only at some.
func (a *addedBefore) compare() error {
	d := a.draft
	sampled := 0
	for change, err := range a.changes {
		if err == nil && (change.Old != nil || !d.isKnown && !a.mayHaveAdded(change.Key)) {
			continue
		}
		row, decodeErr := origin.Decode(a.layout, change.Key, change.New)
		_, isThere, getErr := d.current.Get(change.Key)
		if err := errors.Join(err, decodeErr, getErr, d.err); err != nil {
			return err
		}
		if a.compareRow(change.Key, row, isThere || a.layout != d.layout) && len(a.examples) < mostShown {
			a.examples = append(a.examples, origin.Describe(a.layout, row))
		}
		if sampled++; !d.isKnown && a.hasSeenEnough(sampled, false) {
			break
		}
	}
	return d.err
}

// mayHaveAdded reports whether a new row of the commit may be the import's. A full sample names only its first rows.
func (a *addedBefore) mayHaveAdded(key []byte) bool {
	isLater := len(a.Sample) == history.MostSampled && bytes.Compare(key, a.Sample[len(a.Sample)-1]) > 0
	return a.Samples(key) || isLater && !a.draft.wasMadeUp(key)
}

// compareRow reports whether the file may add a row again. isThere says that the table still has it.
func (a *addedBefore) compareRow(key []byte, row []value.Value, isThere bool) (mayRepeat bool) {
	d := a.draft
	switch {
	case !d.isKnown && !isThere:
		return false
	case !d.isKnown && len(a.Rewritten) > 0 && d.addsRowWith(row, a.Rewritten): // it was not committed as its file had it
		a.repeated++
		return true
	case !d.isKnown:
		repeated := a.repeated
		a.compareAdded(d, row, false)
		return a.repeated > repeated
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
