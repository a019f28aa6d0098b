package transfer

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"tabletrail/internal/base/async"
	"tabletrail/internal/bucket"
)

const (
	// usualStake is how much of the link's time may be on its way at once. A drop loses about half of that.
	usualStake = 3 * time.Second
	// leastStake takes its place for uploads just after a drop. A part then has 2 s, as any request has at least.
	leastStake = 2 * time.Second / 3
	// leastPart is the smallest that anything is cut to. The headers of a request are a twentieth of it.
	leastPart = 16 << 10
	// partsAtOnce is how many parts share the link, so that it stays busy while one waits for its answer.
	partsAtOnce = 3
	// requestBytes stands for a request's headers.
	requestBytes = 700
	// mostParts bounds the requests on their way, which is as many connections as are kept open.
	mostParts = 128
	// unbounded is the window of a disk.
	unbounded = math.MaxInt64 / 4
)

// firstUpload guesses at the window from the latency. Nearly any link carries leastPart in a round trip, since TCP
// starts with about that much.
func firstUpload(latency time.Duration) int64 {
	return max(leastPart*int64(usualStake)/int64(latency), partsAtOnce*leastPart)
}

// firstDownload is bolder, unless the latency is that of the slowest links. A download that is given up keeps what has come.
func firstDownload(latency time.Duration) int64 {
	if latency > 600*time.Millisecond {
		return firstUpload(latency)
	}
	return 8 * firstUpload(latency)
}

// A gauge measures one direction of the link, and admits as many bytes as that carries in a few seconds.
type gauge struct {
	bucket     bucket.Bucket
	conditions Conditions
	first      func(latency time.Duration) int64
	largest    int64
	isUplink   bool
	// turn is held by the one transfer that is being admitted, so that they end about in the order in which they began.
	turn *semaphore.Weighted
	// nextAt is when the next part may start. It belongs to whoever has the turn.
	nextAt time.Time
	freed  chan struct{}
	// droppedAt is when a part that was given up last made the window start again, or nil.
	droppedAt atomic.Pointer[time.Time]

	mu sync.Mutex
	// measured is the window, or 0 while nothing has crossed. parts and bytes are on their way.
	measured, parts, bytes int64
	// shown is the widest window that a part's own speed has borne out. Unlike measured, it owes nothing to the first guess.
	shown int64
}

func newGauge(b bucket.Bucket, c Conditions, first func(time.Duration) int64) *gauge {
	return &gauge{bucket: b, conditions: c, first: first, turn: semaphore.NewWeighted(1), freed: make(chan struct{}, 1)}
}

// atStake returns how much of the link's time may be on its way. That must be well over the time of any answer, or a
// host that is far away or busy would be taken for a narrow link.
func (g *gauge) atStake() time.Duration {
	if !g.isUplink {
		return max(usualStake, 3*g.conditions.Latency())
	}
	// An upload that is cut keeps nothing, so it risks only a share of the time for which the link has held.
	stake := min(max(g.sinceDrop()/8, leastStake), usualStake)
	return max(stake, 3*g.conditions.LeastTrip(), g.conditions.WriteLatency()*3/2)
}

func (g *gauge) sinceDrop() time.Duration {
	if at := g.droppedAt.Load(); at != nil {
		return time.Since(*at)
	}
	return math.MaxInt64
}

// window returns how many bytes may be on their way. The lock must be held.
func (g *gauge) window() int64 {
	switch latency := g.conditions.Latency(); {
	case latency == 0:
		return unbounded
	case g.measured == 0:
		return g.first(latency)
	}
	return g.measured
}

func (g *gauge) estimate() int64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.window()
}

// surely is estimate without the first guess, which is far too high for a link that is narrow but near.
func (g *gauge) surely() int64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	window := g.window()
	if window == unbounded {
		return window
	}
	return min(window, max(g.shown, partsAtOnce*leastPart))
}

// distrust starts small in place of the first guess, since an earlier command was cut short on this link.
func (g *gauge) distrust() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.measured == 0 {
		g.measured = 2 * leastPart
	}
}

// A flight is a part that has been admitted.
type flight struct {
	size  int64
	began time.Time
	// shared is what the link must carry before the part is through, given that connections take turns.
	shared int64
}

