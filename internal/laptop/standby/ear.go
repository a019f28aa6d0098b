package standby

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/bucket"
	"tabletrail/internal/remote"
)

const (
	// longSilence is how long a host may leave every request unanswered, before the other one is turned to or it is given up.
	longSilence = 5 * time.Second
	// silentTrips takes its place on a link where that many round trips take longer.
	silentTrips = 10
	listenEvery = 250 * time.Millisecond
)

// An ear tells how long a host has been silent. An error is no answer.
type ear struct {
	mu sync.Mutex
	// asked counts the calls that are under way, and since is when the first began that came after the last answer.
	asked int
	since time.Time
	// quickest is the least time that an answer has taken.
	quickest time.Duration
}

// listenTo returns a client like one that has made no request yet, whose answers the ear hears.
func (e *ear) listenTo(client *remote.Client) (*remote.Client, error) {
	return remote.New(client.Repo, client.Name, heard{client.Bucket, e}, client.Options)
}

func (e *ear) isSilent() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.asked > 0 && time.Since(e.since) >= max(longSilence, silentTrips*e.quickest)
}

// awaitSilence returns true once the host has been silent for too long, and false if ctx ends.
func (e *ear) awaitSilence(ctx context.Context) bool {
	for async.Pause(ctx, listenEvery) {
		if e.isSilent() {
			return true
		}
	}
	return false
}

func hear[T any](e *ear, call func() (T, error)) (T, error) {
	e.mu.Lock()
	if e.asked++; e.asked == 1 {
		e.since = time.Now()
	}
	e.mu.Unlock()
	began := time.Now()
	value, err := call()
	e.mu.Lock()
	defer e.mu.Unlock()
	e.asked--
	if err == nil || errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrNotModified) || errors.Is(err, bucket.ErrConflict) {
		e.since = time.Now()
		e.quickest = min(cmp.Or(e.quickest, time.Hour), time.Since(began))
	}
	return value, err
}

// heard is a bucket whose answers an ear hears.
type heard struct {
	inner bucket.Bucket
	ear   *ear
}

// Unwrap serves bucket.As.
func (b heard) Unwrap() bucket.Bucket { return b.inner }

func (b heard) Put(ctx context.Context, name string, data []byte) error {
	_, err := hear(b.ear, func() (any, error) { return nil, b.inner.Put(ctx, name, data) })
	return err
}

func (b heard) Delete(ctx context.Context, name string) error {
	_, err := hear(b.ear, func() (any, error) { return nil, b.inner.Delete(ctx, name) })
	return err
}

func (b heard) Get(ctx context.Context, name string, opt bucket.GetOptions) (bucket.Object, error) {
	return hear(b.ear, func() (bucket.Object, error) { return b.inner.Get(ctx, name, opt) })
}

func (b heard) List(ctx context.Context, prefix string) (bucket.Listing, error) {
	return hear(b.ear, func() (bucket.Listing, error) { return b.inner.List(ctx, prefix) })
}

func (b heard) Swap(ctx context.Context, name string, expect bucket.Version, data []byte) (bucket.Version, error) {
	return hear(b.ear, func() (bucket.Version, error) { return b.inner.Swap(ctx, name, expect, data) })
}
