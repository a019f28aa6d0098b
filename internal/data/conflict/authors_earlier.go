package conflict

import (
	"cmp"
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

func hasUnknownBase(c *record.Conflict) bool {
	return (c.Kind == record.Cell || c.Kind == record.Delete) && rowops.HasUnknown(c.Sides[Base].Data)
}

func isCount(c *record.Conflict) bool {
	return c.Kind == record.Cell && c.Table.Columns[c.Column].Type.Kind == value.KindCounter
}

// withoutCancelled leaves out, of one table's conflicts, the counts whose base is unknown only because a side has come back
// to the old number. Whoever first wrote that number has no part in those.
func (f *authorFinder) withoutCancelled(ctx context.Context, in merge.Input, conflicts []*record.Conflict) ([]*record.Conflict, error) {
	if !slices.ContainsFunc(conflicts, isCount) {
		return conflicts, nil
	}
	data, err := in.Unexposed.Snapshot(ctx, f.graph)
	if err != nil {
		return nil, err
	}
	own := conflicts[0].Table
	l := history.RefTo(own).In(data.Catalog)
	if l == nil || !table.NewConverter(own, l).SameKeys() {
		return slices.DeleteFunc(conflicts, isCount), nil
	}
	base, err := data.Edit().Table(l.Name)
	if err != nil {
		return nil, err
	}
	columns := table.MatchColumns(l, own)
	conflicts = slices.DeleteFunc(conflicts, func(c *record.Conflict) bool {
		if !isCount(c) {
			return false
		}
		row, failure := rowops.Read(base, c.Key)
		err = cmp.Or(err, failure)
		return row == nil || columns[c.Column] < 0 || !rowops.IsUnknown(row[columns[c.Column]])
	})
	return conflicts, err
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
		in := merged.Inputs[search.source]
		conflicts, err := f.withoutCancelled(ctx, in, conflicts)
		if err == nil && len(conflicts) > 0 {
			some = true
			err = f.assignLastWriters(ctx, in.Theirs.Commit, conflicts)
		}
		if err != nil {
			return false, err
		}
	}
	return some, nil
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
