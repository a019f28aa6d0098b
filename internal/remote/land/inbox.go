package land

import (
	"cmp"
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tabletrail/internal/base/async"
	"tabletrail/internal/bucket"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/land/policy"
)

const (
	// crowd is the number of files from which a listing is so long that it gets in the way of swaps.
	crowd = 96
	// mostListings may be on their way at once, evenly spread, so that a ticket is seen soon even if each is slow.
	mostListings = 6
	// A laptop that is closed once it is saved leaves its ticket, which every listing then carries. The lander removes
	// one that it has queued at leftoverAge, by which a waiting owner would have renewed it, and any file that has expired.
	leftoverAge = format.RenewEvery + time.Second
	// After lonelyListings with no other laptop's ticket, it lists half as often.
	lonelyListings = 6
	// mostSweeps is how many it removes for one listing, which spares its uplink.
	mostSweeps = 8
)

// An inbox is what a laptop that lands, or is about to, knows of the tickets that wait.
type inbox struct {
	client *remote.Client
	// changed is signalled when there may be something new to do.
	changed chan struct{}
	// generation is the newest that the laptop has seen, which says where tickets are.
	generation atomic.Uint64
	running    sync.WaitGroup
	shipments  shipmentTickets
	stop       func()

	mu sync.Mutex
	// tickets are the live ones, by request.
	tickets map[format.ID]listedTicket
	// closed are the requests and offers that need no more attention: in the log, or this laptop's own.
	closed map[format.ID]bool
	offers []format.ID
	swept  map[string]bool
	// listings counts those on their way. The last one had files.
	listings, files int
	// listTime is about how long one takes, and quickest the least that one took. heldUp is what a short one took more.
	listTime, quickest, heldUp time.Duration
	everListed                 bool
	// ended counts the listings that have, and sawOthers is set once one had another laptop's ticket.
	ended     int
	sawOthers bool
}

type listedTicket struct {
	format.Ticket
	listedAt time.Time
}

func newInbox(client *remote.Client) *inbox {
	return &inbox{
		client:  client,
		changed: make(chan struct{}, 1),
		tickets: map[format.ID]listedTicket{},
		closed:  map[format.ID]bool{},
		swept:   map[string]bool{},
	}
}

// watch keeps listing the inbox, until unwatch.
func (in *inbox) watch(ctx context.Context) {
	ctx, in.stop = context.WithCancel(ctx)
	in.running.Go(func() {
		var listedAt time.Time
		for ctx.Err() == nil {
			if in.startListing(time.Since(listedAt)) {
				listedAt = time.Now()
				in.running.Go(func() { in.list(ctx) })
			}
			_ = async.Sleep(ctx, max(format.LeastPoll, in.client.RoundTrip()/2)) // the loop's condition sees its error
		}
	})
}

// startListing reports whether another listing is due, and counts it if so.
func (in *inbox) startListing(sinceLast time.Duration) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	due := in.listings < mostListings && sinceLast >= in.listTime/mostListings
	if !in.everListed {
		due = due && sinceLast >= in.client.RoundTrip()<<in.listings/4
	}
	if !in.sawOthers && in.ended >= lonelyListings {
		due = due && sinceLast >= in.client.RoundTrip()
	}
	if in.files > crowd {
		due = in.listings == 0 && (len(in.tickets) <= crowd || sinceLast > format.RenewEvery)
	}
	if due {
		in.listings++
	}
	return due
}

