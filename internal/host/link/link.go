// Package link makes an S3 host slow and flaky on purpose. It models a round
// trip, bandwidth, and the ways in which a request can fail; it does not model
// packet loss or slow start.
//
// Listen puts one laptop's link in front of any host. Shape puts the same
// behaviour into a server of the caller's own.
package link

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tabletrail/internal/base/async"
)

// Settings describe a link and the host as seen through it. The zero value has
// no delay, limit or fault.
type Settings struct {
	RTT       time.Duration
	HostDelay time.Duration // added to every request
	ListDelay time.Duration // added to every page of a listing
	// MarkerDelay is added to a listing for each file under its prefix that was ever deleted.
	MarkerDelay time.Duration
	SetupTrips  int // round trips to open a connection: 2 for TCP and TLS 1.3

	// Bits a second, shared by all of a client's connections. 0 is no limit.
	DownBits, UpBits float64

	// Faults is the share of requests that fail, split evenly over an error,
	// a dropped connection, a cut body and a lost answer.
	Faults float64
	// Stalls is the share of requests that are neither applied nor answered.
	Stalls float64
	// Late is the share of writes whose connection drops, and which are
	// applied up to three seconds afterwards.
	Late float64

	// Drops are played by Drop.
	Drops Drops

	// Seed fixes the sequence of faults.
	Seed uint64
}

// Validate reports a setting that is out of range.
func (s Settings) Validate() error {
	switch {
	case s.RTT < 0 || s.HostDelay < 0 || s.ListDelay < 0 || s.MarkerDelay < 0 || s.SetupTrips < 0:
		return errors.New("a delay can't be negative")
	case !(s.DownBits >= 0 && s.UpBits >= 0):
		return errors.New("a bandwidth can't be negative")
	case !(s.Faults >= 0 && s.Stalls >= 0 && s.Late >= 0 && s.Faults+s.Stalls+s.Late <= 1):
		return errors.New("the shares of faults, stalls and late writes must lie between 0 and 1, and so must their sum")
	}
	return s.Drops.Validate()
}

// Stats count what has crossed a link. Bytes include headers.
type Stats struct {
	Requests, BytesUp, BytesDown int64
	Writes, Listings, Throttled  int64 // each is among the requests
	SwapsTried, SwapsWon         int64 // a swap is a PUT with If-Match
	Faults                       int64 // injected, stalls and late writes included
	Accidents                    int64 // failures that nobody injected
}

// Minus returns what has crossed since some earlier counts.
func (s Stats) Minus(old Stats) Stats {
	return Stats{
		Requests: s.Requests - old.Requests, BytesUp: s.BytesUp - old.BytesUp, BytesDown: s.BytesDown - old.BytesDown,
		Writes: s.Writes - old.Writes, Listings: s.Listings - old.Listings, Throttled: s.Throttled - old.Throttled,
		SwapsTried: s.SwapsTried - old.SwapsTried, SwapsWon: s.SwapsWon - old.SwapsWon,
		Faults: s.Faults - old.Faults, Accidents: s.Accidents - old.Accidents,
	}
}

// A shaping is how a link behaves.
type shaping struct {
	Settings
	limits *Limits
}

// A Link carries requests to a host. It is safe for concurrent use.
type Link struct {
	shaping   atomic.Pointer[shaping]
	markers   Markers
	host      http.Handler
	listeners []net.Listener
	server    *http.Server // nil unless made by Listen

	ctx    context.Context // ends at Close
	cancel context.CancelFunc
	late   sync.WaitGroup // writes still to be applied

	requests, bytesUp, bytesDown atomic.Int64
	writes, listings, throttled  atomic.Int64
	swapsTried, swapsWon         atomic.Int64
	faults, accidents            atomic.Int64

	mu      sync.Mutex
	dice    *rand.Rand
	cut     bool
	muted   bool
	onSwap  func()
	conns   map[*conn]struct{}
	clients map[string]*client // by IP address, while it has a connection
}

// Listen opens a link on a free loopback port. upstream holds the host:port of
// each of the host's nodes: the seed picks the first to use, and the link moves
// on to the next when one fails. Every header is kept, Host included, so
// signatures hold. limits may be nil.
func Listen(upstream []string, s Settings, limits *Limits) (*Link, error) {
	return listenFor([][]string{upstream}, s, limits)
}

