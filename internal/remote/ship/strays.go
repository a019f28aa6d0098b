package ship

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"tabletrail/internal/base/progress"
	"tabletrail/internal/bucket"
	"tabletrail/internal/data/value"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/storage/chunk"
)

// Strays returns the whole shipments on a host that some entries of its log don't name. After
// a host has lost its log, or the end of it, they may be the only copy of files that were saved.
//
// A new log may name them, if it replaces a manifest that was read before this call. It may not name one below floor or that
// cleanup has marked, since deletes may be on their way. The laptop takes on the files of those, and its next sync sends them anew.
func Strays(ctx context.Context, laptop *remote.Client, entries []format.Shipment, floor uint64) ([]format.Shipment, error) {
	strays, err := unnamed(ctx, laptop.Bucket, entries)
	if len(strays) == 0 || err != nil {
		return nil, err
	}
	marks, err := laptop.Bucket.List(ctx, format.VoidedFolder)
	if err != nil {
		return nil, err
	}
	marked := map[string]bool{}
	for _, f := range marks.Files {
		marked[f.Name] = true
	}
	var sound, voided []format.Shipment
	for _, s := range strays {
		if marked[s.List.VoidedName()] || s.List.Epoch < floor {
			voided = append(voided, s)
		} else {
			sound = append(sound, s)
		}
	}
	_, err = salvage(ctx, laptop, voided, joined(withoutLosses(listed(entries)), listed(sound)))
	return sound, err
}

// Salvage is Strays for a log that stays as it is. The laptop takes on every file that only such a shipment has, and counts them.
func Salvage(ctx context.Context, laptop *remote.Client, entries []format.Shipment) (int, error) {
	strays, err := unnamed(ctx, laptop.Bucket, entries)
	if err != nil {
		return 0, err
	}
	return salvage(ctx, laptop, strays, withoutLosses(listed(entries)))
}

// IsOnlyCopy reports whether a shipment whose pieces have this size is whole, and has a file that some entries lack.
func IsOnlyCopy(ctx context.Context, b bucket.Bucket, name format.FileName, size int64, entries []format.Shipment) (only bool, err error) {
	s, err := describeStray(ctx, b, name)
	if err != nil || size < s.Bytes {
		return false, err
	}
	err = eachWithLacking(listed([]format.Shipment{s}), withoutLosses(listed(entries)), func(_ format.Shipment, lacking map[format.FileKey]bool) error {
		only = len(lacking) > 0
		return nil
	})
	return only, err
}

// salvage takes on what is left of the files that some shipments have, and a ledger lacks.
func salvage(ctx context.Context, laptop *remote.Client, shipments []format.Shipment, kept remote.Ledger) (taken int, err error) {
	if len(shipments) == 0 {
		return 0, nil
	}
	unlock, err := laptop.Repo.LockFiles(ctx)
	if err != nil {
		return 0, err
	}
	defer unlock()
	task := progress.Start(ctx, "rescuing files", progress.Bytes, 0)
	defer task.End()
	err = eachWithLacking(listed(shipments), kept, func(s format.Shipment, lacking map[format.FileKey]bool) error {
		took := func(f value.File) {
			taken++
			task.Add(f.Size)
		}
		if err := takeOn(ctx, laptop, s, lacking, took); !chunk.IsDamage(err) {
			return err
		}
		return nil // cleanup was quicker, so no log had named it, and its sender still has the files
	})
	return taken, err
}

func unnamed(ctx context.Context, b bucket.Bucket, entries []format.Shipment) ([]format.Shipment, error) {
	listing, err := b.List(ctx, format.ShipmentsFolder)
	if err != nil {
		return nil, err
	}
	named := map[format.FileName]bool{}
	for _, s := range entries {
		if s.Kind != format.Lost {
			named[s.List.FileName] = true
		}
	}
	strays := make([]format.Shipment, len(listing.Files))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(remote.MostRequests / 2)
	for i, f := range listing.Files {
		if name, ok := format.ParseListName(f.Name); ok && !named[name] {
			group.Go(func() (err error) {
				strays[i], err = readStray(ctx, b, name)
				return err
			})
		}
	}
	err = group.Wait()
	return slices.DeleteFunc(strays, format.Shipment.IsReceipt), err
}

// readStray returns a shipment without keys unless it is whole.
func readStray(ctx context.Context, b bucket.Bucket, name format.FileName) (none format.Shipment, err error) {
	s, err := describeStray(ctx, b, name)
	if s.IsReceipt() || err != nil {
		return none, err
	}
	if found, err := listShipment(ctx, b, s); err != nil || !found.isWhole(s) {
		return none, err
	}
	return s, nil
}

// describeStray returns a shipment by its list, or one without keys if that can't be read.
func describeStray(ctx context.Context, b bucket.Bucket, name format.FileName) (none format.Shipment, err error) {
	got, err := b.Get(ctx, name.ListName(), bucket.GetOptions{Length: format.MaxShipmentList})
	var files []value.File
	if err == nil {
		files, err = format.DecodeShipmentList(got.Data, name)
	}
	if chunk.IsDamage(err) || errors.Is(err, bucket.ErrNotFound) {
		return none, nil
	}
	if err != nil {
		return none, err
	}
	s, _ := format.NewShipment(name, files)
	return s, nil
}
