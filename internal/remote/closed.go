package remote

import (
	"context"
	"fmt"
	"slices"

	"tabletrail/internal/base/remedy"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
)

// A copy of the home and a former home are closed: they can be read, reclaimed and named the home, and take no work.
// Their main began as the home's, so nothing could tell afterwards which of its work had been judged.

func (r *role) isClosed() bool {
	return !r.atHome && (r.hasIdentity || r.isStandby || wasHome(r.identity, r.home))
}

// wasHome reports whether a host with some identity is, was or has been copied from a home of the survey.
func wasHome(identity format.ID, home format.Home) bool {
	return home.IsNamed() && (identity.IsAlike(home.Host) || slices.ContainsFunc(home.Earlier, identity.IsAlike))
}

// Usual returns the remote for a command that names none. That is origin, unless the laptop knows it to be closed, and its
// own user has named another the home. A move that it has only heard of may be one that origin refuses to follow.
func Usual(r *repo.Repo) string {
	notes, err := r.Metadata()
	if err != nil || !notes.Remotes[notes.HomeRemote()].Chosen {
		return repo.Origin // whose use tells of any error
	}
	home, errHome := format.DecodeHome(notes.Home)
	identity, errIdentity := KnownIdentity(r, notes.Remotes[repo.Origin])
	if errHome == nil && errIdentity == nil && wasHome(identity, home) {
		return notes.HomeRemote()
	}
	return repo.Origin
}

func (client *Client) mayWriteToClosed() bool {
	return client.Reclaims || client.isBeingNamed || client.proposed.IsNamed()
}

// keeps reports whether the host is the standby, and this client may move its refs.
func (client *Client) keeps(found *role) bool { return found.isStandby && client.KeepsStandby }

// mayAddTo reports whether a closed host takes a record all the same. A standby takes any that brings no work.
func (client *Client) mayAddTo(found *role, rec *format.Record) bool {
	return client.mayWriteToClosed() || client.keeps(found) || found.isStandby && len(rec.Moves)+len(rec.Entries) == 0
}

// RequireOpen returns an error that wraps ErrClosed if the host has been found to be closed. A former home that has not
// heard of the move is told first, so that it takes no work from those who have not heard either.
func (client *Client) RequireOpen(ctx context.Context) error {
	found, v := client.role.Load(), client.Current()
	if found == nil || !found.isClosed() {
		return client.RequireOriginal(ctx)
	}
	if v.NamesItself() && found.home.Replaces(v.Home) {
		if err := client.forward(ctx, v.Manifest, found.home); err != nil {
			return err
		}
		if err := client.announce(ctx, found.home, func(*View) error { return nil }); err != nil {
			return err
		}
	}
	return client.errClosed(found)
}

// Refusal returns the error that wraps ErrClosed, if the host has been found to be closed. It makes no request.
func (client *Client) Refusal() error {
	if found := client.role.Load(); found != nil && found.isClosed() && !client.keeps(found) {
		return client.errClosed(found)
	}
	return nil
}

// RequireCurrent is Refusal for a reader. It refuses only a former home that the laptop's commands still go to, since
// what they read there would pass for the newest work.
func (client *Client) RequireCurrent() error {
	found := client.role.Load()
	if found == nil || !found.isLeft {
		return nil
	}
	notes, err := client.Repo.Metadata()
	if err != nil || client.Name != Usual(client.Repo) && len(notes.RemotesThatAre(repo.Home)) > 0 {
		return err
	}
	return client.Refusal()
}

// findIfLeft completes the role of a host that is not the home. If the home has moved to a copy, both have one identity.
// The former one then lacks the new marker, unless it has since been given a copy of the new home.
func (client *Client) findIfLeft(ctx context.Context, notes *repo.Metadata, found *role) error {
	found.isFormer = isFormerHome(found.identity, found.home)
	found.isLeft = found.isFormer
	if found.isFormer || len(found.home.NamingsOf(found.identity)) < 2 || !found.home.IsMarked() {
		return nil
	}
	hasMarker, err := client.hasMarker(ctx, found.home)
	if err != nil {
		return err
	}
	wasNamed, err := client.wasNamedBefore(notes, found.home)
	found.isFormer = !hasMarker
	found.isLeft = found.isFormer || wasNamed
	return err
}

func isFormerHome(identity format.ID, home format.Home) bool {
	return wasHome(identity, home) && !identity.IsAlike(home.Host)
}

// MovedTo returns the home's address, if the usual remote was a former home when it was last read.
func MovedTo(r *repo.Repo, notes *repo.Metadata) string {
	stored := notes.Remotes[Usual(r)]
	if stored.Role == repo.Home {
		return ""
	}
	home, errHome := format.DecodeHome(notes.Home)
	identity, errIdentity := KnownIdentity(r, stored)
	if errHome != nil || errIdentity != nil || !stored.Left && !isFormerHome(identity, home) { // a sync tells of any error
		return ""
	}
	return home.Address
}

func (client *Client) errClosed(found *role) error {
	name, address := client.Name, found.home.Address
	switch {
	case found.isStandby:
		return fmt.Errorf("%s %w, since it is the survey's standby. Sync with the home, which is at %s. If that is gone for good, a curator can make this the home", name, ErrClosed, address)
	case found.identity.IsAlike(found.home.Host) && !found.isFormer:
		copied := fmt.Errorf("%s %w, since it may be a copy of the survey's home, which is at %s", name, ErrClosed, address)
		return remedy.LeaveCopy.About(name, copied, ". If it is the home itself, name it as another address of that. Otherwise use the home or a new carrier. If the home has been restored or moved, ask a curator")
	case wasHome(found.identity, found.home):
		moved := fmt.Errorf("%s %w, since the survey's home has moved to %s", name, ErrClosed, address)
		return remedy.FollowHome.About(name, moved, ". Give this remote that address, or ask a curator for a new invitation")
	}
	return fmt.Errorf("%s %w, since a curator has begun to move the survey's home there. Until she has finished, the home is at %s", name, ErrClosed, address)
}
