package files

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/repo"
)

// Rows without a key would come in twice if their file did. The history has no digest of a file, but it names the first rows
// that each import added. So a file is recognised by those, on any laptop, and even if it has grown.

// askAddedAgain returns a Question if a file that is no export has the rows that an earlier import began with.
func (im *importer) askAddedAgain(ctx context.Context, d *draft) error {
	if !im.mayAddAgain(d) {
		return nil
	}
	imports, err := im.work.ImportsInto(ctx, im.table.Layout, nil)
	if err != nil {
		return err
	}
	var known []string
	if d.earlier != nil {
		known = slices.Clone(d.earlier.ids)
	}
	imports = slices.DeleteFunc(imports, func(i repo.Import) bool {
		return slices.Contains(known, i.ID) || len(i.Sample) == 0 || len(i.Sample) > len(d.madeUpKeys)+1 || len(i.Sample) == 1 && im.wasAnotherFile(i)
	})
	added := map[string][]addedRow{}
	for _, i := range slices.Backward(imports) {
		columns := d.comparedColumns(i)
		name := fmt.Sprint(columns)
		if added[name] == nil {
			if added[name], err = d.readAdded(columns); err != nil {
				return err
			}
		}
		r, err := im.repeatedRows(ctx, d, i, added[name])
		if err != nil {
			return err
		}
		if len(r.shown) == 0 {
			continue
		}
		if err := im.refuseSheetWhileRevertWaits(ctx, i, known); err != nil {
			return err
		}
		earlier := save{imports: []repo.Import{i}}
		why := fmt.Sprintf("the file has the rows that came in with %s, and would add them again: if it has grown, import only its new rows", earlier.describe())
		if r.left < r.rows {
			why = fmt.Sprintf("the file has %d rows that came in with %s, and would add them again, though the table still has %d of them: "+
				"import only the rows that it lacks", r.rows, earlier.describe(), r.left)
		}
		return &Question{Kind: AskRepeat, Why: why, Rows: r.shown, Choices: []Choice{separateFile(known)}}
	}
	return nil
}

// refuseSheetWhileRevertWaits is refuseWhileRevertWaits for a file that may be a separate one.
func (im *importer) refuseSheetWhileRevertWaits(ctx context.Context, i repo.Import, known []string) error {
	if waits, err := im.work.RevertWaits(ctx, i); !waits || err != nil {
		return err
	}
	return fmt.Errorf("%w; if it is a separate file that has those rows by chance, import it with --same-as %s",
		revertWaits(i), separateFile(known).Answer.SameAs)
}

// mayAddAgain reports whether a draft adds rows without a key, and nothing but their values says if they are new.
func (im *importer) mayAddAgain(d *draft) bool {
	switch {
	case d.madeUp == 0, d.deletes, d.fresh, im.base.export != "", im.feed != nil:
		return false
	case im.Base != "" && im.sheet.format == JSONL: // a script that names its base writes what it means
		return false
	}
	return !slices.Contains(splitSaves(im.SameAs), SameAsNone)
}

// comparedColumns returns those in which an import's commit has its file's values. Unless they are most of the columns,
// they would say too little, and all are compared.
func (d *draft) comparedColumns(i repo.Import) []int {
	all := d.contentColumns()
	kept := slices.DeleteFunc(slices.Clone(all), func(column int) bool { return slices.Contains(i.Rewritten, d.layout.Columns[column].ID) })
	if 2*len(kept) > len(all) {
		return kept
	}
	return all
}

// repeatedRows shows no row unless the draft has an import's sample, as it is now or as it came in.
func (im *importer) repeatedRows(ctx context.Context, d *draft, i repo.Import, added []addedRow) (repetition, error) {
	sample, err := im.sampleAsItIs(i)
	if err != nil {
		return repetition{}, err
	}
	present := d.describeRepeated(i, sample, added)
	if sample, err = im.sampleAsImported(ctx, i); err != nil {
		return repetition{}, err
	}
	rows := d.describeRepeated(i, sample, added)
	if rows == nil {
		rows = d.describeSlipped(i, sample, added)
	}
	if rows == nil {
		rows, err = im.sortedRows(ctx, d, i, sample, added)
	}
	if rows == nil && present == nil || err != nil {
		return repetition{}, err
	}
	r, err := im.findRepetition(ctx, d, i, added)
	if r.shown == nil { // the file may have the rows as they were corrected
		r = repetition{shown: present[:min(len(present), mostShown)]}
	}
	return r, err
}

