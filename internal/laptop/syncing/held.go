package syncing

import (
	"context"
	"slices"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/value"
	"tabletrail/internal/laptop"
	"tabletrail/internal/laptop/desk"
	"tabletrail/internal/repo"
	"tabletrail/internal/repo/inspect"
	"tabletrail/internal/storage/chunk"
)

// A HeldRow is one that waits for review. Own says that this copy's author wrote it.
type HeldRow struct {
	inspect.HeldRow
	Own bool
}

// heldShown is the most held rows that are spelled out after a sync.
const heldShown = 20

// tellHeld completes the report of a sync that began at the commit was. Rows of its work may have been held by this
// sync, or after an earlier one had been closed.
func tellHeld(ctx context.Context, l *laptop.Laptop, report *Report, was *history.Commit) error {
	w, err := l.Repo.View()
	if err != nil {
		return err
	}
	reviews, err := inspect.Reviews(w, repo.Survey)
	if len(reviews) == 0 || err != nil {
		return err
	}
	known := l.Repo.Graph.Ancestry(was)
	reviews = slices.DeleteFunc(reviews, func(review inspect.Review) bool {
		return review.Branch != report.ReviewBranch && !isNewsTo(l, known, review.Head)
	})
	self, err := l.Self(w)
	if err != nil {
		return err
	}
	for row, err := range inspect.HeldRows(ctx, l.Repo.Graph, reviews, "") {
		if err != nil {
			return err
		}
		own := slices.ContainsFunc(row.Authors(), self.Is)
		if !own && row.Branch != report.ReviewBranch { // a crew's laptops have each other's work
			continue
		}
		row.Values = seq.MapOrNil(row.Values, value.Value.Clone)
		row.KeyValues = seq.MapOrNil(row.KeyValues, value.Value.Clone)
		if report.Held = append(report.Held, HeldRow{row, own}); len(report.Held) == heldShown {
			break
		}
	}
	_, report.OwnHeld, err = desk.CountHeld(ctx, l, w, true)
	return err
}

// isNewsTo reports whether a review holds rows that a history has, and has not seen held back.
func isNewsTo(l *laptop.Laptop, known *history.Ancestry, review *history.Commit) bool {
	has := func(h chunk.Hash) bool {
		c, _ := known.Find(h) // a commit that can't be read is no news
		return c != nil
	}
	if !review.WaitsForReview() || has(review.Parents[0]) {
		return false
	}
	backlog, _ := l.Repo.Graph.BacklogOf(review.Holding())
	return slices.ContainsFunc(backlog, func(c *history.Commit) bool { return c.Holding() == nil && has(c.Hash) })
}
