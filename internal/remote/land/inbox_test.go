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
)

// countedLists is a host that counts its listings.
type countedLists struct {
	bucket.Bucket
	lists atomic.Int64
}

func (c *countedLists) List(ctx context.Context, prefix string) (bucket.Listing, error) {
	c.lists.Add(1)
	return c.Bucket.List(ctx, prefix)
}

func entryOf(request format.ID) format.Entry {
	return format.Entry{Request: request, File: format.File{FileName: format.FileName{ID: request}, Size: 1}}
}

// In a crowd, listings are so long that they would keep the lander's swaps from getting through.
func TestLanderListsSeldomOnlyInACrowd(t *testing.T) {
	for tickets, want := range map[int]struct{ least, most int64 }{crowd: {50, 200}, 1200: {2, 4}} {
		synctest.Test(t, func(t *testing.T) {
			host := &countedLists{Bucket: bucket.NewMemory()}
			for n := range tickets {
				who := format.ID{1, byte(n), byte(n >> 8)}
				waiting := format.Ticket{Searched: 1, Entry: entryOf(who)}
				must.Do(host.Put(t.Context(), waiting.String(), nil))
			}
			in := newInbox(&remote.Client{Bucket: host})
			in.watch(t.Context())
			time.Sleep(2*format.RenewEvery + time.Second)
			in.unwatch()
			if lists := host.lists.Load(); lists < want.least || lists > want.most {
				t.Errorf("with %d tickets there were %d listings, want %d to %d", tickets, lists, want.least, want.most)
			}
		})
	}
}

func TestRenewalKeepsItsNameUntilTheLogHasMovedFar(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := &remote.Client{Bucket: bucket.NewMemory(), Options: remote.Options{Trace: t.Logf}}
		s := &submission{client: client, request: &remote.Request{ID: format.ID{1}}, entry: entryOf(format.ID{1})}
		var posted notice
		renew := func(searched uint64) bucket.Listing {
			time.Sleep(format.RenewEvery)
			s.request.Searched = searched
			posted.post(t.Context(), client, s.ticketToPost().String())
			posted.writing.Join()
			return must.Get(client.Bucket.List(t.Context(), format.InboxFolder))
		}
		first := renew(1).Files[0].Name
		for searched := range uint64(10) {
			if l := renew(2 + searched); len(l.Files) != 1 || l.Files[0].Name != first || !format.IsLive(l.Files[0], l) {
				t.Fatalf("after a renewal of %s, the inbox has %v", first, l.Files)
			}
		}
		if l := renew(format.TicketHorizon / 2); len(l.Files) != 2 {
			t.Fatalf("half way to the horizon, the inbox has %v", l.Files)
		}
	})
}

func TestListingFindsATicketAcrossTheTurnOfAFolderAndNoOlderOne(t *testing.T) {
	host := bucket.NewMemory()
	ticket := format.Ticket{Searched: 255, Entry: entryOf(format.ID{1})}
	must.Do(host.Put(t.Context(), ticket.String(), nil))
	for generation, want := range map[uint64]int{255: 1, 256: 1, 271: 1, 272: 0, 100_000: 0} {
		in := newInbox(&remote.Client{Bucket: host})
		in.generation.Store(generation)
		must.Do(in.listOnce(t.Context()))
		if found := len(in.listed()); found != want {
			t.Errorf("at generation %d a listing found %d tickets, want %d", generation, found, want)
		}
	}
}
