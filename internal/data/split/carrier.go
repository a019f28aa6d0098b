package split

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/merge/dispute"
)

// A hold that was made at home reaches a carrier as if somebody had taken the rows back. If the crew has gone on with
// them, that clashes, though nobody disagrees. The carrier then keeps those rows, by a join with their review. They still
// wait at home, and a rejection takes them out here too.

// Rejoin returns a tip that clashes with a carrier's merger, joined with as few of the home's reviews as end that clash.
// The outcome has nothing that Lands if none do. Made includes those reviews, which the carrier may lack.
func (s *Splitter) Rejoin(ctx context.Context, m *merge.Merger, tip *history.Commit) (Outcome, error) {
	reviews, err := s.heardByOneSide(s.Graph.Ancestry(m.Heads()...), s.Graph.Ancestry(tip))
	if len(reviews) == 0 || err != nil {
		return Outcome{}, err
	}
	out, err := landsJoined(ctx, m, tip, reviews)
	if out.Lands == nil || err != nil {
		return Outcome{}, err
	}
	for _, review := range slices.Clone(reviews) {
		fewer := outside([]*history.Commit{review}, reviews)
		if without, err := landsJoined(ctx, m, tip, fewer); err != nil {
			return Outcome{}, err
		} else if without.Lands != nil {
			out = without
			reviews = fewer
		}
	}
	return out, nil
}

// heardByOneSide returns the reviews whose rows one history has seen held back, and the other still has.
func (s *Splitter) heardByOneSide(a, b *history.Ancestry) (reviews []*history.Commit, err error) {
	for _, review := range history.Union(s.reviews) {
		for _, sides := range [...][2]*history.Ancestry{{a, b}, {b, a}} {
			apart, err := s.isOpen(sides[0].Contains, review)
			if apart && err == nil {
				apart, err = dispute.StillHas(s.Graph, sides[1], review)
			}
			if err != nil {
				return nil, err
			}
			if apart {
				reviews = append(reviews, review)
			}
		}
	}
	return reviews, nil
}

// landsJoined joins a tip with those of some reviews that it doesn't clash with, and returns that if it merges cleanly.
func landsJoined(ctx context.Context, m *merge.Merger, tip *history.Commit, reviews []*history.Commit) (Outcome, error) {
	out := Outcome{Lands: tip}
	for _, review := range reviews {
		both, err := join(ctx, m, out.Lands, review)
		if err != nil {
			return Outcome{}, err
		}
		if both != nil && both != out.Lands {
			out.Lands = both
			out.Made = append(out.Made, review, both)
		}
	}
	if clashes, err := m.Fork().TryAdd(ctx, out.Lands); clashes > 0 || err != nil {
		return Outcome{}, err
	}
	return out, nil
}
