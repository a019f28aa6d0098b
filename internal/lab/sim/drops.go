package sim

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/bucket"
	hostlink "tabletrail/internal/host/link"
)

// Poor is the link that hardly works, without its drops.
var Poor = Link{840 * time.Millisecond, 100e3, 100e3}

// longestSilence is when the system gives up on a connection that has gone silent.
const longestSilence = time.Minute

var errDropped = errors.New("the link dropped")

// exchange makes one attempt, which the link's next drop cuts short.
func (c *connection) exchange(ctx context.Context, q request) answer {
	drops := c.laptop.Drops
	calm := false
	c.world.locked(func() { calm = c.world.calm })
	if drops.Every == 0 || calm {
		return c.attempt(ctx, q)
	}
	since := c.world.began.Add(-c.laptop.linkAge)
	if drops.Kind == hostlink.Kill {
		since = c.began
	}
	left := drops.WorksFor(time.Since(since))
	working, cancel := context.WithTimeoutCause(ctx, left, errDropped)
	defer cancel()
	a := c.attempt(working, q)
	if !errors.Is(context.Cause(working), errDropped) || !errors.Is(a.err, errBroken) && !errors.Is(a.err, bucket.ErrNotSent) {
		return a
	}
	c.world.locked(func() {
		c.usual.idle = 0
		c.aside.idle = 0
		c.world.result.Counts["drops: requests cut by "+string(drops.Kind)]++
	})
	switch drops.Kind {
	case hostlink.Kill:
		c.kill()
	case hostlink.Silence:
		async.Pause(ctx, longestSilence)
	case hostlink.Reset:
		async.Pause(ctx, c.roll(q).moment()) // so that the seed decides which request hears of it first
	}
	return a
}

// addDrops makes a seed one about links that drop. Its small packs travel in slices, with cleanup beside them.
func (c *chaos) addDrops() {
	c.heavy = 0.9
	c.huge = 0
	c.giants = 0
	c.deeds = append(c.deeds, (*chaos).clean)
	c.deeds = append(c.deeds, slices.Repeat([]deed{(*chaos).keepTrying}, len(c.deeds)/2)...)
}

// drawDrops returns those of one laptop.
func (c *chaos) drawDrops(l *Laptop) hostlink.Drops {
	r := c.Random("drops of " + l.Name)
	return hostlink.Drops{
		Kind:  pick(r, hostlink.Reset, hostlink.Silence, hostlink.Kill, hostlink.Kill),
		Every: dice(r.Uint64()).between(5*l.Link.RoundTrip, 30*l.Link.RoundTrip) + 4*usualDelay,
		For:   pick(r, 100*time.Millisecond, 2*time.Second),
	}
}

// keepTrying has a command die while a slice is on its way, and tries again, at times after more work or a cleanup.
func (c *chaos) keepTrying(l *Laptop, r *rand.Rand) {
	c.work(l, r)
	push := func() error { return l.Push(l.branch) }
	sync := func() error {
		_, err := l.Sync()
		return err
	}
	send := pick(r, push, sync, sync)
	for range 4 {
		slices := r.IntN(8)
		c.locked(func() { l.slicesToLive = slices })
		if send() == nil {
			return
		}
		switch r.IntN(4) {
		case 0:
			c.work(l, r)
		case 1:
			c.meanwhile(r, func(r *rand.Rand) { c.clean(l, r) })
			async.Pause(c.ctx, dice(r.Uint64()).between(time.Second, 15*time.Second))
		}
	}
}
