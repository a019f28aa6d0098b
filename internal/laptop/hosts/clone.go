package hosts

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tabletrail/internal/laptop"
	"tabletrail/internal/laptop/erasing"
	"tabletrail/internal/members/audit"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/crypt"
	"tabletrail/internal/remote/dial"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// A Newcomer is what a copy gets from an invitation.
type Newcomer struct {
	Settings map[string]string
	Invited  crypt.Invited
}

// Clone copies a remote into dir, and gives the copy what a newcomer has before it is finished. If it is cut short, the same
// call goes on from where it was.
func Clone(ctx context.Context, stored repo.Remote, dir, seed string, newcomer Newcomer, o repo.Options) (_ *repo.Repo, err error) {
	made := FirstMissing(dir, filepath.Join(dir, repo.Folder))
	var r *repo.Repo
	if seed == "" {
		r, err = repo.Create(dir, o)
	} else {
		r, err = repo.CreateFrom(dir, seed, o)
	}
	if err != nil {
		return nil, err
	}
	err = cloneInto(ctx, r, stored, newcomer)
	if remote.IsLoss(err) { // the host has been restored since the clone began
		if err = r.ChangeMetadata(forgetHost); err == nil {
			err = cloneInto(ctx, r, stored, newcomer)
		}
	}
	if err != nil {
		notes, unread := r.Metadata()
		barren := errors.Is(err, remote.ErrEmpty) || unread == nil && notes.Remotes[repo.Origin].Seen == stored.Seen
		err = errors.Join(fmt.Errorf("cloning %s: %w", stored.URL, err), r.Close())
		if made != "" && seed == "" && barren { // there is nothing to go on from
			_ = os.RemoveAll(filepath.Join(dir, repo.Folder))
			_ = os.Remove(made)
		}
		return nil, err
	}
	_, _ = erasing.Obey(ctx, r) // the first sync tries again, and tells of a failure
	r.KeepSpareRoom()
	return r, nil
}

// RequireCurrentClone returns an error if a new copy was made from a former home, or from a copy in the home's place.
func RequireCurrentClone(ctx context.Context, r *repo.Repo) error {
	notes, err := r.Metadata()
	if err != nil {
		return err
	}
	if address := remote.MovedTo(r, notes); address != "" {
		return fmt.Errorf("%s %w, since the survey's home has moved to %s. The copy in %s has only the work from before the move: give its remote origin that address",
			notes.Remotes[repo.Origin].URL, remote.ErrClosed, address, r.Dir)
	}
	host, err := dial.Host(ctx, r, repo.Origin, nil)
	if err == nil {
		err = host.ReadOriginal(ctx)
	}
	if err != nil {
		return fmt.Errorf("the copy in %s is made, but %w", r.Dir, err)
	}
	return nil
}

// forgetHost has an unfinished clone read the log from its start. It keeps its chunks, and so downloads only what it lacks.
func forgetHost(n *repo.Metadata) error {
	earlier := n.Remotes[repo.Origin]
	n.Remotes[repo.Origin] = repo.Remote{URL: earlier.URL, Encrypted: earlier.Encrypted}
	n.Home = nil
	n.Heard = chunk.Hash{}
	return nil
}

// FirstMissing returns the first of some paths that doesn't exist, if any.
func FirstMissing(paths ...string) string {
	for _, path := range paths {
		if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
			return path
		}
	}
	return ""
}

func cloneInto(ctx context.Context, r *repo.Repo, stored repo.Remote, newcomer Newcomer) error {
	err := r.ChangeMetadata(func(n *repo.Metadata) error {
		if earlier := n.Remotes[repo.Origin]; earlier.URL == stored.URL {
			stored.Encrypted = stored.Encrypted || earlier.Encrypted
			stored.Branches = earlier.Branches
			stored.Tags = earlier.Tags
			stored.Seen = earlier.Seen
			stored.AfterNaming = earlier.AfterNaming
			stored.Landings = earlier.Landings
			stored.Cargo = earlier.Cargo
			stored.Shipments = earlier.Shipments
			stored.LostShipments = earlier.LostShipments
		}
		n.Remotes[repo.Origin] = stored
		laptop.ApplySettings(n, newcomer.Settings)
		return nil
	})
	if err == nil {
		err = crypt.Keep(r, newcomer.Invited)
	}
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
