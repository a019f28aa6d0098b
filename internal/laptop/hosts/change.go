package hosts

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/bucket/open"
	"tabletrail/internal/laptop"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/crypt"
	"tabletrail/internal/remote/dial"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
)

// A RemoteChange says what ChangeRemote changes.
type RemoteChange struct {
	URL, Endpoint *string
	Key           *dial.Key
}

// ChangeRemote gives a remote another address or key, once the host has taken that, and has shown that it holds the same
// survey.
func ChangeRemote(ctx context.Context, l *laptop.Laptop, name string, change RemoteChange) error {
	name = cmp.Or(name, repo.Origin)
	old, err := dial.Stored(l.Repo, name)
	if err != nil {
		return err
	}
	if change.URL == nil && change.Endpoint == nil && change.Key != nil && *change.Key == (dial.Key{}) {
		return MoveRemote(l, name, old, dial.Key{}, nil)
	}
	url, endpoint, key, err := change.applyTo(old)
	if err != nil {
		return err
	}
	stored, err := dial.Address(ctx, url, endpoint, key, l.Repo.Dir)
	if err != nil {
		return err
	}
	if err := readyToMove(ctx, l, name, old, stored, key); err != nil {
		return err
	}
	if err := MoveRemote(l, name, stored, key, nil); err != nil {
		return err
	}
	redirected := change.URL != nil && dial.IsRedirected(ctx, old)
	if old.Branches.IsZero() || stored.URL == old.URL && stored.Endpoint == old.Endpoint && !redirected {
		return nil
	}
	return lookAtNewAddress(ctx, l, name)
}

// lookAtNewAddress has the laptop find out anew whether a remote is the home or a copy of it, and what it holds.
func lookAtNewAddress(ctx context.Context, l *laptop.Laptop, name string) error {
	err := l.Repo.ChangeMetadata(func(n *repo.Metadata) error {
		if stored, ok := n.Remotes[name]; ok {
			stored.Naming = 0
			n.Remotes[name] = stored
		}
		return nil
	})
	if err == nil { // an older copy lacks work that counts as saved, and a fetch notes that
		_, err = l.Fetch(ctx, name)
	}
	if err != nil && !remote.IsLoss(err) {
		return fmt.Errorf("%w: the address is changed, but it is not known whether all of your work is there: %w", ErrUnfinished, err)
	}
	return nil
}

// readyToMove checks that a host can take the place of a remote, and forgets what of the old one would not hold there.
func readyToMove(ctx context.Context, l *laptop.Laptop, name string, old, stored repo.Remote, key dial.Key) error {
	mistaken, err := isAnotherSurveys(l, name)
	if mistaken {
		old = repo.Remote{URL: old.URL, Endpoint: old.Endpoint, Key: old.Key, Encrypted: old.Encrypted}
	}
	if err == nil {
		err = TrySameSurvey(ctx, l, old, stored, key, crypt.Invited{})
	}
	if errors.Is(err, ErrHomeForCarrier) {
		err = KeepCarrier(l, name)
	}
	if err == nil && mistaken {
		err = storeRemote(l, name, old, func(repo.Remote) error { return nil })
	}
	return err
}

// isAnotherSurveys reports whether a remote has branches, and they share no commit with this copy: its address was a mistake.
func isAnotherSurveys(l *laptop.Laptop, name string) (bool, error) {
	w, err := l.Repo.View()
	if err != nil {
		return false, err
	}
	branches, err := w.Metadata.RemoteBranches(name)
	if err != nil || len(branches) == 0 {
		return false, err
	}
	theirs := l.Repo.Graph.Ancestry()
	if err := l.Repo.AddHeads(theirs, branches); err != nil {
		return false, err
	}
	bases, err := theirs.Bases(w.Head)
	return err == nil && len(bases) == 0, err
}

// AddRemoteWithKey is AddRemote for a bucket whose key is to be kept in this user's own settings folder. With encrypt,
// the host must be empty or encrypted.
func AddRemoteWithKey(ctx context.Context, l *laptop.Laptop, name, url, endpoint string, key dial.Key, encrypt bool) error {
	stored, err := dial.Address(ctx, url, endpoint, key, l.Repo.Dir)
	stored.Encrypted = encrypt
	if err == nil {
		err = TrySameSurvey(ctx, l, repo.Remote{}, stored, key, crypt.Invited{})
	}
	if err == nil {
		err = storeRemote(l, name, stored, refuseReplacing(name))
	}
	if err != nil {
		return err
	}
	return MoveRemote(l, name, stored, key, nil)
}

// applyTo returns a remote's address and key after the change. An endpoint and a key don't follow to another kind of host.
func (c RemoteChange) applyTo(old repo.Remote) (url, endpoint string, key dial.Key, err error) {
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
		if key != (dial.Key{}) {
			key.Region = cmp.Or(key.Region, region)
		}
	}
	return url, *cmp.Or(c.Endpoint, &old.Endpoint), key, err
}

