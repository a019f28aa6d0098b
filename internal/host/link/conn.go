package link

import (
	"cmp"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	packetTime = 20 * time.Millisecond // bytes cross a lane in pieces that take about this long
	minPacket  = 1400
	// oversleep is how long a lane may stand idle and still count as busy, so
	// that a timer which fires late costs no bandwidth.
	oversleep = 3 * time.Millisecond
)

// A lane is one direction of a client's link. All its connections queue on it.
type lane struct {
	bits float64 // a second; 0 is no limit

	mu   sync.Mutex
	free time.Time // when the last queued byte will have been sent
}

// packet returns how many of n bytes to send in one turn.
func (l *lane) packet(n int) int {
	if l.bits == 0 {
		return n
	}
	return int(min(float64(n), max(minPacket, l.bits/8*packetTime.Seconds())))
}

// queue gives n bytes their turn, and returns how long until they are sent.
func (l *lane) queue(n int) time.Duration {
	if l.bits == 0 {
		return 0
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if now.Sub(l.free) > oversleep {
		l.free = now
	}
	l.free = l.free.Add(time.Duration(float64(n) * 8 / l.bits * float64(time.Second)))
	return l.free.Sub(now)
}

type client struct {
	ip       string
	up, down lane
	conns    int
}

type listener struct {
	net.Listener
	link *Link
}

func (ln listener) Accept() (net.Conn, error) {
	for {
		raw, err := ln.Listener.Accept()
		if err != nil {
			if ln.link.ctx.Err() == nil {
				ln.link.accidents.Add(1) // out of file descriptors, most likely
			}
			return nil, err
		}
		if c := ln.link.admit(raw); c != nil {
			return c, nil
		}
		_ = raw.Close()
	}
}

// admit returns nil while the link is cut.
func (l *Link) admit(raw net.Conn) *conn {
	ip, _, _ := net.SplitHostPort(raw.RemoteAddr().String())
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.cut {
		return nil
	}
	from := l.clients[ip]
	if from == nil {
		from = &client{ip: ip, up: lane{bits: l.shape().UpBits}, down: lane{bits: l.shape().DownBits}}
		l.clients[ip] = from
	}
	from.conns++
	setup := time.Duration(l.shape().SetupTrips) * l.shape().RTT
	c := &conn{Conn: raw, link: l, client: from, ready: time.Now().Add(setup)}
	c.muted.Store(l.muted)
	l.conns[c] = struct{}{}
	return c
}

// A conn paces and counts bytes. The round trip is added once for each
// request, by the handler: that needs no queue of packets in flight.
type conn struct {
	net.Conn
	link   *Link
	client *client
	ready  time.Time   // when the connection's setup ends
	muted  atomic.Bool // all that is sent over it is lost
}

func (c *conn) Read(p []byte) (int, error) {
	c.link.sleep(time.Until(c.ready))
	n, err := c.Conn.Read(p[:c.client.up.packet(len(p))])
	if n > 0 && !c.muted.Load() {
		c.link.bytesUp.Add(int64(n))
		c.link.sleep(c.client.up.queue(n))
	}
	if c.muted.Load() && err == nil {
		_, err = io.Copy(io.Discard, c.Conn)
		return 0, cmp.Or(err, io.EOF)
	}
	return n, err
}

func (c *conn) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		if c.muted.Load() {
			return len(p), nil
		}
		n := c.client.down.packet(len(p) - written)
		c.link.sleep(c.client.down.queue(n))
		c.link.bytesDown.Add(int64(n))
		n, err = c.Conn.Write(p[written : written+n])
		written += n
	}
	return written, err
}

func (c *conn) Close() error {
	l := c.link
	l.mu.Lock()
	if _, open := l.conns[c]; open {
		delete(l.conns, c)
		c.client.conns--
		if c.client.conns == 0 {
			delete(l.clients, c.client.ip)
		}
	}
	l.mu.Unlock()
	return c.Conn.Close()
}
