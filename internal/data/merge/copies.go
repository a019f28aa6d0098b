package merge

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
)

// This file asks a side's commits which tables it has filled from which.

// copyingCommits returns a side's work that may have filled one table from another.
func (s *step) copyingCommits(side Side) ([]*history.Commit, error) {
	commits, err := s.commitsOf(side, history.Tagged(history.TagReadFrom, history.TagHolding))
	if err != nil {
		return nil, err
	}
	return s.graph.WorkIn(commits)
}

// copiesOf returns the tables that a side's queries have filled from one.
func (s *step) copiesOf(original table.ID, side Side) ([]table.ID, error) {
	commits, err := s.copyingCommits(side)
	facts := s.version(side).Facts.Tagged(history.TagReadFrom)
	for _, c := range commits {
		facts = append(facts, c.Fields.Tagged(history.TagReadFrom)...)
	}
	return facts.CopiesOf(original), err
}

// startedBlank reports whether a side, when it filled one table from another, left some of that one's values out.
func (s *step) startedBlank(ctx context.Context, original, copied *table.Layout, side Side) (bool, error) {
	commits, err := s.copyingCommits(side)
	if err != nil {
		return false, err
	}
	for _, c := range commits {
		if !c.Fields.Marks(history.TagReadFrom, copied.ID) {
			continue
		}
		data, err := s.graph.Snapshot(ctx, c)
		if err != nil {
			return false, err
		}
		from, to := data.Catalog.PositionOf(original.ID), data.Catalog.PositionOf(copied.ID)
		if from < 0 || to < 0 {
			continue
		}
		if blank, err := leavesAColumnBlank(ctx, data.At(from), data.At(to)); blank || err != nil {
			return blank, err
		}
	}
	return false, nil
}

// leavesAColumnBlank reports whether a copy has a column with no values at all, in which the original has one for some of
// the same keys, or in most of its rows.
func leavesAColumnBlank(ctx context.Context, original, copied table.Table) (bool, error) {
	to := table.NewLenientConverter(original.Layout, copied.Layout)
	wasCopied := func(key, cells []byte) (bool, error) {
		there, _, _ := to.Row(key, cells) // a row that doesn't fit has no copy
		_, found, err := copied.Rows.Get(there)
		return found, err
	}
	all := func(_, _ []byte) (bool, error) { return true, ctx.Err() }
	own, errOwn := countValues(copied, all)
	matched, errMatched := countValues(original, wasCopied)
	had, errHad := countValues(original, all)
	rows, err := original.Rows.Count()
	if err := errors.Join(errOwn, errMatched, errHad, err); err != nil {
		return false, err
	}
	return slices.ContainsFunc(rowops.CellColumns(copied.Layout), func(i int) bool {
		source := to.Sources[i]
		return own[i] == 0 && source >= 0 && (matched[source] > 0 || 2*had[source] > rows)
	}), nil
}

// countValues returns, for each column, how many of the wanted rows are not blank in it.
func countValues(t table.Table, wanted func(key, cells []byte) (bool, error)) ([]int64, error) {
	counts := make([]int64, len(t.Columns))
	row := t.NewRow()
	cursor := t.Rows.Cursor()
	for cursor.Next() {
		isWanted, err := wanted(cursor.Key(), cursor.Value())
		if err := errors.Join(err, row.Reset(cursor.Key(), cursor.Value())); err != nil {
			return nil, err
		}
		for i := range t.Columns {
			if isWanted && !isBlank(&t.Columns[i], row.Column(i)) {
				counts[i]++
			}
		}
	}
	return counts, cursor.Err()
}

func isBlank(c *table.Column, v value.Value) bool {
	zero, _ := c.Type.Coerce(value.Int(0)) // NULL, if the type has none
	return v.IsNull() || v.Equal(zero) || v.Equal(rowops.DecodeCell(c.Fill))
}
