package files

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/value"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/files/setting"
)

// mostShown is how many rows a message describes.
const mostShown = 5

// isCopy reports whether a file of unknown origin looks like a copy of the table, and not like a list of changes: it
// repeats rows as they are, and either has most of them or has one again under another key.
func (d *draft) isCopy() bool {
	return d.repeatsRow() && (d.Rows-d.Added >= d.lacking || d.twins > 0)
}

// repeatsRow reports whether the file has some row just as its base does.
func (d *draft) repeatsRow() bool { return d.Rows-d.Added > d.Changed }

// askRemoved tells of the rows that were taken out of a copy of the table, which an Update leaves. If the file also has
// new keys, any of those may be a correction, and to keep its old row would count it twice. That is a Question.
func (im *importer) askRemoved(_ context.Context, d *draft) error {
	isExport := im.base.record != nil && im.base.export != ""
	if im.Mode != Update || d.deletes || d.lacking == 0 {
		return nil
	}
	corrections, err := im.mayBeCorrections(d, isExport || d.isCopy())
	if err != nil || corrections == 0 && !isExport && !d.isCopy() {
		return err
	}
	rows, err := d.describeRemoved()
	if err != nil {
		return err
	}
	if im.Removed == "" && corrections > 0 {
		return &Question{
			Kind: AskRemoved,
			Why:  fmt.Sprintf("the file lacks rows of %s (%d), and has new keys (%d), which may be corrections of theirs", im.table.Name, d.lacking, corrections),
			Rows: rows,
			Choices: []Choice{
				{Text: "The rows that it lacks were corrected or deleted, so they go", Answer: Answer{Removed: DeleteRemoved}, Overwrites: d.lacking, Losses: rows},
				{Text: "It has only some of the rows, so the others stay", Answer: Answer{Removed: KeepRemoved}},
			},
		}
	}
	im.result.Kept = d.lacking
	im.result.KeptRows = rows
	im.stamp = "" // the file alone says which rows were taken out
	return nil
}

// mayBeCorrections returns how many of the file's new rows may be corrections of rows that it lacks.
func (im *importer) mayBeCorrections(d *draft, isCopy bool) (int64, error) {
	newKeys := d.Added - d.madeUp
	if d.earlier != nil && d.madeUp > 0 { // a row that an earlier save added may have been edited past recognition
		for change, err := range d.lacked() {
			if err != nil || d.wasMadeUp(change.Key) && !d.Holds(change.Key) {
				return d.Added, err
			}
		}
	}
	if isCopy || im.mayBeExport() && d.mayBeEditedCopy(newKeys) {
		return newKeys, nil
	}
	return 0, nil
}

// mayBeEditedCopy reports whether a file that has few rows or none as the table has them may still be a copy, with keys
// corrected. Any list of new rows could be, so it takes a sign: the file has all the table's rows or their likenesses,
// or has a row again under another key. A new serial number is no such sign by itself.
func (d *draft) mayBeEditedCopy(newKeys int64) bool {
	held := d.Rows - d.Added
	isSerial := d.layout.MadeUpKey() >= 0
	switch {
	case d.unpaired:
		return held > d.Changed
	case held > 0:
		return d.twins > 0 && !isSerial || d.lacking <= newKeys && len(d.moves) > 0
	}
	return int64(d.twins) == newKeys && !isSerial
}

// refuseCopy refuses to add a copy of the table to the table. Where rows have keys, those would be found taken.
func (im *importer) refuseCopy(_ context.Context, d *draft) error {
	const mostProbes = 16
	if !d.inserts || d.madeUp == 0 || im.SameAs != "" {
		return nil
	}
	count, err := d.base.Count()
	isExport := im.seemsExported()
	probes, enough := count, int64(1)
	if !isExport { // it takes most of the table's first rows
		probes = min(count, mostProbes)
		enough = max(2, probes/2+1)
	}
	if err != nil || !isExport && (2*d.Rows < count || !im.hasLeft()) {
		return err
	}
	found, err := d.countHeld(probes, enough)
	if err != nil || found < enough {
		return err
	}
	return setting.Errorf("the file has rows that are in %s already, as an export does, and they would be added again: "+
		"take only its edits with %v, or add every row with %v", im.table.Name, setting.Replace, setting.SameAs.To(SameAsNone))
}

// seemsExported reports whether the file's path or its label is that of an export of the table.
func (im *importer) seemsExported() bool {
	last := im.records.AtPath(im.path).Last(func(*origin.Record) bool { return true })
	label := im.sheet.Origin
	return last != nil && last.IsExport() || im.records.Export(label.Export) != nil || strings.EqualFold(label.Table, im.table.Name)
}

// refuseRespelledCopy is refuseCopy for an export whose keys are not found taken, since a program has respelled them.
func (im *importer) refuseRespelledCopy(ctx context.Context, d *draft) error {
	if !d.inserts || d.Added == d.madeUp || im.Verbatim || !im.seemsExported() {
		return nil
	}
	keys := d.layout.KeyColumns
	old := map[string][]value.Value{}
	cursor := d.base.Cursor()
	for ok := cursor.Seek(nil); ok && len(old) < mostHeldOfPlain; ok = cursor.Next() {
		row, err := origin.Decode(d.layout, slices.Clone(cursor.Key()), slices.Clone(cursor.Value()))
		if err != nil {
			return err
		}
		old[string(d.blur(nil, row, keys))] = row
	}
	for p, err := range d.pairs(d.base, false) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		row, err := origin.Decode(d.layout, p.key, p.cells)
		if err != nil {
			return err
		}
		was := old[string(d.blur(nil, row, keys))]
		isOther := func(i int) bool { return !was[i].Equal(row[i]) && !d.isRespelled(was[i], row[i], i, true) }
		if was != nil && !slices.ContainsFunc(keys, isOther) {
			return setting.Errorf("%s %d may be what a spreadsheet made of %s, which would be there twice: take only the file's edits with %v, or add every row with %v",
				d.Unit, p.line, origin.Describe(d.layout, was), setting.Update, setting.Verbatim)
		}
	}
	return cursor.Err()
}

// countHeld counts those of the base's first rows that the file adds again without a key, until it has found enough.
func (d *draft) countHeld(probes, enough int64) (found int64, err error) {
	cursor := d.base.Cursor()
	for ok := cursor.Seek(nil); ok && probes > 0 && found < enough; ok = cursor.Next() {
		row, err := origin.Decode(d.layout, cursor.Key(), cursor.Value())
		if err != nil {
			return 0, err
		}
		if d.hasContent(row) {
			found++
		}
		probes--
	}
	return found, cursor.Err()
}

// describeRemoved describes the first rows that the file lacks, starting with those that it may have under new keys.
func (d *draft) describeRemoved() (rows []string, err error) {
	shown := map[string]bool{}
	for _, key := range d.rekeyed {
		shown[string(key)] = true
	}
	describe := func(key []byte, more string) error {
		row, err := origin.Row(d.layout, d.base, key)
		if err == nil {
			shown[string(key)] = true
			rows = append(rows, origin.Describe(d.layout, row)+more)
		}
		return err
	}
	for _, move := range d.moves[:min(len(d.moves), mostShown)] {
		if err := describe(move.From, ", which may have become "+d.layout.DescribeKey(move.To)); err != nil {
			return nil, err
		}
	}
	for change, err := range d.lacked() {
		if err == nil && len(rows) < mostShown && !shown[string(change.Key)] {
			err = describe(change.Key, "")
		}
		if err != nil || len(rows) == int(min(mostShown, d.lacking)) {
			return rows, err
		}
	}
	return rows, nil
}
