package fleet

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A tap stands between a laptop and its link, and times each request as the laptop sees it, with any wait for a new
// connection. It passes bytes on unchanged. It takes a connection to carry one request at a time, as plain HTTP/1.1 does.
type tap struct {
	note       func(request) // may be called concurrently
	listeners  []net.Listener
	unanswered atomic.Int64 // requests that have had no byte of an answer
}

// A request is what a tap saw of one.
type request struct {
	line         string // its method and path
	status       string // empty if no answer came
	began, ended time.Time
	up, down     int
}

func (r request) String() string {
	return fmt.Sprintf("request began=%s took=%v up=%d down=%d status=%s %s",
		r.began.UTC().Format("15:04:05.000"), r.ended.Sub(r.began).Round(time.Millisecond), r.up, r.down, r.status, r.line)
}

// open returns an endpoint that leads through the tap to another. Both are URLs with commas between them.
func (t *tap) open(endpoint string) (string, error) {
	var urls []string
	for url := range strings.SplitSeq(endpoint, ",") {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return "", err
		}
		t.listeners = append(t.listeners, listener)
		urls = append(urls, "http://"+listener.Addr().String())
		go t.serve(listener, strings.TrimPrefix(url, "http://"))
	}
	return strings.Join(urls, ","), nil
}

func (t *tap) close() {
	for _, listener := range t.listeners {
		_ = listener.Close()
	}
}

func (t *tap) serve(listener net.Listener, addr string) {
	for {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		go t.carry(near, addr)
	}
}

// carry copies one connection, until either end closes it.
func (t *tap) carry(near net.Conn, addr string) {
	defer near.Close()
	far, err := net.Dial("tcp", addr)
	if err != nil {
		return
	}
	c := &tappedConn{tap: t}
	var sending sync.WaitGroup
	sending.Go(func() {
		_, _ = io.Copy(far, io.TeeReader(near, observer(c.sent)))
		_ = far.Close()
	})
	_, _ = io.Copy(near, io.TeeReader(far, observer(c.received)))
	_ = near.Close()
	sending.Wait()
	c.finish()
}

// An observer sees bytes go by.
type observer func([]byte)

func (o observer) Write(p []byte) (int, error) {
	o(p)
	return len(p), nil
}

// A tappedConn follows the requests of one connection. A request ends with the last byte before the next one's first.
type tappedConn struct {
	tap *tap

	mu      sync.Mutex
	current request
}

func (c *tappedConn) sent(p []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.current.down > 0 {
		c.finish()
	}
	if c.current.up == 0 {
		line, _, _ := bytes.Cut(p, []byte(" HTTP/"))
		c.current = request{line: fmt.Sprintf("%.100s", line), began: time.Now()}
		c.tap.unanswered.Add(1)
	}
	c.current.up += len(p)
}

func (c *tappedConn) received(p []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.current.up == 0 {
		return
	}
	if c.current.down == 0 {
		c.current.status = fmt.Sprintf("%.3s", bytes.TrimPrefix(p, []byte("HTTP/1.1 ")))
		c.tap.unanswered.Add(-1)
	}
	c.current.down += len(p)
	c.current.ended = time.Now()
}

// finish notes the current request, if there is one. The caller has the connection to itself.
func (c *tappedConn) finish() {
	if c.current.up == 0 {
		return
	}
	if c.current.down == 0 {
		c.current.ended = time.Now()
		c.tap.unanswered.Add(-1)
	}
	c.tap.note(c.current)
	c.current = request{}
}
