// Package host holds what the parts of the stand-in S3 host share: objects,
// conditions, and the contract of a store. The host keeps named bytes, and knows
// nothing of chunks or tables.
//
// Package s3api serves a Store over HTTP. Packages single and cluster implement
// one, package link makes it flaky, and package hostcmd is the command line.
package host

import (
	"context"
	"errors"
	"io"
)

// MaxObjectSize is the largest body that a host takes. It is S3's limit too.
const MaxObjectSize = 5 << 30

// Errors that a Store returns.
var (
	ErrNotFound     = errors.New("no such key")
	ErrPrecondition = errors.New("the request's condition is false")
	// ErrReplaced says that an object changed between Stat and Open.
	ErrReplaced = errors.New("the object was replaced")
	// ErrUnavailable says that a cluster could not answer in time. A write
	// that fails so may still be applied.
	ErrUnavailable = errors.New("the cluster is unavailable")
)

// An Object describes one version of the bytes under a name.
type Object struct {
	Name     string `json:"name"` // BUCKET/KEY
	Size     int64  `json:"size"`
	ETag     string `json:"etag"`           // the body's MD5 in hex, without quotes
	Modified int64  `json:"modified"`       // Unix milliseconds
	Meta     string `json:"meta,omitempty"` // x-amz-meta-* headers, as a URL query
	Body     string `json:"body,omitempty"` // the store's own name for the bytes, if it needs one
}

// A Condition guards a write. The zero value always holds.
type Condition struct {
	IfMatch  string `json:"if_match,omitempty"` // an ETag, or * for any
	IfAbsent bool   `json:"if_absent,omitempty"`
}

// Check returns ErrNotFound or ErrPrecondition unless the condition holds for
// current, which counts only if it exists.
func (c Condition) Check(current Object, exists bool) error {
	switch {
	case c.IfMatch != "" && !exists:
		return ErrNotFound
	case c.IfAbsent && exists, c.IfMatch != "" && c.IfMatch != "*" && c.IfMatch != current.ETag:
		return ErrPrecondition
	}
	return nil
}

// A Store keeps objects. Its methods are safe for concurrent use and
// linearizable, and a write is durable once it returns nil.
type Store interface {
	// Put stores body under o.Name with o.Meta, if cond holds once the whole
	// body is in. If reading body fails, it changes nothing and returns that error.
	Put(ctx context.Context, o Object, body io.Reader, cond Condition) (Object, error)
	// Delete removes name if cond holds. A missing name is no error.
	Delete(ctx context.Context, name string, cond Condition) error
	// Stat returns the current version of name, or ErrNotFound.
	Stat(ctx context.Context, name string) (Object, error)
	// Open reads length bytes from offset of a version that Stat returned, or
	// returns ErrReplaced if that version is gone.
	Open(ctx context.Context, o Object, offset, length int64) (io.ReadCloser, error)
	// List returns one page of names, as they were at one moment.
	List(ctx context.Context, q Query) (Page, error)
	// Gauges returns the store's lines of the status page, without waiting.
	Gauges() []Gauge
}

// A Checker is a Store whose Open doesn't notice rot.
type Checker interface {
	// Check reads all of a version that Stat returned, and fails unless its bytes are those that were stored.
	Check(ctx context.Context, o Object) error
}

// A Gauge is one figure that a store reports about itself. It is served
// unsigned, so it must reveal no key's name.
type Gauge struct {
	Name  string // in Prometheus's style, without a prefix
	Help  string
	Value int64
}
