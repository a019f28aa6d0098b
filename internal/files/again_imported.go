package files

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/files/origin"
	"tabletrail/internal/repo"
)

// An importedRow came in with the commit of an earlier import. Its values are in the table's present columns.
type importedRow struct {
	key    []byte
	values []value.Value
	// isRekeyed says that the table has got another key since.
	isRekeyed bool
}

// importedRows yields those of one import, in the order of their keys.
func (im *importer) importedRows(ctx context.Context, i repo.Import) iter.Seq2[importedRow, error] {
	return func(yield func(importedRow, error) bool) {
		err := im.readImported(ctx, i, im.table.Layout, yield)
		if errors.Is(err, table.ErrRekey) {
			err = im.readRekeyed(ctx, i, yield)
		}
		if err != nil && !errors.Is(err, table.ErrRekey) {
			yield(importedRow{}, err)
		}
	}
}

func (im *importer) readImported(ctx context.Context, i repo.Import, l *table.Layout, yield func(importedRow, error) bool) error {
	changes, err := im.work.ChangesBeside(ctx, i, l)
	if err != nil {
		return err
	}
	for change, err := range changes {
		if err != nil {
			return err
		}
		if change.Old != nil {
			continue
		}
		values, err := origin.Decode(l, change.Key, change.New)
		if err != nil || !yield(importedRow{key: change.Key, values: values}, nil) {
			return err
		}
	}
	return nil
}

func (im *importer) readRekeyed(ctx context.Context, i repo.Import, yield func(importedRow, error) bool) error {
	catalog, err := im.work.Repo.Graph.Catalog(cmp.Or(i.Commit, im.work.Head))
	if err != nil {
		return err
	}
	then := withID(catalog, i.Table)
	if then == nil {
		return nil
	}
	sources := table.MatchColumns(then, im.table.Layout)
	return im.readImported(ctx, i, then, func(row importedRow, _ error) bool {
		values := make([]value.Value, len(sources))
		for column, from := range sources {
			if from >= 0 {
				values[column] = row.values[from]
			}
		}
		return yield(importedRow{key: row.key, values: values, isRekeyed: true}, nil)
	})
}

// sampleAsItIs returns the sampled rows of an import as the table has them. Nil is no row.
func (im *importer) sampleAsItIs(i repo.Import) (sample [][]value.Value, err error) {
	sample = make([][]value.Value, len(i.Sample))
	for place := 0; place < len(sample) && err == nil; place++ {
		sample[place], err = origin.Row(im.table.Layout, im.table.Rows, i.Sample[place])
	}
	return sample, err
}

// sampleAsImported returns them as the import's commit has them.
func (im *importer) sampleAsImported(ctx context.Context, i repo.Import) ([][]value.Value, error) {
	sample := make([][]value.Value, len(i.Sample))
	last := slices.MaxFunc(i.Sample, bytes.Compare)
	for row, err := range im.importedRows(ctx, i) {
		if err != nil || bytes.Compare(row.key, last) > 0 {
			return sample, err
		}
		if place := slices.IndexFunc(i.Sample, func(key []byte) bool { return bytes.Equal(key, row.key) }); place >= 0 {
			for _, v := range row.values {
				sample[place] = append(sample[place], v.Clone())
			}
		}
	}
	return sample, nil
}

// A repetition is the rows of an earlier import that a draft adds too.
type repetition struct {
	// rows counts them, and left those that the table still has. shown describes the first of those.
	rows, left int
	shown      []string
}

func (r *repetition) noteLeft(l *table.Layout, row []value.Value) {
	r.left++
	if len(r.shown) < mostShown {
		r.shown = append(r.shown, origin.Describe(l, row))
	}
}

// findRepetition looks those rows up in the table: by their keys or, if it has got another key, by their values.
func (im *importer) findRepetition(ctx context.Context, d *draft, i repo.Import, added []addedRow) (r repetition, _ error) {
	columns := d.comparedColumns(i)
	rekeyed := map[uint64]int{}
	for row, err := range im.importedRows(ctx, i) {
		if err != nil {
			return r, err
		}
		hash := d.hashOfValues(row.values, columns)
		if _, isAdded := slices.BinarySearchFunc(added, hash, func(a addedRow, h uint64) int { return cmp.Compare(a.hash, h) }); !isAdded {
			continue
		}
		r.rows++
		if row.isRekeyed {
			rekeyed[hash]++
		} else if _, found, err := d.current.Get(row.key); err != nil {
			return r, err
		} else if found {
			r.noteLeft(d.layout, row.values)
		}
	}
	cursor := d.current.Cursor()
	for more := len(rekeyed) > 0 && cursor.Seek(nil); more; more = cursor.Next() {
		row, err := origin.Decode(d.layout, cursor.Key(), cursor.Value())
		if err != nil {
			return r, err
		}
		if hash := d.hashOfValues(row, columns); rekeyed[hash] > 0 {
			rekeyed[hash]--
			r.noteLeft(d.layout, row)
		}
	}
	return r, cursor.Err()
}
