package laptop

import (
	"context"
	"fmt"

	"tabletrail/internal/members/signature"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/crypt"
)

// RenewHostKey gives an encrypted home a new key, if this laptop is a curator's and the members have changed so that one is
// due. It then fetches first, and otherwise makes no request.
func (l *Laptop) RenewHostKey(ctx context.Context) error {
	return l.ifHostKeyIsDue(ctx, func() error { return l.ShareHostKey(ctx, "") })
}

// RenewHostKeyAsFetched is RenewHostKey for the end of a sync, which another fetch would leave behind again.
func (l *Laptop) RenewHostKeyAsFetched(ctx context.Context) error {
	return l.ifHostKeyIsDue(ctx, func() error { return l.renewHostKey(ctx, "") })
}

// ShareHostKey is RenewHostKey by any member for a guest, which is a laptop that must read the survey before it can be listed.
func (l *Laptop) ShareHostKey(ctx context.Context, guest signature.Key) error {
	notes, err := l.Repo.Metadata()
	if err != nil || !notes.HasEncryptedHome() {
		return err
	}
	if _, err := l.Fetch(ctx, notes.HomeRemote()); err != nil {
		return err
	}
	return l.renewHostKey(ctx, guest)
}

func (l *Laptop) ifHostKeyIsDue(ctx context.Context, renew func() error) error {
	notes, err := l.Repo.Metadata()
	if err != nil || !notes.HasEncryptedHome() {
		return err
	}
	w, err := l.Repo.View()
	if err != nil {
		return err
	}
	who, _ := l.Sign(w) // an error is about the date
	if err := l.CheckArrivals(ctx, w); err != nil {
		return err
	}
	if due, err := crypt.IsDue(ctx, l.Repo, who.Author); !due {
		return err
	}
	if err := renew(); err != nil {
		return fmt.Errorf("the members have changed, and the host has no new key yet: %w", err)
	}
	return nil
}

func (l *Laptop) renewHostKey(ctx context.Context, guest signature.Key) error {
	notes, err := l.Repo.Metadata()
	if err != nil || !notes.HasEncryptedHome() { // a fetch may have told of a move
		return err
	}
	return l.OnRemote(ctx, notes.HomeRemote(), func(client *remote.Client) error {
		_, err := crypt.Renew(ctx, client, guest)
		return err
	})
}
