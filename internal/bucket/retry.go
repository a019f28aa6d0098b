package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"tabletrail/internal/base/async"
)

// RetryOptions tunes Retry. The zero value suits any network host.
type RetryOptions struct {
	// Patience is how long a call may go on failing without progress. The
	// default is a minute. A host that has answered before and now accepts no
	// connection, as in a restart, gets a third of it.
	Patience time.Duration
	// ConnectPatience replaces it while nothing has ever connected. The default
	// is three seconds.
	ConnectPatience time.Duration
	// Local turns off hedging and the watch for stalls, for a disk: a second
	// attempt would only wait behind the first. That gain was not measured. It is
	// off for a network, where hedging pays (journal/bucket-clients.md).
	Local bool
	// Seed, if not zero, makes the backoff's jitter repeatable.
	Seed uint64
}

// Retry returns b with host faults hidden. A failed request is repeated, at once
// and then with backoff; a cut download goes on from where it stopped; and a
// request that is overdue is hedged with a second one.
//
// When it gives up, the error wraps ErrUnreachable. Any error wraps ErrNotSent
// only if no attempt left this machine; otherwise a Put or Delete that failed
// may yet be applied.
//
// A Swap that fails is not repeated, and one that is long overdue ends with ErrStalled.
// It may be hedged, since the same bytes on the same condition are applied only once.
// Every call of b must return promptly once its context is done.
func Retry(b Bucket, opt RetryOptions) Bucket {
	opt.Patience = cmp.Or(opt.Patience, time.Minute)
	opt.ConnectPatience = min(cmp.Or(opt.ConnectPatience, 3*time.Second), opt.Patience)
	opt.Seed = cmp.Or(opt.Seed, rand.Uint64())
	return &retrier{inner: b, opt: opt, pace: newPace(), link: link{uploads: map[*attemptState]bool{}}}
}

type retrier struct {
	inner      Bucket
	opt        RetryOptions
	link       link
	pace       *pace
	draws      atomic.Uint64
	swapStalls atomic.Int32 // stalled swaps since answers were last quick
}

// Unwrap returns the back end.
func (r *retrier) Unwrap() Bucket { return r.inner }

// ListsEarly reports whether a bucket from Retry is a disk. A file there can be listed a moment before it is durable.
func ListsEarly(b Bucket) bool {
	r := retrierOf(b)
	return r != nil && r.opt.Local
}

// retrierOf returns the bucket from Retry that b is, or that its method Unwrap leads to, or nil.
func retrierOf(b Bucket) *retrier {
	r, _ := As[*retrier](b)
	return r
}

// Latency returns the least time in which a bucket from Retry has had an answer on an open connection. It is 0 for a
// disk, and before the first answer.
func Latency(b Bucket) time.Duration { return quickestOf(b).answer }

// WriteLatency is Latency for a small write that had the uplink to itself.
func WriteLatency(b Bucket) time.Duration { return quickestOf(b).write }

// LeastTrip is Latency, but errs low where that may err high: while every read has had to open a connection.
func LeastTrip(b Bucket) time.Duration {
	r := retrierOf(b)
	if r == nil {
		return 0
	}
	r.link.mu.Lock()
	defer r.link.mu.Unlock()
	return r.link.leastTrip()
}

func quickestOf(b Bucket) quickest {
	r := retrierOf(b)
	if r == nil {
		return quickest{}
	}
	r.link.mu.Lock()
	defer r.link.mu.Unlock()
	return r.link.quickest
}

// tries is the history of one call since it last made progress.
type tries struct {
	since            time.Time
	failures, stalls int
	sent             bool // some attempt may have reached the host
	// pressing is set for a read that somebody waits for, if its last attempt was throttled. On a far link it is set
	// after any other failure, since seconds will go on connecting once the link is back.
	pressing bool
}

// longestWait bounds the backoff. A poll asks again soon at first, since it is downloads that must give way.
func (t *tries) longestWait() time.Duration {
	const pressingFor = 5 * time.Second
	if t.pressing && time.Since(t.since) < pressingFor {
		return 100 * time.Millisecond
	}
	return 2 * time.Second
}

