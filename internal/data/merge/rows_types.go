package merge

import (
	"bytes"
	"context"
	"slices"

	"tabletrail/internal/data/merge/moves"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
)

// A mismatch is a value that one side has in a row that it changed, and that doesn't fit the type which the other gave
// its column.
type mismatch struct {
	// conflict has the place, the side's value and the base's.
	conflict *record.Conflict
	side     Side
	// written says that the side wrote the value, and didn't merely keep it.
	written bool
	// edit is the side's change, in the layout that converter starts from. It is zero for a row that is new.
	edit      tree.Change
	converter *table.Converter
}

// findTypeMismatches lists the mismatches.
func (r *rowMerger) findTypeMismatches(ctx context.Context) error {
	for _, side := range [...]Side{Ours, Theirs} {
		retyped := slices.DeleteFunc(slices.Clone(r.cells), func(i int) bool {
			column := r.plan.Columns[i]
			return column.Sides[side] == nil || column.Sides[side].Type == column.Merged.Type
		})
		if len(retyped) > 0 {
			if err := r.findMismatchesOf(ctx, side, retyped); err != nil {
				return err
			}
		}
	}
	return nil
}

// findMismatchesOf checks the retyped columns of each row that a side changed.
func (r *rowMerger) findMismatchesOf(ctx context.Context, side Side, retyped []int) error {
	changes, err := r.changesOf(ctx, r.plan.Table, side)
	converter := r.plan.Converter(side)
	if r.plan.Materialize && r.rows.Keyless() { // the rows have other hidden keys by now
		converter = table.NewConverter(r.rows.Layout, r.rows.Layout)
		changes.Rows, err = r.mergedChanges(ctx, r.plan, side)
	}
	if err != nil {
		return err
	}
	reader := rowops.NewChangeReader(converter.From)
	for change, err := range changes.All() {
		was, now, err := reader.Read(change, err)
		if err != nil {
			return err
		}
		if now == nil {
			continue
		}
		row := changedRow{Change: change, side: side, converter: converter, was: was, now: now}
		for _, i := range retyped {
			if err := r.checkType(row, i); err != nil {
				return err
			}
		}
	}
	return nil
}

// A changedRow is a row that one side inserted or changed, in that side's layout.
type changedRow struct {
	tree.Change
	side Side
	// converter leads to the merged layout.
	converter *table.Converter
	was, now  *table.Row
}

// checkType makes a mismatch of the row's value for merged column i, unless it fits there.
func (r *rowMerger) checkType(row changedRow, i int) error {
	from := row.converter.Sources[i]
	column := r.plan.Columns[i]
	exact := column.Clashes&record.OfType != 0
	if rowops.Fits(row.now.Column(from), row.converter.From.Columns[from].Type, column.Merged.Type, exact) {
		return nil
	}
	key, _, err := row.converter.Row(row.Key, row.New)
	if err != nil {
		return err
	}
	c := &record.Conflict{Kind: record.Schema, Table: r.rows.Layout, Key: bytes.Clone(key), Column: i, Source: len(r.sources)}
	c.Sides[row.side].Data = bytes.Clone(row.now.Raw(from))
	m := mismatch{conflict: c, side: row.side, written: rowops.Wrote(row.was, row.now, from), converter: row.converter}
	if row.was != nil {
		c.Sides[Base].Data = bytes.Clone(row.was.Raw(from))
		m.edit = tree.Change{Key: bytes.Clone(row.Key), Old: slices.Clone(row.Old), New: slices.Clone(row.New)}
	}
	r.mismatches = append(r.mismatches, m)
	return nil
}

// misfits returns the values of the mismatches, by key.
func (r *rowMerger) misfits() (all map[string][]moves.Misfit) {
	all = map[string][]moves.Misfit{}
	for _, m := range r.mismatches {
		misfit := moves.Misfit{Side: m.side, Column: m.conflict.Column, Value: rowops.DecodeCell(m.conflict.Sides[m.side].Data)}
		all[string(m.conflict.Key)] = append(all[string(m.conflict.Key)], misfit)
	}
	return all
}

// addMismatches makes a schema conflict of each mismatch, whose cell then holds what the other side has. One in a row
// that has to do with a move is part of that row's conflict instead.
func (r *rowMerger) addMismatches() error {
	for _, m := range r.mismatches {
		if r.plan.moves.Tracks(m.conflict.Key) {
			continue
		}
		err := r.addMismatch(m.conflict, m.side, m.written)
		if err == nil && m.written && m.edit.Old != nil {
			err = r.keepInDeleted(m.conflict, m.side, m.converter, m.edit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// keepInDeleted is for a value that doesn't fit, in a row that the other side may have deleted. The delete conflict must show it as it
// was written, and must be there even if the value was misread as the one that the row had.
func (r *rowMerger) keepInDeleted(cell *record.Conflict, side Side, converter *table.Converter, change tree.Change) error {
	c := &record.Conflict{Kind: record.Delete, Table: r.rows.Layout, Key: cell.Key, Column: -1, Source: cell.Source}
	known, err := r.found.Get(c.NewID())
	if err != nil {
		return err
	}
	if known != nil {
		c = known
	} else {
		if cells, err := r.rows.Get(c.Key); cells != nil || err != nil {
			return err
		}
		if c.Sides[Base], err = rowops.ConvertRow(converter, rowops.Row{Key: change.Key, Data: change.Old}); err != nil {
			return err
		}
		if c.Sides[side], err = rowops.ConvertRow(converter, rowops.Row{Key: change.Key, Data: change.New}); err != nil {
			return err
		}
	}
	written := rowops.DecodeCell(cell.Sides[side].Data)
	c.Sides[side].Data, err = rowops.WithCell(c.Table, rowops.Row{Key: c.Key, Data: c.Sides[side].Data}, cell.Column, written)
	if c.Sides[side].Data == nil {
		return err
	}
	if known != nil {
		return r.found.Update(c)
	}
	return r.clash(c)
}

// addMismatch completes and records the conflict over a value that doesn't fit, which a side wrote or merely kept.
func (r *rowMerger) addMismatch(c *record.Conflict, side Side, written bool) error {
	row, err := rowops.Read(r.rows, c.Key)
	if row == nil {
		return err
	}
	kind := r.rows.Columns[c.Column].Type
	if _, err := kind.Coerce(row[c.Column]); err == nil && !written {
		return nil
	}
	others := rowops.DecodeCell(c.Sides[Base].Data)
	clash, err := r.found.Get(c.NewID())
	if clash != nil {
		others = rowops.DecodeCell(clash.Sides[side.Other()].Data)
		err = r.found.Remove(clash)
	}
	if err != nil {
		return err
	}
	if row[c.Column], err = kind.Coerce(others); err != nil || rowops.IsUnknown(others) {
		row[c.Column] = value.Value{}
	}
	c.Sides[side.Other()].Data = rowops.EncodeCell(row[c.Column])
	cells, err := rowops.Rewrite(r.rows, c.Key, row)
	if err == nil {
		err = r.rewrite(c.Key, cells)
	}
	if err != nil {
		return err
	}
	return r.clash(c)
}
