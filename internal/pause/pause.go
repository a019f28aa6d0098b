// Package pause is sleep that a context can cut short.
package pause

import (
	"context"
	"time"
)

// For waits until d has passed or ctx is done, and reports whether ctx is still alive.
func For(ctx context.Context, d time.Duration) bool {
	if d > 0 && ctx.Err() == nil {
		timer := time.NewTimer(d)
		defer timer.Stop()
		select {
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
