package remote

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/base/remedy"
	"tabletrail/internal/bucket"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// A View is the manifest as it was read. An empty host has one of generation 0.
type View struct {
	*format.Manifest
	Version bucket.Version
	// hostTime is what the host's clock said at ReadAt.
	hostTime, ReadAt time.Time
	// lag is how far hostTime may be behind: hosts round it down, and their answers take time.
	lag time.Duration
	// stored is when the host stored the manifest, if it has said.
	stored time.Time
	// delay is set if the swap that made the manifest was late.
	delay []format.Delay
}

// Unreadable returns the view of a manifest that is damaged.
func Unreadable(got bucket.Object) *View {
	return &View{Manifest: &format.Manifest{}, Version: got.Version, hostTime: got.Now, ReadAt: time.Now()}
}

// Local returns when, by this laptop's clock, the host's showed a Unix time.
func (v *View) Local(hostTime int64) time.Time {
	return v.ReadAt.Add(time.Unix(hostTime, 0).Sub(v.hostTime))
}

// Now estimates the host's clock.
func (v *View) Now() time.Time { return v.hostTime.Add(time.Since(v.ReadAt)) }

// exactNow is the time by this laptop's clock, as far as the host's bears that out. In doubt, it is the earliest.
func (v *View) exactNow() time.Time {
	earliest := v.Now()
	if v.doubt() > 0 {
		return earliest
	}
	return earliest.Add(min(max(time.Since(earliest.Round(0)), 0), v.lag))
}

// doubt returns how much later than Now the host's clock may be, or 0 if that is too little to tell of.
func (v *View) doubt() time.Duration {
	if doubt := v.lag + sinceEvenAsleep(v.ReadAt) - time.Since(v.ReadAt); doubt > repo.LeastDelay*time.Second {
		return doubt
	}
	return 0
}

// sinceEvenAsleep is time.Since by the wall clock too, which alone runs while a laptop sleeps.
func sinceEvenAsleep(t time.Time) time.Duration { return max(time.Since(t), time.Since(t.Round(0))) }

const (
	// landersShare is how many swaps other writers let a lander make before they try one.
	landersShare = 3
)

// HasLander reports whether a lander is named whose last swap was recent.
func (v *View) HasLander() bool {
	return v.Lander.ID != format.ID{} && v.Now().Sub(time.Unix(v.Lander.Time, 0)) <= format.LanderLife+v.Lander.Extra
}

// ReadManifest reads the manifest, and returns a view that is at least as new as any swap that ended before the call.
func (client *Client) ReadManifest(ctx context.Context) (*View, error) {
	return client.readManifest(ctx, client.GetManifest, true)
}

// ReadManifestTwice is ReadManifest by two requests, of which the first to be answered counts. So a failure costs no
// time, and two connections are open afterwards. The other request goes on until it or ctx ends.
func (client *Client) ReadManifestTwice(ctx context.Context) (*View, error) {
	client.askAheadIfCopied(ctx)
	return client.readManifest(ctx, client.getManifestTwice, true)
}

func (client *Client) getManifestTwice(ctx context.Context, unless bucket.Version) (bucket.Object, error) {
	get := func() (bucket.Object, error) { return client.GetManifest(ctx, unless) }
	one, other := async.Start(get), async.Start(get)
	select {
	case <-one.Ended():
	case <-other.Ended():
		one, other = other, one
	}
	if bucket.Latency(client.Bucket) > format.PoorLink { // the next two requests should find both connections free
		select {
		case <-other.Ended():
		case <-time.After(format.PoorLink / 2):
		}
	}
	return one.Wait()
}

type manifestGetter func(ctx context.Context, unless bucket.Version) (bucket.Object, error)

