package dispute

import (
	"context"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/storage/wire"
)

// Format 2 also put back rows that were decided, or whose base was unknown.

// decidersOf returns the commits whose decisions count as a commit's own. For one that writes such rows again, those
// are all that were split.
func (m Merge) decidersOf(c *history.Commit) ([]*history.Commit, error) {
	if c.WaitsForReview() {
		if first, err := m.Graph.Load(c.Parents[0]); err != nil {
			return nil, err
		} else if first.MayHoldElsewhere() {
			return m.Graph.WorkBehind(c)
		}
	}
	return []*history.Commit{c}, nil
}

// markListedCells marks the cells that a commit which writes held rows again lists as having had an unknown base.
func (m Merge) markListedCells(ctx context.Context, c *history.Commit) error {
	if c.Holding().Unknown.IsZero() {
		return nil
	}
	catalog, err := m.Graph.Catalog(c)
	if err != nil {
		return err
	}
	list := m.Graph.Env.Trees.Open(c.Holding().Unknown).Cursor()
	for list.Next() {
		entry := wire.NewReader(list.Value())
		d := bases.Doubt{Name: entry.Text(), Keys: [][]byte{[]byte(entry.Text())}, Existence: true}
		d.Table = catalog.Table(d.Name)
		for d.Table != nil && entry.More() && err == nil {
			d.Column = entry.Below(len(d.Table.Columns))
			err = m.Marker.Mark(ctx, d)
		}
		if err != nil {
			return err
		}
	}
	return list.Err()
}
