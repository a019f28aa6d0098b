package link

import (
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// patience is how long a node may keep silent before later requests go to the next.
const patience = 2 * time.Second

// transport is shared by all links, so that a thousand of them need few
// connections to the host.
var transport = sync.OnceValue(func() *http.Transport {
	return &http.Transport{
		DialContext:           (&net.Dialer{Timeout: patience}).DialContext,
		DisableCompression:    true,
		MaxIdleConnsPerHost:   1024,
		IdleConnTimeout:       20 * time.Second,
		ResponseHeaderTimeout: 2 * time.Minute,
	}
})

var buffers = sync.Pool{New: func() any { return new([32 << 10]byte) }}

// A proxy passes requests to one of the host's nodes.
type proxy struct {
	nodes     []string
	turn      atomic.Uint64 // selects the node in use
	accidents *atomic.Int64
}

func newProxy(nodes []string, seed uint64, accidents *atomic.Int64) *proxy {
	p := &proxy{nodes: nodes, accidents: accidents}
	p.turn.Store(rand.New(rand.NewPCG(seed, 2)).Uint64N(uint64(len(nodes))))
	return p
}

func (p *proxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	resp, err := p.send(r)
	if err != nil {
		p.fail(r)
	}
	defer resp.Body.Close()
	if resp.StatusCode >= http.StatusInternalServerError {
		p.accidents.Add(1)
	}
	// Reading before the way back frees the host's connection, if the answer is short.
	buf := buffers.Get().(*[32 << 10]byte)
	defer buffers.Put(buf)
	n, err := fill(resp.Body, buf[:])
	maps.Copy(w.Header(), resp.Header)
	w.WriteHeader(resp.StatusCode)
	for {
		if n > 0 {
			if _, err := w.Write(buf[:n]); err != nil {
				hangUp()
			}
		}
		if errors.Is(err, io.EOF) {
			return
		} else if err != nil {
			p.fail(r)
		}
		n, err = fill(resp.Body, buf[:])
	}
}

// fill is io.ReadFull, except that it tells a short body from a cut one.
func fill(r io.Reader, buf []byte) (n int, err error) {
	for n < len(buf) && err == nil {
		var m int
		m, err = r.Read(buf[n:])
		n += m
	}
	return n, err
}

func (p *proxy) fail(r *http.Request) {
	if r.Context().Err() == nil {
		p.accidents.Add(1)
	}
	hangUp()
}

// send tries the next node only if the last could not be dialled: any other
// failure may have applied the request, and is the client's to handle.
func (p *proxy) send(r *http.Request) (resp *http.Response, err error) {
	for range p.nodes {
		turn := p.turn.Load()
		moveOn := func() { p.turn.CompareAndSwap(turn, turn+1) }
		out, url := *r, *r.URL
		url.Scheme = "http"
		url.Host = p.nodes[turn%uint64(len(p.nodes))]
		out.URL = &url
		out.RequestURI = ""
		// Some hosts hang up unannounced after refusing a body.
		out.Close = r.ContentLength != 0

		silence := time.AfterFunc(patience, moveOn)
		resp, err = transport().RoundTrip(&out)
		silence.Stop()
		if err != nil && r.Context().Err() == nil || err == nil && resp.StatusCode == http.StatusServiceUnavailable {
			moveOn()
		}
		if op := (*net.OpError)(nil); !errors.As(err, &op) || op.Op != "dial" {
			break
		}
	}
	return resp, err
}