// readManifest is ReadManifest. One answer of a link or a proxy proves no damage, so it may ask again.
func (client *Client) readManifest(ctx context.Context, get manifestGetter, mayAskAgain bool) (*View, error) {
	client.mu.Lock()
	known := client.latest
	least := client.newest
	began := time.Now()
	client.mu.Unlock()
	var unchanged bucket.Version
	if known != nil {
		unchanged = known.Version
	} else {
		defer client.askAheadIfHome(ctx)()
	}
	got, err := get(ctx, unchanged)
	v := &View{Version: got.Version, hostTime: got.Now, ReadAt: time.Now(), lag: time.Second + sinceEvenAsleep(began), stored: got.Modified}
	switch {
	case errors.Is(err, bucket.ErrNotModified):
		v.Manifest = known.Manifest
		v.Version = known.Version
		v.stored = known.stored
		v.delay = known.delay
	case errors.Is(err, bucket.ErrNotFound):
		v.Manifest = &format.Manifest{}
	case err != nil:
		return nil, err
	default:
		v.Manifest, err = format.DecodeManifest(got.Data)
		if chunk.IsDamage(err) && mayAskAgain && len(got.Data) <= format.MaxManifest {
			return client.readManifest(ctx, client.GetManifest, false)
		}
		if err == nil {
			v.delay, err = client.delaySeenIn(ctx, v)
		}
		if err != nil {
			return nil, err
		}
	}
	took := v.ReadAt.Sub(began)
	client.mu.Lock()
	if known == nil {
		client.quickest = max(took/2, bucket.Latency(client.Bucket)) // the first request also opens a connection
	} else {
		client.quickest = min(client.quickest, took)
	}
	client.mu.Unlock()
	if known == nil && v.NamesItself() && !client.Options.OnlyChecks {
		if err := client.requireSameHost(ctx, v.Manifest); err != nil {
			return nil, err
		}
	}
	return client.accept(v, least)
}

// GetManifest downloads the manifest, unless it still has this version. Of one that is too large it reads only the start.
func (client *Client) GetManifest(ctx context.Context, unless bucket.Version) (bucket.Object, error) {
	got, err := client.Bucket.Get(ctx, format.ManifestName, bucket.GetOptions{Length: format.MaxManifest + 1, IfNot: unless})
	if err == nil && got.Version == "" { // a host gives no range of an empty file, and so no version
		return client.Bucket.Get(ctx, format.ManifestName, bucket.GetOptions{})
	}
	if limit := format.ManifestLimit(got.Data); err == nil && len(got.Data) > format.MaxManifest && limit > format.MaxManifest {
		return client.Bucket.Get(ctx, format.ManifestName, bucket.GetOptions{Length: int64(limit) + 1})
	}
	return got, err
}

// accept checks that a view follows from all that this laptop had seen when it asked, which ended at generation
// least, and returns the newest view.
func (client *Client) accept(v *View, least uint64) (*View, error) {
	client.mu.Lock()
	switch {
	case isSameDatabase(v.Manifest, client.Identity):
	case client.Identity == format.ID{}:
		client.Identity = v.Identity
	case v.Follows(client.Identity, client.lastEpoch()) && client.latest == nil:
		moved := v.Succeeds(client.Identity) || v.NamesItself() && slices.Contains(v.Home.Earlier, client.Identity)
		client.Identity = v.Identity
		client.witnessed = map[uint64]format.ID{}
		client.newest = 0
		client.unconfirmed = 0
		least = 0
		client.Mirror.startOver(v.Identity, moved)
	case v.Follows(client.Identity, client.lastEpoch()):
		client.mu.Unlock()
		return nil, remedy.Retry.For(fmt.Errorf("%w, and has just been recovered", ErrRewound), ": try again")
	case isOtherCarrier(v.Manifest, client.Identity) && v.KnowsAsHome(client.Identity):
		client.mu.Unlock()
		return nil, client.ErrOtherHost()
	default:
		client.mu.Unlock()
		return nil, remedy.RecoverReplaced.About(client.Name, fmt.Errorf("%w than it did before", ErrOtherDatabase),
			". If it was restored from an old backup, recover it")
	}
	client.mu.Unlock()
	if isShorter(v.Manifest, least) {
		found := fmt.Sprint("generation ", least)
		if v.Generation == 0 {
			found = "it is empty, so first ask a curator whether the survey has moved"
		}
		return nil, client.rewound(found)
	}
	if err := client.Witness(v.Tail); err != nil {
		return nil, err
	}
	client.mu.Lock()
	defer client.mu.Unlock()
	if client.latest == nil || v.Generation >= client.latest.Generation {
		client.latest = v
	}
	return client.latest, nil
}

