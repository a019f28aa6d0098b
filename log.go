package tabletrail

import (
	"cmp"
	"context"
	"iter"
	"time"

	"tabletrail/internal/data/history"
	"tabletrail/internal/repo/inspect"
	"tabletrail/internal/storage/chunk"
)

// A Commit is one version in the history.
type Commit struct {
	Hash    Hash   `json:"commit"`
	Parents []Hash `json:"parents"`
	Author  string `json:"author"`
	// Time is in the author's own zone.
	Time    time.Time `json:"date"`
	Message string    `json:"message"`
	// Unproved is set if the survey has names proved, and no key of Author's signed the commit. Only logs, blame and
	// the commit of a diff set it.
	Unproved bool `json:"unproved,omitempty"`
}

func commitOf(c *history.Commit) Commit {
	return Commit{Hash: hashOf(c.Hash), Parents: convertAll(c.Parents, hashOf), Author: c.Author, Time: c.Time, Message: c.Message}
}

// Log yields a revision's commit and all its ancestors, newest first. An error ends the sequence.
func (s *State) Log(ctx context.Context, revision string) iter.Seq2[Commit, error] {
	return s.walk(ctx, revision, func(head *history.Commit) iter.Seq2[*history.Commit, error] {
		return s.work.Repo.Graph.Log(head)
	})
}

// FirstParents is Log without the commits that merges brought in.
func (s *State) FirstParents(ctx context.Context, revision string) iter.Seq2[Commit, error] {
	return s.walk(ctx, revision, func(head *history.Commit) iter.Seq2[*history.Commit, error] {
		return s.work.Repo.Graph.Line(head, (*history.Commit).FirstParent)
	})
}

// FirstParentsTo is FirstParents for a caller that looks for where an ancestor came in. Beyond the first n commits, it
// may leave out those that are more than n above that place.
func (s *State) FirstParentsTo(ctx context.Context, revision, ancestor string, n int) iter.Seq2[Commit, error] {
	sought, err := s.work.Resolve(ancestor)
	if err != nil {
		return failed[Commit](err)
	}
	return s.walk(ctx, revision, func(head *history.Commit) iter.Seq2[*history.Commit, error] {
		return inspect.FirstParentsTo(s.work.Repo.Graph, head, sought, n)
	})
}

func (s *State) walk(ctx context.Context, revision string, from func(*history.Commit) iter.Seq2[*history.Commit, error]) iter.Seq2[Commit, error] {
	head, err := s.work.Resolve(revision)
	if err != nil {
		return failed[Commit](err)
	}
	marker, err := s.nameMarker()
	if err != nil {
		return failed[Commit](err)
	}
	return func(yield func(Commit, error) bool) {
		for c, err := range from(head) {
			if err = cmp.Or(err, ctx.Err()); err != nil {
				yield(Commit{}, err)
				return
			}
			if !yield(marker.commitOf(c), nil) {
				return
			}
		}
	}
}

// Contains reports whether one revision is another, or is among its ancestors.
func (s *State) Contains(revision, ancestor string) (bool, error) {
	head, err := s.work.Resolve(revision)
	if err != nil {
		return false, err
	}
	old, err := s.work.Resolve(ancestor)
	if err != nil {
		return false, err
	}
	return s.work.Repo.Graph.IsAncestor(old, head)
}

// MergedBy returns the commits that a merge brought in: its ancestors that its first parent lacks. Each comes after
// its children, and one laptop's commits stay together.
func (s *State) MergedBy(merge Hash) ([]Commit, error) {
	var h chunk.Hash
	if err := h.UnmarshalText([]byte(merge)); err != nil {
		return nil, err
	}
	c, err := s.work.Repo.Graph.Load(h)
	if err != nil {
		return nil, err
	}
	marker, err := s.nameMarker()
	if err != nil {
		return nil, err
	}
	merged, err := inspect.MergedBy(s.work.Repo.Graph, c)
	return convertAll(merged, marker.commitOf), err
}
