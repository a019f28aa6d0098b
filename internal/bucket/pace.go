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
	mu sync.Mutex
	// gap is as of throttledAt, and lastAt is when the last such request was let go.
	gap                 time.Duration
	throttledAt, lastAt time.Time
}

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

// await returns when a request may be sent.
func (p *pace) await(ctx context.Context) error {
	for ctx.Value(canWaitKey{}) != nil {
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
	return nil
}

// WasThrottled reports whether the host has asked a bucket from Retry for fewer requests.
func WasThrottled(b Bucket) bool {
	r, ok := b.(*retrier)
	if !ok {
		return false
	}
	r.pace.mu.Lock()
	defer r.pace.mu.Unlock()
	return !r.pace.throttledAt.IsZero()
}
