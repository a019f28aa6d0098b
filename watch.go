package tabletrail

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"tabletrail/internal/laptop"
	"tabletrail/internal/laptop/syncing"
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
	// Sync, if it is set, is called in place of DB.Sync, with the options that this would get.
	Sync func(context.Context, *DB, SyncOptions) error
	// Failed is told of each sync that fails, and of how long it will be until the next try.
	Failed func(err error, wait time.Duration)
}

// Watch syncs the database in dir whenever its current branch has a commit or a file that the remote lacks, until ctx ends. It
// commits nothing, so uncommitted changes stay on the laptop, and it waits while a merge is open.
//
// It makes no request while there is nothing to send, so others' work arrives only with the next sync. After a failure
// it waits for a random time, which grows to between one and three minutes.
func Watch(ctx context.Context, dir string, o WatchOptions) error {
	w := &watched{dir: dir, WatchOptions: o}
	if w.Failed == nil {
		w.Failed = func(error, time.Duration) {}
	}
	_, err := w.due()
	if err == nil {
		err = watch.Watcher{Due: w.due, Sync: w.sync, Failed: w.Failed, Chance: rand.Float64}.Run(ctx)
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
}

func (w *watched) close() (err error) {
	if w.db != nil {
		err = w.db.Close()
	}
	w.db = nil
	return err
}

func (w *watched) due() (due bool, err error) {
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
	if version == w.idle || !s.work.Merge.IsZero() {
		return false, nil
	}
	w.Remote = cmp.Or(w.Remote, w.db.UsualRemote())
	if _, err := dial.Stored(w.db.repo, w.Remote); err != nil {
		return false, err
	}
	due, err = syncing.HasAnythingFor(s.work, w.Remote)
	due = due || w.AtStart
	if !due && err == nil {
		w.idle = version
	}
	return due, err
}

func (w *watched) sync(ctx context.Context) (err error) {
	o := SyncOptions{Remote: w.Remote, KeepEdits: true}
	if w.Sync != nil {
		err = w.Sync(ctx, w.db, o)
	} else {
		_, err = w.db.Sync(ctx, o)
	}
	if err == nil {
		w.AtStart = false
		w.opened = time.Time{} // a sync may leave garbage, which closing removes
	}
	return err
}
