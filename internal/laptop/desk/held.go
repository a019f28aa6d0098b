package desk

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/split"
	"tabletrail/internal/laptop"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
	"tabletrail/internal/repo/inspect"
)

// CountHeld returns how many rows wait at home, and how many of those this copy's author wrote. With onlyOwn, the
// first number may leave out other people's branches.
func CountHeld(ctx context.Context, l *laptop.Laptop, w *repo.Work, onlyOwn bool) (all, own int, err error) {
	reviews, err := inspect.Reviews(w, repo.Survey)
	if len(reviews) == 0 || err != nil {
		return 0, 0, err
	}
	self, err := l.Self(w)
	if err != nil {
		return 0, 0, err
	}
	for _, review := range reviews {
		coauthored, err := isCoauthored(w, review)
		if err != nil {
			return 0, 0, err
		}
		if onlyOwn && !coauthored && !self.Is(review.Head.Author) {
			continue
		}
		rows, err := split.Count(ctx, w.Repo.Graph, review.Shared, review.Head, remote.IsUntried(review.Branch), review.Below...)
		if err != nil {
			return 0, 0, err
		}
		all += rows
		if coauthored {
			if rows, err = countOwn(ctx, w, review, self); err != nil {
				return 0, 0, err
			}
		} else if !self.Is(review.Head.Author) {
			rows = 0
		}
		own += rows
	}
	return all, own, nil
}

// isCoauthored reports whether a review branch may have rows by others than the author of its last commit.
func isCoauthored(w *repo.Work, review inspect.Review) (bool, error) {
	if h := review.Head.Holding(); h != nil {
		return h.Coauthored, nil
	}
	work, err := w.Repo.Graph.Ancestry(review.Shared).Missing(review.Head)
	return slices.ContainsFunc(work, func(c *history.Commit) bool { return c.Author != review.Head.Author }), err
}

// countOwn reads the rows on a review branch, and returns how many this copy's author wrote.
func countOwn(ctx context.Context, w *repo.Work, review inspect.Review, self repo.Self) (own int, err error) {
	for row, err := range inspect.HeldRows(ctx, w.Repo.Graph, []inspect.Review{review}, "") {
		if err != nil {
			return 0, err
		}
		if slices.ContainsFunc(row.Authors(), self.Is) {
			own++
		}
	}
	return own, nil
}
