package land

import (
	"context"
	"slices"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/bucket"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/land/policy"
	"tabletrail/internal/repo"
)

// caughtUp is where a catch-up ended.
type caughtUp struct {
	remote.Fetched
	built bool
	took  time.Duration
}

// A goal is how far a laptop must catch up to be up to date.
type goal struct {
	// began is the first manifest that the sync read, and saved the record that saved its work.
	began, saved uint64
	own          format.ID
	// atHome says that others' large entries need not be merged. Whoever syncs with a carrier must take all work along.
	atHome bool
}

// goal returns the sync's goal, which is known once its work is saved.
func (d *driver) goal() (g goal, known bool) {
	if d.own == nil {
		return goal{began: d.began, saved: d.began, atHome: d.client.AtHome()}, true
	}
	return goal{began: d.began, saved: d.own.request.SavedAt, own: d.own.request.ID, atHome: d.client.AtHome()}, !d.unsaved()
}

// isMet reports whether the laptop's own work, and all small entries that were saved before the sync began, are merged by a generation.
func (g goal) isMet(generation uint64, queue format.Queue) bool {
	return generation >= g.saved && !slices.ContainsFunc(queue, g.needs)
}

func (g goal) needs(e format.Entry) bool {
	return e.Generation <= g.began && (!e.Large || !g.atHome) || e.Request == g.own
}

func (d *driver) startCatchUp(ctx context.Context, build bool) {
	var enough func(uint64, format.Queue) bool
	if g, known := d.goal(); known && !build {
		enough = g.isMet
	}
	catchUp, landing := d.follower(), d.state.Role() == policy.Landing
	if build || landing || d.merges.queue {
		catchUp = d.client.CatchUpUntil
	} else {
		ctx = bucket.CanWait(ctx) // its reads of the log too
	}
	v, began := d.view, time.Now()
	d.catchingUp = async.Start(func() (caughtUp, error) {
		fetched, err := catchUp(bucket.Aside(ctx), v, enough)
		if err == nil && build && landing {
			d.downloadSmall(ctx, fetched.Queue)
		}
		if err == nil && build {
			_, err = d.client.Build(ctx, fetched.Refs[d.branch])
		}
		d.client.Options.Trace("caught up to generation %d in %v, built %v", fetched.Generation, time.Since(began), build)
		return caughtUp{Fetched: fetched, built: build, took: time.Since(began)}, err
	})
}

// follower returns the client's Follow, for as far as the laptop's own verdict. Entries are merged about in order.
func (d *driver) follower() func(context.Context, *remote.View, func(uint64, format.Queue) bool) (remote.Fetched, error) {
	var decidedAt uint64
	if d.own != nil {
		decidedAt = d.own.request.DecidedAt
	}
	return func(ctx context.Context, v *remote.View, enough func(uint64, format.Queue) bool) (remote.Fetched, error) {
		return d.client.Follow(ctx, v, enough, decidedAt)
	}
}

func (d *driver) noteCatchUp(ctx context.Context) error {
	done, err := async.Take(&d.catchingUp)
	if repo.IsOwnFault(err) && d.unsaved() {
		d.trouble = err // to the policy, the catch-up is still going on
		return nil
	}
	if err != nil {
		return err
	}
	d.fetched = done.Fetched
	if err := d.observe(ctx, policy.ManifestSeen{}); err != nil {
		return err
	}
	g, known := d.goal()
	ahead := slices.IndexFunc(done.Queue, func(e format.Entry) bool { return e.Request == g.own })
	if ahead < 0 {
		ahead = len(done.Queue)
	}
	if known {
		d.prefetch(ctx, g, done.Queue)
		d.takeUndoneJobs()
	}
	enough := known && g.isMet(done.Generation, done.Queue)
	large := slices.ContainsFunc(done.Queue, format.Entry.IsLarge)
	d.push(policy.CaughtUp{Generation: done.Generation, Built: done.built, Took: done.took, Enough: enough, Ahead: ahead, Large: large})
	return nil
}

// takeUndoneJobs leaves them for later while the laptop lands, since its swaps need its uplink.
func (d *driver) takeUndoneJobs() {
	if d.given != nil && d.view.Lander.ID != d.me {
		for _, job := range d.client.Joiner.Undone() {
			d.given(job)
		}
	}
}

// prefetch downloads the entries that will be merged before the goal is met, so that only their merges remain to be fetched.
func (d *driver) prefetch(ctx context.Context, g goal, queue format.Queue) {
	if g.isMet(g.saved, queue) {
		return
	}
	wanted := slices.DeleteFunc(slices.Clone(queue), func(e format.Entry) bool {
		return !g.needs(e) && (e.Generation > g.saved || remote.IsLarge(e) || e.Large)
	})
	if len(wanted) > d.client.Options.JoinAfter || d.client.IsThrottled(d.view) { // so many will be joined
		wanted = slices.DeleteFunc(wanted, func(e format.Entry) bool { return !remote.IsLarge(e) })
	}
	for _, e := range wanted {
		d.download(bucket.CanWait(ctx), e)
	}
}

// downloadSmall has the entries that a lander will merge first come down while it builds.
func (d *driver) downloadSmall(ctx context.Context, queue format.Queue) {
	for _, e := range queue {
		if !remote.IsLarge(e) {
			d.download(ctx, e)
		}
	}
}

// download starts an entry's download, and reports whether that has ended.
func (d *driver) download(ctx context.Context, e format.Entry) bool {
	return d.client.StartEntry(bucket.Aside(ctx), e, func() { async.Signal(d.mergerWake) })
}
