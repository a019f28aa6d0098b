package land

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/bucket"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
)

// shipmentTickets are the inbox's tickets for shipments of files. Those need no merge, so the swap that takes one
// just names it. A ticket holds what the record is to say, and is read once.
type shipmentTickets struct {
	mu      sync.Mutex
	tickets map[format.FileName]*shipmentTicket
}

type shipmentTicket struct {
	// shipment is nil until the ticket has been read.
	shipment *format.Shipment
	listedAt time.Time
	// closed is set once the log names it, or if it is of no use.
	closed bool
}

// takeShipment notes a live file of the inbox, if it is a shipment's ticket.
func (in *inbox) takeShipment(ctx context.Context, f bucket.File) {
	name, ok := format.ParseShipmentTicket(f.Name)
	if !ok {
		return
	}
	all := &in.shipments
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.tickets == nil {
		all.tickets = map[format.FileName]*shipmentTicket{}
	}
	if all.tickets[name] == nil {
		all.tickets[name] = &shipmentTicket{}
		in.running.Go(func() { in.readShipment(ctx, f.Name, name) })
	}
	all.tickets[name].listedAt = time.Now()
}

func (in *inbox) readShipment(ctx context.Context, file string, name format.FileName) {
	got, err := in.client.Bucket.Get(ctx, file, bucket.GetOptions{Length: format.MaxShipmentList})
	s, sound := format.DecodeShipmentTicket(got.Data, name)
	all := &in.shipments
	all.mu.Lock()
	defer all.mu.Unlock()
	switch {
	case err != nil:
		delete(all.tickets, name) // the next listing tries again
	case sound:
		all.tickets[name].shipment = &s
		async.Signal(in.changed)
	default:
		all.tickets[name].closed = true
	}
}

// admit returns the shipments that a swap of v is to name.
func (all *shipmentTickets) admit(v *remote.View) (shipments []format.Shipment) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, s := range format.ShipmentsOf(v.Tail) {
		if t := all.tickets[s.List.FileName]; t != nil {
			t.closed = true
		}
	}
	byID := func(a, b format.FileName) int { return slices.Compare(a.ID[:], b.ID[:]) }
	files := 0
	for _, name := range slices.SortedFunc(maps.Keys(all.tickets), byID) {
		t := all.tickets[name]
		waits := t.shipment != nil && !t.closed && time.Since(t.listedAt) <= format.TicketLife
		if waits && t.shipment.Nameable(v.Manifest) && files+len(t.shipment.Keys) <= format.MostTicketed {
			files += len(t.shipment.Keys)
			shipments = append(shipments, *t.shipment)
		}
	}
	return shipments
}
