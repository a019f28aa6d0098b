package merge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/data/table"
)

// This file says what becomes of a table in which old commits have left it unknown which row is which (see package moves).

// isUntraced reports whether the rows that a side changed in a table may be any of the base's. If not even its unchanged
// rows are known, and the other changed any row, or if the children are unmatched, the step gives up on the table instead.
func (s *step) isUntraced(ctx context.Context, p *tablePlan, side Side) (bool, error) {
	untraced, err := s.lostTrack(ctx, p, side)
	switch {
	case !untraced || err != nil:
		return false, err
	case !p.Unmatched && s.hasUnmatchedChild(p):
		return true, s.giveUpOn(p)
	case p.Only != Base || p.Sides[Base] == nil || !p.Layout.Keyless() && !p.lacksAColumn(Ours) && !p.lacksAColumn(Theirs):
		return true, nil
	}
	worker, isConverted := s.keepers[p.Sides[Base].ID]
	if !isConverted {
		worker = side.Other()
	}
	return true, s.giveUpIfChanged(ctx, p, worker)
}

// lostTrack reports whether a side's rows may have other IDs than they had in the base. That is so after an old commit's new
// key, on either side. And a column that a side dropped can't be given back to rows that its old commits moved.
func (s *step) lostTrack(ctx context.Context, p *tablePlan, side Side) (bool, error) {
	if p.Rekeyed && !p.Layout.Pinned || p.Sides[side] != nil && s.version(side).Facts.Refilled(p.Sides[side].ID) {
		return true, nil
	}
	if was, now := p.Sides[Base], p.Sides[side]; was != nil && now != nil && was.ID != now.ID && !now.Keyless() {
		return true, nil // another table has its name, and their rows without marks may have the same keys by chance
	}
	past, err := s.pastOf(side)
	if err != nil {
		return false, err
	}
	if untraced, err := past.Untraces(p.Layout); untraced || err != nil || !p.Materialize {
		return untraced, err
	}
	changes, err := s.mergedChanges(ctx, p, side)
	if err != nil {
		return false, err
	}
	old, err := past.OldChanges(ctx, p.Layout, changes)
	return len(old) > 0, err
}

// giveUpIfChanged gives up on a table if a side changed any of its rows.
func (s *step) giveUpIfChanged(ctx context.Context, p *tablePlan, side Side) error {
	changes, err := s.mergedChanges(ctx, p, side)
	if err != nil {
		return err
	}
	for _, err := range changes {
		return cmp.Or(err, s.giveUpOn(p))
	}
	return nil
}

func (s *step) hasUnmatchedChild(p *tablePlan) bool {
	return slices.ContainsFunc(s.merged.Catalog().Links(), func(link *table.Link) bool { return link.Target == p.Layout && s.planOf(link.Child).Unmatched })
}

// checkUntraced gives up on a table in which a side changed untraced rows, if an answer might have to find those on the other
// side. That is so for a broken constraint in the table or its children, and for a parent that may yet go.
func (s *step) checkUntraced(ctx context.Context) error {
	for _, p := range s.plans {
		for _, side := range [...]Side{Ours, Theirs} {
			if !p.moves.Untraced[side] || p.Unmatched || s.found.Count() == s.conflicts.Count() {
				continue
			}
			reached, err := s.mayBeReached(p.Layout)
			if reached {
				err = s.giveUpIfChanged(ctx, p, side)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// mayBeReached reports whether this source has a conflict whose answer may put rows of a table that it doesn't name.
func (s *step) mayBeReached(l *table.Layout) (bool, error) {
	refers := func(child, parent *table.Layout) bool {
		return slices.ContainsFunc(s.merged.Catalog().Links(), func(link *table.Link) bool { return link.Child == child && link.Target == parent })
	}
	for c, err := range s.found.All(nil) {
		if err != nil {
			return false, err
		}
		if c.Source != len(s.sources) || c.Key == nil || c.InCell() {
			continue
		}
		if refers(l, c.Table) || c.Kind.IsConstraint() && (c.Table == l || refers(c.Table, l)) {
			return true, nil
		}
	}
	return false, nil
}

// giveUpOn has the step start afresh, and leave a table's rows unmatched.
func (s *step) giveUpOn(p *tablePlan) error {
	l := cmp.Or(p.Sides[Base], p.Sides[Ours])
	if l == nil || slices.Contains(s.unmatched, l.ID) {
		return fmt.Errorf("the rows of %s are too tangled to merge, even as a whole table", p.Layout.Name)
	}
	s.unmatched = append(s.unmatched, l.ID)
	return errUnmatched
}

// errUnmatched means that the step has noted a table whose rows can't be matched. A new step must take its place, since this
// one may have converted that table.
var errUnmatched = errors.New("the rows of a table can't be matched")
