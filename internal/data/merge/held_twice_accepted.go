package merge

import (
	"context"
	"errors"
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
)

// heldRows is a set of rows that were held.
type heldRows map[heldRow]bool

type heldRow struct {
	table table.ID
	key   string
}

// acceptedAsInBase returns the rows of which each side has accepted one of its holds, and those that a side has accepted
// and then corrected back.
func (s *step) acceptedAsInBase(ctx context.Context, pairs [][3]*history.Commit) (heldRows, error) {
	if len(pairs) == 0 {
		return nil, nil
	}
	accepted := [3]heldRows{Ours: {}, Theirs: {}}
	for _, side := range [...]Side{Ours, Theirs} {
		commits, err := s.commitsOf(side, history.Tagged(history.TagHolding).Or(history.Deciding()))
		for i := 0; i < len(pairs) && err == nil; i++ {
			var rows heldRows
			rows, err = s.acceptedOf(ctx, pairs[i][side], commits)
			maps.Copy(accepted[side], rows)
		}
		if err != nil {
			return nil, err
		}
	}
	kept, err := s.correctedBack(ctx, pairs, accepted)
	for row := range accepted[Ours] {
		if accepted[Theirs][row] {
			kept[row] = true
		}
	}
	return kept, err
}

// acceptedOf returns the rows of a hold that some commits have written again, and neither rejected nor held once more.
func (s *step) acceptedOf(ctx context.Context, hold *history.Commit, commits []*history.Commit) (heldRows, error) {
	isSecond := func(c *history.Commit) bool { return c.WaitsForReview() && c.Parents[0] == hold.Hash }
	if !slices.ContainsFunc(commits, isSecond) {
		return nil, nil
	}
	rows, err := s.rowsHeldBy(ctx, hold)
	if err != nil {
		return nil, err
	}
	for _, c := range commits {
		if rejected, err := s.graph.Rejected(c); slices.ContainsFunc(rejected, isSecond) || err != nil {
			return nil, err
		}
		if c.Holding() == nil || c.WaitsForReview() {
			continue
		}
		backlog, err := s.graph.BacklogOf(c.Holding())
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(backlog, isSecond) {
			continue
		}
		held, errHeld := s.rowsHeldBy(ctx, c)
		accepted, err := s.acceptedOf(ctx, c, commits)
		if err := errors.Join(errHeld, err); err != nil {
			return nil, err
		}
		maps.DeleteFunc(rows, func(row heldRow, _ bool) bool { return held[row] && !accepted[row] })
	}
	return rows, nil
}

func (s *step) rowsHeldBy(ctx context.Context, hold *history.Commit) (heldRows, error) {
	tables, err := s.putBackBy(ctx, hold)
	rows := heldRows{}
	for _, t := range tables {
		for change, err := range t.Rows {
			if err != nil {
				return nil, err
			}
			rows[heldRow{t.To.ID, string(change.Key)}] = true
		}
	}
	return rows, err
}
