package sim

import (
	"context"
	"time"

	"tabletrail/internal/remote"
	"tabletrail/internal/remote/watch"
)

// landFor has the laptop watch for a time, as with `sync --watch --land`.
func (l *Laptop) landFor(d time.Duration) {
	ctx, cancel := context.WithTimeout(l.world.ctx, d)
	defer cancel()
	l.Link = Office
	l.Lands = true
	var lookout watch.Lookout
	watcher := watch.Watcher{Keen: true, Chance: l.world.Random(l.Name).Float64, Failed: func(error, time.Duration) {}}
	watcher.Due = func() (due bool, _ error) {
		_ = l.online("look", func(ctx context.Context, _ *process, host *remote.Client, _ moment) error { // it may be killed
			due = lookout.SeesWork(ctx, host)
			return nil
		})
		return due, nil
	}
	watcher.Sync = func(context.Context) error {
		_, err := l.Sync()
		return err
	}
	l.world.Check(watcher.Run(ctx))
}
