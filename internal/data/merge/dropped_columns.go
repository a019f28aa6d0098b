package merge

import (
	"context"
	"slices"

	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/table"
)

// A side that drops a column may first have moved its values to another. An answer that puts a row as the other side has it
// undoes that move, or brings back a row that missed it. So the column stays, with a conflict, until the curator lets it go.

// noteDroppedColumns has the step start again, if an answer may put rows in a table from which a column has gone.
func (s *step) noteDroppedColumns(ctx context.Context) (again error) {
	if s.trying || s.found.Count() == s.conflicts.Count() {
		return nil
	}
	for _, p := range s.plans {
		for _, side := range [...]Side{Ours, Theirs} {
			if !p.lacksAColumn(side) || !p.hasBase() || slices.Contains(s.keepsColumns, p.Sides[Base].ID) {
				continue
			}
			mayPut, err := s.answerMayPutRows(ctx, p, side)
			if err != nil {
				return err
			}
			if mayPut {
				s.keepsColumns = append(s.keepsColumns, p.Sides[Base].ID)
				again = errAgain
			}
		}
	}
	return again
}

// answerMayPutRows reports whether an answer for this source may undo all that a side did to some row of a table. It may if
// its conflict is about that row, or about a descendant of one that the side has deleted.
func (s *step) answerMayPutRows(ctx context.Context, p *tablePlan, side Side) (bool, error) {
	isUndone := func(m record.Member) bool {
		return m.Table == p.Layout && m.Sides[Base].Data != nil && m.Sides[side.Other()].Data != nil && m.Changed(side)
	}
	descendants := descendantsOf(s.merged.Catalog().Links(), p.Layout)
	needsParents := false
	for c, err := range s.found.All(nil) {
		if err != nil {
			return false, err
		}
		if c.Source != len(s.sources) || c.Key == nil || c.InCell() {
			continue
		}
		if slices.ContainsFunc(c.Rows(), isUndone) {
			return true, nil
		}
		needsParents = needsParents || slices.Contains(descendants, c.Table)
	}
	if !needsParents {
		return false, nil
	}
	return s.deletedAnyRow(ctx, p, side)
}

func (s *step) deletedAnyRow(ctx context.Context, p *tablePlan, side Side) (bool, error) {
	changes, err := s.changesOf(ctx, p.Table, side)
	if err != nil {
		return false, err
	}
	for c, err := range changes.All() {
		if err != nil || c.New == nil {
			return err == nil, err
		}
	}
	return false, nil
}

// descendantsOf returns the tables that refer to one, directly or by way of others.
func descendantsOf(links []*table.Link, l *table.Layout) []*table.Layout {
	reached := []*table.Layout{l}
	for i := 0; i < len(reached); i++ {
		for _, link := range links {
			if link.Target == reached[i] && !slices.Contains(reached[1:], link.Child) {
				reached = append(reached, link.Child)
			}
		}
	}
	return reached[1:]
}
