package upkeep

import (
	"context"
	"fmt"

	"tabletrail/internal/data/history"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// dropUnbuiltReviews takes out of sight each review branch that can't be built from the host's sound files, and says
// why. Such a one stops every review, and can't be rejected. Its commits stay on the host.
func (a *audit) dropUnbuiltReviews(ctx context.Context) (damage []error, err error) {
	for _, branch := range a.refs.Names() {
		if !remote.IsReview(branch) {
			continue
		}
		head, err := a.client.Repo.Graph.Load(a.refs[branch])
		if err != nil {
			return nil, err
		}
		_, fault := a.client.Repo.Graph.Snapshot(ctx, head)
		if fault == nil {
			continue
		}
		if !chunk.IsDamage(fault) || repo.IsOwnFault(fault) {
			return nil, fault
		}
		if err := a.dropReview(ctx, branch, head); err != nil {
			return nil, err
		}
		damage = append(damage, fmt.Errorf("%s is dropped, since nobody can build it: %w", branch, fault))
	}
	return damage, nil
}

func (a *audit) dropReview(ctx context.Context, branch string, head *history.Commit) error {
	_, err := a.client.Amend(ctx, func(v *remote.View, refs history.Refs) (*format.Manifest, error) {
		if refs[branch] != head.Hash {
			return nil, nil
		}
		moves := []format.Move{{Ref: branch}, {Ref: format.UnbuiltPrefix + head.Hash.String(), Head: head.Hash}}
		return a.client.Successor(ctx, v, &format.Record{Moves: moves})
	})
	return err
}
