package hostcmd

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"tabletrail/internal/host"
	"tabletrail/internal/host/link"
	"tabletrail/internal/host/s3api"
	"tabletrail/internal/host/sigv4"
)

// serverOptions are the flags of every sub-command.
type serverOptions struct {
	dir, addr         string
	certFile, keyFile string
	link              link.Settings
	downMbit, upMbit  float64
	rates             link.Rates
	writeOnce         bool
}

func (o *serverOptions) register(cmd *cobra.Command) {
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&o.dir, "dir", "", "the `folder` that holds the data; made if missing")
	f.StringVar(&o.addr, "listen", "127.0.0.1:9000", "the `address` to listen on; port 0 picks a free one")
	f.StringVar(&o.certFile, "tls-cert", "", "serve HTTPS with this certificate `file` (PEM)")
	f.StringVar(&o.keyFile, "tls-key", "", "the certificate's private key `file` (PEM)")
	// This keeps a laptop from overwriting a pack, and gains no speed. It is off because a plain bucket has no such policy.
	// Turn it on to try a survey against a host that has one. See journal/members.md.
	f.BoolVar(&o.writeOnce, "write-once", false, "refuse to replace any file but a manifest or one in an inbox")
	f.DurationVar(&o.link.RTT, "rtt", 0, "add this round trip to each request")
	f.IntVar(&o.link.SetupTrips, "setup-trips", 0, "add this many round trips to opening a connection")
	f.DurationVar(&o.link.HostDelay, "host-delay", 0, "add this much time inside the host to each request")
	f.Float64Var(&o.downMbit, "down-mbit", 0, "cap what each client address receives, in Mbit/s")
	f.Float64Var(&o.upMbit, "up-mbit", 0, "cap what each client address sends, in Mbit/s")
	f.Float64Var(&o.link.Faults, "faults", 0, "the `share` of requests that get an error, a dropped connection, a cut body or a lost answer")
	f.Float64Var(&o.link.Stalls, "stalls", 0, "the `share` of requests that are never answered")
	f.Float64Var(&o.link.Late, "late", 0, "the `share` of writes that are dropped, and applied up to 3 s later")
	f.DurationVar(&o.link.ListDelay, "list-delay", 0, "add this time to each page of a listing")
	f.DurationVar(&o.link.MarkerDelay, "marker-delay", 0, "add this time to a listing for each file that was deleted under its prefix, as with versions")
	f.Float64Var(&o.rates.Reads, "reads-per-second", 0, "answer 503 SlowDown to reads and listings beyond this rate")
	f.Float64Var(&o.rates.Writes, "writes-per-second", 0, "answer 503 SlowDown to writes beyond this rate")
	f.Float64Var(&o.rates.Swaps, "swaps-per-second", 0, "answer 503 SlowDown to swaps of one key beyond this rate")
	f.Uint64Var(&o.link.Seed, "seed", 0, "fix the sequence of faults")
	_ = cmd.MarkFlagRequired("dir") // fails only for an unknown flag
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")
}

// A server is an open port with its key, certificate and faults.
type server struct {
	listener  net.Listener
	key       *sigv4.Key  // nil on an open, loopback-only host
	tls       *tls.Config // nil for plain HTTP
	link      link.Settings
	limits    *link.Limits
	writeOnce bool
}

func (o *serverOptions) listen() (*server, error) {
	s, err := o.check()
	if err == nil {
		s.listener, err = s.open(o.addr)
	}
	return s, err
}

// check returns a server that has no port yet.
func (o *serverOptions) check() (s *server, err error) {
	s = &server{writeOnce: o.writeOnce, link: o.link, limits: link.NewLimits(o.rates)}
	s.link.DownBits = o.downMbit * 1e6
	s.link.UpBits = o.upMbit * 1e6
	if err := s.link.Validate(); err != nil {
		return nil, err
	}
	if err := o.rates.Validate(); err != nil {
		return nil, err
	}
	if s.key, err = sigv4.FromEnvironment(); err != nil {
		return nil, err
	}
	if o.certFile != "" {
		cert, err := tls.LoadX509KeyPair(o.certFile, o.keyFile)
		if err != nil {
			return nil, fmt.Errorf("load --tls-cert and --tls-key: %w", err)
		}
		s.tls = &tls.Config{Certificates: []tls.Certificate{cert}}
	}
	return s, nil
}

// open listens on addr, which must be on loopback unless there is a key.
func (s *server) open(addr string) (net.Listener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("can't listen on %s: %w", addr, err)
	}
	if s.key == nil && !resolved.IP.IsLoopback() {
		return nil, fmt.Errorf("won't listen on %s without a key: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or listen on 127.0.0.1", addr)
	}
	return net.Listen("tcp", resolved.String())
}

func (s *server) announce(w io.Writer) {
	scheme := "http"
	if s.tls != nil {
		scheme = "https"
	}
	fmt.Fprintf(w, "%s://%s\n", scheme, s.listener.Addr())
}

// serveClients answers S3 requests, with the faults that were asked for, until ctx ends.
func (s *server) serveClients(ctx context.Context, store host.Store) error {
	// A host's live heap is so small that the collector would otherwise run
	// hundreds of times a second. These pages are never touched.
	defer runtime.KeepAlive(make([]byte, 64<<20))

	ln := s.listener
	api := s3api.New(store, s.key)
	api.WriteOnce = s.writeOnce
	handler := http.Handler(api)
	if s.link != (link.Settings{Seed: s.link.Seed}) || s.limits != nil {
		l := link.Shape(ln, handler, s.link, s.limits)
		defer l.Close()
		ln = l.Listener()
		handler = l
	}
	return s.serve(ctx, ln, handler)
}

func (s *server) serve(ctx context.Context, ln net.Listener, handler http.Handler) error {
	if s.tls != nil {
		ln = tls.NewListener(ln, s.tls)
	}
	srv := &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute, IdleTimeout: 5 * time.Minute, MaxHeaderBytes: 32 << 10}
	failed := make(chan error, 1)
	go func() { failed <- srv.Serve(ln) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	_ = srv.Shutdown(grace) // stragglers are cut off next
	return srv.Close()
}
