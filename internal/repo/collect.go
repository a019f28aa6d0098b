package repo

import (
	"context"

	"tabletrail/internal/store"
)

// Collect removes all that the branches, the working set and the indexes don't need, such as the tables of old
// commits, which are built again when something asks for them. Readers and writers may go on meanwhile.
func (r *Repo) Collect(ctx context.Context) (store.Freed, error) {
	w, err := r.View()
	if err != nil {
		return store.Freed{}, err
	}
	// An index that is behind keeps the rows that it was built from.
	if err := r.Env.Indexes.CatchUp(ctx, w.Data); err != nil {
		return store.Freed{}, err
	}
	if err := w.KeepIndexes(); err != nil {
		return store.Freed{}, err
	}
	return r.Store.Collect(ctx)
}
