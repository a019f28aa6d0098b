package upkeep

import (
	"context"
	"errors"

	"tabletrail/internal/data/history"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/ship"
	"tabletrail/internal/remote/transfer"
	"tabletrail/internal/repo"
)

// To cleanup, a shipment of files is one more file with an epoch, as old as its newest piece and as large as them all.
// Only the pieces of one that the log doesn't name are ever listed.

func (log *wholeLog) nameShipments(records []*format.Record) {
	for _, s := range format.ShipmentsOf(records) {
		if s.Kind != format.Lost {
			log.names[s.List.FileName] = true
		}
	}
}

// listShipments adds the host's shipments to the listed files. It leaves out a whole one with a file that the log lacks,
// since that may have been saved in a part of the log that was lost.
func (c *cleaner) listShipments(ctx context.Context, log *wholeLog) error {
	listing, err := c.client.Bucket.List(ctx, format.ShipmentsFolder)
	if err != nil {
		return err
	}
	entries := format.ShipmentsOf(log.records())
	for _, f := range transfer.Gather(listing.Files) {
		name, ok := format.ParseListName(f.Name)
		if !ok || c.read[name] {
			continue
		}
		pieces, err := c.client.Link.List(ctx, name.PiecesPrefix())
		if err != nil {
			return err
		}
		size := int64(0)
		for _, piece := range pieces.Files {
			size += piece.Size
			if piece.Modified.After(f.Modified) {
				f.Modified = piece.Modified
			}
		}
		f.Size += size
		if only, err := ship.IsOnlyCopy(ctx, c.client.Bucket, name, size, entries); err != nil {
			return err
		} else if !only {
			c.listed[name] = f
		}
	}
	return nil
}

// removePieces deletes the pieces of the shipments among some doomed files. It must come before their lists go.
func (c *cleaner) removePieces(ctx context.Context, doomed []string) error {
	for _, file := range doomed {
		name, ok := format.ParseListName(file)
		if !ok {
			continue
		}
		listing, err := c.client.Bucket.List(ctx, name.PiecesPrefix())
		if err != nil {
			return err
		}
		var pieces []string
		for _, f := range transfer.Gather(listing.Files) {
			if name.HasPiece(f.Name) {
				pieces = append(pieces, f.Names...)
			}
		}
		if err := c.remove(ctx, pieces); err != nil {
			return err
		}
	}
	return nil
}

// markVoided marks the shipments among some doomed files, and then makes a swap. A recovery that has lost the log can't
// tell them from saved ones. It now either sees the marks, or loses its swap to this one, or comes first and stops the cleanup.
func (c *cleaner) markVoided(ctx context.Context, doomed []string, identity format.ID) error {
	marked := false
	for _, file := range doomed {
		if name, ok := format.ParseListName(file); ok {
			marked = true
			if err := c.client.Bucket.Put(ctx, name.VoidedName(), nil); err != nil {
				return err
			}
		}
	}
	if !marked {
		return nil
	}
	_, err := c.client.Amend(ctx, func(v *remote.View, _ history.Refs) (*format.Manifest, error) {
		if v.Identity != identity {
			return nil, errors.New("the host was recovered during the cleanup, which is safe to run again")
		}
		return c.client.Successor(ctx, v, &format.Record{})
	})
	return err
}

// accountForFiles returns next with the whole shipments that the host has and that the kept records don't name, and
// with the losses that this laptop knows of.
func (r *recovery) accountForFiles(ctx context.Context, stranger *remote.Client, kept *remote.View, next *format.Manifest) (*format.Manifest, error) {
	records, err := stranger.Records(ctx, kept, 1)
	if err != nil {
		return nil, err
	}
	entries := format.ShipmentsOf(records)
	strays, err := ship.Strays(ctx, r.laptop, entries, kept.Floor)
	if err != nil {
		return nil, err
	}
	notes, err := r.laptop.Repo.Metadata()
	if err != nil {
		return nil, err
	}
	for i := range strays {
		if notes.Remotes[r.laptop.Name].Role == repo.Carrier {
			strays[i].Kind = format.ForHome
		}
	}
	losses, err := ship.LossesOf(ctx, r.laptop, append(entries, strays...))
	if err != nil {
		return nil, err
	}
	gone, err := ship.Gone(ctx, r.laptop, entries)
	if err != nil {
		return nil, err
	}
	losses = append(losses, gone...)
	r.result.LostFiles = ship.CountMissed(r.laptop.Repo, losses)
	return stranger.WithShipments(ctx, next, append(strays, losses...))
}
