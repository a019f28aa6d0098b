package sim

import (
	"context"
	"errors"
	"strings"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/bucket"
)

// A Link is one laptop's way to the host. Its requests take turns on it, a piece at a time.
type Link struct {
	RoundTrip time.Duration
	// Down and Up are in bits a second.
	Down, Up float64
}

// The links that laptops have.
var (
	Field  = Link{150 * time.Millisecond, 10e6, 2e6}
	ThreeG = Link{300 * time.Millisecond, 1.6e6, 768e3}
	Edge   = Link{840 * time.Millisecond, 240e3, 200e3}
	Office = Link{10 * time.Millisecond, 100e6, 100e6}
)

const (
	// What HTTP adds to a request, to an answer, and to each name in a listing, in bytes.
	requestHeaders = 700
	answerHeaders  = 350
	listedHeaders  = 200

	usualPiece = 16 << 10
	// packet takes its place on a link where that would take over a second.
	packet = 1500
)

// A Fault is something that can befall a request.
type Fault int

// The faults. Those from Late on are four times as likely for a write, since most requests are polls.
const (
	Refused Fault = iota // the host answers with an error
	Dropped              // the connection breaks before the request arrives
	Cut                  // the answer's body stops half way
	Lost                 // the request is applied, and its answer lost
	Stalled              // it never arrives, and nothing is heard for a long time
	Late                 // it fails, and is applied up to a minute afterwards
	Twice                // it succeeds, and is applied again up to a minute afterwards
	Paused               // the whole process sleeps for up to a minute, before or after sending it
	Killed               // the process dies while it is on its way
	Offline              // the laptop has no signal for up to two minutes
	none
)

func (f Fault) String() string {
	return strings.Fields("refused dropped cut lost stalled late twice paused killed offline none")[f]
}

// Faults holds the chance of each fault, for one request.
type Faults [none]float64

// FieldFaults fails 2% of requests, as the host of the benchmarks does.
var FieldFaults = Faults{Refused: 0.005, Dropped: 0.005, Cut: 0.005, Lost: 0.005}

func (f *Faults) draw(d dice, write bool) Fault {
	left := d.share()
	for fault, chance := range f {
		if write && Fault(fault) >= Late {
			chance *= 4
		}
		if left -= chance; left < 0 {
			return Fault(fault)
		}
	}
	return none
}

var errBroken = errors.New("the connection broke")

// A connection is a process's bucket. Each call is one attempt.
type connection struct {
	*process
	usual, aside pool
	// sent holds the requests of the moment sentAt, so that equal ones get different fates.
	sent   map[dice]uint64
	sentAt time.Time
	// other, if it is set, serves the requests in place of the process's audited host.
	other func(request) answer
}

func (c *connection) serve(q request) answer {
	if c.other != nil {
		return c.other(q)
	}
	return c.world.serve(c.process, q)
}

func (c *connection) Put(ctx context.Context, name string, data []byte) error {
	return c.exchange(ctx, request{verb: "put", name: name, data: data}).err
}

func (c *connection) Get(ctx context.Context, name string, opt bucket.GetOptions) (bucket.Object, error) {
	a := c.exchange(ctx, request{verb: "get", name: name, options: opt})
	return a.object, a.err
}

func (c *connection) List(ctx context.Context, prefix string) (bucket.Listing, error) {
	a := c.exchange(ctx, request{verb: "list", name: prefix})
	return a.listing, a.err
}

func (c *connection) Delete(ctx context.Context, name string) error {
	return c.exchange(ctx, request{verb: "delete", name: name}).err
}

func (c *connection) Swap(ctx context.Context, name string, expect bucket.Version, data []byte) (bucket.Version, error) {
	if isPledge(name) {
		c.world.locked(func() { c.pledges = append(c.pledges, name) })
	}
	a := c.exchange(ctx, request{verb: "swap", name: name, expect: expect, data: data})
	return a.object.Version, a.err
}

func (c *connection) attempt(ctx context.Context, q request) answer {
	d := c.roll(q)
	// Requests that are made together leave a moment apart, in an order that follows from the seed.
	if !async.Pause(ctx, d.with("leave").moment()) || !c.awake(ctx, d) {
		return answer{err: bucket.ErrNotSent}
	}
	fault := c.befall(q, d)
	if fault == Offline || !c.connect(ctx) || !c.awake(ctx, d) {
		return answer{err: bucket.ErrNotSent}
	}
	a, ok := c.send(ctx, q, fault, d)
	if ok {
		ok = c.receive(ctx, &a, fault)
	}
	if !ok && ctx.Err() != nil && a.err == nil && q.verb == "get" {
		return answer{object: a.object, err: errBroken}
	}
	if !c.awake(ctx, d) || !ok {
		return answer{err: errBroken}
	}
	if fault != Cut {
		c.world.locked(c.poolFor(ctx).add)
	}
	return a
}

func (c *connection) roll(q request) (d dice) {
	c.world.locked(func() {
		if now := time.Now(); !now.Equal(c.sentAt) {
			c.sentAt = now
			clear(c.sent)
		}
		d = c.dice.with(q.verb).with(q.name).plus(uint64(q.options.Offset)).at(c.sentAt)
		if q.verb == "swap" && q.expect == "" {
			d = d.with("create")
		}
		c.sent[d]++
		d = d.plus(c.sent[d])
	})
	return d
}

