package remote

import (
	"context"
	"iter"
	"slices"

	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/wire"
)

// A laptop keeps the shipments of the records that it has passed in a chain of chunks, newest first, of which only the
// newest is ever rewritten. A sync thus writes a few kilobytes for any number of files, and whoever looks for a file
// reads eight bytes for each. A shipment may be in the chain twice.

// shipmentsChunk is the size from which a chunk takes no more.
const shipmentsChunk = 16 << 10

// A Ledger is some of a host's shipments. It yields the newest first, and may be read again.
type Ledger = iter.Seq2[format.Shipment, error]

// LedgerAt returns the one whose newest chunk is h.
func LedgerAt(store chunk.Reader, h chunk.Hash) Ledger {
	return func(yield func(format.Shipment, error) bool) {
		for at := h; !at.IsZero(); {
			shipments, older, err := loadShipments(store, at)
			if err != nil {
				yield(format.Shipment{}, err)
				return
			}
			for _, s := range slices.Backward(shipments) {
				if !yield(s, nil) {
					return
				}
			}
			at = older
		}
	}
}

func loadShipments(store chunk.Reader, h chunk.Hash) (shipments []format.Shipment, older chunk.Hash, err error) {
	if h.IsZero() {
		return nil, older, nil
	}
	refs, payload, err := chunk.Load(store, h, chunk.KindRecord)
	if err != nil {
		return nil, older, err
	}
	r := wire.NewReader(payload)
	shipments = format.ReadShipments(r)
	r.Require(refs.Len() == 1)
	if err := r.End("the list of the host's files"); err != nil {
		return nil, older, err
	}
	return shipments, refs.At(0), nil
}

// addShipments returns the newest chunk of the chain that has more shipments, given oldest first.
func addShipments(store chunk.Store, chain chunk.Hash, more []format.Shipment) (chunk.Hash, error) {
	if len(more) == 0 {
		return chain, nil
	}
	newest, chain, err := loadShipments(store, chain)
	all := append(newest, more...)
	for len(all) > 0 && err == nil {
		w := wire.Writer(chunk.AppendHeader(nil, chunk.KindRecord, chain))
		for ; len(all) > 0 && len(w) < shipmentsChunk; all = all[1:] {
			all[0].Write(&w)
		}
		chain, err = store.Put(w)
	}
	return chain, err
}

// saveShipments adds to what is stored of a host the shipments of the records that the stored mirror has not passed.
// A host that was recovered may have lost any, so its chain starts again. The laptop has yet to look into that, and
// into each loss that the log tells of, unless it is new and so has no files.
func (m *mirror) saveShipments(store chunk.Store, stored *repo.Remote, old *mirror, knowsHome bool) (err error) {
	isNew := old.Identity == format.ID{} || old.Identity == m.Identity && old.Fetched.Generation == 0
	if old.Identity != m.Identity {
		if !stored.Shipments.IsZero() {
			stored.LostShipments = append(stored.LostShipments, stored.Shipments)
		}
		stored.Shipments = chunk.Hash{}
		old = newMirror()
	}
	unseen := format.ShipmentsOf(slices.DeleteFunc(slices.Clone(m.passed), func(rec *format.Record) bool { return rec.Generation <= old.Fetched.Generation }))
	if stored.Shipments, err = addShipments(store, stored.Shipments, unseen); isNew && !knowsHome || err != nil {
		return err
	}
	losses, err := addShipments(store, chunk.Hash{}, slices.DeleteFunc(unseen, func(s format.Shipment) bool { return s.Kind != format.Lost }))
	if !losses.IsZero() {
		stored.LostShipments = append(stored.LostShipments, losses)
	}
	return err
}

// NoteShipments records, durably, that the newest manifest's log names some shipments, though the laptop may not have
// caught up with it.
func (client *Client) NoteShipments(shipments ...format.Shipment) error {
	client.fetching <- struct{}{}
	defer func() { <-client.fetching }()
	client.Mirror.passed = append(client.Mirror.passed, &format.Record{Generation: client.Current().Generation, Shipments: shipments})
	return client.saveMirror()
}

// ShipmentsAfter returns those of v's log after a generation. It downloads no pack.
func (client *Client) ShipmentsAfter(ctx context.Context, v *View, generation uint64) (shipments []format.Shipment, err error) {
	_, err = client.RetryAfterCleanup(ctx, v, func(v *View) error {
		records, err := client.Records(ctx, v, generation+1)
		shipments = format.ShipmentsOf(records)
		return err
	})
	return shipments, err
}

// WithShipments returns the manifest that adds to m the records which name some shipments, however many.
func (client *Client) WithShipments(ctx context.Context, m *format.Manifest, shipments []format.Shipment) (_ *format.Manifest, err error) {
	const inRecord = 64
	for some := range slices.Chunk(shipments, inRecord) {
		if m, err = client.WithRecord(ctx, m, &format.Record{Shipments: some}); err != nil {
			return nil, err
		}
	}
	return m, nil
}
