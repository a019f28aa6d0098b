package tabletrail

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"tabletrail/internal/laptop"
	"tabletrail/internal/laptop/syncing"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/dial"
	"tabletrail/internal/remote/watch"
)

// reopenWatchedAfter is how long Watch keeps a database open, since that keeps its old files from being removed.
const reopenWatchedAfter = 10 * time.Minute

// WatchSetting is "page.watch", which is "on" if the page watches this copy. Commits are then saved without a click, which
// gains no speed. It is off because what has been sent can't be undone, and a link may be metered. Turn it on for
// people who forget to sync. No journal entry measures it.
const WatchSetting = laptop.WatchSetting

// WatchOptions say what Watch does, and who listens. The zero value is ready to use.
type WatchOptions struct {
	Remote string
	// AtStart makes one sync even if there is nothing to send.
	AtStart bool
	// Every, if it is set, also syncs once about this long has passed since the last sync, so that others' work arrives.
	Every time.Duration
	// Land is for a machine with a good link that is always on. It reads the host about once a second, stays caught up,
	// and merges the work of laptops that can't yet. That work is then merged within seconds, even if all of them are
	// far behind or close at once. It is off because of those requests. journal/lander.md measures it.
	Land bool
	// Sync, if it is set, is called in place of DB.Sync, with the options that this would get.
	Sync func(context.Context, *DB, SyncOptions) error
	// Failed is told of each sync that fails, and of how long it will be until the next try.
	Failed func(err error, wait time.Duration)
}

// Watch syncs the database in dir whenever its current branch has a commit or a file that the remote lacks, until ctx ends. It
// commits only the edits in linked files, so other changes stay on the laptop, and it waits while a merge is open.
//
// Without Every or Land it makes no request while there is nothing to send, so others' work arrives only with the next
// sync. After a failure it waits for a random time, which grows to between one and three minutes.
func Watch(ctx context.Context, dir string, o WatchOptions) error {
	if o.Every < 0 {
		return fmt.Errorf("the time between syncs, %v, is below zero", o.Every)
	}
	w := &watched{dir: dir, WatchOptions: o, owed: o.AtStart}
	w.schedule()
	if w.Failed == nil {
		w.Failed = func(error, time.Duration) {}
	}
	_, err := w.hasAnythingToSend()
	if err == nil {
		due := func() (bool, error) { return w.due(ctx) }
		err = watch.Watcher{Due: due, Sync: w.sync, Failed: w.Failed, Chance: rand.Float64, Keen: o.Land}.Run(ctx)
	}
	return errors.Join(err, w.close())
}

// watched is the database of one call of Watch.
type watched struct {
	WatchOptions
	dir    string
	db     *DB
	opened time.Time
	// idle is the version of the database when it was last found to have nothing to send.
	idle string
	// merging is set while a merge is open, and owed while a sync is due even with nothing to send.
	merging, owed bool
	// nextAt is when Every calls for one.
	nextAt time.Time
	// lookout reads host, which is opened with the database.
	lookout watch.Lookout
	host    *remote.Client
}

// schedule sets nextAt up to a tenth early, so that machines which were started together drift apart.
func (w *watched) schedule() { w.nextAt = time.Now().Add(w.Every - rand.N(w.Every/10+1)) }

func (w *watched) close() (err error) {
	if w.db != nil {
		err = w.db.Close()
	}
	w.db = nil
	w.host = nil
	return err
}

func (w *watched) due(ctx context.Context) (bool, error) {
	due, err := w.hasAnythingToSend()
	if due || w.merging || err != nil {
		return due, err
	}
	w.owed = w.owed || w.Every > 0 && time.Now().After(w.nextAt) || w.Land && w.othersAreAtWork(ctx)
	return w.owed && ctx.Err() == nil, nil
}

func (w *watched) othersAreAtWork(ctx context.Context) bool {
	if w.host == nil {
		host, err := dial.Host(ctx, w.db.repo, w.Remote, nil)
		if err != nil {
			return true // the sync will say why
		}
		w.host = host
	}
	return w.lookout.SeesWork(ctx, w.host)
}

func (w *watched) hasAnythingToSend() (due bool, err error) {
	if time.Since(w.opened) > reopenWatchedAfter {
		err = w.close()
	}
	if w.db == nil && err == nil {
		w.db, err = Open(w.dir)
		w.opened = time.Now()
	}
	if err != nil {
		return false, err
	}
	s, err := w.db.State()
	if err != nil {
		return false, err
	}
	version := s.work.Head.Hash.String() + s.HostVersion()
	w.merging = !s.work.Merge.IsZero()
	if version == w.idle || w.merging {
		return false, nil
	}
	w.Remote = cmp.Or(w.Remote, w.db.UsualRemote())
	if _, err := dial.Stored(w.db.repo, w.Remote); err != nil {
		return false, err
	}
	due, err = syncing.HasAnythingFor(s.work, w.Remote)
	if !due && err == nil {
		w.idle = version
	}
	return due, err
}

func (w *watched) sync(ctx context.Context) (err error) {
	o := SyncOptions{Remote: w.Remote, KeepEdits: true, Land: w.Land, isUnattended: true}
	if w.Sync != nil {
		err = w.Sync(ctx, w.db, o)
	} else {
		_, err = w.db.Sync(ctx, o)
	}
	if err == nil {
		w.owed = false
		w.schedule()
		w.opened = time.Time{} // a sync may leave garbage, which closing removes
	}
	return err
}