// befall draws a request's fault, and starts those that last.
func (c *connection) befall(q request, d dice) (fault Fault) {
	w, now := c.world, time.Now()
	w.mu.Lock()
	defer w.mu.Unlock()
	fault = none
	switch {
	case w.calm:
	case now.Before(c.laptop.offlineUntil):
		return Offline
	case c.laptop.slicesToLive > 0 && q.verb == "put" && fileOfSlice(q.name) != q.name:
		if c.laptop.slicesToLive--; c.laptop.slicesToLive == 0 {
			fault = Killed
		}
	case c.laptop.Sabotage != nil:
		if f, ok := c.laptop.Sabotage(q.verb, q.name); ok {
			fault = f
		}
	default:
		fault = w.Faults.draw(d.with("fault"), q.writes())
	}
	length := d.with("length")
	switch fault {
	case none:
		return none
	case Offline:
		c.laptop.offlineUntil = now.Add(length.between(time.Second, 2*time.Minute))
	case Paused:
		c.pausedFrom = now.Add(d.with("when").between(time.Millisecond, time.Second) - 100*time.Millisecond)
		c.pausedUntil = now.Add(length.between(time.Second, time.Minute))
	}
	w.note("faults: "+fault.String(), d)
	w.logf(c.String(), "%s %s will be %v", q.verb, q.name, fault)
	return fault
}

// send takes a request to the host, and reports whether there is an answer.
func (c *connection) send(ctx context.Context, q request, fault Fault, d dice) (a answer, ok bool) {
	w, link := c.world, c.laptop.Link
	if !c.carry(ctx, &c.laptop.upFree, link.Up, "bytes up", requestHeaders+len(q.data), func(int) { bucket.TraceOf(ctx).Sent() }) {
		return a, false
	}
	arrival := time.Now().Add(link.RoundTrip / 2)
	admitted := true
	w.locked(func() {
		c.laptop.traffic.count(w.kindOf(q))
		if admitted = w.calm || w.meter.admits(q); admitted {
			arrival = arrival.Add(w.meter.delay(q))
		} else {
			w.result.Counts["throttled"]++
		}
	})
	if !admitted {
		return answer{err: bucket.ErrThrottled}, async.Pause(ctx, time.Until(arrival)+usualDelay)
	}
	stray := func(after time.Duration) {
		if q.writes() {
			w.strays.Go(func() {
				if async.Pause(w.ctx, time.Until(arrival)+after) {
					c.serve(q)
				}
			})
		}
	}
	lateBy := d.with("late").between(10*time.Millisecond, time.Minute)
	switch fault {
	case Refused:
		return answer{err: errors.New("HTTP 500")}, async.Pause(ctx, time.Until(arrival))
	case Stalled:
		async.Pause(ctx, 20*time.Second)
		return a, false
	case Late:
		stray(lateBy)
		fallthrough
	case Dropped:
		async.Pause(ctx, link.RoundTrip)
		return a, false
	case Killed:
		stray(lateBy * time.Duration(d.with("prompt")%2))
		c.kill()
		return a, false
	}
	if !async.Pause(ctx, time.Until(arrival)) {
		stray(0) // giving up on a request doesn't call it back
		return a, false
	}
	// A host that says it has turned a request away doesn't apply it after all: see bucket.NotApplied.
	if a = c.serve(q); fault == Twice && !errors.Is(a.err, bucket.ErrThrottled) {
		stray(lateBy)
	}
	return a, true
}

// receive brings an answer back, and reports whether it came to its end. If not, it leaves the bytes that came.
func (c *connection) receive(ctx context.Context, a *answer, fault Fault) bool {
	if !async.Pause(ctx, c.laptop.Link.RoundTrip/2) || fault == Lost || fault == Cut && len(a.object.Data) == 0 {
		a.object = bucket.Object{}
		return false
	}
	if fault == Cut {
		a.object.Data, a.err = a.object.Data[:len(a.object.Data)/2], errBroken
	}
	size := answerHeaders + len(a.object.Data)
	for _, f := range a.listing.Files {
		size += listedHeaders + len(f.Name)
	}
	came := -answerHeaders
	ended := c.carry(ctx, &c.laptop.downFree, c.laptop.Link.Down, "bytes down", size, func(n int) {
		came += n
		bucket.TraceOf(ctx).Received(n)
	})
	c.world.locked(func() { c.laptop.traffic.BytesDown += answerHeaders + came })
	a.object.Data = a.object.Data[:max(0, min(came, len(a.object.Data)))]
	return ended
}

// carry moves bytes one way over the link, which is busy until the time in free.
func (c *connection) carry(ctx context.Context, free *time.Time, rate float64, kind string, size int, moved func(int)) bool {
	piece := usualPiece
	if rate <= Poor.Up {
		piece = packet
	}
	for ; size > 0; size -= piece {
		n, wait := min(size, piece), time.Duration(0)
		c.world.locked(func() {
			takes := time.Duration(float64(n) * 8e9 / rate)
			wait, c.laptop.carried = max(time.Until(*free), 0)+takes, c.laptop.carried+takes
			*free = time.Now().Add(wait)
			c.world.result.Counts[kind] += n
		})
		if !async.Pause(ctx, wait) {
			return false
		}
		moved(n)
	}
	return true
}
