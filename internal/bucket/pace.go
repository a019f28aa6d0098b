package bucket

import (
	"context"
	"math"
	"sync"
	"time"

	"tabletrail/internal/base/async"
)

const (
	// The gap between two requests that can wait is at first firstGap, and doubles up to longestGap.
	firstGap   = 50 * time.Millisecond
	longestGap = 2 * time.Second
	// gapHalfLife is how soon it halves again, once the host takes every request.
	gapHalfLife = time.Second
)

type canWaitKey struct{}

// CanWait marks reads that should give way to others when the host asks for fewer requests.
func CanWait(ctx context.Context) context.Context { return context.WithValue(ctx, canWaitKey{}, true) }

// A pace spaces the requests that can wait, from the moment that the host throttles any.
type pace struct {
	// turn is held by the request that is next, so that they go in the order in which they came.
	turn chan struct{}

	mu sync.Mutex
	// gap is as of throttledAt. lastAt is when the last such request was let go, and servedAt when one last succeeded.
	gap                           time.Duration
	throttledAt, lastAt, servedAt time.Time
}

func newPace() *pace { return &pace{turn: make(chan struct{}, 1)} }

func canWait(ctx context.Context) bool { return ctx.Value(canWaitKey{}) != nil }

func (p *pace) gapNow() time.Duration {
	return time.Duration(float64(p.gap) * math.Exp2(-time.Since(p.throttledAt).Seconds()/gapHalfLife.Seconds()))
}

// throttled widens the gap for a request that was sent at a time. Those that were on their way together count once.
func (p *pace) throttled(sentAt time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if sentAt.After(p.throttledAt) {
		p.gap = min(max(2*p.gapNow(), firstGap), longestGap)
		p.throttledAt = time.Now()
	}
}

// served notes that a request has succeeded.
func (p *pace) served(ctx context.Context) {
	if canWait(ctx) {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.servedAt = time.Now()
	}
}

// lastServed returns when a request that can wait last succeeded.
func (p *pace) lastServed() time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.servedAt
}

// await returns when a request may be sent.
func (p *pace) await(ctx context.Context) error {
	if !canWait(ctx) {
		return nil
	}
	select {
	case p.turn <- struct{}{}:
		defer func() { <-p.turn }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	for {
		p.mu.Lock()
		gap := p.gapNow()
		wait := gap - time.Since(p.lastAt)
		if gap < time.Millisecond || wait <= 0 {
			p.lastAt = time.Now()
			p.mu.Unlock()
			return nil
		}
		p.mu.Unlock()
		if err := async.Sleep(ctx, wait); err != nil {
			return err
		}
	}
}

// ThrottledAt returns when the host last asked a bucket from Retry for fewer requests, or the zero time.
func ThrottledAt(b Bucket) time.Time {
	r := retrierOf(b)
	if r == nil {
		return time.Time{}
	}
	r.pace.mu.Lock()
	defer r.pace.mu.Unlock()
	return r.pace.throttledAt
}
