package regions

import (
	"context"
	"errors"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/bucket"
	"tabletrail/internal/laptop"
	"tabletrail/internal/laptop/syncing"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/land/merging"
	"tabletrail/internal/repo"
)

const (
	// longestRetry bounds the wait after a region's failures, which doubles with each in a row.
	longestRetry = time.Minute
	// longestQueue is how long a region's queue is left to its laptops, while any is at work.
	longestQueue = 15 * time.Second
	// longestAbsence is how long a region goes without a round, if nothing is seen to happen. One may find its patience at an end.
	longestAbsence = 5 * time.Minute
)

// A follower reads one region's host, and hands the region to a round when that or the whole has changed. It uses the region
// only between rounds, but goes on merging what its laptops leave in the queue.
type follower struct {
	*watch
	name   string
	region *region
	// round is nil unless the region is in one. last is when it was handed over, and due that it must be again.
	round chan ending
	last  time.Time
	due   bool
	// retry is the wait after the last round, if that failed.
	retry time.Duration
	// read is the generation of the region's host that the last round left, and readWhole that of the whole's.
	read, readWhole uint64
	// keepAt is when the region's standby is next tended.
	keepAt time.Time

	// lookout is a client of the follower's own, for a copy that may have been closed since.
	lookout *remote.Client
	copied  *laptop.Laptop
	// seen and queue are what it found last.
	seen  uint64
	queue format.Queue
	// oldest is when the first of that queue was found.
	oldest time.Time
}

func (f *follower) run(ctx context.Context) {
	f.due = true
	for {
		if f.round == nil {
			f.keepIfDue(ctx)
		}
		if f.round == nil && f.isDue() {
			f.handOver(ctx)
		}
		wait, woken := f.pace.untilLook(len(f.queue) > 0)
		select {
		case e := <-f.round:
			f.end(e)
		case <-woken:
			async.Pause(ctx, drawn(quickestLook)/2)
			f.look(ctx)
		case <-time.After(wait):
			f.look(ctx)
		case <-ctx.Done():
			return
		}
	}
}

func (f *follower) isDue() bool {
	since := time.Since(f.last)
	changed := f.due || f.seen > f.read || f.pace.whole() > f.readWhole
	return changed && since > max(f.retry, f.pace.rest()) || since > longestAbsence
}

func (f *follower) handOver(ctx context.Context) {
	h := handover{region: f.region, ended: make(chan ending, 1)}
	if f.due || f.seen > f.read {
		h.failure = f.pace.inTurn(ctx, func() error { return f.catchUp(ctx, f.region, f.lastRead(), false) })
	}
	if f.copied != f.region.laptop {
		f.copied, f.lookout = f.region.laptop, nil
	}
	f.last, f.due = time.Now(), false
	select {
	case f.ready <- h:
		f.round = h.ended
	case <-ctx.Done():
	}
}

func (f *follower) end(e ending) {
	f.round, f.readWhole = nil, e.generation
	f.due = f.due || e.unfinished || f.region.client == nil
	if f.region.client != nil {
		f.read = f.region.client.Mirror.Fetched.Generation
	}
	if f.copied != f.region.laptop {
		f.copied, f.lookout = f.region.laptop, nil
	}
	f.retry = min(max(2*f.retry, quickestLook), longestRetry)
	if !e.failed {
		f.retry = 0
	}
}

// look takes one request, unless the host has changed. The next round explains any failure.
func (f *follower) look(ctx context.Context) {
	if f.copied == nil {
		return
	}
	if err := async.Guard(func() error { return f.readHost(ctx) }); err != nil {
		f.lookout, f.queue = nil, nil
		f.seen, f.due = 0, true
	}
}

func (f *follower) readHost(ctx context.Context) (err error) {
	if f.lookout == nil {
		if f.lookout, err = f.copied.Dial(ctx, repo.Origin, nil); err != nil {
			return err
		}
	}
	defer func() { f.pace.noteThrottle(bucket.ThrottledAt(f.lookout.Bucket)) }()
	v, err := f.lookout.ReadManifest(bucket.CanWait(ctx))
	if err != nil || v.Generation == f.seen && len(f.queue) == 0 {
		return err
	}
	host, err := f.lookout.CatchUpUntil(bucket.CanWait(ctx), v, nil)
	if err != nil {
		return err
	}
	if host.Generation > max(f.seen, f.read) && f.round == nil {
		f.pace.noteWork(0)
	}
	if len(f.queue) == 0 || !host.Queue.Has(f.queue[0].Request) {
		f.oldest = time.Now()
	}
	isStill := host.Generation == f.seen
	f.seen, f.queue = host.Generation, host.Queue
	if len(f.queue) == 0 || !f.isLeftToMerge(isStill) {
		return nil
	}
	f.queue = nil
	return f.pace.inTurn(ctx, func() error { return landQueue(ctx, f.copied) })
}

// isLeftToMerge reports whether the exchange should merge the queue. While laptops swap, one of them soon will, and at a
// cost in requests that is theirs anyway.
func (f *follower) isLeftToMerge(isStill bool) bool {
	return isStill && !f.pace.isThrottled() || time.Since(f.oldest) > longestQueue
}

// landQueue merges a region's queue in this process, which is quicker, and in another if that takes too much.
func landQueue(ctx context.Context, copied *laptop.Laptop) error {
	err := within(ctx, firstTicks, firstBytes, func(ctx context.Context) error {
		_, err := syncCopy(ctx, copied, nil)
		return err
	})
	if errors.Is(err, merging.ErrTooCostly) {
		_, err = syncCopy(ctx, copied, syncing.Understudy(copied))
	}
	return err
}
