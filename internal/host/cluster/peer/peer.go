// Package peer carries signed calls between the nodes of a cluster, and keeps
// track of which nodes answer.
//
// A call needs no timeout against a node that is dead, paused or cut off: it
// fails once that node has been silent for about a second.
package peer

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/host/sigv4"
)

const (
	pingEvery = 200 * time.Millisecond
	patience  = time.Second
	// longestSilence ends a call whose own connection has stalled, while pings get through on others.
	longestSilence = 15 * time.Second
)

// An ID is a node's place in the list of addresses, counted from 1.
type ID = uint64

// A Net is one node's end of the network. It serves other nodes' calls as an
// http.Handler.
type Net struct {
	self      ID
	key       *sigv4.Key
	transport *http.Transport
	handlers  map[string]handler
	peers     map[ID]*peer // without self
}

type peer struct {
	url string

	mu     sync.Mutex
	heard  time.Time
	err    error           // of the last ping, if nothing was heard since
	calls  context.Context // ends when the calls now under way should give up
	giveUp context.CancelFunc
}

// New returns node self's end of a network of the given host:port addresses.
// With a non-nil clientTLS, it calls the others by HTTPS.
func New(self ID, addrs []string, key *sigv4.Key, clientTLS *tls.Config) *Net {
	n := &Net{self: self, key: key, handlers: map[string]handler{}, peers: map[ID]*peer{}}
	n.transport = &http.Transport{
		DialContext:         (&net.Dialer{Timeout: patience}).DialContext,
		TLSClientConfig:     clientTLS,
		TLSHandshakeTimeout: 5 * patience,
		DisableCompression:  true,
		MaxIdleConnsPerHost: 256,
		IdleConnTimeout:     time.Minute,
	}
	scheme := "http://"
	if clientTLS != nil {
		scheme = "https://"
	}
	for i, addr := range addrs {
		if id := ID(i + 1); id != self {
			p := &peer{url: scheme + addr, heard: time.Now()}
			p.calls, p.giveUp = context.WithCancel(context.Background())
			n.peers[id] = p
		}
	}
	n.Handle("/ping", func(context.Context, []byte) ([]byte, error) { return nil, nil })
	return n
}

// Self returns this node's ID.
func (n *Net) Self() ID { return n.self }

// Size returns the number of nodes, this one included.
func (n *Net) Size() int { return len(n.peers) + 1 }

// Majority returns the least number of nodes that is more than half.
func (n *Net) Majority() int { return n.Size()/2 + 1 }

// All returns every node's ID, in order.
func (n *Net) All() []ID {
	ids := make([]ID, n.Size())
	for i := range ids {
		ids[i] = ID(i + 1)
	}
	return ids
}

// Silence returns how long a node has failed to answer: 0 if it answers.
func (n *Net) Silence(id ID) time.Duration {
	p := n.peers[id]
	if p == nil {
		return 0
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.err == nil {
		return 0
	}
	return max(time.Since(p.heard), 1)
}

// Reachable returns the number of nodes that answer, this one included.
func (n *Net) Reachable() int {
	count := 1
	for id := range n.peers {
		if n.Silence(id) == 0 {
			count++
		}
	}
	return count
}

// Run pings the other nodes until ctx ends. It calls changed when one stops
// answering, with the reason, and with nil when it answers again.
func (n *Net) Run(ctx context.Context, changed func(ID, error)) {
	var group sync.WaitGroup
	for id := range n.peers {
		group.Go(func() { n.watch(ctx, id, changed) })
	}
	group.Wait()
	n.transport.CloseIdleConnections()
}

func (n *Net) watch(ctx context.Context, id ID, changed func(ID, error)) {
	for answered := true; async.Pause(ctx, pingEvery); {
		ping, cancel := context.WithTimeout(ctx, patience)
		_, err := n.Call(ping, id, "/ping", nil)
		cancel()
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			n.peers[id].missed(err)
		}
		if answered != (err == nil) {
			answered = err == nil
			changed(id, err)
		}
	}
}

func (p *peer) answered() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.heard = time.Now()
	p.err = nil
}

func (p *peer) missed(err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.err = err
	if time.Since(p.heard) >= patience {
		p.giveUp()
		p.calls, p.giveUp = context.WithCancel(context.Background())
	}
}

// guard returns a context that also ends if the peer falls silent.
func (p *peer) guard(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	p.mu.Lock()
	defer p.mu.Unlock()
	stop := context.AfterFunc(p.calls, cancel)
	return ctx, func() { stop(); cancel() }
}
