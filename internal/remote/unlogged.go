package remote

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"tabletrail/internal/bucket"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/transfer"
)

// A restore can take an upload away and leave the manifest as this laptop last saw it. Only a record that was made after the
// upload rules that out, since no backup has the record without the file. Until then, the host's word for a file goes stale.

const (
	// quickestRestore is a time in which no host is taken down, restored and started again.
	quickestRestore = 500 * time.Millisecond
	// staleBeforeSwap is longer, since a look before a swap helps its rivals, and the one after it catches what this misses.
	staleBeforeSwap = 30 * time.Second
	// keptBytes bounds the uploads that stay in memory, to be sent again.
	keptBytes = 4 << 20
)

// An Uploader is a bucket that writes files of its own, on which a swap may depend.
type Uploader interface {
	// ConfirmUploads makes sure that the host still has those that have not been seen for some time.
	ConfirmUploads(ctx context.Context, age time.Duration) error
}

// An upload is a file that the host had at some time.
type upload struct {
	name format.FileName
	size int64
	data []byte // nil unless it was kept
	// seenAfter is when the request began that last showed it, by the wall clock, which runs while a laptop sleeps.
	seenAfter time.Time
}

// unlogged are the uploads that no swap of this client has followed yet.
type unlogged struct {
	// turn is held while some are looked for.
	turn *semaphore.Weighted

	mu      sync.Mutex
	uploads []*upload
}

func (u *unlogged) add(file string, size int64, data []byte, began time.Time) {
	name, ok := format.ParseFileName(file)
	if !ok {
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	kept := len(data)
	for _, other := range u.uploads {
		kept += len(other.data)
	}
	if kept > keptBytes {
		data = nil
	}
	u.uploads = append(u.uploads, &upload{name, size, data, began.Round(0)})
}

// olderThan returns the uploads that have not been seen for so long.
func (u *unlogged) olderThan(age time.Duration) []*upload {
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(u.uploads), func(f *upload) bool { return time.Since(f.seenAfter).Abs() < age })
}

func (u *unlogged) noteSeen(seen []*upload, began time.Time) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, f := range seen {
		f.seenAfter = began.Round(0)
	}
}

func (u *unlogged) remove(logged []*upload) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.uploads = slices.DeleteFunc(u.uploads, func(f *upload) bool { return slices.Contains(logged, f) })
}

// Freshness returns how long an answer of the host's holds. It allows for that request and for a swap.
func (client *Client) Freshness() time.Duration { return quickestRestore + 4*client.RoundTrip() }

// confirmBeforeSwap is confirmUploads for one try of a swap, counting from 0. It returns all the uploads so far.
func (client *Client) confirmBeforeSwap(ctx context.Context, attempt int) ([]*upload, error) {
	age := staleBeforeSwap
	if attempt > 0 {
		age = 0 // the host may have been down
	}
	return client.unlogged.olderThan(0), client.confirmUploads(ctx, age)
}

// confirmUploads makes sure that the host still has those that have not been seen for some time.
func (client *Client) confirmUploads(ctx context.Context, age time.Duration) error {
	group, ctx := errgroup.WithContext(ctx)
	if own, ok := bucket.As[Uploader](client.Bucket); ok {
		group.Go(func() error { return own.ConfirmUploads(ctx, age) })
	}
	group.Go(func() error { return client.confirmFiles(ctx, age) })
	return group.Wait()
}

// confirmFiles is confirmUploads without the bucket's own files. It first waits for any call that is under way, whose answer may do.
func (client *Client) confirmFiles(ctx context.Context, age time.Duration) error {
	u := &client.unlogged
	if len(u.olderThan(age)) == 0 {
		return nil
	}
	if err := u.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer u.turn.Release(1)
	stale, began := u.olderThan(age), time.Now()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(MostRequests)
	for _, f := range stale {
		group.Go(func() error { return client.confirmUpload(ctx, f) })
	}
	err := group.Wait()
	if err == nil {
		u.noteSeen(stale, began)
	}
	return err
}

func (client *Client) confirmUpload(ctx context.Context, f *upload) error {
	found, err := client.findUpload(ctx, f)
	if err != nil || found.Is(f.size) {
		return err
	}
	v, err := client.ReadManifest(ctx)
	switch {
	case err != nil || f.name.Epoch < v.Floor: // cleanup may take it, and no swap will name it
		return err
	case f.data == nil:
		return client.rewound(f.name.String() + ", which this command had sent")
	}
	return client.Link.Put(ctx, transfer.Absent(f.name.String()), f.data, func(int64) {})
}

func (client *Client) findUpload(ctx context.Context, f *upload) (transfer.File, error) {
	if client.Link.MayCut(f.size) {
		return client.Link.Find(ctx, f.name.String())
	}
	return startLook(ctx, client.Link, f.name.String()).await(client.RoundTrip())
}

// KeepUploadFresh looks for a lone upload that is about to go stale. Called beside a poll, it spares ConfirmSaved a round
// trip. It passes over a failure, which ConfirmSaved meets again.
func (client *Client) KeepUploadFresh(ctx context.Context) {
	if len(client.unlogged.olderThan(0)) == 1 {
		_ = client.confirmFiles(ctx, client.Freshness()-client.RoundTrip()*5/2)
	}
}