// admit waits for room, and returns the flight for as many of the wanted bytes as should go in one request. The caller
// has the turn.
func (g *gauge) admit(ctx context.Context, wanted Extent) (flight, error) {
	if err := async.Sleep(ctx, time.Until(g.nextAt)); err != nil {
		return flight{}, err
	}
	for {
		if f := g.take(wanted); f.size > 0 {
			return f, nil
		}
		select {
		case <-g.freed:
		case <-ctx.Done():
			return flight{}, context.Cause(ctx)
		}
	}
}

// take is admit without the wait. The flight is empty if there is no room.
func (g *gauge) take(wanted Extent) flight {
	g.mu.Lock()
	defer g.mu.Unlock()
	window := g.window()
	if g.bytes >= window || g.parts >= mostParts {
		return flight{}
	}
	size := wanted.Size
	if size > window || size > window/2 && !g.isUplink { // a file in slices costs each of its readers a listing
		size = min(size, max(window/partsAtOnce, leastPart))
	}
	if g.largest > 0 {
		size = min(size, g.largest)
	}
	size = g.withTheGrain(wanted, size)
	// Parts that start together end together, and the link then idles. But the third must start well before the first
	// ends, or the window would never be full, and so never grow.
	if size >= window/partsAtOnce {
		g.nextAt = time.Now().Add(g.conditions.Latency() * 9 / 20)
	}
	return g.launch(size)
}

// force admits a flight whether or not there is room.
func (g *gauge) force(size int64) flight {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.launch(size)
}

// launch needs the lock.
func (g *gauge) launch(size int64) flight {
	g.parts++
	g.bytes += size + requestBytes
	return flight{size: size, began: time.Now(), shared: g.sharedWith(size)}
}

// withTheGrain shortens the first part of a range so that it ends with one of the bucket's blocks, which two requests would
// otherwise fetch. It also leaves a file room for what its blocks add.
func (g *gauge) withTheGrain(wanted Extent, size int64) int64 {
	grain := bucket.Grain(g.bucket)
	if grain == 0 || size < grain {
		return size
	}
	size = min(size, bucket.MaxFileSize/2)
	if size == wanted.Size {
		return size
	}
	return size - (wanted.Offset+size)%grain
}

// sharedWith needs the lock.
func (g *gauge) sharedWith(size int64) int64 { return min(g.bytes, g.parts*(size+requestBytes)) }

// An ending is what a flight showed of the link.
type ending int

const (
	unmeasured ending = iota
	crossed
	overdue
)

// land gives back a flight's room. A quick one can only widen the window, since the link may have had more to give.
func (g *gauge) land(f flight, how ending) {
	took := max(time.Since(f.began), time.Millisecond)
	atStake := g.atStake()
	g.mu.Lock()
	defer g.mu.Unlock()
	windowFor := func(shared int64) int64 { return int64(float64(shared) * atStake.Seconds() / took.Seconds()) }
	if how == crossed {
		g.shown = max(g.shown, windowFor(f.shared))
	}
	switch {
	case how == overdue && took <= g.sinceDrop(): // one that is older fell to the drop that is known
		now := time.Now()
		g.droppedAt.Store(&now)
		g.measured = leastPart
	case how != crossed || g.wasThrottled(f):
	case g.isUplink && g.conditions.WriteLatency() == 0 && f.size <= leastPart && took*3/2 > atStake:
		g.measured = leastPart // the window could hardly grow, so the next goes alone, and shows how slow the host itself is
	case took < atStake:
		g.measured = max(g.window(), windowFor(f.shared))
	default:
		shared := max(f.shared, g.sharedWith(f.size)) // those that started later have slowed it too
		g.measured = max(min(g.window(), windowFor(shared)), leastPart)
	}
	g.parts--
	g.bytes -= f.size + requestBytes
	async.Signal(g.freed)
}

// wasThrottled reports whether the host may have held a flight back. Smaller parts would then only make more requests.
func (g *gauge) wasThrottled(f flight) bool {
	return g.conditions.ThrottledAt().After(f.began.Add(-usualStake))
}
