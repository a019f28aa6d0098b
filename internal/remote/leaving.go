package remote

import (
	"context"
	"errors"
	"sync/atomic"

	"tabletrail/internal/bucket"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// Work can be taken back until it may have left the laptop. That is recorded before anything is sent, and cancelled only
// by a call that has ended without one write getting as far as the network, as when there is none.

// noteLeaving must come before any of the laptop's own commits is sent. It also does what MakeDurable does.
func (client *Client) noteLeaving(tip chunk.Hash, also func(*repo.Metadata) error) error {
	released, err := client.Repo.Release(tip, also)
	client.mu.Lock()
	defer client.mu.Unlock()
	client.released = released
	return err
}

func (client *Client) notePushing(tip chunk.Hash) error {
	return client.noteLeaving(tip, func(*repo.Metadata) error { return nil })
}

// cancelLeaving is for a call that has failed.
func (client *Client) cancelLeaving() {
	client.mu.Lock()
	released := client.released
	client.released = repo.Release{}
	client.mu.Unlock()
	if client.writes.Load() == 0 {
		_ = client.Repo.CancelRelease(released) // the commits then just can't be taken back
	}
}

// A writeCounter counts the writes that may have reached the host, or that are on their way.
type writeCounter struct {
	bucket.Bucket
	count *atomic.Int64
}

// Unwrap returns the bucket whose writes are counted.
func (b writeCounter) Unwrap() bucket.Bucket { return b.Bucket }

func (b writeCounter) Put(ctx context.Context, name string, data []byte) error {
	b.count.Add(1)
	return b.ended(b.Bucket.Put(ctx, name, data))
}

func (b writeCounter) Swap(ctx context.Context, name string, expect bucket.Version, data []byte) (bucket.Version, error) {
	b.count.Add(1)
	version, err := b.Bucket.Swap(ctx, name, expect, data)
	return version, b.ended(err)
}

func (b writeCounter) ended(err error) error {
	if errors.Is(err, bucket.ErrNotSent) {
		b.count.Add(-1)
	}
	return err
}
