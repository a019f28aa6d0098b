package merge

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"tabletrail/internal/data/merge/definitions"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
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

// checkWidenedRows gives up on a table if one of a side's rows has no room for the columns which that side lacks. No answer
// about a cell could make room: the other side never wrote in that row.
func (s *step) checkWidenedRows(ctx context.Context, p *tablePlan) error {
	for _, side := range [...]Side{Ours, Theirs} {
		if !p.widens(side) {
			continue
		}
		changes, err := s.widenedRows(ctx, p, side)
		if err != nil {
			return err
		}
		for c, err := range changes {
			if err != nil {
				return err
			}
			if len(c.New) > table.MaxRowSize {
				return s.giveUpOn(p)
			}
		}
	}
	return nil
}

// widens reports whether a side lacks a column in which the merge gives its rows values.
func (p *tablePlan) widens(side Side) bool {
	return slices.ContainsFunc(p.Columns, func(c *definitions.Column) bool {
		return c.Sides[side] == nil && (c.Sides[Base] != nil || c.Merged.Default != "")
	})
}

// widenedRows returns those of a side's rows that the other side may not have in the merged layout.
func (s *step) widenedRows(ctx context.Context, p *tablePlan, side Side) (tree.Changes, error) {
	if side == Theirs || !p.widens(Theirs) {
		return s.mergedChanges(ctx, p, side)
	}
	rows, err := rowops.TreeOf(ctx, s.unmerged, p.Layout.Name)
	return tree.Diff(rowops.EmptyTree(s.graph.Env), rows), err
}
