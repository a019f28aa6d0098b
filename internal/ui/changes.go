package ui

import (
	"context"
	"errors"
	"strings"

	"tabletrail"
)

// commit commits the version that the person saw, and no other.
func commit(ctx context.Context, db *tabletrail.DB, in struct{ Message, Seen string }) (tabletrail.CommitResult, error) {
	message := strings.TrimSpace(in.Message)
	if message == "" {
		return tabletrail.CommitResult{}, errors.New("say in a few words what you did")
	}
	done, err := db.CommitVersion(ctx, message, in.Seen)
	done.WouldBeHeld = plainReasons(done.WouldBeHeld)
	return done, err
}

// discard drops the uncommitted changes of one table, or of all, unless there are others than the person saw.
func discard(ctx context.Context, db *tabletrail.DB, in struct{ Table, Seen string }) (nothing, error) {
	return nothing{}, db.Edit(ctx, func(e *tabletrail.Editor) error {
		if err := e.State().RequireVersion(in.Seen); err != nil {
			return err
		}
		if in.Table == "" {
			return e.Restore(ctx, "HEAD")
		}
		return e.Restore(ctx, "HEAD", in.Table)
	})
}
