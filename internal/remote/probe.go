package remote

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/bucket"
	"tabletrail/internal/remote/format"
)

// A host's conditional writes are tested before it first takes work: when it is empty, is recovered, is named as the
// home, or has files that were copied to it. They are tested again if it refuses true conditions.

const (
	// probePrefix starts the name of a test's file. Its folder is the one in which a key for syncing may replace and delete.
	probePrefix = "inbox/probe-"
	// copyLag is how much later than its swap a manifest must have been stored to count as a copy. A slower swap only costs a test.
	copyLag = 10 * time.Second
	// mostRefusals is how many swaps a host may refuse while its manifest stays as it is, as it may when rivals overlap.
	mostRefusals = 5
)

// trust is what one command has seen of a host's conditional writes.
type trust struct {
	tested   atomic.Bool
	refusals atomic.Int64
}

// wasCopied reports whether something other than a swap has stored the manifest, such as the restoring of a backup.
func (v *View) wasCopied() bool { return v.stored.Sub(time.Unix(v.Time, 0)) > copyLag }

// testIfCopied tests a host whose files have been copied to it. A copy that came soon after a swap shows only in the
// marker's stamps. It returns those, if it has asked, for the next swap to record.
func (client *Client) testIfCopied(ctx context.Context, v *View) (stamps []string, err error) {
	if v.Outdated && v.Home.IsMarked() && client.isFolder() { // an upgrade takes a folder as it is
		return client.askOfMarker(ctx, v.Home)
	}
	if v.NamesItself() && client.hasStampedMarker(v.Home) {
		if stamps, err = client.glanceAtMarker(ctx, v.Home); err != nil {
			return nil, err
		}
	}
	if v.wasCopied() || len(stamps) > 0 && !slices.Equal(stamps, v.Home.Stamps) {
		err = client.TestHost(ctx)
	}
	return stamps, err
}

// recordStamps gives the manifest that follows v what testIfCopied has returned.
func (client *Client) recordStamps(ctx context.Context, v *View, next *format.Manifest, stamps []string) error {
	if len(stamps) > 0 && client.AtHome() && next.Home.Marker == v.Home.Marker {
		next.Home.Stamps = stamps
	}
	return client.OutwaitStamp(ctx, v, next.Home)
}

// OutwaitStamp comes before a swap of v, and lets the second pass in which a marker was stored if next is the first to say
// so. A copy of any manifest with that stamp then has a marker of a later second.
func (client *Client) OutwaitStamp(ctx context.Context, v *View, next format.Home) error {
	if !client.hasStampedMarker(next) || len(next.Stamps) == 0 || slices.Equal(next.Stamps, v.Home.Stamps) {
		return nil
	}
	over := timeIn(next.Stamps[0]).Truncate(time.Second).Add(time.Second)
	return async.Sleep(ctx, min(over.Sub(v.Now()), time.Second))
}

// hasStampedMarker reports whether a home has a marker, and this host is a bucket. A folder's swap is tabletrail's own.
func (client *Client) hasStampedMarker(home format.Home) bool {
	return home.IsMarked() && bucketIn(client.Options.Address) != ""
}

// askAheadIfCopied starts the request of testIfCopied, so that a swap need not wait for it. It goes on until it or ctx ends.
func (client *Client) askAheadIfCopied(ctx context.Context) {
	notes, known, err := client.knownHome()
	if err == nil && client.hasStampedMarker(known) && notes.Remotes[client.Name].IsSurelyHome() {
		async.Start(func() ([]string, error) { return client.glanceAtMarker(ctx, known) })
	}
}

// TestHost tests the host's conditional writes, unless this command has done so. The error wraps bucket.ErrUnsafeHost if it fails.
func (client *Client) TestHost(ctx context.Context) error {
	if client.trust.tested.Load() {
		return nil
	}
	err := client.unite(ctx, true)
	if err == nil {
		err = client.probe(ctx)
	}
	client.trust.tested.Store(err == nil)
	return err
}

func (client *Client) probe(ctx context.Context) error {
	return bucket.Probe(ctx, client.Bucket, probePrefix+client.NewID().String())
}

// testEmptyHost tests a host that was empty. If a rival has put a database there meanwhile, that rival's test has passed.
func (client *Client) testEmptyHost(ctx context.Context) error {
	err := client.TestHost(ctx)
	if errors.Is(err, bucket.ErrUnsafeHost) {
		if v, readErr := client.ReadManifest(ctx); readErr != nil || v.Generation > 0 {
			return readErr
		}
	}
	return err
}

// noteRefusal counts a swap that was refused though its condition was true, and tests a host that keeps doing so.
func (client *Client) noteRefusal(ctx context.Context) error {
	if client.trust.refusals.Add(1) != mostRefusals {
		return nil
	}
	return client.probe(ctx)
}
