package repo

import (
	"cmp"
	"context"

	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/store"
)

// IndexHistory brings the index of history up to a head of the shared main branch. The next save keeps it. If it fails,
// commands only take longer.
func (r *Repo) IndexHistory(ctx context.Context, main chunk.Hash) {
	if head, err := r.Graph.Load(main); err == nil {
		_ = r.Graph.Index(ctx, head)
	}
}

// indexHistory is IndexHistory for main as the survey has it, or else as this laptop does.
func (w *Work) indexHistory(ctx context.Context) {
	shared, _ := w.Metadata.RemoteBranches(Survey) // whoever needs them reports any damage
	own := w.Branches[MainBranch]
	if w.Branch == MainBranch {
		own = w.Head.Hash
	}
	w.Repo.IndexHistory(ctx, cmp.Or(shared[MainBranch], own))
}

// dropHistoryIndex saves the state without the index of history. The next save of work builds it again.
func (r *Repo) dropHistoryIndex() error {
	return r.update(func(s *State) error {
		r.Graph.ForgetIndex(s.History)
		return nil
	})
}

// despiteHistoryIndex runs a collection, which stops at damage. If it does, it tries again without the index of history.
func (r *Repo) despiteHistoryIndex(ctx context.Context, drop func(context.Context) (store.Freed, error)) (store.Freed, error) {
	freed, err := drop(ctx)
	if chunk.IsDamage(err) && r.dropHistoryIndex() == nil {
		return drop(ctx)
	}
	return freed, err
}

// rebuildHistoryIndex saves a new index of history, if the database is sound enough for that.
func (r *Repo) rebuildHistoryIndex(ctx context.Context) {
	if w, err := r.View(); err == nil {
		w.indexHistory(ctx)
		_ = r.update(func(*State) error { return nil })
	}
}
