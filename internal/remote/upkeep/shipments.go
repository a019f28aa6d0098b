package upkeep

import (
	"context"

	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/ship"
	"tabletrail/internal/repo"
)

// To cleanup, a shipment of files is one more file with an epoch, as old as its newest piece and as large as them all.
// Only the pieces of one that the log doesn't name are ever listed.

func (log *wholeLog) nameShipments(records []*format.Record) {
	for _, s := range format.ShipmentsOf(records) {
		log.names[s.List.FileName] = true
	}
}

// listShipments adds the host's shipments to the listed files.
func (c *cleaner) listShipments(ctx context.Context) error {
	listing, err := c.client.Bucket.List(ctx, format.ShipmentsFolder)
	if err != nil {
		return err
	}
	for _, f := range listing.Files {
		name, ok := format.ParseListName(f.Name)
		if !ok || c.read[name] {
			continue
		}
		pieces, err := c.client.Bucket.List(ctx, name.PiecesPrefix())
		if err != nil {
			return err
		}
		for _, piece := range pieces.Files {
			f.Size += piece.Size
			if piece.Modified.After(f.Modified) {
				f.Modified = piece.Modified
			}
		}
		c.listed[name] = f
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
		for _, f := range listing.Files {
			if name.HasPiece(f.Name) {
				pieces = append(pieces, f.Name)
			}
		}
		if err := c.remove(ctx, pieces); err != nil {
			return err
		}
	}
	return nil
}

// adoptStrays returns next with the whole shipments that the host has, and that the kept records don't name. No
// cleanup is deleting one that is not below the floor, nor any while the log can't be read.
func (r *recovery) adoptStrays(ctx context.Context, stranger *remote.Client, kept *remote.View, next *format.Manifest) (*format.Manifest, error) {
	records, err := stranger.Records(ctx, kept, 1)
	if err != nil {
		return nil, err
	}
	strays, err := ship.Strays(ctx, stranger.Bucket, records, kept.Floor)
	if err != nil {
		return nil, err
	}
	notes, err := r.laptop.Repo.Metadata()
	if err != nil {
		return nil, err
	}
	for i := range strays {
		strays[i].ForHome = notes.Remotes[r.laptop.Name].Role == repo.Carrier
	}
	return stranger.WithShipments(ctx, next, strays)
}
