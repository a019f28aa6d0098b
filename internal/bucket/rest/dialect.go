// Package rest is the HTTP side of every network back end: connections, failover
// between addresses, the host's clock, bounded and resumable reads, and which
// failures prove that a write was not applied. A Dialect supplies the rest: how
// one kind of host spells and signs its requests.
package rest

import (
	"context"
	"crypto/md5" //nolint:gosec // the hosts' checksum against damage on the way
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"tabletrail/internal/bucket"
)

// An Op is one of the five calls.
type Op int

// The five calls.
const (
	Get Op = iota
	List
	Put
	Swap
	Delete
)

func (op Op) String() string { return [...]string{"fetch", "list", "store", "swap", "delete"}[op] }

// A Call is one request, before a Dialect has spelt it.
type Call struct {
	Op      Op
	Key     string         // with the remote's prefix; for List, the start of keys
	Version bucket.Version // for Get, the one not wanted; for Swap, the one expected
	Token   string         // for List, where the page begins
	Body    []byte
	Once    bool // for Put, that a file which is there must stay as it is
}

// MD5 returns the checksum of the body as hosts take it in a header.
func (c Call) MD5() string {
	sum := md5.Sum(c.Body) //nolint:gosec // see the import
	return base64.StdEncoding.EncodeToString(sum[:])
}

// An Answer is a host's response, with the body read.
type Answer struct {
	Status int
	Header http.Header
	Body   []byte
	Now    time.Time // the host's clock
	length int64     // of the whole body, or -1 if it was cut and is unknown
}

// A Refusal is what a Dialect makes of an answer that is no success.
type Refusal struct {
	Kind Kind
	Code string // the host's name for it
	Hint string // what the user can do about it; never text from the host
}

// A Kind is a class of refusal.
type Kind int

// The kinds of refusal.
const (
	ByStatus Kind = iota // nothing is known but the HTTP status
	NoFile
	NoBucket
	Conflict  // a swap's condition was false, or a rival overlapped it
	Throttled // certainly not applied
	Transient // worth another try, whatever the status
	Corrected // not applied, and the Dialect has corrected itself: send it again
)

// A Dialect is one kind of host's API. It must be safe for concurrent use.
type Dialect interface {
	// Spell fills in the method, the headers and the URL, which starts as the endpoint.
	Spell(req *http.Request, c Call)
	// Sign authorizes the request. now is the best guess at the host's clock.
	// Its error must hold no secret.
	Sign(ctx context.Context, req *http.Request, c Call, now time.Time) error
	// Version returns the version in a successful answer to Get, Put or Swap.
	Version(c Call, a Answer) bucket.Version
	// Page decodes the answer to List. Names are whole keys.
	Page(body []byte) (bucket.Page, error)
	// Refusal explains an answer with a status of 300 or more, other than 304 and 416.
	Refusal(c Call, a Answer) Refusal
}

// AddPath appends path, which is not yet escaped, to u. Only unreserved
// characters and slashes are left as they are, which is the form that hosts sign.
func AddPath(u *url.URL, path string) {
	const hex = "0123456789ABCDEF"
	raw := []byte(u.EscapedPath())
	for _, c := range []byte(path) {
		switch {
		case c >= 'a' && c <= 'z', c >= 'A' && c <= 'Z', c >= '0' && c <= '9', c == '-', c == '_', c == '.', c == '~', c == '/':
			raw = append(raw, c)
		default:
			raw = append(raw, '%', hex[c>>4], hex[c&15])
		}
	}
	u.Path += path
	u.RawPath = string(raw)
}

// SetQuery sets u's query, with spaces in the form that every host reads alike.
func SetQuery(u *url.URL, query url.Values) {
	u.RawQuery = strings.ReplaceAll(query.Encode(), "+", "%20")
}

// SetConditions adds the standard conditional headers for c, where versions are ETags.
func SetConditions(h http.Header, c Call) {
	switch {
	case c.Op == Swap && c.Version == "", c.Once:
		h.Set("If-None-Match", "*")
	case c.Op == Swap:
		h.Set("If-Match", string(c.Version))
	case c.Op == Get && c.Version != "":
		h.Set("If-None-Match", string(c.Version))
	}
}

// Method returns the usual HTTP method for op.
func (op Op) Method() string {
	return [...]string{http.MethodGet, http.MethodGet, http.MethodPut, http.MethodPut, http.MethodDelete}[op]
}

// CredentialError stands for a failure to get credentials from source. It leaves
// out the cause's text, which can quote a secret, unless the network was at fault.
func CredentialError(ctx context.Context, source string, cause error) error {
	var network *net.OpError
	switch {
	case ctx.Err() != nil:
		return fmt.Errorf("%w: getting credentials: %w", bucket.ErrNotSent, ctx.Err())
	case errors.As(cause, &network):
		return fmt.Errorf("%w: getting credentials: %w", bucket.ErrNotSent, network)
	}
	return fmt.Errorf("%w: no credentials could be had from %s", bucket.ErrDenied, source)
}
