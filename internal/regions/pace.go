package regions

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"tabletrail/internal/base/async"
)

const (
	// While anybody is at work, each region's host is read every quickestLook, but all together no more often than every lookGap.
	quickestLook = time.Second
	lookGap      = 7 * time.Millisecond
	// Once all are quiet, that slows down to a part of the time for which they have been. It ends at one look every
	// quietLookGap, or at slowestLook for each.
	quietShare   = 5
	quietLookGap = 500 * time.Millisecond
	slowestLook  = 100 * time.Second
	// For throttledFor after the host has asked for fewer requests, looks are so many times as rare. Saving comes first.
	throttledFor, throttledLooks = 10 * time.Second, 4
	// A region's turn in a round takes some requests and a receipt, however little work it brings. So in a storm each rests
	// between its turns: restEach for each sync that has been taken up lately, and at most longestRest.
	restEach    = 100 * time.Millisecond
	lately      = 15 * time.Second
	longestRest = 15 * time.Second
)

// pace says how often a watch does things. It is safe for concurrent use.
type pace struct {
	mu      sync.Mutex
	regions int
	// lastWork is when anybody was last at work. syncs counts those up to then, each the less the older it is.
	lastWork time.Time
	syncs    float64
	// woken is closed when work ends a slow time.
	woken       chan struct{}
	generation  uint64
	throttledAt time.Time
	turns       chan struct{}
}

func (p *pace) start() {
	p.generation = 0
	if p.woken == nil {
		p.lastWork = time.Now()
		p.woken, p.turns = make(chan struct{}), make(chan struct{}, mostAtOnce)
	}
}

// drawn returns a wait within a fifth of its mean, so that the regions' looks drift apart.
func drawn(mean time.Duration) time.Duration { return mean - mean/5 + rand.N(2*mean/5) }

func (p *pace) setRegions(n int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.regions = n
}

// looks returns the mean time between two looks at a region: in a busy time, and after some time without work.
func looks(regions int, quiet time.Duration) (keen, now time.Duration) {
	keen = max(quickestLook, time.Duration(regions)*lookGap)
	return keen, max(keen, min(quiet/quietShare, time.Duration(regions)*quietLookGap, slowestLook))
}

// untilLook returns the wait for a region's next, and a channel that is closed if work elsewhere should cut that short.
func (p *pace) untilLook(hasQueue bool) (time.Duration, <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	keen, wait := looks(p.regions, time.Since(p.lastWork))
	if time.Since(p.throttledAt) < throttledFor {
		return drawn(throttledLooks * keen), nil
	}
	if hasQueue {
		return drawn(quickestLook), nil
	}
	if wait == keen {
		return drawn(wait), nil
	}
	return drawn(wait), p.woken
}

// noteWork says that somebody is at work, and how many syncs have just been taken up.
func (p *pace) noteWork(syncs int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.syncs = p.syncsLately() + float64(syncs)
	p.lastWork = time.Now()
	close(p.woken)
	p.woken = make(chan struct{})
}

func (p *pace) noteThrottle(at time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if at.After(p.throttledAt) {
		p.throttledAt = at
	}
}

func (p *pace) isThrottled() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Since(p.throttledAt) < throttledFor
}

// noteWhole takes the generation of the whole's host.
func (p *pace) noteWhole(generation uint64) {
	p.mu.Lock()
	was := p.generation
	p.generation = generation
	p.mu.Unlock()
	if was != 0 && was != generation {
		p.noteWork(0)
	}
}

func (p *pace) whole() uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.generation
}

func (p *pace) quietFor() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Since(p.lastWork)
}

// rest returns the least time between two of a region's turns.
func (p *pace) rest() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return min(time.Duration(p.syncsLately()*float64(restEach)), longestRest)
}

func (p *pace) syncsLately() float64 {
	return p.syncs * math.Exp(-float64(time.Since(p.lastWork))/float64(lately))
}

// betweenRounds returns the least time between the starts of two, each of which makes a swap and rewrites the tables' inner nodes.
func (p *pace) betweenRounds() time.Duration { return quickestLook/10 + p.rest()/8 }

// inTurn calls do once few enough others are at work.
func (p *pace) inTurn(ctx context.Context, do func() error) error {
	select {
	case p.turns <- struct{}{}:
		defer func() { <-p.turns }()
		return async.Guard(do)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