// TrySameSurvey asks a host whether it can take the place of a remote. invited may be zero.
func TrySameSurvey(ctx context.Context, l *laptop.Laptop, old, stored repo.Remote, key dial.Key, invited crypt.Invited) error {
	visitor := dial.Visitor{Repo: l.Repo, Invited: invited}
	own, err := remote.KnownIdentity(l.Repo, old)
	switch {
	case err != nil:
		return err
	case own == format.ID{} && key == dial.Key{}: // the first sync will say what is wrong
		return nil
	case own == format.ID{}:
		if err = visitor.Try(ctx, stored, key); errors.Is(err, remote.ErrEmpty) {
			return nil
		}
		return err
	}
	m, err := visitor.Peek(ctx, stored, key)
	isHome := false
	if err == nil && old.Role == repo.Carrier && old.URL != stored.URL {
		isHome, err = visitor.IsHome(ctx, stored, key, m)
	}
	switch {
	case errors.Is(err, remote.ErrEmpty):
		return fmt.Errorf("there is no survey at %s: check the address, or first copy the host's files there", stored.URL)
	case isHome:
		return ErrHomeForCarrier // though the carrier may be a copy of it
	case err != nil || m.Holds(own) || m.Succeeds(own):
		return err
	}
	return checkOtherHost(ctx, l, m, old, stored)
}

// checkOtherHost is TrySameSurvey for a host that is neither the remote's own nor its successor.
func checkOtherHost(ctx context.Context, l *laptop.Laptop, m *format.Manifest, old, stored repo.Remote) error {
	notes, err := l.Repo.Metadata()
	if err != nil {
		return err
	}
	home, err := format.DecodeHome(notes.Home)
	switch {
	case err != nil:
		return err
	case old.Role == repo.Home && m.IsFromBefore(home): // a backup
		return requireHomeGone(ctx, l, old, stored, home)
	case !m.KnowsAsHome(home.Host) && m.NamesItself() && slices.ContainsFunc(home.Earlier, m.KnowsAsHome):
		return fmt.Errorf("%s was named this survey's home by somebody who had missed a move: if it is the right one, add it as a remote of its own, and name that as the home", stored.URL)
	case !home.IsNamed() || !m.KnowsAsHome(home.Host):
		return OtherSurveyError(stored.URL + " holds another survey than this one")
	case m.NamesItself():
		return ErrHomeForCarrier
	}
	return fmt.Errorf("%s is a carrier of this survey, and not the host that was at %s: add it as a remote of its own", stored.URL, old.URL)
}

// requireHomeGone refuses a backup from before a move while the home still answers at a remote's old address.
func requireHomeGone(ctx context.Context, l *laptop.Laptop, old, backup repo.Remote, home format.Home) error {
	var m *format.Manifest
	key, err := dial.KeyOf(old)
	if err == nil {
		m, err = dial.Visitor{Repo: l.Repo}.PeekAgain(ctx, old, key)
	}
	if err == nil && m.Identity.IsAlike(home.Host) {
		return fmt.Errorf("%s is a copy from before the home moved, and the home still answers at %s: keep that address, or take the home offline before you restore this copy", backup.URL, old.URL)
	}
	return ctx.Err()
}

// ErrHomeForCarrier is from TrySameSurvey, if the host is the survey's home and the remote is a carrier.
var ErrHomeForCarrier = errors.New("the host is the survey's home")

// KeepCarrier frees a carrier's name for the home. The carrier stays under another, with the work that is to go home.
func KeepCarrier(l *laptop.Laptop, name string) error {
	return l.Repo.ChangeMetadata(func(n *repo.Metadata) error {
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

// MoveRemote gives a remote an address and a key, and changes some settings in the same step.
func MoveRemote(l *laptop.Laptop, name string, to repo.Remote, key dial.Key, settings map[string]string) error {
	to, undo, err := dial.KeepKey(to, key)
	if err != nil {
		return fmt.Errorf("can't keep the key: %w", err)
	}
	var old repo.Remote
	err = l.Repo.ChangeMetadata(func(n *repo.Metadata) error {
		old = n.Remotes[name]
		moved := old
		if to.URL != old.URL || to.Endpoint != old.Endpoint { // it may be a copy
			moved.Naming = 0
			moved.Left = false
			moved.Invited = ""
			moved.AfterNaming = true
		}
		if to.Invited != "" {
			moved.Invited = to.Invited
			moved.InvitedAfter = to.InvitedAfter
		}
		moved.URL = to.URL
		moved.Endpoint = to.Endpoint
		moved.Key = to.Key
		moved.Unchosen = to.Unchosen
		moved.Encrypted = old.Encrypted || to.Encrypted
		n.Remotes[name] = moved
		laptop.ApplySettings(n, settings)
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

// An OtherSurveyError is ErrOtherDatabase in words of its own.
type OtherSurveyError string

func (e OtherSurveyError) Error() string { return string(e) }
func (e OtherSurveyError) Unwrap() error { return remote.ErrOtherDatabase }
