package remote

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"tabletrail/internal/bucket"
)

const (
	// mostHeld bounds the tickets whose packs are being read or wait in memory.
	mostHeld = 96
	// A laptop that is closed once it is saved leaves its ticket, which every listing then carries. The lander removes
	// one that it has decided at litterAge, by which a waiting owner would have renewed it, and any file that has expired.
	litterAge = renewEvery + time.Second
	// mostSweeps is how many it removes for one listing, which spares its uplink.
	mostSweeps = 8
)

// An inbox is what a laptop that lands, or is about to, knows of the tickets that wait.
type inbox struct {
	*Host
	// arrived is signalled when there may be something new to do.
	arrived chan struct{}
	running sync.WaitGroup
	stop    func()

	mu sync.Mutex
	// entries are the live tickets, by pack, since a renewal may have another name.
	entries map[fileName]*entry
	// closed are the requests and offers that need no more attention: decided, or this laptop's own.
	closed map[id]bool
	offers []id
	swept  map[string]bool
}

// An entry is a ticket, and its pack once that has been read.
type entry struct {
	ticket
	listed time.Time
	// reading is set while the pack is on its way, and gone if it is not on the host.
	reading, gone bool
	data          []byte
	// unfit is set for a ticket that must be declined.
	unfit bool
}

func newInbox(h *Host) *inbox {
	return &inbox{Host: h, arrived: make(chan struct{}, 1), entries: map[fileName]*entry{}, closed: map[id]bool{}, swept: map[string]bool{}}
}

// watch keeps listing the inbox and reading the packs of new tickets, until unwatch.
func (in *inbox) watch(ctx context.Context) {
	if in.stop != nil {
		return
	}
	ctx, in.stop = context.WithCancel(ctx)
	// Listings overlap, so that a ticket waits half as long to be seen, and one slow answer holds up nothing.
	slots := make(chan struct{}, 3)
	in.running.Go(func() {
		for listedAt := time.Now(); ctx.Err() == nil; {
			// In a crowd a listing is long and has nothing urgent, and it would queue ahead of packs and swaps.
			if crowded := in.read(ctx) > mostHeld; !crowded && len(slots) < cap(slots) || len(slots) == 0 && time.Since(listedAt) > renewEvery {
				listedAt = time.Now()
				slots <- struct{}{}
				in.running.Go(func() {
					defer func() { <-slots }()
					if listing, err := in.bucket.List(ctx, inboxFolder); err == nil {
						in.take(ctx, listing)
						in.read(ctx)
					}
				})
			}
			_ = sleep(ctx, max(leastPoll, in.roundTrip()/2)) // the loop's condition sees its error
		}
	})
}

func (in *inbox) unwatch() {
	if in.stop != nil {
		in.stop()
		in.running.Wait()
		in.stop = nil
	}
}

func live(f bucket.File, listing bucket.Listing) bool {
	return listing.Now.Sub(f.Modified) <= ticketLife
}

// waiting reports whether a listing has a live ticket that is not known to be closed.
func (in *inbox) waiting(listing bucket.Listing) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return slices.ContainsFunc(listing.Files, func(f bucket.File) bool {
		t, ok := parseTicket(f.Name)
		return ok && live(f, listing) && !in.closed[t.request]
	})
}

func (in *inbox) take(ctx context.Context, listing bucket.Listing) {
	in.mu.Lock()
	defer in.mu.Unlock()
	maps.DeleteFunc(in.entries, func(_ fileName, e *entry) bool { return !e.reading && time.Since(e.listed) > ticketLife })
	in.offers = in.offers[:0]
	sweeps := mostSweeps
	for _, f := range listing.Files {
		t, isTicket := parseTicket(f.Name)
		litter := !live(f, listing) || isTicket && in.closed[t.request] && listing.Now.Sub(f.Modified) > litterAge
		switch offer := parseID(strings.TrimPrefix(f.Name, offerPrefix)); {
		case litter && !in.swept[f.Name] && sweeps > 0:
			in.swept[f.Name], sweeps = true, sweeps-1
			in.running.Go(func() { _ = in.bucket.Delete(ctx, f.Name) }) // if it stays, it only makes listings longer
		case !live(f, listing):
		case offer != id{} && !in.closed[offer]:
			in.offers = append(in.offers, offer)
			signal(in.arrived)
		case isTicket && !in.closed[t.request]:
			in.see(t)
		}
	}
}

func (in *inbox) see(t ticket) {
	e := in.entries[t.pack]
	if e == nil {
		e = &entry{ticket: t}
		in.entries[t.pack] = e
	}
	if e.request == t.request {
		e.listed, e.searched = time.Now(), max(e.searched, t.searched)
	}
}

// read starts to read the packs that there is room for, oldest first, and returns how many must wait.
func (in *inbox) read(ctx context.Context) (waiting int) {
	in.mu.Lock()
	defer in.mu.Unlock()
	var unread []*entry
	room := mostHeld
	for _, e := range in.entries {
		if e.reading || e.data != nil {
			room--
		} else if !e.gone && !e.unfit {
			unread = append(unread, e)
		}
	}
	slices.SortFunc(unread, func(a, b *entry) int { return a.compare(b.ticket) })
	for _, e := range unread[:min(room, len(unread))] {
		e.reading = true
		in.running.Go(func() {
			got, err := in.bucket.Get(ctx, e.pack.String(), bucket.GetOptions{Length: maxTicket})
			in.mu.Lock()
			defer in.mu.Unlock()
			if e.reading, e.gone = false, errors.Is(err, bucket.ErrNotFound); err == nil {
				e.data, e.unfit = got.Data, got.Size > maxTicket || got.Size == 0
				signal(in.arrived)
			}
		})
	}
	return max(0, len(unread)-room)
}

// ready returns the tickets that a swap of m may decide, unless the log has a verdict on them, in a fixed order.
func (in *inbox) ready(m *manifest) (batch []entry) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, e := range in.entries {
		switch {
		case e.pack.epoch < m.floor:
			e.gone, e.data = true, nil // its owner uploads it again
		case (e.data != nil || e.unfit) && e.searched <= m.generation && m.generation <= e.searched+ticketHorizon:
			batch = append(batch, *e)
		}
	}
	slices.SortFunc(batch, func(a, b entry) int { return a.compare(b.ticket) })
	return batch
}

// close ends all attention to a request or an offer.
func (in *inbox) close(request id) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.closed[request] = true
	maps.DeleteFunc(in.entries, func(_ fileName, e *entry) bool { return e.request == request })
}

// reject has these tickets declined in the next swap.
func (in *inbox) reject(batch []entry) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, e := range batch {
		if held := in.entries[e.pack]; held != nil {
			held.unfit = true
		}
	}
}

// expecting reports whether any ticket has been seen that is still to be decided.
func (in *inbox) expecting() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, e := range in.entries {
		if !e.gone {
			return true
		}
	}
	return false
}

// offer returns a laptop that asks to be the lander, or the zero id.
func (in *inbox) offer() id {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, offer := range in.offers {
		if !in.closed[offer] {
			return offer
		}
	}
	return id{}
}
