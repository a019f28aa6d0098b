package remote

import (
	"context"
	"fmt"

	"tabletrail/internal/repo"
)

// Clone completes a database that repo.Create opened, and whose remote is this host: it fetches whatever the store
// lacks, and builds main. If it is cut short, the next call goes on from where it was.
func (h *Host) Clone(ctx context.Context) error {
	if err := h.Fetch(ctx); err != nil {
		return err
	}
	hash, ok := h.mirror.refs[repo.MainBranch]
	if !ok {
		return fmt.Errorf("%w with a branch %s: push one first", ErrEmpty, repo.MainBranch)
	}
	head, err := h.repo.Graph.Load(hash)
	if err != nil {
		return err
	}
	if err := h.fetchSnapshot(ctx, h.current().snapshot); err != nil {
		return err
	}
	return h.repo.Begin(ctx, head)
}
