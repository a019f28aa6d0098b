package bucket

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	// An attempt is hedged after its patience, and abandoned after this many times that.
	stallScale = 4
	// Abandoning an attempt throws its work away, so it is never done sooner than this.
	leastStall = 2 * time.Second
	// leastListStall takes its place for a listing, which a sound host may take seconds over.
	leastListStall = 10 * time.Second
	// At most this many attempts at one call are out at once.
	mostRivals = 3
	// A small request to a far host is hedged sooner, so it needs more attempts to outlast as long a drop.
	mostFarRivals = 6
)

// A call is one request, which may be attempted many times.
type call[T any] struct {
	what        string
	write, list bool
	upload      int64
	do          func(context.Context) (T, error)
}

// A plan says how to watch one round of attempts at a call.
type plan struct {
	hedge  bool
	detour int
	scale  int           // abandon an attempt after this many times its patience,
	floor  time.Duration // but no sooner than this,
	most   time.Duration // and, unless it is 0, no later than this
	// together is for a call whose attempts may refuse each other. It fails only once all have, and as NotApplied only if
	// none was applied. The hedges are abandoned with the first attempt.
	together bool
}

type attempt[T any] struct {
	trace     *Trace
	cancel    context.CancelCauseFunc
	abandoned bool
	value     T
	err       error
}

// A race is one attempt at a call, and the hedges sent after it.
type race[T any] struct {
	call[T]
	plan
	link    *link
	live    []*attempt[T]
	started int
	ended   chan *attempt[T]
}

// run returns the first final result, or else the most informative failure. Its
// error wraps ErrNotSent only if that is true of every attempt.
func (c call[T]) run(ctx context.Context, r *retrier, p plan) (T, error) {
	if r.opt.Local {
		return c.do(ctx)
	}
	rc := &race[T]{call: c, plan: p, link: &r.link, ended: make(chan *attempt[T], mostFarRivals)}
	defer rc.cancelAllBut(nil)
	rc.start(ctx)
	timer := time.NewTimer(rc.watch(ctx))
	defer timer.Stop()
	var failed *attempt[T]
	for len(rc.live) > 0 {
		select {
		case a := <-rc.ended:
			if a.err == nil || settled(a.err) && !p.together {
				return a.value, a.err
			}
			rc.live = slices.DeleteFunc(rc.live, func(b *attempt[T]) bool { return a == b })
			if failed == nil || rc.saysMore(a, failed) {
				failed = a
			}
		case <-timer.C:
			timer.Reset(rc.watch(ctx))
		}
	}
	return failed.value, failed.err
}

// saysMore reports whether one failed attempt should stand for the call in place of an earlier one.
func (rc *race[T]) saysMore(a, earlier *attempt[T]) bool {
	if rc.together && NotApplied(a.err) != NotApplied(earlier.err) {
		return !NotApplied(a.err)
	}
	return errors.Is(earlier.err, ErrNotSent) || rc.link.hasAnswer(a.trace) && !errors.Is(a.err, ErrNotSent)
}

// start sends another attempt, unless the link has too many hedges out.
func (rc *race[T]) start(ctx context.Context) {
	trace := rc.link.begin(attemptState{write: rc.write, list: rc.list, upload: rc.upload, hedge: rc.started > 0}, rc.detour+rc.started)
	if trace == nil {
		return
	}
	ctx, cancel := context.WithCancelCause(context.WithValue(ctx, traceKey{}, trace))
	a := &attempt[T]{trace: trace, cancel: cancel}
	rc.live = append(rc.live, a)
	rc.started++
	go func() {
		defer cancel(nil)
		a.value, a.err = rc.do(ctx)
		if !settled(a.err) && errors.Is(context.Cause(ctx), ErrStalled) && !NotApplied(a.err) {
			a.err = fmt.Errorf("%s: %w", rc.what, ErrStalled)
		}
		rc.link.end(trace, a.err == nil || isAny(a.err, ErrNotFound, ErrNotModified, ErrConflict))
		rc.ended <- a
	}()
}

// watch abandons stalled attempts, hedges a slow one, and says when to look again.
func (rc *race[T]) watch(ctx context.Context) time.Duration {
	next, answered := firstPatience, false
	stalled := false
	for _, a := range rc.live {
		if a.abandoned {
			continue
		}
		if !answered && !rc.together && rc.link.hasAnswer(a.trace) {
			answered = true
			rc.cancelAllBut(a) // don't download it twice
		}
		if wait := rc.link.overdue(a.trace, rc.scale, rc.floor, rc.most); wait > 0 && !stalled {
			next = min(next, wait)
		} else {
			a.abandoned = true
			a.cancel(ErrStalled)
			stalled = rc.together
		}
	}
	if answered || ctx.Err() != nil {
		return next
	}
	return rc.hedgeIfDue(ctx, next)
}

// hedgeIfDue starts another attempt if the last is slow. It returns when to look again, which is no later than next.
func (rc *race[T]) hedgeIfDue(ctx context.Context, next time.Duration) time.Duration {
	last := rc.live[len(rc.live)-1]
	refused := rc.together && len(rc.live) < rc.started
	if !rc.hedge || refused || last.abandoned || rc.started >= rc.mostRivals() {
		return next
	}
	wait := rc.link.overdue(last.trace, rc.started, 0, 0)
	if wait == 0 {
		rc.start(ctx)
	}
	if wait == 0 || rc.started > 1 {
		wait = leastPatience / 2
	}
	return min(next, wait)
}

func (rc *race[T]) mostRivals() int {
	if !rc.together && rc.upload < bytesPerTrip && rc.link.leadsFar() {
		return mostFarRivals
	}
	return mostRivals
}

func (rc *race[T]) cancelAllBut(keep *attempt[T]) {
	for _, a := range rc.live {
		if a != keep {
			a.abandoned = true
			a.cancel(nil)
		}
	}
}

// settled reports whether another attempt would only get the same result.
func settled(err error) bool {
	return err == nil || isAny(err, ErrNotFound, ErrNotModified, ErrConflict, ErrDenied, ErrTooLarge, ErrInvalid)
}
