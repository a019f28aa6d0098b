package dispute

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/bases"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// Two people delete one row, and those deletions merge. Somebody who has heard of only one of them then brings the row back,
// by a revert or an answer. The base lacks the row, so to a three-way merge the other deletion never happened.

// A Revival is one side of a merge that may have done so.
type Revival struct {
	// Tables are its own, and Others the heads of the other side.
	Tables *table.Editor
	Others []*history.Commit
	// Common holds the commits that both sides have, and Change leads from the base to either side.
	Common *history.Ancestry
	Change table.Delta
}

// Doubts returns those of its rows that the base lacks, and that landed work of the other side has deleted.
func (r Revival) Doubts(ctx context.Context, g *history.Graph) (doubts []bases.Doubt, err error) {
	toOurs := rowops.NewConverters(r.Tables.Catalog())
	for _, l := range toOurs.Catalog.Tables {
		s := &rewriteSearch{graph: g, common: r.Common, heads: r.Others, toOurs: toOurs, onlyDeletions: true, withReviewed: true}
		if s.ours, err = r.Tables.Table(l.Name); err != nil {
			return nil, err
		}
		rows, err := s.deletedRows(ctx)
		if len(rows) > 0 && err == nil {
			err = r.dropMoved(rows, l)
		}
		if err != nil {
			return nil, err
		}
		for _, first := range slices.Sorted(maps.Keys(rows)) {
			doubts = append(doubts, rows[first])
		}
	}
	return doubts, nil
}

// deletedRows returns a doubt about each of our rows that the work has deleted, by its first key.
func (s *rewriteSearch) deletedRows(ctx context.Context) (map[string]bases.Doubt, error) {
	rows := map[string]bases.Doubt{}
	d := bases.Doubt{Name: s.ours.Name, Table: s.ours.Layout, Column: wholeRow, Existence: true}
	d.Unless = func(inBase value.Value) bool { return !inBase.IsNull() }
	for c, err := range s.landedChanges(ctx, history.Editing(history.RefTo(d.Table))) {
		var kept table.RowChange
		if err == nil && c.New == nil {
			kept, err = s.ourVersion(c)
		}
		if err != nil {
			return nil, err
		}
		if kept.New != nil {
			d.Keys = [][]byte{bytes.Clone(kept.NewKey)}
			d.Cells = bytes.Clone(kept.New)
			rows[c.ID().First] = d
		}
	}
	return rows, nil
}

// dropMoved leaves out the rows of a table that the base has under another key, or can't have under theirs.
func (r Revival) dropMoved(rows map[string]bases.Doubt, l *table.Layout) error {
	inBase := history.RefTo(l).In(r.Change.From)
	if inBase == nil || inBase.KeySpace() != l.KeySpace() {
		clear(rows)
	}
	for _, t := range r.Change.Tables {
		if t.From == nil || t.From != inBase {
			continue
		}
		for c, err := range table.DiffByID(t.Rows) {
			if err != nil {
				return err
			}
			if c.Old != nil {
				delete(rows, c.ID().First)
			}
		}
	}
	return nil
}
