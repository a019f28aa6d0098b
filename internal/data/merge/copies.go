package merge

import (
	"context"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/tree"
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
		if blank, err := leavesAColumnBlank(ctx, data.Env, data.At(from), data.At(to)); blank || err != nil {
			return blank, err
		}
	}
	return false, nil
}

// leavesAColumnBlank reports whether a copy has a column with no values at all, in which some of its rows had one.
func leavesAColumnBlank(ctx context.Context, env *table.Env, original, copied table.Table) (bool, error) {
	originals, err := env.Carry(ctx, original, copied.Layout)
	if errors.Is(err, table.ErrRekey) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	has, had := make([]bool, len(copied.Columns)), make([]bool, len(copied.Columns))
	reader := rowops.NewChangeReader(copied.Layout)
	for c, err := range tree.Diff(rowops.EmptyTree(env), copied.Rows) {
		if err == nil {
			c.Old, _, err = originals.Get(c.Key)
		}
		was, now, err := reader.Read(c, err)
		if err != nil {
			return false, err
		}
		for i := range copied.Columns {
			has[i] = has[i] || !isBlank(&copied.Columns[i], now.Column(i))
			had[i] = had[i] || was != nil && !isBlank(&copied.Columns[i], was.Column(i))
		}
	}
	return slices.ContainsFunc(rowops.CellColumns(copied.Layout), func(i int) bool { return had[i] && !has[i] }), nil
}

func isBlank(c *table.Column, v value.Value) bool {
	zero, _ := c.Type.Coerce(value.Int(0)) // NULL, if the type has none
	return v.IsNull() || v.Equal(zero) || v.Equal(rowops.DecodeCell(c.Fill))
}
