package remote

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tabletrail/internal/bucket"
	"tabletrail/internal/must"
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

// In a crowd, listings are so long that they would keep the lander's swaps from getting through.
func TestLanderListsSeldomOnlyInACrowd(t *testing.T) {
	for tickets, want := range map[int]struct{ least, most int64 }{mostHeld: {50, 200}, 1200: {2, 4}} {
		synctest.Test(t, func(t *testing.T) {
			host := &countedLists{Bucket: bucket.NewMemory()}
			for n := range tickets {
				who := id{1, byte(n), byte(n >> 8)}
				waiting := ticket{1, who, fileName{0, who}}
				must.Do(host.Put(t.Context(), waiting.pack.String(), []byte("a pack")))
				must.Do(host.Put(t.Context(), waiting.String(), nil))
			}
			in := newInbox(&Host{bucket: host})
			in.watch(t.Context())
			time.Sleep(2*renewEvery + time.Second)
			in.unwatch()
			if lists := host.lists.Load(); lists < want.least || lists > want.most {
				t.Errorf("with %d tickets there were %d listings, want %d to %d", tickets, lists, want.least, want.most)
			}
		})
	}
}

func TestRenewalKeepsItsNameUntilTheLogHasMovedFar(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &Host{bucket: bucket.NewMemory(), options: Options{Trace: t.Logf}}
		s := &submission{request: &request{id: id{1}}, files: []file{{fileName: fileName{0, id{2}}}}}
		renew := func(searched uint64) bucket.Listing {
			time.Sleep(renewEvery)
			s.searched = searched
			must.Do(h.post(t.Context(), s, nil))
			s.notice.writing.join()
			return must.Get(h.bucket.List(t.Context(), inboxFolder))
		}
		first := renew(1).Files[0].Name
		for searched := range uint64(10) {
			if l := renew(2 + searched); len(l.Files) != 1 || l.Files[0].Name != first || !live(l.Files[0], l) {
				t.Fatalf("after a renewal of %s, the inbox has %v", first, l.Files)
			}
		}
		if l := renew(ticketHorizon / 2); len(l.Files) != 2 {
			t.Fatalf("half way to the horizon, the inbox has %v", l.Files)
		}
	})
}
