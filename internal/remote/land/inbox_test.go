package land

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tabletrail/internal/base/must"
	"tabletrail/internal/bucket"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/land/policy"
)

// countedNames is a host that counts the names that it lists.
type countedNames struct {
	bucket.Bucket
	names atomic.Int64
}

func (c *countedNames) List(ctx context.Context, prefix string) (bucket.Listing, error) {
	listing, err := c.Bucket.List(ctx, prefix)
	c.names.Add(int64(len(listing.Files)))
	return listing, err
}

// postPack stores a pack whose name says that it has 4 bytes.
func postPack(t *testing.T, host bucket.Bucket, folder uint64, n int, pack string) {
	ticket := format.PackTicket(format.ID{1, byte(n), byte(n >> 8)}, 0, format.Posting{Folder: folder, Searched: 1, Size: 4})
	must.Do(host.Put(t.Context(), ticket.Entry.File.String(), []byte(pack)))
}

func viewOf(in format.Inbox) *remote.View {
	return &remote.View{Manifest: &format.Manifest{Inbox: in}}
}

// In a crowd, listings are so long that they would keep the lander's swaps from getting through.
func TestLanderListsSeldomOnlyInACrowd(t *testing.T) {
	for tickets, want := range map[int]struct{ least, most int64 }{96: {50, 200}, 1200: {2, 4}} {
		synctest.Test(t, func(t *testing.T) {
			host := &countedNames{Bucket: bucket.NewMemory()}
			for n := range tickets {
				postPack(t, host, 0, n, "pack")
			}
			in := newInbox(&remote.Client{Bucket: host})
			in.follow(viewOf(format.Inbox{}))
			in.watch(t.Context())
			time.Sleep(7 * time.Second)
			in.unwatch()
			if lists := host.names.Load() / int64(tickets); lists < want.least || lists > want.most {
				t.Errorf("with %d tickets there were %d listings, want %d to %d", tickets, lists, want.least, want.most)
			}
		})
	}
}

func TestLanderFindsASlowUploadInAFolderThatTheInboxHasLeft(t *testing.T) {
	for _, delay := range []time.Duration{100 * time.Millisecond, time.Second, 4 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			host := bucket.NewMemory()
			in := newInbox(&remote.Client{Bucket: host})
			in.follow(viewOf(format.Inbox{}))
			in.watch(t.Context())
			defer in.unwatch()
			for folder := range uint64(5) {
				in.follow(viewOf(format.Inbox{Folder: folder}))
			}
			time.Sleep(delay)
			postPack(t, host, 0, 1, "pack")
			time.Sleep(delay + format.LeastPoll)
			if len(in.listed()) != 1 {
				t.Errorf("an upload that was %v late was not found in as long again", delay)
			}
		})
	}
}

// delaying takes a second over its second listing, and then fails it with an error, if it has one.
type delaying struct {
	bucket.Bucket
	err      error
	listings int
}

func (d *delaying) List(ctx context.Context, prefix string) (bucket.Listing, error) {
	if d.listings++; d.listings == 2 {
		time.Sleep(time.Second)
		return bucket.Listing{}, d.err
	}
	time.Sleep(time.Millisecond)
	return d.Bucket.List(ctx, prefix)
}

func TestOnlyAListingThatWasNotThrottledShowsAFullLink(t *testing.T) {
	for _, refusal := range []error{nil, bucket.ErrThrottled} {
		synctest.Test(t, func(t *testing.T) {
			host := bucket.Retry(&delaying{Bucket: bucket.NewMemory(), err: refusal}, bucket.RetryOptions{Local: true})
			in := newInbox(&remote.Client{Bucket: host})
			for range 2 {
				in.listInWatch(t.Context(), &folder{})
			}
			var seen policy.WorkSeen
			in.describeListings(&seen)
			if isFull := seen.HeldUp > time.Second/2; isFull != (refusal == nil) {
				t.Errorf("a slow listing that met %v counts as held up by %v", refusal, seen.HeldUp)
			}
		})
	}
}

func TestAListingHasOnlyNewAndWholeTickets(t *testing.T) {
	host := &countedNames{Bucket: bucket.NewMemory()}
	for folder := range 20 {
		postPack(t, host, uint64(folder), folder, "pack")
	}
	postPack(t, host, 1, 99, "pa")
	in := newInbox(&remote.Client{Bucket: host})
	in.follow(viewOf(format.Inbox{Folder: 1}))
	must.Do(in.listOnce(t.Context()))
	if names, found := host.names.Load(), in.listed(); names != 2 || len(found) != 1 || found[0].Entry.Request != (format.ID{1, 1}) {
		t.Errorf("%d names were listed, with the tickets %v", names, found)
	}
}

func TestAnOfferEndsOnceALanderHasWantedNone(t *testing.T) {
	host := bucket.NewMemory()
	offer := format.Offer{Generation: 7, Laptop: format.ID{1}}
	must.Do(host.Put(t.Context(), offer.Name(0), nil))
	for from, want := range map[uint64]format.ID{7: offer.Laptop, 8: {}} {
		in := newInbox(&remote.Client{Bucket: host})
		in.follow(viewOf(format.Inbox{OffersFrom: from}))
		must.Do(in.listOnce(t.Context()))
		if got := in.offer(); got != want {
			t.Errorf("with offers from generation %d, that of generation 7 gave %v", from, got)
		}
	}
}

// After the host's clock has gone back, the offer of a guest who has left stays live for as long.
func TestAGuestIsInvitedOnceForEachOffer(t *testing.T) {
	in := newInbox(nil)
	v := &remote.View{Manifest: &format.Manifest{}}
	offer := format.Offer{Generation: 19, Laptop: format.ID{1}, Guest: true}
	for range 2 {
		in.takeOffer(offer, -time.Hour)
		if got := in.guest(v); got != offer {
			t.Fatalf("got %+v, want %+v", got, offer)
		}
		in.noteInvited(offer.Laptop)
		in.unwatch()
		in.takeOffer(offer, -time.Hour)
		if got := in.guest(v); got.Guest {
			t.Fatalf("%+v is invited again", got)
		}
		offer.Generation++
	}
}
