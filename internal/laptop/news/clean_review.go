package news

import (
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/repo"
)

// Rows that wait may no longer clash by the time of their review. They land then with no answer, and their authors are told.

// cleanReviewNews returns one item for each review that now has and was lacks, and that let someone's rows in unasked.
func cleanReviewNews(self repo.Self, g *history.Graph, was, now *history.Commit) (news []Item, err error) {
	if was == nil {
		return nil, nil
	}
	reviews, err := g.Ancestry(was).MissingOf(history.Tagged(history.TagReviewed), now)
	for _, c := range reviews {
		own, err := letsInOwnRows(self, g, c)
		if own && err == nil {
			own, err = isUnanswered(g, c, was, now)
		}
		if own && err == nil {
			own, err = landedWhole(g, c, was, now)
		}
		if err != nil {
			return nil, err
		}
		if own {
			note := "decided: " + c.Author + " let in your rows that waited, which needed no answer"
			news = append(news, Item{ID: "clean", Kind: Accepted, Commit: commitOf(c), Count: 1, Notes: []string{note}})
		}
	}
	return news, err
}

// letsInOwnRows reports whether a review merges a branch with someone's work.
func letsInOwnRows(self repo.Self, g *history.Graph, c *history.Commit) (bool, error) {
	if !c.IsReview() || c.TurnsDown() || len(c.Parents) < 2 {
		return false, nil
	}
	branches, err := g.LoadAll(c.Parents[1:])
	if err != nil {
		return false, err
	}
	isOwn := func(branch *history.Commit) bool { return branch.WaitsForReview() && self.Is(branch.Author) }
	return slices.ContainsFunc(branches, isOwn), nil
}

// isUnanswered reports whether neither a review nor any commit above it has an answer. One about any branch may have
// overruled the others, or the review itself.
func isUnanswered(g *history.Graph, review, was, now *history.Commit) (bool, error) {
	deciding, err := g.Ancestry(was).MissingOf(history.Deciding(), now)
	mayOverrule := func(c *history.Commit) bool { return c.Hash == review.Hash || c.Height > review.Height }
	return err == nil && !slices.ContainsFunc(deciding, mayOverrule), err
}

// landedWhole reports whether no split or rejection has taken anything out of a review itself.
func landedWhole(g *history.Graph, review, was, now *history.Commit) (bool, error) {
	judges, err := g.Ancestry(was).MissingOf(history.Judging(review), now)
	for _, judge := range judges {
		judged, err := g.Rejected(judge)
		if judge.Holding() != nil && err == nil {
			judged, err = g.BacklogOf(judge.Holding())
		}
		if err != nil || slices.ContainsFunc(judged, func(c *history.Commit) bool { return c.Hash == review.Hash }) {
			return false, err
		}
	}
	return err == nil, err
}
