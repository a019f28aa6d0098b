package regions

import (
	"context"
	"errors"
	"fmt"

	"tabletrail/internal/laptop"
	"tabletrail/internal/members"
	"tabletrail/internal/remote/crypt"
	"tabletrail/internal/repo"
)

// Where the home is encrypted, each region's host has a line of keys of its own. They are kept by the exchange's copy of that
// region, and go to the members that it lists, as any survey's do. So no key of one host opens another.

// renewKey gives an encrypted region a new key, if a change of its members has made one due.
func (r *region) renewKey(ctx context.Context) error {
	notes, err := r.laptop.Repo.Metadata()
	if err != nil || !notes.HasEncryptedHome() || notes.Remotes[repo.Origin].Branches == r.keyChecked {
		return err
	}
	if err := r.laptop.RenewHostKey(ctx); err != nil {
		return err
	}
	r.keyChecked = notes.Remotes[repo.Origin].Branches
	return nil
}

// HostKeys returns those that an invitation to a region carries.
func HostKeys(ctx context.Context, l *laptop.Laptop, name string, o repo.Options) (keys members.Secret, err error) {
	x := New(l, o)
	x.Only = []string{name}
	defer func() { err = errors.Join(err, x.Close(ctx)) }()
	_, found, failures, err := x.look(ctx)
	if err := errors.Join(err, failures[name]); err != nil {
		return "", err
	}
	if len(found) == 0 {
		return "", fmt.Errorf("the survey's home lists no region %q yet: sync, and run an exchange", name)
	}
	if err := found[0].renewKey(ctx); err != nil {
		return "", err
	}
	return crypt.ForInvitation(found[0].laptop.Repo)
}
