package inspect

import (
	"iter"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/standing"
	"tabletrail/internal/repo"
)

// Standings are found for a few commits at first, so that a short answer is quick, and then for more at a time.
const (
	firstBatch   = 8
	largestBatch = 4096
)

// A Judged is an item, with standings that know its commit.
type Judged[T any] struct {
	Item T
	*standing.Standings
}

// WithStandings yields some of a head's ancestors, each with its standings.
func WithStandings(w *repo.Work, head *history.Commit, commits iter.Seq2[*history.Commit, error]) iter.Seq2[Judged[*history.Commit], error] {
	return judge(w, head, commits, func(c *history.Commit) *history.Commit { return c })
}

func judge[T any](w *repo.Work, head *history.Commit, items iter.Seq2[T, error], commitOf func(T) *history.Commit) iter.Seq2[Judged[T], error] {
	return func(yield func(Judged[T], error) bool) {
		for batch, err := range batchesOf(items) {
			commits := make([]*history.Commit, len(batch))
			for i, item := range batch {
				commits[i] = commitOf(item)
			}
			var standings *standing.Standings
			if err == nil {
				standings, err = standingsOf(w, head, commits)
			}
			if err != nil {
				yield(Judged[T]{}, err)
				return
			}
			for _, item := range batch {
				if !yield(Judged[T]{item, standings}, nil) {
					return
				}
			}
		}
	}
}

// standingsOf is for some of the ancestors of a head. What waits on the host counts as of the last fetch.
func standingsOf(w *repo.Work, head *history.Commit, commits []*history.Commit) (*standing.Standings, error) {
	var waiting standing.Waiting
	if len(commits) > 0 {
		reviews, err := Reviews(w, repo.Survey)
		if err != nil {
			return nil, err
		}
		for _, review := range reviews {
			waiting.Heads = append(waiting.Heads, review.Head)
			waiting.Shared = reviews[0].Shared
		}
	}
	return standing.Of(w.Repo.Graph, head, waiting, commits)
}

func batchesOf[T any](items iter.Seq2[T, error]) iter.Seq2[[]T, error] {
	return func(yield func([]T, error) bool) {
		batch := make([]T, 0, firstBatch)
		for item, err := range items {
			if err != nil {
				yield(nil, err)
				return
			}
			batch = append(batch, item)
			if len(batch) < cap(batch) {
				continue
			}
			if !yield(batch, nil) {
				return
			}
			batch = make([]T, 0, min(2*len(batch), largestBatch))
		}
		yield(batch, nil)
	}
}