func (in *inbox) unwatch() {
	if in.stop != nil {
		in.stop()
		in.running.Wait()
		in.stop = nil
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	clear(in.tickets)
	in.offers = nil
	in.everListed = false
}

// listFolders lists the folders in which there may be a live ticket.
func (in *inbox) listFolders(ctx context.Context) (bucket.Listing, error) {
	folders := format.LiveFolders(in.generation.Load())
	listings := make([]bucket.Listing, len(folders))
	group, ctx := errgroup.WithContext(ctx)
	for i, folder := range folders {
		group.Go(func() (err error) {
			listings[i], err = in.client.Bucket.List(ctx, folder)
			return err
		})
	}
	err := group.Wait()
	all := listings[0]
	for _, more := range listings[1:] {
		all.Files = append(all.Files, more.Files...)
	}
	return all, err
}

// listOnce notes the tickets that wait, and leaves the inbox as it is.
func (in *inbox) listOnce(ctx context.Context) error {
	listing, err := in.listFolders(ctx)
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, f := range listing.Files {
		in.take(f, listing)
	}
	in.offers = nil
	return err
}

// list is one listing of the watch.
func (in *inbox) list(ctx context.Context) {
	began := time.Now()
	listing, err := in.listFolders(ctx)
	in.mu.Lock()
	defer in.mu.Unlock()
	in.listings--
	if err != nil {
		return
	}
	in.everListed = true
	in.ended++
	in.files = len(listing.Files)
	in.noteTime(time.Since(began))
	in.offers = nil
	sweeps := 0
	for _, f := range listing.Files {
		needed := in.take(f, listing) && !in.takeShipment(ctx, f)
		if needed || in.swept[f.Name] || sweeps == mostSweeps {
			continue
		}
		sweeps++
		in.swept[f.Name] = true
		in.running.Go(func() { _ = in.client.Bucket.Delete(bucket.Aside(ctx), f.Name) }) // if it stays, it only makes listings longer
	}
	async.Signal(in.changed)
}

// noteTime learns from a listing that has ended. The lock must be held.
func (in *inbox) noteTime(took time.Duration) {
	in.listTime = (3*cmp.Or(in.listTime, took) + took) / 4
	in.quickest = min(cmp.Or(in.quickest, took), took)
	if in.files <= crowd {
		in.heldUp = max(took-in.quickest, time.Millisecond)
	}
}

// take notes what a listed file asks for, and reports whether its owner may still need it. The lock must be held.
func (in *inbox) take(f bucket.File, listing bucket.Listing) (needed bool) {
	if !format.IsLive(f, listing) {
		return false
	}
	if laptop, ok := format.ParseOffer(f.Name); ok {
		in.offers = append(in.offers, laptop)
		return true
	}
	t, ok := format.ParseTicket(f.Name)
	request := t.Entry.Request
	if !ok {
		return true
	}
	if in.closed[request] {
		return listing.Now.Sub(f.Modified) <= leftoverAge
	}
	in.sawOthers = true
	// A request's later ticket has been searched further, or names a pack that was uploaded again.
	if known, ok := in.tickets[request]; !ok || known.Compare(t) <= 0 {
		in.tickets[request] = listedTicket{Ticket: t, listedAt: time.Now()}
	}
	return true
}

// listed returns the tickets that are not known to be closed.
func (in *inbox) listed() (tickets []format.Ticket) {
	in.mu.Lock()
	defer in.mu.Unlock()
	maps.DeleteFunc(in.tickets, func(_ format.ID, t listedTicket) bool { return time.Since(t.listedAt) > format.TicketLife })
	for _, t := range in.tickets {
		tickets = append(tickets, t.Ticket)
	}
	return tickets
}

// close ends all attention to a request or an offer.
func (in *inbox) close(request format.ID) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.closed[request] = true
	delete(in.tickets, request)
}

// offer returns a laptop that asks to be the lander, or the zero id.
func (in *inbox) offer() format.ID {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, offer := range in.offers {
		if !in.closed[offer] {
			return offer
		}
	}
	return format.ID{}
}

// describeListings says how listings go. It tells of each that was held up just once.
func (in *inbox) describeListings(seen *policy.WorkSeen) {
	in.mu.Lock()
	defer in.mu.Unlock()
	seen.Listed = in.everListed
	seen.ListTime = in.quickest
	seen.HeldUp = in.heldUp
	in.heldUp = 0
}
