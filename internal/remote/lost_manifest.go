package remote

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"tabletrail/internal/base/async"
	"tabletrail/internal/bucket"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/pack"
	"tabletrail/internal/storage/chunk"
)

// A host with no manifest may be empty, may have what a first sync left when it was cut short, or may have lost only its
// manifest. In the last case a new log would name none of the saved work, and cleanup would delete it.

// requireNoLostLog refuses to found a host that has files which only a recovery could keep.
func (client *Client) requireNoLostLog(ctx context.Context, v *View) error {
	if v.Generation > 0 {
		return nil
	}
	name, err := client.fileOfLostLog(ctx)
	if name == "" || err != nil {
		return err
	}
	if now, err := client.ReadManifest(ctx); err != nil || now.Generation > 0 { // another laptop was quicker
		return err
	}
	return fmt.Errorf("%s has no manifest, but it has files that may hold saved work, such as %s. A laptop that has synced with it must recover it first. If nobody needs those files, empty it, or use another address",
		client.Name, name)
}

// fileOfLostLog returns the name of a file that no first sync of this survey can have left, if the host has one.
func (client *Client) fileOfLostLog(ctx context.Context) (string, error) {
	packs := async.Start(func() (bucket.Listing, error) { return client.Bucket.List(ctx, format.FilesFolder) })
	defer packs.Join()
	listing, err := client.Bucket.List(ctx, format.ShipmentsFolder)
	if err != nil {
		return "", err
	}
	for _, f := range listing.Files {
		if _, ok := format.ParseListName(f.Name); ok { // photos are sent only once there is a manifest
			return f.Name, nil
		}
	}
	if listing, err = packs.Wait(); err != nil {
		return "", err
	}
	for _, f := range listing.Files {
		if _, ok := format.ParseFileName(f.Name); !ok {
			continue
		}
		got, err := client.Bucket.Get(ctx, f.Name, bucket.GetOptions{})
		if err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return "", err
		}
		if slices.ContainsFunc(packsIn(got.Data), client.hasOnlyUnknownCommits) {
			return f.Name, nil
		}
	}
	return "", nil
}

// packsIn returns the inline packs of an index file, or else the file itself.
func packsIn(file []byte) [][]byte {
	if bytes.HasPrefix(file, []byte(format.IndexMagic)) {
		return format.PacksInside(file)
	}
	return [][]byte{file}
}

// hasOnlyUnknownCommits reports whether a pack has commits, and the laptop has none of them. A first sync sends the whole
// history, so a colleague's has some that it knows.
func (client *Client) hasOnlyUnknownCommits(data []byte) bool {
	chunks, _ := pack.Decode(data, pack.Max, "a pack") // one that can't be read holds nothing to rescue
	commits := slices.DeleteFunc(chunks, func(c pack.Chunk) bool { return !chunk.Kind(c.Data[0]).IsCommit() })
	return len(commits) > 0 && !slices.ContainsFunc(commits, func(c pack.Chunk) bool { return client.Repo.Store.Has(c.Hash) })
}