// isOtherCarrier reports whether a manifest is a carrier's, and not of the host that had an identity.
func isOtherCarrier(m *format.Manifest, identity format.ID) bool {
	return m.Home.IsNamed() && !m.NamesItself() && !m.Holds(identity)
}

// ErrHostReplaced is what the error of ErrOtherHost wraps.
var ErrHostReplaced = fmt.Errorf("%w than it did before: another host of this survey", ErrOtherDatabase)

// ErrOtherHost returns the error for another of the survey's hosts at this remote's address, as when two drives get one letter.
func (client *Client) ErrOtherHost() error {
	return fmt.Errorf("%w is in the place of %s. Put the right one back, or add this one as a remote of its own. If the home was emptied, a curator can name this one the home by force",
		ErrHostReplaced, client.Name)
}

// IsOtherHost reports whether a recovery of a manifest would change a host's role, since it is not of this remote's host.
func (client *Client) IsOtherHost(m *format.Manifest) bool {
	wasCarrier := !client.Mirror.ofHome
	wasHome := !wasCarrier || m.KnowsAsHome(client.Identity)
	return wasHome && isOtherCarrier(m, client.Identity) || wasCarrier && m.NamesItself() && !m.Holds(client.Identity) && !m.Succeeds(client.Identity)
}

// lastEpoch returns the last epoch that this laptop has read. The lock must be held.
func (client *Client) lastEpoch() uint64 {
	if client.latest != nil {
		return client.latest.Epoch
	}
	return client.Mirror.Epoch
}

// isSameDatabase reports whether a manifest has the identity that this laptop knows, or none yet.
func isSameDatabase(m *format.Manifest, identity format.ID) bool {
	return m.Generation == 0 || m.Identity == identity
}

// isShorter reports whether a log lacks a generation that this laptop has seen.
func isShorter(m *format.Manifest, seen uint64) bool { return m.Generation < seen }

// contradicts reports whether this laptop has seen another record in the same place. The lock must be held.
func (client *Client) contradicts(rec *format.Record) bool {
	seen, ok := client.witnessed[rec.Generation]
	return ok && seen != rec.ID
}

// Witness checks records against those seen before, and remembers them.
func (client *Client) Witness(records []*format.Record) error {
	client.mu.Lock()
	defer client.mu.Unlock()
	for _, rec := range records {
		if client.contradicts(rec) {
			return client.rewound(fmt.Sprint("generation ", rec.Generation))
		}
	}
	for _, rec := range records {
		client.witnessed[rec.Generation], client.newest = rec.ID, max(client.newest, rec.Generation)
		if rec.Generation == client.unconfirmed {
			client.unconfirmed = 0
		}
	}
	return nil
}

// HasSeen reports whether a record of this laptop's own has been seen in the log.
func (client *Client) HasSeen(rec *format.Record) bool {
	client.mu.Lock()
	defer client.mu.Unlock()
	return client.witnessed[rec.Generation] == rec.ID
}

func (client *Client) rewound(found string) error {
	return remedy.RecoverRewound.About(client.Name, fmt.Errorf("%w (%s)", ErrRewound, found),
		". If it was restored from a backup or files were deleted, recover it from one laptop; each laptop's next sync then puts back what it has")
}

// ContinuesWhatWasSeen reports whether a whole log has every record that this laptop has seen.
func (client *Client) ContinuesWhatWasSeen(v *View, records []*format.Record) bool {
	return v.Generation >= client.newest && client.Witness(records) == nil
}
