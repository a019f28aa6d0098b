package drive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net"
	"os"
	"regexp"
	"strconv"
	"time"
)

// A Host is a running stand-in host on loopback.
type Host struct {
	Addrs []string // host:port of each node
	Key   Key

	cancel context.CancelFunc
	ended  chan struct{}
	usage  Usage
	stderr lineWriter
}

// StartHost runs `bucket serve`, or `bucket cluster` for more than one node,
// on the folder dir. ctx bounds the start only. The caller must call Stop.
func StartHost(ctx context.Context, program, dir string, nodes int) (*Host, error) {
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return nil, err
	}
	h := &Host{Key: Key{ID: "fleet", Secret: rand.Text(), Region: "us-east-1"}, ended: make(chan struct{})}
	args := []string{"bucket", "serve", "--dir", dir, "--listen", "127.0.0.1:0"}
	if nodes > 1 {
		addrs, err := freeAddrs(nodes)
		if err != nil {
			return nil, err
		}
		h.Addrs = addrs
		args = []string{"bucket", "cluster", "--nodes", strconv.Itoa(nodes), "--dir", dir, "--listen", addrs[0]}
	}
	life, cancel := context.WithCancel(context.WithoutCancel(ctx))
	h.cancel, h.stderr.onLine = cancel, func(string) {}
	printed, address := make(chan string, 1), regexp.MustCompile(`127\.0\.0\.1:\d+`)
	cmd := command(life, program, dir, h.Key, args)
	cmd.Stderr, cmd.Stdout = &h.stderr, &lineWriter{onLine: func(line string) {
		if addr := address.FindString(line); addr != "" && len(printed) == 0 {
			printed <- addr
		}
	}}
	cmd.Cancel = func() error { // a cluster stops its nodes when asked; Windows can't ask
		if cmd.Process.Signal(os.Interrupt) == nil {
			return nil
		}
		return cmd.Process.Kill()
	}
	if err := cmd.Start(); err != nil {
		cancel()
		return nil, err
	}
	go func() {
		h.usage, _ = wait(cmd) // it only ever ends by being stopped, or early
		close(h.ended)
	}()
	if err := h.awaitReady(ctx, printed); err != nil {
		h.Stop()
		return nil, fmt.Errorf("starting the host: %w: %s", err, h.stderr.tail())
	}
	return h, nil
}

// awaitReady waits until every node accepts connections.
func (h *Host) awaitReady(ctx context.Context, printed <-chan string) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for ready := 0; ready == 0 || ready < len(h.Addrs); {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-h.ended:
			return errors.New("it exited")
		case addr := <-printed:
			if h.Addrs == nil {
				h.Addrs = []string{addr}
			}
		case <-time.After(10 * time.Millisecond):
		}
		if ready < len(h.Addrs) {
			if conn, err := new(net.Dialer).DialContext(ctx, "tcp", h.Addrs[ready]); err == nil {
				_ = conn.Close()
				ready++
			}
		}
	}
	return nil
}

// Stop ends the host, and returns what it cost. It may be called again.
func (h *Host) Stop() Usage {
	h.cancel()
	<-h.ended
	return h.usage
}

// freeAddrs finds n consecutive free ports, below the range that systems hand out by themselves.
func freeAddrs(n int) ([]string, error) {
	for range 100 {
		var addrs []string
		for port := 20000 + mathrand.IntN(10000); ; port++ {
			ln, err := net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(port))
			if err != nil {
				break
			}
			_ = ln.Close()
			if addrs = append(addrs, ln.Addr().String()); len(addrs) == n {
				return addrs, nil
			}
		}
	}
	return nil, fmt.Errorf("found no %d free ports in a row", n)
}
