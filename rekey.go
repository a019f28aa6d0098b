package tabletrail

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/bucket/open"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/dial"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
)

// A RemoteChange says what ChangeRemote changes. What is nil stays as it is.
type RemoteChange struct {
	URL, Endpoint *string
	// Key is kept in this user's own settings folder. The zero Key removes it from there, so that the environment's is used.
	Key *Key
}

// ChangeRemote gives a remote another address or key, once the host has taken that, and has shown that it holds the same
// survey. What this copy knows of the host stays, so only what is new there is fetched. Only to remove a key needs no network.
func (db *DB) ChangeRemote(ctx context.Context, name string, change RemoteChange) error {
	name = cmp.Or(name, Origin)
	old, err := dial.Stored(db.repo, name)
	if err != nil {
		return err
	}
	if change.URL == nil && change.Endpoint == nil && change.Key != nil && *change.Key == (Key{}) {
		return db.moveRemote(name, old, Key{}, nil)
	}
	url, endpoint, key, err := change.applyTo(old)
	if err != nil {
		return err
	}
	stored, err := dial.Address(ctx, url, endpoint, key, db.Dir())
	if err != nil {
		return err
	}
	if err := db.readyToMove(ctx, name, old, stored, key); err != nil {
		return err
	}
	if err := db.moveRemote(name, stored, key, nil); err != nil {
		return err
	}
	redirected := change.URL != nil && dial.IsRedirected(ctx, old)
	if old.Branches.IsZero() || stored.URL == old.URL && stored.Endpoint == old.Endpoint && !redirected {
		return nil
	}
	return db.lookAtNewAddress(ctx, name)
}

// lookAtNewAddress has the laptop find out anew whether a remote is the home or a copy of it, and what it holds.
func (db *DB) lookAtNewAddress(ctx context.Context, name string) error {
	err := db.repo.ChangeMetadata(func(n *repo.Metadata) error {
		if stored, ok := n.Remotes[name]; ok {
			stored.Naming = 0
			n.Remotes[name] = stored
		}
		return nil
	})
	if err == nil { // an older copy lacks work that counts as saved, and a fetch notes that
		_, err = db.fetch(ctx, name)
	}
	if err != nil && !remote.IsLoss(err) {
		return fmt.Errorf("%w: the address is changed, but it is not known whether all of your work is there: %w", ErrUnfinished, err)
	}
	return nil
}

// readyToMove checks that a host can take the place of a remote, and forgets what of the old one would not hold there.
func (db *DB) readyToMove(ctx context.Context, name string, old, stored repo.Remote, key Key) error {
	mistaken, err := db.isAnotherSurveys(name)
	if mistaken {
		old = repo.Remote{URL: old.URL, Endpoint: old.Endpoint, Key: old.Key}
	}
	if err == nil {
		err = db.trySameSurvey(ctx, old, stored, key)
	}
	if errors.Is(err, errHomeForCarrier) {
		err = db.keepCarrier(name)
	}
	if err == nil && mistaken {
		err = db.storeRemote(name, old, func(repo.Remote) error { return nil })
	}
	return err
}

// isAnotherSurveys reports whether a remote has branches, and they share no commit with this copy: its address was a mistake.
func (db *DB) isAnotherSurveys(name string) (bool, error) {
	w, err := db.repo.View()
	if err != nil {
		return false, err
	}
	branches, err := w.Metadata.RemoteBranches(name)
	if err != nil || len(branches) == 0 {
		return false, err
	}
	theirs := db.repo.Graph.Ancestry()
	if err := db.repo.AddHeads(theirs, branches); err != nil {
		return false, err
	}
	bases, err := theirs.Bases(w.Head)
	return err == nil && len(bases) == 0, err
}

// AddRemoteWithKey is AddRemote for a bucket whose key is to be kept in this user's own settings folder. The host must take it,
// unless it is zero.
func (db *DB) AddRemoteWithKey(ctx context.Context, name, url, endpoint string, key Key) error {
	stored, err := dial.Address(ctx, url, endpoint, key, db.Dir())
	if err == nil {
		err = db.trySameSurvey(ctx, repo.Remote{}, stored, key)
	}
	if err == nil {
		err = db.storeRemote(name, stored, refuseReplacing(name))
	}
	if err != nil {
		return err
	}
	return db.moveRemote(name, stored, key, nil)
}

// applyTo returns a remote's address and key after the change. An endpoint and a key don't follow to another kind of host.
func (c RemoteChange) applyTo(old repo.Remote) (url, endpoint string, key Key, err error) {
	url = *cmp.Or(c.URL, &old.URL)
	scheme, _, _ := strings.Cut(url, "://")
	if open.IsFolder(url) || !strings.HasPrefix(old.URL, scheme+"://") {
		old = repo.Remote{}
	}
	key, err = dial.KeyOf(old)
	if c.Key != nil {
		region := key.Region
		key = *c.Key
		err = nil
		if key != (Key{}) {
			key.Region = cmp.Or(key.Region, region)
		}
	}
	return url, *cmp.Or(c.Endpoint, &old.Endpoint), key, err
}