// leastAttempts is how often a call that reaches the host is tried, since one large upload can outlast any patience.
const leastAttempts = 3

// longestSilence keeps the next attempt from outlasting the call's patience without moving. It is 0 for no limit.
func (t *tries) longestSilence(patience time.Duration) time.Duration {
	if t.failures < leastAttempts {
		return 0
	}
	return max(patience-time.Since(t.since), leastStall)
}

// repeat runs c until it is settled or must be given up. progress, if not nil,
// sees each failed attempt's value, and says whether it brought the call nearer.
func repeat[T any](ctx context.Context, r *retrier, c call[T], progress func(T) bool) (T, error) {
	t := tries{since: time.Now()}
	floor := leastStall
	if c.list {
		floor = leastListStall
	}
	for {
		if err := r.pace.await(ctx); err != nil {
			var none T
			return none, err
		}
		sentAt := time.Now()
		value, err := c.run(ctx, r, plan{
			hedge:  true,
			detour: max(t.failures-1, 0) + t.stalls,
			scale:  stallScale << min(t.stalls, 2),
			floor:  floor << min(t.stalls, 3),
			most:   t.longestSilence(r.opt.Patience),
		})
		if err == nil {
			r.pace.served(ctx)
		}
		if settled(err) {
			return value, err
		}
		r.noteFailure(ctx, &t, err, sentAt)
		t.pressing = r.link.leadsFar()
		if errors.Is(err, ErrThrottled) {
			t.pressing = !c.write && !canWait(ctx)
		}
		if progress != nil && progress(value) && ctx.Err() == nil {
			t = tries{since: time.Now(), sent: true}
			continue
		}
		if err := r.backOff(ctx, &t, err); err != nil {
			var none T
			return none, err
		}
	}
}

// noteFailure tells the pace of a failed attempt. Downloads share what the host allows, so the progress of any is that of all.
func (r *retrier) noteFailure(ctx context.Context, t *tries, err error, sentAt time.Time) {
	if errors.Is(err, ErrThrottled) {
		r.pace.throttled(sentAt)
	}
	if served := r.pace.lastServed(); canWait(ctx) && served.After(t.since) {
		t.since = served
	}
}

// backOff waits before the next attempt, or returns the error to end the call with.
func (r *retrier) backOff(ctx context.Context, t *tries, cause error) error {
	notSent := errors.Is(cause, ErrNotSent)
	t.sent = t.sent || !notSent
	t.failures++
	if errors.Is(cause, ErrStalled) {
		t.stalls++
	}
	patience, least := r.opt.Patience, leastAttempts
	if notSent && (t.sent || r.link.wasReached()) {
		patience = max(patience/3, r.opt.ConnectPatience)
	} else if notSent {
		patience, least = r.opt.ConnectPatience, 1
	}
	if t.sent {
		cause = errors.New(cause.Error()) // drop its kind, which is true of the last attempt only
	}
	left := patience - time.Since(t.since)
	if ctx.Err() == nil && left <= 0 && t.failures >= least {
		return fmt.Errorf("%w: %w", ErrUnreachable, cause)
	}
	var wait time.Duration
	if t.failures > 1 {
		wait = min(r.jitter(min(25*time.Millisecond<<min(t.failures, 10), t.longestWait())), left)
	}
	if !async.Pause(ctx, wait) {
		return fmt.Errorf("%w (%w)", ctx.Err(), cause)
	}
	return nil
}

// jitter returns a time between half of d and d.
func (r *retrier) jitter(d time.Duration) time.Duration {
	return d/2 + time.Duration(rand.NewPCG(r.opt.Seed, r.draws.Add(1)).Uint64()%uint64(d/2))
}

func (r *retrier) change(ctx context.Context, what string, upload int, do func(context.Context) error) error {
	var inDoubt atomic.Int32
	attempt := func(ctx context.Context) (struct{}, error) {
		inDoubt.Add(1)
		err := do(ctx)
		if NotApplied(err) && !errors.Is(err, ErrThrottled) { // an overloaded host may have stored what it then refuses
			inDoubt.Add(-1)
		}
		return struct{}{}, err
	}
	_, err := repeat(ctx, r, call[struct{}]{what: what, write: true, upload: int64(upload), do: attempt}, nil)
	if NotApplied(err) && inDoubt.Load() > 0 {
		return lateRefusal{err}
	}
	return err
}

