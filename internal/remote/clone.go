package remote

import (
	"context"
	"errors"
	"fmt"

	"tabletrail/internal/bucket"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// Clone completes a database that repo.Create opened, and whose remote is this host: it fetches whatever the store
// lacks, and builds main. If it is cut short, the next call goes on from where it was.
func (client *Client) Clone(ctx context.Context) error {
	if err := client.fetch(ctx, true); err != nil {
		return err
	}
	hash, ok := client.Mirror.Refs[repo.MainBranch]
	if !ok {
		return fmt.Errorf("%w with a branch %s: push one first", ErrEmpty, repo.MainBranch)
	}
	head, err := client.Repo.Graph.Load(hash)
	if err != nil {
		return err
	}
	if err := client.fetchSnapshot(ctx, client.Current().Snapshot); err != nil {
		return err
	}
	return client.Repo.Begin(ctx, head)
}

// snapshotNote names the laptop's record of how many of a snapshot's packs it has read.
const snapshotNote = "snapshot"

type snapshotProgress struct {
	Commit chunk.Hash
	Packs  int
}

// fetchSnapshot spares a new clone the replay up to the host's snapshot. One that is gone or damaged is passed over.
func (client *Client) fetchSnapshot(ctx context.Context, s format.Snapshot) error {
	g := client.Repo.Graph
	if len(s.Packs) == 0 || g.Anchored() || !client.Repo.Store.Has(s.Commit) {
		return nil
	}
	packs, err := client.SnapshotPacks(ctx, s)
	if err != nil {
		return UnlessUnusable(err)
	}
	var had snapshotProgress
	notes, err := client.Repo.Metadata()
	if err == nil {
		_, err = notes.Recall(snapshotNote, &had)
	}
	if err != nil {
		return err
	}
	if had.Commit != s.Commit || had.Packs > len(packs) {
		had = snapshotProgress{Commit: s.Commit}
	}
	next, stop := client.DownloadAll(Resumable(ctx), packs[had.Packs:])
	defer stop()
	for had.Packs < len(packs) {
		linked, err := next()
		if err != nil {
			return UnlessUnusable(err)
		}
		had.Packs++
		if err = client.PutAll(linked); err == nil {
			err = client.Repo.ChangeMetadata(func(n *repo.Metadata) error { return n.Remember(snapshotNote, had) })
		}
		if err != nil {
			return err
		}
		client.pieces.kept.drop(sourceOf(packs[had.Packs-1]).key())
	}
	g.Anchor(s.Commit)
	return nil
}

// SnapshotPacks returns the packs of a snapshot, which may take reading their list.
func (client *Client) SnapshotPacks(ctx context.Context, s format.Snapshot) ([]format.File, error) {
	if !s.IsList {
		return s.Packs, nil
	}
	return client.PacksOf(ctx, format.Entry{File: s.Packs[0], IsList: true})
}

// UnlessUnusable returns an error, unless it only says that a file of a snapshot is gone or damaged.
func UnlessUnusable(err error) error {
	if chunk.IsDamage(err) || errors.Is(err, bucket.ErrNotFound) {
		return nil
	}
	return err
}
