package remote

import (
	"cmp"
	"context"
	"sync"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
)

// A laptop that is up to date reads no pack, and so would not notice that they are all gone. A sync or a push therefore
// looks for the host's oldest file. It knows that from its last visit, and asks while it reads the manifest.

const (
	// firstRecords is how many records are searched for the oldest file.
	firstRecords = 32
	// lookGrace is how long the look may take beyond two round trips, before it counts as stalled.
	lookGrace = 500 * time.Millisecond
)

// A lookout is one command's search for the oldest file.
type lookout struct {
	mu sync.Mutex
	// asked has a task for each name, which reports whether the host has that file.
	asked map[string]*async.Task[bool]
	// stops ends each of those.
	stops []context.CancelFunc
	// lacked is a file that the log needs, and that the host has been found to lack.
	lacked string
}

// noteOldest has a manifest that is about to be swapped in name its oldest file.
func (client *Client) noteOldest(ctx context.Context, next *format.Manifest) {
	if !next.KnowsOldest() {
		first, _ := client.collect(ctx, format.Index{Spans: next.Index}, 1, firstRecords) // without them, a later file serves
		next.NoteOldest(first)
	}
}

// LookAhead starts to look for the file that was the host's oldest at the last visit. That goes on until it or ctx ends.
func (client *Client) LookAhead(ctx context.Context) {
	notes, err := client.Repo.Metadata()
	if err != nil { // the command meets that error again
		return
	}
	stored := notes.Remotes[client.Name]
	if name := cmp.Or(stored.Lacks, stored.Oldest); name != "" {
		client.lookFor(ctx, name)
	}
}

func (client *Client) lookFor(ctx context.Context, name string) *async.Task[bool] {
	l := &client.lookout
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.asked[name] == nil {
		ctx, stop := context.WithCancel(ctx)
		l.stops = append(l.stops, stop)
		l.asked[name] = async.Start(func() (bool, error) { return client.Link.Has(ctx, name) })
	}
	return l.asked[name]
}

// awaitLook returns the answer of the look for a file. If that stalls it asks a listing, since saving waits for no download.
func (client *Client) awaitLook(ctx context.Context, name string) (bool, error) {
	look := client.lookFor(ctx, name)
	select {
	case <-look.Ended():
		return look.Wait()
	case <-time.After(lookGrace + 2*client.RoundTrip()):
		return client.lookout.relist(name, func() (bool, error) { return client.Link.Lists(ctx, name) }).Wait()
	}
}

// relist ends the looks that are under way, and puts another in the place of one.
func (l *lookout) relist(name string, list func() (bool, error)) *async.Task[bool] {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, stop := range l.stops {
		stop()
	}
	l.asked[name] = async.Start(list)
	return l.asked[name]
}

// RequireFiles returns an error that wraps ErrRewound if the host's oldest file is gone. A look that fails proves
// nothing, and is left to the next command. The host's role must have been found, since a closed one needs no files.
func (client *Client) RequireFiles(ctx context.Context) error {
	name := client.Current().OldestFile()
	if name == "" || client.Refusal() != nil || client.mayWriteToClosed() {
		return nil
	}
	if has, err := client.awaitLook(ctx, name); has || err != nil {
		return nil //nolint:nilerr // see above
	}
	// Cleanup deletes only what a manifest has stopped naming, and none names that again.
	v, err := client.ReadManifest(ctx)
	if err != nil || v.OldestFile() == "" {
		return err
	}
	if name, err = client.stillLacked(ctx, v.OldestFile()); name == "" {
		return err
	}
	client.lookout.mu.Lock()
	defer client.lookout.mu.Unlock()
	client.lookout.lacked = name
	return client.rewound("its file " + name + " is missing")
}

// stillLacked returns a file's name if the host lacks it, and the manifest that is read afterwards has it as its oldest.
func (client *Client) stillLacked(ctx context.Context, name string) (string, error) {
	if has, err := client.Link.Lists(ctx, name); has || err != nil {
		return "", err
	}
	if v, err := client.ReadManifest(ctx); err != nil || v.OldestFile() != name {
		return "", err
	}
	return name, nil
}

// noteLack keeps the name of the file that has been missed, if one has.
func (l *lookout) noteLack(stored *repo.Remote) {
	l.mu.Lock()
	defer l.mu.Unlock()
	stored.Lacks = cmp.Or(l.lacked, stored.Lacks)
}

// stillLacks keeps the oldest file of v, which may be nil, and reports whether a lack goes on. That is over once the
// file is back, or is no longer the oldest.
func (l *lookout) stillLacks(stored *repo.Remote, v *View) bool {
	if v == nil {
		return stored.Lacks != ""
	}
	stored.Oldest = v.OldestFile()
	l.mu.Lock()
	look := l.asked[stored.Lacks]
	l.mu.Unlock()
	isBack := false
	if look != nil && !look.Running() {
		isBack, _ = look.Wait()
	}
	if isBack || stored.Lacks != stored.Oldest {
		stored.Lacks = ""
	}
	return stored.Lacks != ""
}
