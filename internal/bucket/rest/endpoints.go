package rest

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/bucket"
)

// ParseEndpoints reads a comma-separated list of addresses. One without a scheme
// is HTTPS, or HTTP on loopback. Errors don't quote it, as it may hold a secret.
func ParseEndpoints(list string) ([]*url.URL, error) {
	var all []*url.URL
	for i, address := range strings.Split(list, ",") {
		address = strings.TrimSpace(address)
		bare := !strings.Contains(address, "://")
		if bare {
			address = "https://" + address
		}
		u, err := url.Parse(address)
		if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "" || u.User != nil || u.RawQuery != "" || u.Fragment != "" {
			return nil, fmt.Errorf("%w: address %d of the endpoint must look like https://HOST[:PORT][/PATH], with no password or query", bucket.ErrInvalid, i+1)
		}
		if ip, err := netip.ParseAddr(u.Hostname()); bare && (u.Hostname() == "localhost" || err == nil && ip.IsLoopback()) {
			u.Scheme = "http"
		}
		u.Path = strings.TrimRight(u.Path, "/")
		u.RawPath = ""
		all = append(all, u)
	}
	return all, nil
}

var usualPorts = map[string]string{"http": "80", "https": "443"}

// Server returns an address in the one spelling by which addresses are compared.
func Server(address *url.URL) string {
	name := strings.TrimSuffix(strings.ToLower(address.Hostname()), ".")
	if name == "localhost" {
		name = "127.0.0.1"
	}
	return net.JoinHostPort(name, cmp.Or(address.Port(), usualPorts[address.Scheme])) + address.Path
}

// endpoints chooses among a host's addresses. It stays with one, whose
// connections are open, until that one fails twice running or can't be reached.
type endpoints struct {
	all []*url.URL
	mu  sync.Mutex
	// usable are those that requests may go to, and current is a place among them.
	usable  []*url.URL
	current int
	strikes int
}

func newEndpoints(urls []*url.URL) *endpoints {
	return &endpoints{all: urls, usable: urls, current: rand.IntN(len(urls))}
}

// route returns the addresses that a request may try, in order. If only is set, it names the one.
func (e *endpoints) route(only string, detour int) []*url.URL {
	if at := slices.IndexFunc(e.all, func(u *url.URL) bool { return only != "" && Server(u) == only }); at >= 0 {
		return e.all[at : at+1]
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	first := (e.current + detour) % len(e.usable)
	return slices.Concat(e.usable[first:], e.usable[:first])
}

// answered records a good answer from an address. If that was a detour, later requests go there too.
func (e *endpoints) answered(address *url.URL, detour bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if i := slices.Index(e.usable, address); i >= 0 && detour || i == e.current {
		e.current = i
		e.strikes = 0
	}
}

func (e *endpoints) failed(address *url.URL, gone bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if address != e.usable[e.current] {
		return
	}
	e.strikes++
	if gone || e.strikes > 1 {
		e.current = (e.current + 1) % len(e.usable)
		e.strikes = 0
	}
}

var _ bucket.Spread = (*Client)(nil)

// Addresses implements bucket.Spread.
func (b *Client) Addresses() []string {
	return slices.Compact(slices.Sorted(slices.Values(seq.Map(b.endpoints.all, Server))))
}

// InUse implements bucket.Spread.
func (b *Client) InUse() string { return Server(b.endpoints.route("", 0)[0]) }

// Confine implements bucket.Spread.
func (b *Client) Confine(addresses []string) {
	e := b.endpoints
	e.mu.Lock()
	defer e.mu.Unlock()
	usable := slices.DeleteFunc(slices.Clone(e.all), func(u *url.URL) bool { return !slices.Contains(addresses, Server(u)) })
	if len(usable) > 0 {
		e.usable, e.current = usable, max(0, slices.Index(usable, e.usable[e.current]))
	}
}
