package tabletrail

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tabletrail/internal/members/audit"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/dial"
	"tabletrail/internal/repo"
)

// CloneOptions say where else a clone can look. The zero value is ready to use.
type CloneOptions struct {
	// Endpoint is the URL of an S3 host other than AWS, or several with commas between.
	Endpoint string
	// Seed is the folder of a nearby copy, from which the clone takes what it can.
	Seed string
}

// Clone copies the database at url, which is s3://BUCKET/PREFIX, gs://, az:// or a folder, into dir, and opens it.
// If it is cut short, the same call goes on from where it was.
func Clone(ctx context.Context, url, dir string, o CloneOptions) (*DB, error) {
	stored, err := dial.Address(ctx, url, o.Endpoint, Key{}, dir)
	if err != nil {
		return nil, err
	}
	return clone(ctx, stored, dir, o.Seed, nil)
}

// clone gives the new copy some settings before it is finished.
func clone(ctx context.Context, stored repo.Remote, dir, seed string, settings map[string]string) (_ *DB, err error) {
	made := firstMissing(dir, filepath.Join(dir, repo.Folder))
	var r *repo.Repo
	if seed == "" {
		r, err = repo.Create(dir, repoOptions())
	} else {
		r, err = repo.CreateFrom(dir, seed, repoOptions())
	}
	if err != nil {
		return nil, err
	}
	if err := cloneInto(ctx, r, stored, settings); err != nil {
		notes, unread := r.Metadata()
		barren := errors.Is(err, remote.ErrEmpty) || unread == nil && notes.Remotes[repo.Origin].Seen == stored.Seen
		err = errors.Join(fmt.Errorf("cloning %s: %w", stored.URL, err), r.Close())
		if made != "" && seed == "" && barren { // there is nothing to go on from
			_ = os.RemoveAll(filepath.Join(dir, repo.Folder))
			_ = os.Remove(made)
		}
		return nil, err
	}
	return opened(r, nil)
}

// firstMissing returns the first of some paths that doesn't exist, if any.
func firstMissing(paths ...string) string {
	for _, path := range paths {
		if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
			return path
		}
	}
	return ""
}

func cloneInto(ctx context.Context, r *repo.Repo, stored repo.Remote, settings map[string]string) error {
	err := r.ChangeMetadata(func(n *repo.Metadata) error {
		if earlier := n.Remotes[repo.Origin]; earlier.URL == stored.URL {
			stored.Branches = earlier.Branches
			stored.Tags = earlier.Tags
			stored.Seen = earlier.Seen
			stored.Landings = earlier.Landings
			stored.Cargo = earlier.Cargo
			stored.Shipments = earlier.Shipments
			stored.LostShipments = earlier.LostShipments
		}
		n.Remotes[repo.Origin] = stored
		applySettings(n, settings)
		return nil
	})
	if err != nil {
		return err
	}
	host, err := dial.Host(ctx, r, repo.Origin, nil)
	if err != nil {
		return err
	}
	if err = host.Clone(ctx); errors.Is(err, remote.ErrEmpty) {
		return fmt.Errorf("%w: check the address, or sync the first copy to it", remote.ErrEmpty)
	}
	if err != nil {
		return err
	}
	// The copy is finished, and can't be cloned again. If this check fails, main is taken as it is, as a long history is.
	_ = audit.Begin(context.WithoutCancel(ctx), r)
	return nil
}