func (r *retrier) Put(ctx context.Context, name string, data []byte) error {
	return r.change(ctx, "store "+name, len(data), func(ctx context.Context) error { return r.inner.Put(ctx, name, data) })
}

func (r *retrier) Delete(ctx context.Context, name string) error {
	return r.change(ctx, "delete "+name, 0, func(ctx context.Context) error { return r.inner.Delete(ctx, name) })
}

func (r *retrier) List(ctx context.Context, prefix string) (Listing, error) {
	return ListPages(func(token string) (Page, error) {
		return repeat(ctx, r, call[Page]{what: "list " + prefix, list: true, do: func(ctx context.Context) (Page, error) {
			if pager, ok := r.inner.(Pager); ok {
				return pager.ListPage(ctx, prefix, token)
			}
			all, err := r.inner.List(ctx, prefix)
			return Page{Listing: all}, err
		}}, nil)
	})
}

func (r *retrier) Get(ctx context.Context, name string, opt GetOptions) (Object, error) {
	// kept is what cut downloads have brought so far. An attempt asks for the rest.
	var kept atomic.Pointer[Object]
	kept.Store(&Object{})
	furthest := 0
	got, err := repeat(ctx, r, call[Object]{what: "fetch " + name, do: func(ctx context.Context) (Object, error) {
		return r.resume(ctx, name, opt, *kept.Load())
	}}, func(part Object) bool {
		// A small file that is polled, or whose size the caller doesn't know, may well have changed again. So the first time
		// its start is not worth keeping.
		isStale := (opt.IfNot != "" || opt.Length > part.Size) && part.Size <= bytesPerTrip && furthest == 0
		if part.Version != "" && !isStale {
			kept.Store(&part)
		}
		further := part.Version != "" && len(part.Data) > furthest
		furthest = max(furthest, len(part.Data))
		return further
	})
	if !settled(err) {
		got = *kept.Load()
	}
	return got, err
}

// resume fetches what is missing from have, and returns the two joined. If the
// file has changed meanwhile it starts again.
func (r *retrier) resume(ctx context.Context, name string, opt GetOptions, have Object) (Object, error) {
	n := int64(len(have.Data))
	if start, end := opt.Clip(have.Size); n == 0 || n >= end-start {
		return r.inner.Get(ctx, name, opt)
	}
	rest, err := r.inner.Get(ctx, name, GetOptions{Offset: opt.Offset + n, Length: max(opt.Length-n, 0)})
	if rest.Version == have.Version {
		rest.Data = append(have.Data[:n:n], rest.Data...)
		return rest, err
	}
	if err != nil && len(rest.Data) == 0 {
		return Object{}, err
	}
	return r.inner.Get(ctx, name, opt)
}

func (r *retrier) Swap(ctx context.Context, name string, expect Version, data []byte) (Version, error) {
	// Each stall doubles the wait until answers are quick again, so that a host
	// which is merely slow to swap gets its time.
	doubling := min(r.swapStalls.Load(), 5)
	floor := leastStall / 2
	if !r.link.wasReached() {
		floor = stallScale * firstPatience
	}
	began := time.Now()
	send := func(ctx context.Context) (Version, error) { return r.inner.Swap(ctx, name, expect, data) }
	c := call[Version]{what: "swap " + name, write: true, upload: int64(len(data)), do: send}
	v, err := c.run(ctx, r, plan{hedge: doubling == 0, together: true, scale: stallScale / 2 << doubling, floor: floor << doubling})
	if errors.Is(err, ErrStalled) {
		r.swapStalls.Add(1)
	} else if settled(err) && doubling > 0 {
		r.swapStalls.Store(int32(bits.Len64(uint64(time.Since(began) * 5 / 4 / floor)))) // just enough for this one
	}
	return v, err
}
