package ship

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/storage/chunk"
)

// A backup that is copied during a sync may have a record, and lack the shipment that it names. An entry of the kind Lost,
// with that shipment's name, then takes back the log's word for those files.

// Gone returns the entries that call lost the files which a log names, and which the host doesn't list.
// The laptop holds those of them that it has.
func Gone(ctx context.Context, client *remote.Client, entries []format.Shipment) ([]format.Shipment, error) {
	var losses []format.Shipment
	for s, err := range distinct(withoutLosses(listed(entries)), anyShipment) {
		if err != nil {
			return nil, err
		}
		losses = append(losses, s)
	}
	group, listing := errgroup.WithContext(ctx)
	group.SetLimit(filesAtOnce)
	for i, s := range losses {
		group.Go(func() error {
			keys, err := goneFrom(listing, client, s)
			losses[i] = format.Shipment{List: s.List, Kind: format.Lost, Keys: keys}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	losses = slices.DeleteFunc(losses, func(s format.Shipment) bool { return len(s.Keys) == 0 })
	if len(losses) == 0 {
		return nil, nil
	}
	lost, _ := stillLost(listed(slices.Concat(entries, losses)))
	return losses, keepLacking(ctx, client.Repo, client.Name, func(key format.FileKey) bool { return lost[key] })
}

// goneFrom returns those of a shipment's keys whose pieces, or whose list, the host lacks.
func goneFrom(ctx context.Context, client *remote.Client, s format.Shipment) (keys []format.FileKey, err error) {
	found, err := listShipment(ctx, client.Bucket, s)
	if err != nil || found.isWhole(s) {
		return nil, err
	}
	files, err := readList(ctx, client.Bucket, s)
	if chunk.IsDamage(err) {
		return s.Keys, nil
	}
	for _, f := range placeAll(files) {
		if _, lacks := found.firstLacking(s, f); lacks && slices.Contains(s.Keys, format.KeyOf(f.File)) {
			keys = append(keys, format.KeyOf(f.File))
		}
	}
	return keys, err
}

// firstLacking returns the first of a file's pieces that is gone or has another size, if any.
func (h holdings) firstLacking(s format.Shipment, f placed) (piece int64, lacks bool) {
	for at := f.offset; at < f.offset+f.Size; at += format.PieceSize - at%format.PieceSize {
		if piece = at / format.PieceSize; !h.has(s, piece) {
			return piece, true
		}
	}
	return 0, false
}

// RecordGone adds to the log the entries that Gone returns, and counts their files.
func RecordGone(ctx context.Context, client *remote.Client, entries []format.Shipment) (files int, err error) {
	losses, err := Gone(ctx, client, entries)
	if err != nil {
		return 0, err
	}
	files = CountMissed(client.Repo, losses)
	if err := addToLog(ctx, client, losses); !errors.Is(err, remote.ErrClosed) {
		return files, err
	}
	return files, nil
}
