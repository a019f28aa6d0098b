package ui

import (
	"context"
	"slices"
	"strings"

	"tabletrail"
)

// invited is what the page shows of an invitation.
type invited struct {
	Title string `json:"title"`
	Name  string `json:"name"`
	URL   string `json:"url"`
}

func readInvitation(_ context.Context, in struct{ Invitation string }) (invited, error) {
	inv, err := tabletrail.ParseInvitation([]byte(in.Invitation))
	return invited{inv.Title(), inv.Name, inv.URL}, err
}

// acceptInvitation takes a new key, address and name.
func acceptInvitation(ctx context.Context, db *tabletrail.DB, in struct{ Invitation string }) (nothing, error) {
	inv, err := tabletrail.ParseInvitation([]byte(in.Invitation))
	if err != nil {
		return nothing{}, err
	}
	return nothing{}, db.Accept(ctx, inv)
}

// An address is where a host is, with a key to it if one was typed.
type address struct {
	Remote, Endpoint, KeyID, Secret string
	// Encrypt is for a new host.
	Encrypt bool
}

func (a address) key() tabletrail.Key {
	return tabletrail.Key{ID: strings.TrimSpace(a.KeyID), Secret: strings.TrimSpace(a.Secret)}
}

func (a address) addAs(ctx context.Context, db *tabletrail.DB, name string) error {
	url := unquoted(a.Remote)
	if err := tabletrail.RequireAbsolute(url); err != nil {
		return err
	}
	if a.Encrypt {
		return db.AddEncryptedRemote(ctx, name, url, a.Endpoint, a.key())
	}
	if a.key() == (tabletrail.Key{}) {
		return db.AddRemote(ctx, name, url, a.Endpoint)
	}
	return db.AddRemoteWithKey(ctx, name, url, a.Endpoint, a.key())
}

// connect sets the address that a plain sync goes to and, if one is given, the key to it.
func connect(ctx context.Context, db *tabletrail.DB, in address) (nothing, error) {
	remotes, err := db.Remotes()
	if err != nil {
		return nothing{}, err
	}
	name := mainPlace(remotes)
	if !slices.ContainsFunc(remotes, func(r tabletrail.Remote) bool { return r.Name == name }) {
		return nothing{}, in.addAs(ctx, db, name)
	}
	url := unquoted(in.Remote)
	if err := tabletrail.RequireAbsolute(url); err != nil {
		return nothing{}, err
	}
	change := tabletrail.RemoteChange{URL: &url, Endpoint: &in.Endpoint}
	if in.key() != (tabletrail.Key{}) {
		change.Key = new(in.key())
	}
	return nothing{}, db.ChangeRemote(ctx, name, change)
}
