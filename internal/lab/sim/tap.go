package sim

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"tabletrail/internal/base/async"
	"tabletrail/internal/bucket"
)

// A Tap is a rig's way to a host. It counts what crosses it, and lets a test step in.
type Tap struct {
	bucket.Bucket
	// Before, if set, sees each request first: its kind (put, get, list, delete or swap) and its file. If it
	// returns an error, so does the request, unsent. It may be called from several goroutines at once.
	Before func(kind, name string) error
	// Requests counts those that were sent, and Down the bytes that were fetched.
	Requests, Down atomic.Int64
}

func (t *Tap) send(kind, name string) error {
	if t.Before != nil {
		if err := t.Before(kind, name); err != nil {
			return err
		}
	}
	t.Requests.Add(1)
	return nil
}

// Put implements bucket.Bucket.
func (t *Tap) Put(ctx context.Context, name string, data []byte) error {
	if err := t.send("put", name); err != nil {
		return err
	}
	return t.Bucket.Put(ctx, name, data)
}

// Get implements bucket.Bucket.
func (t *Tap) Get(ctx context.Context, name string, o bucket.GetOptions) (bucket.Object, error) {
	if err := t.send("get", name); err != nil {
		return bucket.Object{}, err
	}
	got, err := t.Bucket.Get(ctx, name, o)
	t.Down.Add(int64(len(got.Data)))
	return got, err
}

// List implements bucket.Bucket.
func (t *Tap) List(ctx context.Context, prefix string) (bucket.Listing, error) {
	if err := t.send("list", prefix); err != nil {
		return bucket.Listing{}, err
	}
	return t.Bucket.List(ctx, prefix)
}

// Delete implements bucket.Bucket.
func (t *Tap) Delete(ctx context.Context, name string) error {
	if err := t.send("delete", name); err != nil {
		return err
	}
	return t.Bucket.Delete(ctx, name)
}

// Swap implements bucket.Bucket.
func (t *Tap) Swap(ctx context.Context, name string, expect bucket.Version, data []byte) (bucket.Version, error) {
	if err := t.send("swap", name); err != nil {
		return "", err
	}
	return t.Bucket.Swap(ctx, name, expect, data)
}

// Pausing returns a tap on which the first request of this kind, for a name with this prefix, waits for meanwhile.
func Pausing(host bucket.Bucket, kind, prefix string, meanwhile func()) *Tap {
	var met atomic.Bool
	return &Tap{Bucket: host, Before: func(k, name string) error {
		if k == kind && strings.HasPrefix(name, prefix) && !met.Swap(true) {
			meanwhile()
		}
		return nil
	}}
}

// Dying returns a tap that carries this many requests, and no more.
func Dying(host bucket.Bucket, requests int) *Tap {
	var seen atomic.Int64
	return &Tap{Bucket: host, Before: func(string, string) error {
		if seen.Add(1) > int64(requests) {
			return bucket.ErrUnreachable
		}
		return nil
	}}
}

// Far returns a way to a host that has the round trip of a poor link, and so is taken for one.
func Far(ctx context.Context, host bucket.Bucket) bucket.Bucket {
	wait := func(string, string) error { return async.Sleep(ctx, Poor.RoundTrip) }
	return bucket.Retry(&Tap{Bucket: host, Before: wait}, bucket.RetryOptions{Seed: 1})
}

// Files are all of a host's, by name.
type Files map[string][]byte

// Backup copies a host's files.
func Backup(t testing.TB, host bucket.Bucket) Files {
	t.Helper()
	listing, err := host.List(t.Context(), "")
	if err != nil {
		t.Fatal(err)
	}
	files := Files{}
	for _, f := range listing.Files {
		got, err := host.Get(t.Context(), f.Name, bucket.GetOptions{})
		if err != nil {
			t.Fatal(err)
		}
		files[f.Name] = got.Data
	}
	return files
}

// Restore leaves a host with exactly these files.
func (files Files) Restore(t testing.TB, host bucket.Bucket) {
	t.Helper()
	for name := range Backup(t, host) {
		if err := host.Delete(t.Context(), name); err != nil {
			t.Fatal(err)
		}
	}
	for name, data := range files {
		if err := host.Put(t.Context(), name, data); err != nil {
			t.Fatal(err)
		}
	}
}

// Size adds up the files' sizes.
func (files Files) Size() (size int64) {
	for _, data := range files {
		size += int64(len(data))
	}
	return size
}
