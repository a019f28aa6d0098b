package land

import (
	"context"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
)

// Help for other laptops may take helpTime and helpTrips round trips.
const (
	helpTime  = 2 * time.Second
	helpTrips = 8
)

// HelpLosers ends a command that has swapped on a busy host. It may have met no rival, and yet each such swap defeats those
// that come over a slower link. So unless a lander is at work, it makes one more swap for whoever waits in the inbox.
func HelpLosers(ctx context.Context, client *remote.Client) {
	v := client.Current()
	if !client.WonOnBusyHost.Swap(false) || v.HasLander() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, helpTime+helpTrips*client.RoundTrip())
	defer cancel()
	if err := swapForLosers(ctx, client, v); err != nil { // its own work is done, and the next command tries again
		client.Options.Trace("helping others: %v", err)
	}
}

func swapForLosers(ctx context.Context, client *remote.Client, v *remote.View) error {
	in := newInbox(client)
	in.follow(v)
	if err := in.listOnce(ctx); err != nil {
		return err
	}
	tickets, err := newGate(client, in).admitOnceKnown(ctx, v)
	guest := in.guest(v)
	if err != nil || len(tickets) == 0 && !guest.Guest {
		return err
	}
	rec := &format.Record{}
	for _, t := range tickets {
		rec.Entries = append(rec.Entries, t.Entry)
	}
	next, err := client.Successor(ctx, v, rec)
	if err != nil {
		return err
	}
	next.Lander = stamp(asLander(guest), v)
	_, err = client.Swap(ctx, &remote.Request{}, v, next)
	return err
}

// admitOnceKnown is admit for the listed tickets, and waits for what must first be read of the log.
func (g *gate) admitOnceKnown(ctx context.Context, v *remote.View) (tickets []format.Ticket, err error) {
	const readings = 3 // the recent places, each older one, and the records
	for range readings + 1 {
		tickets, err = g.admit(ctx, v, g.inbox.listed())
		g.join()
		if err == nil && g.reading != nil {
			_, err = async.Take(&g.reading)
		}
		if err != nil {
			return nil, err
		}
	}
	return tickets, nil
}

// asLander returns the lander that a guest's offer asks for.
func asLander(guest format.Offer) format.Lander {
	return format.Lander{ID: guest.Laptop, Merges: true, Guest: true, Extra: guest.Extra}
}
