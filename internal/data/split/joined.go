package split

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge"
	"tabletrail/internal/data/merge/dispute"
	"tabletrail/internal/data/merge/record"
	"tabletrail/internal/data/rules"
)

// A laptop that pulls joins its work with the held rows that it has gone on with, as the lander would. Only a curator may
// answer for those rows. So a member's laptop joins none that it would ask about, and such a join settles nothing.

// Unasked returns those of some reviews that a tip can be joined with, so that its merge with a shared head asks nothing
// about their rows.
func (s *Splitter) Unasked(ctx context.Context, shared, tip *history.Commit, reviews []*history.Commit) ([]*history.Commit, error) {
	for len(reviews) > 0 {
		asked, err := s.firstAskedAbout(ctx, shared, tip, reviews)
		if asked == nil || err != nil {
			return reviews, err
		}
		reviews = outside([]*history.Commit{asked}, reviews)
	}
	return nil, nil
}

func (s *Splitter) firstAskedAbout(ctx context.Context, shared, tip *history.Commit, reviews []*history.Commit) (*history.Commit, error) {
	m, err := merge.Start(ctx, s.Graph, tip)
	if err != nil {
		return nil, err
	}
	for _, review := range reviews {
		if clashes, err := m.TryAdd(ctx, review); clashes > 0 || err != nil {
			return review, err
		}
	}
	pull, err := tryMerge(ctx, m, shared)
	if err != nil {
		return nil, err
	}
	for _, review := range reviews {
		held, err := dispute.HoldingsOf(s.Graph, review)
		if err != nil {
			return nil, err
		}
		if asks, err := pull.asksAbout(ctx, held); asks || err != nil {
			return review, err
		}
	}
	return nil, nil
}

// asksAbout reports whether any conflict may be over what a split holds.
func (t *trial) asksAbout(ctx context.Context, held *dispute.Holdings) (bool, error) {
	for c, err := range t.conflicts.All(nil) {
		asks := false
		switch {
		case err != nil:
		case c.Table == nil:
			asks, err = held.HasTable(c.Subject)
		case c.Kind == record.Cell && c.Key != nil:
			asks, err = held.HasRow(ctx, c.Table, c.Key)
		default:
			asks, err = held.HasTable(c.Table.Name)
		}
		if asks || err != nil {
			return asks, err
		}
	}
	return false, nil
}

// OnlyJoined reports whether some commits have a review among them just by such joins, and no member has since answered
// for its rows. Whether anybody has written over those is for Withdrawn to say.
func (s *Splitter) OnlyJoined(ctx context.Context, commits []*history.Commit, review *history.Commit) (bool, error) {
	if !review.WaitsForReview() || Chose(commits, review) {
		return false, nil
	}
	held, err := dispute.HoldingsOf(s.Graph, review)
	if err != nil {
		return false, err
	}
	held.Follow(commits)
	for place, err := range dispute.Places(s.Graph, s.editsByMembers(following(commits, review))...) {
		answered := false
		if err == nil {
			answered, err = held.HasPlace(ctx, place)
		}
		if answered || err != nil {
			return false, err
		}
	}
	return true, nil
}

// Chose reports whether any of some commits goes on from a review, other than by such a join.
func Chose(commits []*history.Commit, review *history.Commit) bool {
	return slices.ContainsFunc(commits, func(c *history.Commit) bool {
		return slices.Contains(c.Parents, review.Hash) && (len(c.Parents) < 2 || !rules.IsRejoining(c))
	})
}

// following returns those of some commits, given oldest first, that descend from any of some others.
func following(commits []*history.Commit, earlier ...*history.Commit) (later []*history.Commit) {
	reached := hashesOf(earlier)
	for _, c := range commits {
		for _, parent := range c.Parents {
			if reached[parent] && !reached[c.Hash] {
				reached[c.Hash] = true
				later = append(later, c)
			}
		}
	}
	return later
}
