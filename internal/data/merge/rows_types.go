package merge

import (
	"bytes"
	"context"
	"slices"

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
	// edit is the side's change, in the layout that converter starts from. It is zero for a row that is new or moved.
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
			if err := r.checkType(ctx, row, i); err != nil {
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
func (r *rowMerger) checkType(ctx context.Context, row changedRow, i int) error {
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
	was, moved, err := r.beforeMove(ctx, row, c.Key)
	if err != nil {
		return err
	}
	if was != nil {
		c.Sides[Base].Data = bytes.Clone(was.Raw(from))
	}
	m := mismatch{conflict: c, side: row.side, written: rowops.Wrote(was, row.now, from), converter: row.converter}
	if was != nil && !moved {
		m.edit = tree.Change{Key: bytes.Clone(row.Key), Old: slices.Clone(row.Old), New: slices.Clone(row.New)}
	}
	r.mismatches = append(r.mismatches, m)
	return nil
}

// groupMismatches makes a move group around each written mismatch whose key the other side moved a row from or to. The
// value may have been misread as the one that the row had, and so not show among the side's changes.
func (r *rowMerger) groupMismatches() error {
	groups := r.plan.groups
	for _, m := range r.mismatches {
		contested, err := groups.trails[m.side.Other()].touches(m.conflict.Key)
		if err == nil && contested && m.written {
			err = groups.addGroup(m.conflict.Key)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// restoreMismatches puts the values of those in move groups back as they were written, so that they count as edits.
func (r *rowMerger) restoreMismatches() (err error) {
	for _, m := range r.mismatches {
		at := r.plan.groups.keys[string(m.conflict.Key)]
		if at == nil || !m.written {
			continue
		}
		written := rowops.DecodeCell(m.conflict.Sides[m.side].Data)
		at.cells[m.side], err = withCell(r.rows.Layout, rowops.Row{Key: at.key, Data: at.cells[m.side]}, m.conflict.Column, written)
		if err != nil {
			return err
		}
	}
	return nil
}

// withCell returns the cells of a row with one value changed, or nil for no row.
func withCell(l *table.Layout, row rowops.Row, i int, v value.Value) ([]byte, error) {
	values, err := rowops.Decode(l, row.Key, row.Data)
	if values == nil {
		return nil, err
	}
	values[i] = v
	return l.AppendCells(nil, values), nil
}

// addMismatches makes a schema conflict of each mismatch, whose cell then holds what the other side has. It leaves
// those under a key that two rows want until the rows have been placed.
func (r *rowMerger) addMismatches() error {
	wanted := map[string]bool{}
	for _, a := range r.plan.waiting {
		wanted[string(a.Key)] = true
	}
	all := r.mismatches
	r.mismatches = nil
	for _, m := range all {
		var err error
		switch key := m.conflict.Key; {
		case r.plan.groups.inSwap(key):
			err = r.clearMisfits(key)
		case wanted[string(key)]:
			r.mismatches = append(r.mismatches, m)
		default:
			err = r.addMismatch(m.conflict, m.side, m.written)
			if err == nil && m.written && m.edit.Old != nil {
				err = r.keepInDeleted(m.conflict, m.side, m.converter, m.edit)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// addLateMismatches adds those that addMismatches left.
func (r *rowMerger) addLateMismatches() error {
	for _, m := range r.mismatches {
		if key := r.plan.mergedKeys[m.side][string(m.conflict.Key)]; key != nil {
			m.conflict.Key = key
		}
		if err := r.addMismatch(m.conflict, m.side, m.written); err != nil {
			return err
		}
	}
	return nil
}

// beforeMove returns a changed row as the base has it, in its side's layout, or nil if it is new. If rows have moved,
// that need not be what the base has under its key.
func (r *rowMerger) beforeMove(ctx context.Context, row changedRow, key []byte) (was *table.Row, moved bool, err error) {
	if r.plan.groups == nil || r.plan.Sides[Base] == nil || !row.converter.SameKeys() || r.plan.Materialize {
		return row.was, false, nil
	}
	trail := r.plan.groups.trails[row.side]
	origin, err := trail.came(key)
	if err != nil {
		return nil, false, err
	}
	if origin == nil {
		went, err := trail.went(key)
		if went != nil && !bytes.Equal(went, key) {
			return nil, false, err
		}
		return row.was, false, err
	}
	base, err := r.treeOf(ctx, r.plan.Table, Base)
	if err != nil {
		return nil, false, err
	}
	if base, err = r.graph.Env.Carry(ctx, table.Table{Layout: r.plan.Sides[Base], Rows: base}, row.converter.From); err != nil {
		return nil, false, err
	}
	cells, found, err := base.Get(origin)
	if !found {
		return nil, true, err
	}
	was = row.converter.From.NewRow()
	return was, true, was.Reset(origin, cells)
}

// clearMisfits is for a key of a swap, whose conflict is between two different rows. The other side has no value for a
// cell that doesn't fit, so that gets no conflict of its own: the row's shows it, and taking that row brings back the type.
func (r *rowMerger) clearMisfits(key []byte) error {
	row, err := rowops.Read(r.rows, key)
	if row == nil {
		return err
	}
	cleared := false
	for _, i := range r.cells {
		if _, err := r.rows.Columns[i].Type.Coerce(row[i]); err != nil && !rowops.IsUnknown(row[i]) {
			row[i] = value.Value{}
			cleared = true
		}
	}
	if !cleared {
		return nil
	}
	return r.rewrite(key, r.rows.AppendCells(nil, row))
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
	c.Sides[side].Data, err = withCell(c.Table, rowops.Row{Key: c.Key, Data: c.Sides[side].Data}, cell.Column, written)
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
	if err := r.rewrite(c.Key, r.rows.AppendCells(nil, row)); err != nil {
		return err
	}
	return r.clash(c)
}
