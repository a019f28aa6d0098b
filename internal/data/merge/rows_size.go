package merge

import (
	"bytes"
	"cmp"
	"slices"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// checkRowSize is for a row that both sides changed, once r.values holds its merged cells. If that row is too
// large, or would be with their side of its cell conflicts, the cells that make most difference become size
// conflicts: as few as let the row fit with either side of them all.
func (r *rowMerger) checkRowSize(was, now *table.Row) error {
	const growth = 9 // the most by which a sum is longer than its parts
	size := 0
	for _, i := range r.cells {
		size += max(len(r.ourRow.Raw(i)), len(now.Raw(i))) + growth
	}
	if size <= table.MaxRowSize {
		return nil
	}
	difference := func(i int) int {
		grown := len(now.Raw(i)) - len(r.ourRow.Raw(i))
		return max(grown, -grown)
	}
	columns := slices.Clone(r.cells)
	slices.SortStableFunc(columns, func(a, b int) int { return cmp.Compare(difference(b), difference(a)) })
	theirs := slices.Clone(r.values)
	for _, i := range r.cells {
		if was == nil || rowops.Wrote(was, now, i) && r.values[i].Equal(r.ourRow.Column(i)) {
			theirs[i] = now.Column(i)
		}
	}
	for _, i := range columns {
		if rowops.FitsInRow(r.rows.Layout, r.values) && rowops.FitsInRow(r.rows.Layout, theirs) {
			break
		}
		r.values[i] = r.ourRow.Column(i)
		theirs[i] = now.Column(i)
		c := &record.Conflict{Kind: record.Size, Table: r.rows.Layout, Key: r.key, Column: i}
		c.Sides[Ours].Data = r.ourRow.Raw(i)
		c.Sides[Theirs].Data = now.Raw(i)
		if was != nil {
			c.Sides[Base].Data = was.Raw(i)
		}
		if bytes.Equal(r.ourRow.Raw(i), now.Raw(i)) && r.rows.Columns[i].Type.Kind != value.KindCounter {
			continue
		}
		if err := r.clash(c); err != nil {
			return err
		}
	}
	return nil
}