// ListenForEach is Listen with a port for each node, so that the client chooses among them.
func ListenForEach(upstream []string, s Settings, limits *Limits) (*Link, error) {
	return listenFor(slices.Collect(slices.Chunk(upstream, 1)), s, limits)
}

// listenFor opens a port for each group of nodes.
func listenFor(groups [][]string, s Settings, limits *Limits) (*Link, error) {
	if len(slices.Concat(groups...)) == 0 {
		return nil, errors.New("a link needs the address of a host")
	}
	if err := s.Validate(); err != nil {
		return nil, err
	}
	var proxies []*proxy
	var ports []string
	route := func(w http.ResponseWriter, r *http.Request) {
		proxies[max(slices.Index(ports, r.Host), 0)].ServeHTTP(w, r)
	}
	l := newLink(http.HandlerFunc(route), s, limits)
	for _, nodes := range groups {
		ln, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			l.Close()
			return nil, fmt.Errorf("open a link: %w", err)
		}
		l.listeners = append(l.listeners, ln)
		ports = append(ports, ln.Addr().String())
		proxies = append(proxies, newProxy(nodes, s.Seed, &l.accidents))
	}
	l.server = &http.Server{Handler: l, ReadHeaderTimeout: time.Hour}
	for _, ln := range l.listeners {
		go func() { _ = l.server.Serve(listener{ln, l}) }() // ends at Close
	}
	return l, nil
}

// Shape puts a link in front of host. The caller serves the link, which is an
// http.Handler, on the link's Listener. Each IP address has its own bandwidth.
func Shape(ln net.Listener, host http.Handler, s Settings, limits *Limits) *Link {
	l := newLink(host, s, limits)
	l.listeners = []net.Listener{ln}
	return l
}

func newLink(host http.Handler, s Settings, limits *Limits) *Link {
	l := &Link{host: host, conns: map[*conn]struct{}{}}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	l.Reset(s, limits)
	return l
}

// Reset gives an idle link other settings, and starts its counts again. Its address stays.
func (l *Link) Reset(s Settings, limits *Limits) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.shaping.Store(&shaping{s, limits})
	l.dice = rand.New(rand.NewPCG(s.Seed, 1))
	l.clients = map[string]*client{}
	for _, count := range []*atomic.Int64{
		&l.requests, &l.bytesUp, &l.bytesDown, &l.writes, &l.listings, &l.throttled, &l.swapsTried, &l.swapsWon, &l.faults, &l.accidents,
	} {
		count.Store(0)
	}
}

func (l *Link) shape() *shaping { return l.shaping.Load() }

// Listener returns the listener whose connections cross the link.
func (l *Link) Listener() net.Listener { return listener{l.listeners[0], l} }

// URL returns the endpoint that a client should use.
func (l *Link) URL() string {
	var urls []string
	for _, ln := range l.listeners {
		urls = append(urls, "http://"+ln.Addr().String())
	}
	return strings.Join(urls, ",")
}

// Stats returns the counts so far.
func (l *Link) Stats() Stats {
	return Stats{
		Requests: l.requests.Load(), BytesUp: l.bytesUp.Load(), BytesDown: l.bytesDown.Load(),
		Writes: l.writes.Load(), Listings: l.listings.Load(), Throttled: l.throttled.Load(),
		SwapsTried: l.swapsTried.Load(), SwapsWon: l.swapsWon.Load(),
		Faults: l.faults.Load(), Accidents: l.accidents.Load(),
	}
}

// Cut takes the link down, or brings it back. While it is down, every
// connection is closed at once.
func (l *Link) Cut(cut bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.cut = cut
	if cut {
		for c := range l.conns {
			_ = c.Conn.Close() // its server then calls c.Close
		}
	}
}

// OnSwap sets a function to call whenever a swap through this link wins. It
// runs before the client can hear of the win, and may run concurrently.
func (l *Link) OnSwap(f func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.onSwap = f
}

// Close ends the link. Late writes that are still waiting are never applied.
func (l *Link) Close() {
	l.mu.Lock()
	l.cancel()
	l.mu.Unlock()
	if l.server != nil {
		_ = l.server.Close()
	}
	for _, ln := range l.listeners {
		_ = ln.Close()
	}
	l.Cut(true)
	l.late.Wait()
}

// sleep waits for d, or until the link is closed.
func (l *Link) sleep(d time.Duration) { async.Pause(l.ctx, d) }
