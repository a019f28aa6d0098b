package ui

import (
	"context"
	"sync"

	"tabletrail"
)

// A watcher syncs by itself while the page's switch is on.
type watcher struct {
	// lifetime is the server's. It is set before the first call.
	lifetime context.Context
	running  sync.WaitGroup

	mu sync.Mutex
	// place is the one that is watched, and stop ends that. Both are empty while nothing is.
	place string
	stop  func()
}

func isWatched(config map[string]string) bool { return config[tabletrail.WatchSetting] == "on" }

func (w *watcher) isOn() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.place != ""
}

// follow has a place watched, or none if its name is empty. A sync that is under way goes on.
func (w *watcher) follow(s *Server, dir, place string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if place == w.place || w.lifetime == nil || w.lifetime.Err() != nil {
		return
	}
	if w.stop != nil {
		w.stop()
	}
	w.place = place
	w.stop = nil
	if place == "" {
		return
	}
	ctx, stop := context.WithCancel(w.lifetime)
	w.stop = stop
	run := func(_ context.Context, db *tabletrail.DB, o tabletrail.SyncOptions) error {
		_, err := s.syncs.run(s.activity.watch(w.lifetime), db, o, true)
		return err
	}
	w.running.Go(func() {
		if tabletrail.Watch(ctx, dir, tabletrail.WatchOptions{Remote: place, Sync: run}) != nil && ctx.Err() == nil {
			w.follow(s, dir, "") // the next status starts it again
		}
	})
}

func setWatch(_ context.Context, db *tabletrail.DB, in struct{ On bool }) (nothing, error) {
	text := ""
	if in.On {
		text = "on"
	}
	return nothing{}, db.Configure(map[string]string{tabletrail.WatchSetting: text})
}
