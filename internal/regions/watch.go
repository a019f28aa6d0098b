package regions

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/base/seq"
	"tabletrail/internal/laptop/standby"
	"tabletrail/internal/laptop/syncing"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
)

// Under Watch each region has a follower, which reads its host and hands it to the next round when there is anything to do. Only
// one round at a time can land its work. So one lifts while the one before it lands, and the one before that lowers. A round
// takes all the regions that have come meanwhile, and so grows with the load.

// A Watcher says who listens to Exchange.Watch, and lasts from one call to the next.
type Watcher struct {
	// SyncWhole syncs the full copy. With lands set it stays while other full copies are at work.
	SyncWhole func(ctx context.Context, lands bool) error
	// Done is told of each round that has done anything, and Failed of all the regions that fail, whenever any does.
	// They are called one at a time.
	Done   func(Report)
	Failed func(error)
	// Open is how long a watch lasts, if it has done anything and then meets a lull. Closing the copies removes their garbage.
	Open time.Duration

	pace pace
}

const (
	// A watch that meets no lull lasts this many times as long as Open, and so does one with nothing to do.
	longestOpen = 6
	// lull is how long nobody must have been at work.
	lull = 5 * time.Second
	// While the exchange is busy, the full copy's own branch follows only this often.
	slowestFollowing = 15 * time.Second
)

type watch struct {
	*Exchange
	*Watcher
	began time.Time
	// ready takes the regions that wait for a round, and abort ends the watch with an error.
	ready chan handover
	abort context.CancelCauseFunc
	// following ends when the watch is to. tasks are the followers and rounds.
	following context.Context
	tasks     sync.WaitGroup

	// telling guards what follows.
	telling  sync.Mutex
	followed map[string]bool
	failures map[string]error
	hasDone  bool
}

// A handover gives a region that has been read to a round, which sends the ending.
type handover struct {
	*region
	failure error
	ended   chan ending
}

// An ending says whether a region has failed in a round, or has more to do.
type ending struct {
	failed, unfinished bool
	// generation is that of the whole's host, as the round last read it.
	generation uint64
}

var errWatchIsOver = errors.New("the watch has lasted long enough")

// Watch makes rounds whenever there is work. It returns nil once ctx ends or the copies should be reopened, and an error
// if the whole survey's host fails.
func (x *Exchange) Watch(ctx context.Context, o *Watcher) error {
	x.enlargeCache()
	if err := o.SyncWhole(ctx, true); err != nil {
		return err
	}
	if _, err := x.lastKnownIfFit(ctx); err != nil {
		return err
	}
	if err := x.newRound().run(ctx, func(context.Context) (map[string]error, error) { return nil, nil }); err != nil {
		return err
	}
	working, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	following, end := context.WithCancelCause(working)
	defer end(nil)
	w := &watch{Exchange: x, Watcher: o, began: time.Now(), ready: make(chan handover), abort: abort, following: following}
	w.followed, w.failures = map[string]bool{}, map[string]error{}
	w.pace.start()
	w.tasks.Go(func() { w.followWhole(working, end) })
	w.dispatch(working)
	w.tasks.Wait()
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(working)
}

// dispatch starts a round for the regions that are ready, whenever the last has lifted its work.
func (w *watch) dispatch(ctx context.Context) {
	var waiting []handover
	prepared := make(chan struct{}, 1)
	prepared <- struct{}{}
	for w.meetRegions(ctx); ; {
		var mayStart <-chan struct{}
		if len(waiting) > 0 {
			mayStart = prepared
		}
		select {
		case h := <-w.ready:
			waiting = append(waiting, h)
		case <-mayStart:
			given, gap := waiting, time.After(w.pace.betweenRounds())
			waiting = nil
			w.tasks.Go(func() {
				w.runRound(ctx, given, func() {
					go func() {
						<-gap
						prepared <- struct{}{}
					}()
				})
			})
		case <-w.following.Done():
			return
		}
	}
}

func (w *watch) runRound(ctx context.Context, given []handover, prepared func()) {
	r := w.newRound()
	r.prepared = sync.OnceFunc(prepared)
	defer r.prepared()
	slices.SortFunc(given, func(a, b handover) int { return strings.Compare(a.name, b.name) })
	failures := map[string]error{}
	for _, h := range given {
		r.active = append(r.active, h.region)
		if h.failure != nil {
			failures[h.name] = h.failure
		}
	}
	names := seq.Map(given, func(h handover) string { return h.name })
	err := w.run(ctx, r, names, func(context.Context) (map[string]error, error) { return failures, nil })
	for _, h := range given {
		failure := r.report.Failures[h.name]
		unfinished := err != nil || failure != nil || h.leftWork || h.isUnfinished
		h.ended <- ending{failed: failure != nil && !isSetback(failure), unfinished: unfinished, generation: r.generation}
	}
}

