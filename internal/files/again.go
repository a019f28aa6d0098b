package files

import (
	"bytes"
	"cmp"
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

// Rows without a key would come in twice if their file did. The history has no digest of a file, but it names the first rows
// that each import added. So a file is recognised by those, on any laptop, and even if it has grown.

// askAddedAgain returns a Question if a file without a base has the rows that an earlier import began with.
func (im *importer) askAddedAgain(ctx context.Context, d *draft) error {
	if d.madeUp == 0 || im.hasBase() || d.deletes || d.fresh || slices.Contains(splitSaves(im.SameAs), SameAsNone) {
		return nil
	}
	imports, err := im.work.ImportsInto(ctx, im.table.Layout, nil)
	if err != nil {
		return err
	}
	imports = slices.DeleteFunc(imports, func(i repo.Import) bool {
		return len(i.Sample) == 0 || len(i.Sample) > len(d.madeUpKeys) || len(i.Sample) == 1 && im.wasAnotherFile(i)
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
		rows, err := im.repeatedRows(ctx, d, i, added[name])
		if err != nil {
			return err
		}
		if rows != nil {
			earlier := save{imports: []repo.Import{i}}
			why := fmt.Sprintf("the file has the rows that came in with %s, and would add them again: if it has grown, import only its new rows", earlier.describe())
			return &Question{Kind: AskRepeat, Why: why, Rows: rows[:min(len(rows), mostShown)], Choices: []Choice{separateFile(nil)}}
		}
	}
	return nil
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

// repeatedRows is describeRepeated for an import's rows as they are now, or else as they came in.
func (im *importer) repeatedRows(ctx context.Context, d *draft, i repo.Import, added []addedRow) ([]string, error) {
	if rows, err := d.describeRepeated(i, d.current, added); rows != nil || err != nil {
		return rows, err
	}
	first, err := im.sampleAsImported(ctx, i)
	if err != nil {
		return nil, err
	}
	if rows, err := d.describeRepeated(i, first, added); rows != nil || err != nil {
		return rows, err
	}
	if i.Commit == nil {
		first = d.current
	}
	return im.sortedRows(ctx, d, i, first, added)
}

// sampleAsImported returns the sampled rows of an import that the table still has, as they were before any correction.
func (im *importer) sampleAsImported(ctx context.Context, i repo.Import) (tree.Tree, error) {
	none := im.work.Repo.Env.Trees.Open(chunk.Hash{})
	if i.Commit == nil || i.Undone {
		return none, nil
	}
	changes, err := im.work.ChangesBeside(ctx, i, im.table.Layout)
	if err != nil {
		return none, err
	}
	rows, last := none.Edit(), slices.MaxFunc(i.Sample, bytes.Compare)
	for change, err := range changes {
		if errors.Is(err, table.ErrRekey) || err == nil && bytes.Compare(change.Key, last) > 0 {
			break
		}
		isStillThere := false
		if err == nil && change.New != nil && slices.ContainsFunc(i.Sample, func(key []byte) bool { return bytes.Equal(key, change.Key) }) {
			_, isStillThere, err = im.table.Rows.Get(change.Key)
		}
		if isStillThere {
			err = rows.Put(change.Key, change.New)
		}
		if err != nil {
			return none, err
		}
	}
	return rows.Flush(ctx)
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
func (d *draft) describeRepeated(i repo.Import, among tree.Tree, added []addedRow) (most []string, err error) {
	byShift := map[int][]string{}
	seen := map[uint64]bool{}
	for place, key := range i.Sample {
		row, err := origin.Row(d.layout, among, key)
		if err != nil {
			return nil, err
		}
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
			return nil, nil
		}
	}
	return most, nil
}

// shiftsOf returns how far new rows at the top of a file may have pushed a row of a sample. A sample that is not full was a
// whole file, which must then be the end of this one. A common row is somewhere in any file and shows no shift.
func (d *draft) shiftsOf(row addedRow, added []addedRow, sampled int, isRepeated bool) (shifts []int) {
	first, _ := slices.BinarySearchFunc(added, addedRow{row.hash, 0}, addedRow.compare)
	end, _ := slices.BinarySearchFunc(added, addedRow{row.hash, len(added)}, addedRow.compare)
	equal := added[first:end]
	isInOrder := d.layout.Keyless() || d.layout.MadeUpKey() >= 0 // random keys say nothing of the file's order
	if _, isInPlace := slices.BinarySearchFunc(equal, row, addedRow.compare); isInPlace || !isInOrder && len(equal) > 0 {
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
