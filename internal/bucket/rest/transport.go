package rest

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"tabletrail/internal/bucket"
)

func newTransports(roots *x509.CertPool, stats *bucket.Stats) map[bool]*http.Transport {
	usual := newTransport(roots, stats)
	return map[bool]*http.Transport{false: usual, true: usual.Clone()}
}

// newTransport speaks HTTP/1.1 only. A hedge then gets a connection of its own,
// and the transport never repeats a write of which any byte was sent.
func newTransport(roots *x509.CertPool, stats *bucket.Stats) *http.Transport {
	dialer := net.Dialer{Timeout: 30 * time.Second}
	return &http.Transport{
		Proxy: http.ProxyFromEnvironment,
		DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := dialer.DialContext(ctx, network, addr)
			if err != nil {
				return nil, err
			}
			return &countedConn{Conn: conn, stats: stats}, nil
		},
		TLSClientConfig:        &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS12, ClientSessionCache: tls.NewLRUClientSessionCache(16)},
		TLSHandshakeTimeout:    time.Minute,
		DisableCompression:     true,
		MaxIdleConnsPerHost:    128,
		IdleConnTimeout:        90 * time.Second,
		MaxResponseHeaderBytes: 64 << 10,
	}
}

type countedConn struct {
	net.Conn
	stats *bucket.Stats
	// unanswered counts the bytes written since any were read.
	unanswered atomic.Int64
}

func (c *countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.stats.BytesDown.Add(int64(n))
	if n > 0 {
		c.unanswered.Store(0)
	}
	return n, err
}

func (c *countedConn) Write(p []byte) (int, error) {
	c.unanswered.Add(int64(len(p)))
	n, err := c.Conn.Write(p)
	c.stats.BytesUp.Add(int64(n))
	return n, err
}

// Close drops what is unsent of a large upload that was given up. The system would otherwise fill the link with it.
func (c *countedConn) Close() error {
	const large = 64 << 10
	if tcp, ok := c.Conn.(*net.TCPConn); ok && c.unanswered.Load() > large {
		_ = tcp.SetLinger(0) // if it fails, that costs only time
	}
	return c.Conn.Close()
}
