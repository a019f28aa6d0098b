package land

import (
	"context"
	"slices"

	"tabletrail/internal/base/async"
	"tabletrail/internal/bucket"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
)

// A gate decides which tickets a swap may put in the queue. It reads no pack, and needs no catch-up.
type gate struct {
	client *remote.Client
	inbox  *inbox
	// searches look for the places on which tickets build.
	searches map[format.Mark]*async.Task[struct{}]
	// learning reads all recent places at once. It begins once there have been fewSearches.
	learning *async.Task[struct{}]
	ownBase  format.Mark
	// reading brings the records in which requests must be looked for. The driver takes it once it has ended.
	reading *async.Task[*remote.View]
}

// fewSearches take one request each, on the connections that are open, where all recent places take many.
const fewSearches = 3

func newGate(client *remote.Client, in *inbox) *gate {
	return &gate{client: client, inbox: in, searches: map[format.Mark]*async.Task[struct{}]{}}
}

// admit returns, in order, those of the tickets that a swap of v may queue. One that builds on a place which has not
// been found yet is left for later, and the inbox is signalled once it has been.
func (g *gate) admit(ctx context.Context, v *remote.View, tickets []format.Ticket) ([]format.Ticket, error) {
	slices.SortFunc(tickets, format.Ticket.Compare) // the first get the few searches
	tickets = slices.DeleteFunc(tickets, func(t format.Ticket) bool {
		searchable := t.Searched <= v.Generation && v.Generation <= t.Searched+format.TicketHorizon
		return !searchable || !isAboveFloor(t, v) || !g.hasBase(ctx, v, t)
	})
	for len(tickets) > 0 && !g.hasRead(ctx, v, tickets[0].Searched) {
		tickets = tickets[1:]
	}
	if len(tickets) == 0 {
		return nil, nil
	}
	var taken map[format.ID]bool
	_, err := g.client.RetryAfterCleanup(ctx, v, func(v *remote.View) error {
		records, err := g.client.Records(ctx, v, firstUnsearched(tickets[0], v))
		taken = savedRequests(records)
		return err
	})
	for request := range taken {
		g.inbox.close(request)
	}
	return slices.DeleteFunc(tickets, func(t format.Ticket) bool { return taken[t.Entry.Request] }), err
}

// hasRead reports whether v's records after a generation are at hand. If not, it has them read in the background, so
// that polls and swaps go on meanwhile.
func (g *gate) hasRead(ctx context.Context, v *remote.View, after uint64) bool {
	if after+1 >= g.client.FirstAtHand(v) {
		return true
	}
	if g.reading == nil {
		g.reading = async.Start(func() (*remote.View, error) {
			return g.client.RetryAfterCleanup(ctx, v, func(v *remote.View) error {
				_, err := g.client.Records(ctx, v, after+1)
				return err
			})
		})
	}
	return false
}

// isAboveFloor reports whether a swap of v may begin to name a ticket's files. If not, its owner uploads them again.
func isAboveFloor(t format.Ticket, v *remote.View) bool { return t.Entry.File.Epoch >= v.Floor }

// hasBase reports whether v's log is known to have all that a ticket's packs leave out. A restored host may not.
func (g *gate) hasBase(ctx context.Context, v *remote.View, t format.Ticket) bool {
	has, known := g.client.HasPlace(v, t.Base)
	if known {
		return has
	}
	isLearnt := g.learning != nil && !g.learning.Running()
	if t.Base == g.ownBase || isLearnt || len(g.searches) < fewSearches {
		g.search(ctx, v, t.Base)
	}
	if g.learning == nil && len(g.searches) >= fewSearches {
		g.learning = g.start(func() error {
			g.client.LearnPlaces(ctx, v)
			return nil
		})
	}
	return false
}

// search looks for a place, unless that is being done or has failed.
func (g *gate) search(ctx context.Context, v *remote.View, place format.Mark) {
	if g.searches[place].Running() || g.failure(place) != nil {
		return
	}
	if place != g.ownBase && g.learning != nil {
		ctx = bucket.Aside(ctx)
	}
	g.searches[place] = g.start(func() error { return g.client.FindPlace(ctx, v, place) })
}

// start signals the inbox once read has ended.
func (g *gate) start(read func() error) *async.Task[struct{}] {
	return async.StartThen(func() (struct{}, error) { return struct{}{}, read() }, func() { async.Signal(g.inbox.changed) })
}

// failure returns the error with which the search for a place has ended, if it has.
func (g *gate) failure(place format.Mark) error {
	search := g.searches[place]
	if search == nil || search.Running() {
		return nil
	}
	_, err := search.Wait()
	return err
}

func (g *gate) join() {
	g.learning.Join()
	g.reading.Join()
	for _, search := range g.searches {
		search.Join()
	}
}

// firstUnsearched returns the first generation of v that may hold a ticket's request, or that of any which sorts after it.
func firstUnsearched(oldest format.Ticket, v *remote.View) uint64 {
	return min(oldest.Searched, v.Generation) + 1
}

// savedRequests returns the requests that these records queue or decide, and that must therefore never be queued again.
func savedRequests(records []*format.Record) map[format.ID]bool {
	saved := map[format.ID]bool{}
	for _, rec := range records {
		for _, e := range rec.Entries {
			saved[e.Request] = true
		}
		for _, v := range rec.Verdicts {
			saved[v.Request] = true
		}
	}
	return saved
}
