package bucket_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"tabletrail/internal/bucket"
)

type linkShape struct {
	rtt      time.Duration
	down, up float64 // bits a second
}

var (
	field = linkShape{180 * time.Millisecond, 10e6, 2e6}
	edge  = linkShape{870 * time.Millisecond, 240e3, 200e3}
)

// A fate is what happens to one request.
type fate int

const (
	fine      fate = iota
	refuse         // no connection, at once
	blackHole      // no connection, and no word of it
	fail           // an error from the host
	throttle
	deny
	stall  // neither applied nor answered
	lose   // applied, and the answer lost
	cut    // half of the body comes, and then an error
	freeze // half of the body comes, and then nothing
	dawdle // the host takes five seconds
	portal // a network's login page answers, slowly, in the host's place
)

// A simHost is a bucket behind a link on which all requests take turns, 8 KB at a
// time. As on a real one, an upload's last megabyte is hidden in buffers.
type simHost struct {
	linkShape
	files    *bucket.Memory
	up, down lane
	requests atomic.Int64

	mu    sync.Mutex
	idle  int // connections
	next  []fate
	usual fate
}

type lane struct {
	bytes atomic.Int64
	mu    sync.Mutex
	free  time.Time
}

func newSimHost(shape linkShape) *simHost {
	return &simHost{linkShape: shape, files: bucket.NewMemory()}
}

func (h *simHost) locked(f func())  { h.mu.Lock(); defer h.mu.Unlock(); f() }
func (h *simHost) script(f ...fate) { h.locked(func() { h.next = f }) }
func (h *simHost) always(f fate)    { h.locked(func() { h.usual = f }) }

func wait(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}

func (l *lane) carry(ctx context.Context, size int, bits float64, moved func(n, left int)) (done int) {
	for done < size && ctx.Err() == nil {
		n := min(size-done, 8<<10)
		l.mu.Lock()
		turn := max(time.Until(l.free), 0) + time.Duration(float64(n)*8e9/bits)
		l.free = time.Now().Add(turn)
		l.mu.Unlock()
		l.bytes.Add(int64(n))
		wait(ctx, turn)
		if ctx.Err() == nil {
			done += n
			moved(n, size-done)
		}
	}
	return done
}

// exchange carries a request, which apply answers with a body of some size. It
// returns how much of that came.
func (h *simHost) exchange(ctx context.Context, upload int, apply func() (int, error)) (int, error) {
	h.requests.Add(1)
	trace := bucket.TraceOf(ctx)
	f := fine
	cold := false
	h.locked(func() {
		f = h.usual
		if len(h.next) > 0 {
			f = h.next[0]
			h.next = h.next[1:]
		}
		cold = h.idle == 0
		h.idle = max(h.idle-1, 0)
	})
	if cold || f == blackHole {
		trace.Dialing()
		wait(ctx, map[fate]time.Duration{fine: 2 * h.rtt, blackHole: time.Hour}[f])
		if f == blackHole {
			return 0, bucket.ErrNotSent
		}
	}
	if f == refuse {
		return 0, bucket.ErrNotSent
	}
	if f == portal {
		trace.Received(256)
		wait(ctx, 2*time.Second)
		return 0, bucket.ErrNotSent
	}
	h.up.carry(ctx, 400+upload, h.linkShape.up, func(_, left int) {
		if left > 1<<20 {
			trace.Sent()
		}
	})
	wait(ctx, h.rtt/2+map[fate]time.Duration{stall: time.Hour, dawdle: 5 * time.Second}[f])
	if ctx.Err() != nil {
		return 0, ctx.Err()
	}
	size := 0
	err := map[fate]error{fail: errors.New("HTTP 500"), throttle: bucket.ErrThrottled, deny: bucket.ErrDenied}[f]
	if err == nil {
		size, err = apply()
	}
	wait(ctx, h.rtt/2)
	if f == lose {
		return 0, errors.New("connection reset")
	}
	const headers = 300
	if f == cut || f == freeze {
		size /= 2
		err = errors.New("unexpected EOF")
	}
	got := h.down.carry(ctx, headers+size, h.linkShape.down, func(n, _ int) { trace.Received(n) })
	if f == freeze {
		<-ctx.Done()
	}
	if ctx.Err() != nil {
		err = ctx.Err()
	} else if f != cut {
		h.locked(func() { h.idle++ })
	}
	return max(got-headers, 0), err
}

func (h *simHost) Get(ctx context.Context, name string, opt bucket.GetOptions) (obj bucket.Object, err error) {
	n, err := h.exchange(ctx, 0, func() (_ int, err error) { obj, err = h.files.Get(ctx, name, opt); return len(obj.Data), err })
	obj.Data = obj.Data[:n]
	return obj, err
}

func (h *simHost) List(ctx context.Context, prefix string) (l bucket.Listing, err error) {
	_, err = h.exchange(ctx, 0, func() (_ int, err error) { l, err = h.files.List(ctx, prefix); return 200 * len(l.Files), err })
	return l, err
}

func (h *simHost) Put(ctx context.Context, name string, data []byte) error {
	_, err := h.exchange(ctx, len(data), func() (int, error) { return 0, h.files.Put(ctx, name, data) })
	return err
}

func (h *simHost) Delete(ctx context.Context, name string) error {
	_, err := h.exchange(ctx, 0, func() (int, error) { return 0, h.files.Delete(ctx, name) })
	return err
}

func (h *simHost) Swap(ctx context.Context, name string, expect bucket.Version, data []byte) (v bucket.Version, err error) {
	_, err = h.exchange(ctx, len(data), func() (_ int, err error) { v, err = h.files.Swap(ctx, name, expect, data); return 0, err })
	return v, err
}
