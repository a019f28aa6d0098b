package syncing

import (
	"context"
	"fmt"

	"tabletrail/internal/laptop"
	"tabletrail/internal/laptop/readers"
	"tabletrail/internal/laptop/roster"
)

// keepingUp marks the context of the sync that keepUpReaders starts, so that it starts no other.
type keepingUp struct{}

// keepUpReaders ends a sync with the home. It lands the keys that are due, or lists the laptop of somebody who has just heard
// that they are a reader. It returns the notes for the user.
func keepUpReaders(ctx context.Context, l *laptop.Laptop) []string {
	if ctx.Value(keepingUp{}) != nil {
		return nil
	}
	committed, notes, err := readers.KeepUp(ctx, l)
	if err == nil && (committed || len(notes) > 0) {
		if err = roster.JoinBeforeSending(ctx, l); err == nil {
			_, err = ShareMembers(context.WithValue(ctx, keepingUp{}, true), l)
		}
	}
	if err != nil {
		notes = append(notes, fmt.Sprint("the readers' keys are not up to date, and the next sync tries again: ", err))
	}
	return notes
}
