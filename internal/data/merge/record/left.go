package record

import (
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
)

// IsOverRowThatLeft reports whether the row that a side seems to have deleted, or the parent that an orphan lacks, has only
// left the region. The tables are the merge's.
func (c *Conflict) IsOverRowThatLeft(left *history.LeftRows, tables *table.Editor) (bool, error) {
	if c.Kind == Delete && (c.Sides[Ours].Data == nil || c.Sides[Theirs].Data == nil) {
		return left.Has(c.Table, c.Key)
	}
	if c.Kind != ForeignKey || c.Masked {
		return false, nil
	}
	if some, err := left.Any(); !some {
		return false, err
	}
	link := LinkOf(tables.Catalog(), c)
	if link == nil || link.Target == nil || !slices.Equal(link.TargetColumns, link.Target.KeyColumns) {
		return false, nil
	}
	rows, err := tables.Table(c.Table.Name)
	if err != nil {
		return false, err
	}
	child, err := rowops.Read(rows, c.Key)
	if child == nil {
		return false, err
	}
	return left.Has(link.Target, rowops.ParentKey(link, rowops.Pick(child, link.ChildColumns)))
}