// run runs a round with some regions, and tells of it.
func (w *watch) run(ctx context.Context, r *round, names []string, gather gathering) error {
	err := async.Guard(func() error { return r.run(ctx, gather) })
	if err != nil && !isSetback(err) {
		w.abort(err)
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	w.meetRegions(ctx)
	w.telling.Lock()
	defer w.telling.Unlock()
	if !r.report.IsIdle() {
		w.hasDone = true
		w.pace.noteWork(r.report.Syncs)
		w.Done(r.report)
	}
	maps.DeleteFunc(w.failures, func(name string, _ error) bool { return err == nil && slices.Contains(names, name) })
	failed := false
	for name, failure := range r.report.Failures {
		if !isSetback(failure) {
			w.failures[name], failed = failure, true
		}
	}
	if failed {
		w.Failed(Report{Failures: w.failures}.Err())
	}
	return err
}

// meetRegions gives a follower to each region that has none. Those that have yet to be made first get a round together, beside
// the others, since it takes a pass over all tables.
func (w *watch) meetRegions(ctx context.Context) {
	known := w.lastRead()
	w.telling.Lock()
	defer w.telling.Unlock()
	var unmade []string
	for _, name := range w.among(known.names) {
		switch {
		case w.followed[name]:
		case slices.Contains(known.made, name):
			w.follow(name)
		default:
			unmade = append(unmade, name)
		}
		w.followed[name] = true
	}
	w.pace.setRegions(len(w.followed))
	if len(unmade) == 0 {
		return
	}
	w.tasks.Go(func() {
		r := w.newRound()
		_ = w.run(ctx, r, unmade, func(ctx context.Context) (map[string]error, error) { return r.fetchSome(ctx, known, unmade), nil }) // the followers try again
		for _, name := range unmade {
			w.follow(name)
		}
	})
}

func (w *watch) follow(name string) {
	w.tasks.Go(func() { (&follower{watch: w, name: name, region: w.region(name)}).run(w.following) })
}

// followWhole reads the whole's host about once a second. It lands the work of full copies, and ends the watch in time.
func (w *watch) followWhole(ctx context.Context, end context.CancelCauseFunc) {
	notes, err := w.Whole.Repo.Metadata()
	var lookout *remote.Client
	if err == nil {
		lookout, err = w.Whole.Dial(ctx, notes.HomeRemote(), nil)
	}
	synced, syncedAt := w.lastRead().host.Generation, time.Now()
	for err == nil && async.Pause(w.following, drawn(quickestLook)) {
		var host remote.Fetched
		var isDue bool
		if host, isDue, err = w.lookAtWhole(ctx, lookout); err != nil {
			break
		}
		if isDue || host.Generation != synced && (w.pace.quietFor() > quickestLook || time.Since(syncedAt) > slowestFollowing) {
			err = w.syncWhole(ctx, isDue)
			synced, syncedAt = host.Generation, time.Now()
		}
		if w.isOver() || w.hasMoved(notes) {
			end(errWatchIsOver)
		}
	}
	if err != nil {
		w.abort(err)
	}
}

// lookAtWhole also reports whether there is work to land, of this copy's or another's.
func (w *watch) lookAtWhole(ctx context.Context, lookout *remote.Client) (host remote.Fetched, isDue bool, err error) {
	brief, cancel := standby.ForLook(ctx, w.Whole.Repo)
	defer cancel()
	v, err := lookout.ReadManifest(brief)
	if err == nil {
		host, err = lookout.CatchUpUntil(ctx, v, nil)
	}
	if err != nil {
		return host, false, lookout.Finish(nil, err)
	}
	w.pace.noteWhole(host.Generation)
	own, err := w.Whole.Repo.View()
	if len(host.Queue) > 0 || err != nil {
		return host, true, err
	}
	if own.Branch == repo.MainBranch && own.Merge.IsZero() {
		isDue, err = syncing.HasAnythingFor(own, lookout.Name)
	}
	return host, isDue, err
}

func (w *watch) syncWhole(ctx context.Context, lands bool) error {
	if lands { // or it would undo a round's work
		w.landing.Lock()
		defer w.landing.Unlock()
	}
	return w.SyncWhole(ctx, lands)
}

func (w *watch) isOver() bool {
	w.telling.Lock()
	defer w.telling.Unlock()
	lasted := time.Since(w.began)
	return lasted > longestOpen*w.Open || lasted > w.Open && w.hasDone && w.pace.quietFor() > lull
}
