package files

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/repo"
)

// A file that has been sorted has its first rows anywhere. So has any other file whose rows are common ones.

// sortedRows describes the sampled rows of an import, if the draft has most of them in some order, and not by chance.
// While that import's revert waits, chance is no excuse: the file may well be the corrected sheet.
func (im *importer) sortedRows(ctx context.Context, d *draft, i repo.Import, sample [][]value.Value, added []addedRow) (found []string, err error) {
	columns := d.comparedColumns(i)
	stock := rowStock{added, map[uint64]int{}}
	for _, row := range sample {
		if row != nil && stock.take(d.hashOfValues(row, columns)) {
			found = append(found, origin.Describe(d.layout, row))
		}
	}
	if 2*len(found) <= len(i.Sample) {
		return nil, nil
	}
	if waits, err := im.work.RevertWaits(ctx, i); waits || err != nil {
		return found, err
	}
	shared, lacked, err := im.compareNewRows(ctx, d, i, added)
	isSame := shared == len(added) && lacked == 0
	unshared := min(lacked, len(added)-shared) // the file may have grown, or the commit may hold others
	isNearlySame := shared >= max(history.MostSampled, 9*unshared) && hasFewRepeats(added)
	if !isSame && !isNearlySame && !im.mayBeCorrected(i, len(added)-shared-lacked) {
		return nil, err
	}
	return found, err
}

// mayBeCorrected reports whether this laptop knows that an import left bad rows out, and read this path or a file as long.
// This one has so many more rows than came in then.
func (im *importer) mayBeCorrected(i repo.Import, more int) bool {
	r := im.records.Last(func(r *origin.Record) bool { return r.ID == i.ID })
	return r != nil && r.LeftOut > 0 && (r.Path == im.path || r.LeftOut == more)
}

// compareNewRows counts the rows that came in with an import's commit: those that the draft adds too, and the rest.
func (im *importer) compareNewRows(ctx context.Context, d *draft, i repo.Import, added []addedRow) (shared, lacked int, err error) {
	columns := d.comparedColumns(i)
	stock := rowStock{added, map[uint64]int{}}
	for row, err := range im.importedRows(ctx, i) {
		if err != nil {
			return 0, 0, err
		}
		if stock.take(d.hashOfValues(row.values, columns)) {
			shared++
		} else {
			lacked++
		}
	}
	return shared, lacked, nil
}

// A rowStock hands out each of a draft's added rows once.
type rowStock struct {
	added []addedRow
	taken map[uint64]int
}

// take reports whether a row with a hash was left.
func (s rowStock) take(hash uint64) bool {
	first, _ := slices.BinarySearchFunc(s.added, addedRow{hash, 0}, addedRow.compare)
	next := first + s.taken[hash]
	if next == len(s.added) || s.added[next].hash != hash {
		return false
	}
	s.taken[hash]++
	return true
}

// hasFewRepeats reports whether at most one in ten of the added rows repeats another.
func hasFewRepeats(added []addedRow) bool {
	repeats := 0
	for n := 1; n < len(added); n++ {
		if added[n].hash == added[n-1].hash {
			repeats++
		}
	}
	return 10*repeats <= len(added)
}
