package merge

import (
	"bytes"
	"errors"
	"slices"

	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// Equal rows that two people insert under one key become one. If one of them corrects a cell before she has heard of the
// other's row, he still stands by the old value. That clashes, as it would have if his row had come after her correction.

// hasUnheardInsert reports whether a side has joined a row of the base with an insert of which the other side hasn't heard.
func (r *rowMerger) hasUnheardInsert(base, own, other []byte) bool {
	return table.WasParted(own, base) && table.WasParted(own, other) && r.brought != nil
}

// isCorrected reports whether a side has replaced a value in column i. To fill in a blank, or to add to a count, is no correction.
func (r *rowMerger) isCorrected(i int, base, now []byte) bool {
	was := rowops.DecodeCell(base)
	return !bytes.Equal(base, now) && !was.IsNull() && !rowops.IsUnknown(was) && r.rows.Columns[i].Type.Kind != value.KindCounter &&
		r.plan.Columns[i].Sides[Base] != nil
}

// correctsInsert reports whether, in a cell of the row that is being merged, only the side that has not inserted it has done so.
func (r *rowMerger) correctsInsert(i int, sides [3]rowops.Row) bool {
	base := sides[Base].Data
	return r.inserter != Base && bytes.Equal(sides[r.inserter].Data, base) && r.isCorrected(i, base, sides[r.inserter.Other()].Data)
}

// findUnheardInsert returns the side that has such an insert in a row which the other has corrected, or Base.
func (r *rowMerger) findUnheardInsert(key, ours, old, theirs []byte) (Side, error) {
	sides := [3][]byte{old, ours, theirs}
	for _, side := range [...]Side{Ours, Theirs} {
		if !r.hasUnheardInsert(old, sides[side], sides[side.Other()]) {
			continue
		}
		was, now := r.rows.NewRow(), r.rows.NewRow()
		if err := errors.Join(was.Reset(key, old), now.Reset(key, sides[side.Other()])); err != nil {
			return Base, err
		}
		if slices.ContainsFunc(r.cells, func(i int) bool { return r.isCorrected(i, was.Raw(i), now.Raw(i)) }) {
			return side, nil
		}
	}
	return Base, nil
}
