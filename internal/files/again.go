package files

import (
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

// askAddedAgain returns a Question if a file without a base begins with the rows that an earlier import began with.
func (im *importer) askAddedAgain(ctx context.Context, d *draft) error {
	if d.madeUp == 0 || im.hasBase() || d.deletes || d.fresh || slices.Contains(splitSaves(im.SameAs), SameAsNone) {
		return nil
	}
	imports, err := im.work.ImportsInto(ctx, im.table.Layout, nil)
	if err != nil {
		return err
	}
	hasRow, err := d.newRowTest()
	if err != nil {
		return err
	}
	for _, i := range slices.Backward(imports) {
		rows, err := d.describeRepeated(i, hasRow)
		if err != nil {
			return err
		}
		if rows != nil {
			earlier := save{imports: []repo.Import{i}}
			why := fmt.Sprintf("the file begins with the rows that came in with %s, and would add them again: if it has grown, import only its new rows", earlier.describe())
			return &Question{Kind: AskRepeat, Why: why, Rows: rows[:min(len(rows), mostShown)], Choices: []Choice{separateFile(nil)}}
		}
	}
	return nil
}

// A rowTest reports whether a draft adds the row that has some place in an import's sample.
type rowTest func(place int, row []value.Value) bool

// newRowTest returns one that looks at the same place, unless the table's keys are random and say nothing of the file's order.
func (d *draft) newRowTest() (rowTest, error) {
	isInOrder := d.layout.Keyless() || d.layout.MadeUpKey() >= 0
	columns := d.contentColumns()
	var hashes []uint64
	for p, err := range d.pairs(d.base, false) {
		if err == nil && p.madeUp {
			var row []value.Value
			if row, err = origin.Decode(d.layout, p.key, p.cells); err == nil {
				hashes = append(hashes, contentHash(row, columns))
			}
		}
		if err != nil {
			return nil, err
		}
		if isInOrder && len(hashes) == history.MostSampled {
			break
		}
	}
	if isInOrder {
		return func(place int, row []value.Value) bool { return hashes[place] == contentHash(row, columns) }, nil
	}
	slices.Sort(hashes)
	return func(_ int, row []value.Value) bool {
		_, found := slices.BinarySearch(hashes, contentHash(row, columns))
		return found
	}, nil
}

// describeRepeated describes the sampled rows of an import, if most are the draft's too.
func (d *draft) describeRepeated(i repo.Import, hasRow rowTest) (rows []string, err error) {
	if len(i.Sample) > len(d.madeUpKeys) {
		return nil, nil
	}
	for place, key := range i.Sample {
		row, err := origin.Row(d.layout, d.current, key)
		if row != nil && hasRow(place, row) {
			rows = append(rows, origin.Describe(d.layout, row))
		}
		if others := place + 1 - len(rows); err != nil || 2*others >= len(i.Sample) {
			return nil, err
		}
	}
	return rows, nil
}
