package conflict

import (
	"context"
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/lineage"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// Where the base is unknown, a side may clash although none of its own commits wrote there. Its writer is then in the
// history that both sides have.

// An earlierSearch is for the conflicts of one source in one table.
type earlierSearch struct {
	source int
	table  *table.Layout
}

// hasUnknownBase leaves out counts. Their base is also unknown if a side has only added up to the old number.
func hasUnknownBase(c *record.Conflict) bool {
	isCount := c.Kind == record.Cell && c.Table.Columns[c.Column].Type.Kind == value.KindCounter
	return (c.Kind == record.Cell || c.Kind == record.Delete) && !isCount && rowops.HasUnknown(c.Sides[Base].Data)
}

// assignEarlier gives their side of each conflict with an unknown base to whoever last wrote it. It reports whether there is any.
func (f *authorFinder) assignEarlier(ctx context.Context, merged merge.Result) (some bool, err error) {
	searches := map[earlierSearch][]*record.Conflict{}
	for c, err := range f.conflicts.All(nil) {
		if err != nil {
			return false, err
		}
		if hasUnknownBase(c) && merged.Inputs[c.Source].Brought != nil {
			search := earlierSearch{c.Source, c.Table}
			searches[search] = append(searches[search], c)
		}
	}
	for search, conflicts := range searches {
		if err := f.assignLastWriters(ctx, merged.Inputs[search.source].Theirs.Commit, conflicts); err != nil {
			return false, err
		}
	}
	return len(searches) > 0, nil
}

func (f *authorFinder) assignLastWriters(ctx context.Context, theirs *history.Commit, conflicts []*record.Conflict) (err error) {
	parts := make([]lineage.Part, len(conflicts))
	for i, c := range conflicts {
		if parts[i], err = theirPart(c); err != nil {
			return err
		}
	}
	writers, err := lineage.LastWriters(ctx, f.graph, theirs, conflicts[0].Table, parts)
	for i := 0; i < len(writers) && err == nil; i++ {
		if writers[i] != nil {
			conflicts[i].Authors[Theirs] = writers[i].Author
			err = f.conflicts.Update(conflicts[i])
		}
	}
	return err
}

func theirPart(c *record.Conflict) (lineage.Part, error) {
	theirs := c.Sides[Theirs]
	if c.InCell() {
		return lineage.Part{Key: c.Key, Cells: map[int]value.Value{c.Column: rowops.DecodeCell(theirs.Data)}}, nil
	}
	row, err := rowops.Decode(c.Table, c.Key, theirs.Data)
	if row == nil {
		return lineage.Part{Key: c.Key}, err
	}
	return lineage.Part{Key: c.Key, Cells: maps.Collect(slices.All(row))}, nil
}
