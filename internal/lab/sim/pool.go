package sim

import (
	"context"
	"slices"
	"time"

	"tabletrail/internal/bucket"
)

// A pool holds a process's connections, as net/http does. A request that finds none free opens one, which takes two
// round trips, and goes on whichever is free first. The world's lock guards it.
type pool struct {
	idle    int
	waiting []chan struct{}
}

// add gives a connection to the request that has waited longest, or keeps it.
func (p *pool) add() {
	if len(p.waiting) == 0 {
		p.idle++
		return
	}
	close(p.waiting[0])
	p.waiting = p.waiting[1:]
}

func (c *connection) poolFor(ctx context.Context) *pool {
	if bucket.IsAside(ctx) {
		return &c.aside
	}
	return &c.usual
}

// connect waits for a connection, and reports whether the request has got one.
func (c *connection) connect(ctx context.Context) bool {
	p := c.poolFor(ctx)
	var ready chan struct{}
	c.world.locked(func() {
		if p.idle > 0 {
			p.idle--
			return
		}
		ready = make(chan struct{})
		p.waiting = append(p.waiting, ready)
	})
	if ready == nil {
		return true
	}
	bucket.TraceOf(ctx).Dialing()
	defer bucket.TraceOf(ctx).Connected()
	time.AfterFunc(2*c.laptop.Link.RoundTrip, func() { c.world.locked(p.add) })
	select {
	case <-ready:
		return true
	case <-ctx.Done():
		c.world.locked(func() {
			p.waiting = slices.DeleteFunc(p.waiting, func(other chan struct{}) bool { return other == ready })
		})
		return false
	}
}
