package merge

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/counts"
	"tabletrail/internal/data/merge/definitions"
	"tabletrail/internal/data/merge/moves"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/table"
)

// This file applies the rule for work from before rows had IDs (see package moves) to whole tables, and to cells.

// changedOldKeys reports whether a side changed keys in a table before rows had IDs.
func (s *step) changedOldKeys(p *definitions.Table, side Side) (bool, error) {
	if p.Sides[side] == nil || s.version(side).Facts.Refilled(p.Sides[side].ID) {
		return p.Sides[side] != nil, nil
	}
	past, err := s.pastOf(side)
	if err != nil {
		return false, err
	}
	old, err := past.OldWork(cmp.Or(p.Layout, p.Sides[side]))
	return old == moves.OldKeyChanges, err
}

// giveUpOnOldKeys has the step start afresh, if both sides have tables in which one has done so. Those are then taken whole.
func (s *step) giveUpOnOldKeys() (err error) {
	for _, p := range s.plans {
		if p.Unmatched || p.Sides[Ours] == nil || p.Sides[Theirs] == nil {
			continue
		}
		ours, errOurs := s.changedOldKeys(p.Table, Ours)
		theirs, errTheirs := s.changedOldKeys(p.Table, Theirs)
		if err := errors.Join(errOurs, errTheirs); err != nil {
			return err
		}
		if ours && !p.Realigned(Ours) || theirs && !p.Realigned(Theirs) {
			if err = s.giveUpOn(p); !errors.Is(err, errUnmatched) {
				return err
			}
		}
	}
	return err
}

// Before rows had IDs, an edit and another row under the same key could leave the same bytes. So no change of one side goes
// unasked into such a row of the other. Each cell in which they differ clashes, and to take a side in all gives that side's row.

// oldRowsOf returns the rows of a table in which each side has such work. If that is in no commit yet, it may be in any.
func (s *step) oldRowsOf(ctx context.Context, p *tablePlan) (rows [3]moves.OldRows, _ error) {
	for _, side := range [...]Side{Ours, Theirs} {
		past, err := s.pastOf(side)
		if err == nil {
			rows[side], err = past.OldRows(ctx, p.Layout)
		}
		if err != nil {
			return rows, err
		}
		rows[side].All = rows[side].All || s.version(side).Facts.Marks(history.TagUnmarked, "")
	}
	return rows, nil
}

// mayBeTwoRows reports whether r.ourRow, and their change from was to now, are such rows.
func (r *rowMerger) mayBeTwoRows(was, now *table.Row) bool {
	if was == nil || !r.oldRows[Ours].Has(was) && !r.oldRows[Theirs].Has(was) {
		return false
	}
	changes := func(row *table.Row) bool {
		return slices.ContainsFunc(r.cells, func(i int) bool { return !bytes.Equal(was.Raw(i), row.Raw(i)) })
	}
	return changes(r.ourRow) && changes(now) && slices.ContainsFunc(r.cells, func(i int) bool { return r.isOneSided(i, was, now) })
}

// isOneSided reports whether just one side changed column i.
func (r *rowMerger) isOneSided(i int, was, now *table.Row) bool {
	base := was.Raw(i)
	return bytes.Equal(r.ourRow.Raw(i), base) != bytes.Equal(now.Raw(i), base)
}

// withoutDoubtfulSum makes a clash of the counts in column i, if they would add up in what may be two rows.
func (r *rowMerger) withoutDoubtfulSum(outcome counts.Outcome, i int) counts.Outcome {
	if r.mayBeTwo && !outcome.Clashes && !outcome.Value.Equal(r.ourRow.Column(i)) {
		return counts.Outcome{Clashes: true, Adding: record.CanAdd}
	}
	return outcome
}