// trySameSurvey asks a host whether it can take the place of a remote.
func (db *DB) trySameSurvey(ctx context.Context, old, stored repo.Remote, key Key) error {
	own, err := remote.KnownIdentity(db.repo, old)
	switch {
	case err != nil:
		return err
	case own == format.ID{} && key == Key{}: // the first sync will say what is wrong
		return nil
	case own == format.ID{}:
		if err = dial.Try(ctx, stored, key); errors.Is(err, remote.ErrEmpty) {
			return nil
		}
		return err
	}
	m, err := dial.Peek(ctx, stored, key)
	isHome := false
	if err == nil && old.Role == repo.Carrier && old.URL != stored.URL {
		isHome, err = dial.IsHome(ctx, stored, key, m)
	}
	switch {
	case errors.Is(err, remote.ErrEmpty):
		return fmt.Errorf("there is no survey at %s: check the address, or first copy the host's files there", stored.URL)
	case isHome:
		return errHomeForCarrier // though the carrier may be a copy of it
	case err != nil || m.Holds(own) || m.Succeeds(own):
		return err
	}
	return db.checkOtherHost(ctx, m, old, stored)
}

// checkOtherHost is trySameSurvey for a host that is neither the remote's own nor its successor.
func (db *DB) checkOtherHost(ctx context.Context, m *format.Manifest, old, stored repo.Remote) error {
	notes, err := db.repo.Metadata()
	if err != nil {
		return err
	}
	home, err := format.DecodeHome(notes.Home)
	switch {
	case err != nil:
		return err
	case old.Role == repo.Home && m.IsFromBefore(home): // a backup
		return requireHomeGone(ctx, old, stored, home)
	case !m.KnowsAsHome(home.Host) && m.NamesItself() && slices.ContainsFunc(home.Earlier, m.KnowsAsHome):
		return fmt.Errorf("%s was named this survey's home by somebody who had missed a move: if it is the right one, add it as a remote of its own, and name that as the home", stored.URL)
	case !home.IsNamed() || !m.KnowsAsHome(home.Host):
		return otherSurveyError(stored.URL + " holds another survey than this one")
	case m.NamesItself():
		return errHomeForCarrier
	}
	return fmt.Errorf("%s is a carrier of this survey, and not the host that was at %s: add it as a remote of its own", stored.URL, old.URL)
}

// requireHomeGone refuses a backup from before a move while the home still answers at a remote's old address.
func requireHomeGone(ctx context.Context, old, backup repo.Remote, home format.Home) error {
	var m *format.Manifest
	key, err := dial.KeyOf(old)
	if err == nil {
		m, err = dial.PeekAgain(ctx, old, key)
	}
	if err == nil && m.Identity.IsAlike(home.Host) {
		return fmt.Errorf("%s is a copy from before the home moved, and the home still answers at %s: keep that address, or take the home offline before you restore this copy", backup.URL, old.URL)
	}
	return ctx.Err()
}

// errHomeForCarrier is from trySameSurvey, if the host is the survey's home and the remote is a carrier.
var errHomeForCarrier = errors.New("the host is the survey's home")

// keepCarrier frees a carrier's name for the home. The carrier stays under another, with the work that is to go home.
func (db *DB) keepCarrier(name string) error {
	return db.repo.ChangeMetadata(func(n *repo.Metadata) error {
		free := string(repo.Carrier)
		for i := 2; n.Remotes[free].URL != ""; i++ {
			free = fmt.Sprint(repo.Carrier, i)
		}
		carrier := n.Remotes[name]
		n.Remotes[free] = carrier
		n.Remotes[name] = repo.Remote{URL: carrier.URL, Endpoint: carrier.Endpoint}
		return nil
	})
}

// moveRemote gives a remote an address and a key, and changes some settings in the same step.
func (db *DB) moveRemote(name string, to repo.Remote, key Key, settings map[string]string) error {
	to, undo, err := dial.KeepKey(to, key)
	if err != nil {
		return fmt.Errorf("can't keep the key: %w", err)
	}
	var old repo.Remote
	err = db.repo.ChangeMetadata(func(n *repo.Metadata) error {
		old = n.Remotes[name]
		moved := old
		if to.URL != old.URL || to.Endpoint != old.Endpoint { // it may be a copy
			moved.Naming = 0
		}
		moved.URL = to.URL
		moved.Endpoint = to.Endpoint
		moved.Key = to.Key
		moved.Unchosen = to.Unchosen
		n.Remotes[name] = moved
		applySettings(n, settings)
		return nil
	})
	if err != nil {
		undo()
		return err
	}
	if was, _ := dial.KeyOf(old); old.Key == to.Key || was == key { // another copy may still use it at the old address
		return nil
	}
	return dial.ForgetKey(old)
}
