package split

import (
	"bytes"
	"context"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

// A table that is imported again under new keys loses its old rows, and gains the same ones. Where the two ranges of keys
// overlap, rows are overwritten. If a rule held only deletions and overwrites, the shared branch would have the rest twice.

// holdReturning picks the new rows that equal lost ones but for their keys. It does so if they are more than half as many
// as the deletions, or if more than half of the lost rows come back under any key. Where too many were deleted to
// compare them, it goes by their numbers and picks the table.
func (s *selection) holdReturning(ctx context.Context, p *part, reason string) error {
	rows, err := table.CountChanges(ctx, p.unmovedRows())
	deletions, insertions := int(rows.Deleted), int(rows.Added)
	if insertions == 0 || err != nil {
		return err
	}
	var back returned
	if deletions > history.Bulk {
		back.inserted = insertions
	} else if err := back.findIn(p); err != nil {
		return err
	}
	replacesDeleted := deletions > 0 && 2*back.inserted > deletions
	p.returns = replacesDeleted || back.inserted > 0 && 2*back.all > back.lost
	if p.returns && len(back.keys) < back.inserted {
		s.holdTables([]*part{p}, reason)
	}
	for i := 0; i < len(back.keys) && p.returns && p.whole == ""; i++ {
		s.holdRow(p, back.keys[i], reason)
	}
	return nil
}

// mayBringBack reports whether a change adds rows to a table whose deletions and overwrites a review holds for their number.
func mayBringBack(ctx context.Context, g *history.Graph, review *history.Commit, change table.Delta) (bool, error) {
	recorded := g.Env.Trees.Open(review.Holding().Reasons)
	for _, t := range change.Tables {
		reason, _, err := recorded.Get(record.RowPlace(t.Layout().Name, nil))
		var rows table.Counts
		if bytes.Contains(reason, []byte(ruleReason(rules.Breach{Rule: rules.MostRows}))) {
			rows, err = table.CountChanges(ctx, t.Rows)
		}
		if rows.Added > 0 || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}

// returned counts the rows that a table lost, all that came back under other keys, and those of them that were inserted.
type returned struct {
	lost, all, inserted int
	// keys are those of the inserted ones, up to history.Bulk.
	keys [][]byte
}

func (r *returned) findIn(p *part) error {
	lost := map[uint64]int32{}
	for c, err := range p.unmovedRows() {
		if err != nil {
			return err
		}
		if c.Old != nil {
			r.lost++
			lost[history.CellsDigest(c.Old)]++
		}
	}
	// Insertions are matched first, since it is they that would land.
	for _, inserted := range [...]bool{true, false} {
		for c, err := range p.unmovedRows() {
			if err != nil {
				return err
			}
			if cells := history.CellsDigest(c.New); len(c.New) > 0 && (c.Old == nil) == inserted && lost[cells] > 0 {
				lost[cells]--
				r.add(c)
			}
		}
	}
	return nil
}

func (r *returned) add(c tree.Change) {
	r.all++
	if c.Old != nil {
		return
	}
	if r.inserted++; r.inserted <= history.Bulk {
		r.keys = append(r.keys, bytes.Clone(c.Key))
	}
}

// unmovedRows yields the changes that are no part of a move.
func (p *part) unmovedRows() tree.Changes {
	return func(yield func(tree.Change, error) bool) {
		for c, err := range p.Rows {
			if (err != nil || !p.moved[string(c.Key)]) && !yield(c, err) {
				return
			}
		}
	}
}