// wasAnotherFile reports whether this laptop knows that an import read other bytes from another path. One equal row is then chance.
func (im *importer) wasAnotherFile(i repo.Import) bool {
	r := im.records.Last(func(r *origin.Record) bool { return r.ID == i.ID })
	return r != nil && r.Path != im.path && r.Lone != "" && !slices.Contains([]string{"", r.Lone}, stampOf(im.path))
}

// An addedRow is the hashOfValues of a row that a draft adds without a key, and its place among those.
type addedRow struct {
	hash  uint64
	place int
}

func (a addedRow) compare(b addedRow) int {
	return cmp.Or(cmp.Compare(a.hash, b.hash), a.place-b.place)
}

// readAdded returns them all, sorted.
func (d *draft) readAdded(columns []int) (added []addedRow, err error) {
	for p, err := range d.pairs(d.base, false) {
		if err == nil && p.madeUp {
			var row []value.Value
			if row, err = origin.Decode(d.layout, p.key, p.cells); err == nil {
				added = append(added, addedRow{d.hashOfValues(row, columns), len(added)})
			}
		}
		if err != nil {
			return nil, err
		}
	}
	slices.SortFunc(added, addedRow.compare)
	return added, nil
}

// describeRepeated describes the sampled rows of an import, if the draft has most of them, all moved down equally far.
func (d *draft) describeRepeated(i repo.Import, sample [][]value.Value, added []addedRow) (most []string) {
	byShift := map[int][]string{}
	seen := map[uint64]bool{}
	for place, row := range sample {
		if row != nil {
			sampled := addedRow{d.hashOfValues(row, d.comparedColumns(i)), place}
			for _, shift := range d.shiftsOf(sampled, added, len(i.Sample), seen[sampled.hash]) {
				byShift[shift] = append(byShift[shift], origin.Describe(d.layout, row))
				if len(byShift[shift]) > len(most) {
					most = byShift[shift]
				}
			}
			seen[sampled.hash] = true
		}
		if others := place + 1 - len(most); 2*others >= len(i.Sample) {
			return nil
		}
	}
	return most
}

// shiftsOf returns how far new rows at the top of a file may have pushed a row of a sample. A sample that is not full was a
// whole file, which must then be the end of this one. A common row is somewhere in any file and shows no shift.
func (d *draft) shiftsOf(row addedRow, added []addedRow, sampled int, isRepeated bool) (shifts []int) {
	first, _ := slices.BinarySearchFunc(added, addedRow{row.hash, 0}, addedRow.compare)
	end, _ := slices.BinarySearchFunc(added, addedRow{row.hash, len(added)}, addedRow.compare)
	equal := added[first:end]
	isInOrder := d.layout.Keyless() || d.layout.MadeUpKey() >= 0 // random keys say nothing of the file's order
	if hasAt(equal, row.hash, row.place) || !isInOrder && len(equal) > 0 {
		shifts = append(shifts, 0)
	}
	if !isInOrder || isRepeated || len(equal) > history.MostSampled {
		return shifts
	}
	for _, other := range equal {
		if shift := other.place - row.place; shift > 0 && (sampled == history.MostSampled || shift+sampled == len(added)) {
			shifts = append(shifts, shift)
		}
	}
	return shifts
}

// describeSlipped describes the sampled rows of an import, if the draft begins with them but for one line more or less.
// Fewer than four different rows may agree by chance.
func (d *draft) describeSlipped(i repo.Import, sample [][]value.Value, added []addedRow) []string {
	for _, slip := range []int{1, -1} {
		var found []string
		different := map[uint64]bool{}
		shift := 0
		for place, row := range sample {
			if row == nil {
				continue
			}
			hash := d.hashOfValues(row, d.comparedColumns(i))
			if !hasAt(added, hash, place) {
				shift = slip
			}
			if hasAt(added, hash, place+shift) {
				found = append(found, origin.Describe(d.layout, row))
				different[hash] = true
			}
		}
		if len(found) >= len(sample)+min(slip, 0) && len(different) >= 4 {
			return found
		}
	}
	return nil
}

func hasAt(added []addedRow, hash uint64, place int) bool {
	_, found := slices.BinarySearchFunc(added, addedRow{hash, place}, addedRow.compare)
	return found
}
