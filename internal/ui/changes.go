package ui

import (
	"context"
	"fmt"

	"tabletrail"
	"tabletrail/internal/repo"
)

func commit(ctx context.Context, db *tabletrail.DB, in struct{ Message string }) (tabletrail.CommitResult, error) {
	return db.Commit(ctx, in.Message)
}

// discard drops the uncommitted changes of one table, or of all, unless there are others than the person saw.
func discard(ctx context.Context, db *tabletrail.DB, in struct{ Table, Seen string }) (nothing, error) {
	return nothing{}, db.Internal().Edit(ctx, func(w *repo.Work) error {
		if versionOf(w) != in.Seen {
			return fmt.Errorf("the tables have changed since you looked, so %w", errStale)
		}
		committed, err := w.DataAt(ctx, "HEAD")
		if err != nil {
			return err
		}
		if in.Table == "" {
			return w.Restore(ctx, committed)
		}
		return w.Restore(ctx, committed, in.Table)
	})
}
