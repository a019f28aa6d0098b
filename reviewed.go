package tabletrail

import (
	"context"

	"tabletrail/internal/repo"
)

// HasReviewed reports whether this copy has merged work that still waits on the host, so that a Sync finishes its review.
func (s *State) HasReviewed(ctx context.Context, r Review) (bool, error) {
	shared, err := s.work.RemoteHead(repo.Survey, s.work.Branch)
	if shared == nil {
		return false, err
	}
	head, err := s.work.Resolve(r.Head)
	if err != nil {
		return false, err
	}
	return s.work.HasTaken(ctx, shared, head)
}
