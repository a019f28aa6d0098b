package ship

import (
	"context"
	"slices"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/data/history"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
)

// ticketPatience is how long a lander may pass over a shipment's ticket before its owner swaps for itself.
const ticketPatience = 15 * time.Second

// A naming has the log name a shipment that is whole on the host. To name one twice does no harm.
type naming struct {
	format.Shipment
	client *remote.Client
	// searched is the generation up to which the log doesn't name it.
	searched uint64
}

// name returns once the log names a shipment, or errVoid once it never will. While a lander is at work it leaves the
// swap to that, so that it costs a storm nothing.
func name(ctx context.Context, client *remote.Client, s format.Shipment) error {
	n := &naming{Shipment: s, client: client, searched: client.Current().Generation}
	if len(s.Keys) <= format.MostTicketed {
		if named, err := n.askLander(ctx); named || err != nil {
			return err
		}
	}
	_, err := client.Amend(ctx, func(v *remote.View, _ history.Refs) (*format.Manifest, error) {
		if named, err := n.search(ctx, v); named || err != nil {
			return nil, err
		}
		return client.Successor(ctx, v, &format.Record{Shipments: []format.Shipment{s}})
	})
	return err
}

// search reports whether v's log names the shipment. If not, it returns errVoid unless a swap of v may.
func (n *naming) search(ctx context.Context, v *remote.View) (bool, error) {
	later, err := n.client.ShipmentsAfter(ctx, v, n.searched)
	if named := slices.ContainsFunc(later, func(s format.Shipment) bool { return s.List == n.List && s.Kind != format.Lost }); named || err != nil {
		return named, err
	}
	n.searched = v.Generation
	if !n.Nameable(v.Manifest) {
		return false, errVoid
	}
	return false, nil
}

// askLander keeps a ticket in the inbox for as long as a lander is likely to take it.
func (n *naming) askLander(ctx context.Context) (named bool, err error) {
	client := n.client
	began := time.Now()
	var postedAt time.Time
	for v := client.Current(); v.HasLander() && !v.Outdated && time.Since(began) < ticketPatience; {
		if time.Since(postedAt) > format.RenewEvery {
			postedAt = time.Now()
			if err := client.Bucket.Put(ctx, n.List.TicketName(v.Inbox.Folder, v.Generation), n.Ticket()); err != nil {
				return false, err
			}
		}
		if err := async.Sleep(ctx, format.LeastPoll+2*client.RoundTrip()); err != nil {
			return false, err
		}
		if v, err = client.ReadManifest(ctx); err != nil {
			return false, err
		}
		if named, err := n.search(ctx, v); named || err != nil {
			return named, err
		}
	}
	return false, nil
}
