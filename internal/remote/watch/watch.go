// Package watch says when a laptop that syncs by itself looks for commits, and when it tries the host again.
//
// Every wait is drawn at random. Laptops that were started together, or that lost the same host, therefore drift apart,
// and stay so.
package watch

import (
	"context"
	"time"

	"tabletrail/internal/base/async"
)

// These are mean waits. Each one that is drawn is between half and one and a half times as long.
const (
	// Look is the wait between two looks for commits.
	Look = 2 * time.Second
	// KeenLook takes its place on a machine that lands for others.
	KeenLook = time.Second
	// LongestRetry bounds the wait after a failure, which starts at twice Look and doubles with each failure in a row.
	LongestRetry = 2 * time.Minute
)

// A Watcher syncs whenever that is due.
type Watcher struct {
	// Due reports whether it is time to sync. Its error ends the watch.
	Due func() (bool, error)
	// Sync does so.
	Sync func(context.Context) error
	// Failed is told of each failure, and of how long it will be until the next try.
	Failed func(err error, wait time.Duration)
	// Chance returns a random number from 0 up to 1.
	Chance func() float64
	// Keen has it look every KeenLook.
	Keen bool
}

// Run watches until ctx ends, which is no error.
func (w Watcher) Run(ctx context.Context) error {
	mean, look := Look, Look
	if w.Keen {
		look = KeenLook
	}
	for wait := w.draw(look); async.Pause(ctx, wait); {
		due, err := w.Due()
		if err != nil {
			return err
		}
		if due {
			err = w.Sync(ctx)
		}
		if err == nil || ctx.Err() != nil {
			mean = Look
			wait = w.draw(look)
			continue
		}
		mean = min(2*mean, LongestRetry)
		wait = w.draw(mean)
		w.Failed(err, wait)
	}
	return nil
}

func (w Watcher) draw(mean time.Duration) time.Duration {
	return mean/2 + time.Duration(w.Chance()*float64(mean))
}
