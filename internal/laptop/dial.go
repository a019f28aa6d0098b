package laptop

import (
	"cmp"
	"context"
	"errors"

	"tabletrail/internal/bucket"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/dial"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/ship"
	"tabletrail/internal/repo"
)

// PushTries is how often a push of the program's own starts again because others' work has landed meanwhile.
const PushTries = 20

// OnRemote calls use with a client for a remote.
func (l *Laptop) OnRemote(ctx context.Context, name string, use func(*remote.Client) error) error {
	client, err := l.Dial(ctx, cmp.Or(name, l.UsualRemote()), nil)
	if err != nil {
		return err
	}
	if err = use(client); remote.IsLoss(err) {
		_ = client.NoteLoss() // a copy that can't be written to drops no file either
	}
	return err
}

// OnRemoteOrHome is OnRemote, where no name means the survey's home. That is origin, unless the home has moved.
func (l *Laptop) OnRemoteOrHome(ctx context.Context, name string, use func(*remote.Client) error) error {
	notes, err := l.Repo.Metadata()
	if err != nil {
		return err
	}
	return l.OnRemote(ctx, cmp.Or(name, notes.HomeRemote()), use)
}

// Dial returns a client for a remote, which acts as this copy's author. Traffic is counted in stats, unless it is nil.
func (l *Laptop) Dial(ctx context.Context, name string, stats *bucket.Stats) (*remote.Client, error) {
	if l.Connect != nil {
		return l.Connect(ctx, name)
	}
	if err := l.findHomeAgain(ctx, name); err != nil {
		return nil, err
	}
	client, err := dial.Host(ctx, l.Repo, name, stats)
	if err != nil {
		return nil, err
	}
	return client, l.Introduce(client)
}

// Introduce tells a client whose laptop this is.
func (l *Laptop) Introduce(client *remote.Client) error {
	notes, err := l.Repo.Metadata()
	if err != nil {
		return err
	}
	who, _ := l.Sign(&repo.Work{Metadata: notes}) // an error is about the date
	client.Options.Author = who.Author
	return nil
}

// findHomeAgain takes the home back after a naming that was killed, once the home answers at its address again in place of the
// other host. What the laptop has from that one still goes home.
func (l *Laptop) findHomeAgain(ctx context.Context, name string) error {
	notes, err := l.Repo.Metadata()
	if err != nil {
		return err
	}
	stored := notes.Remotes[name]
	if stored.Seen.IsZero() || len(notes.RemotesThatAre(repo.Home)) > 0 {
		return nil
	}
	home, err := notes.LastHome()
	if err != nil || home.URL != stored.URL || home.Endpoint != stored.Endpoint || home.Key != stored.Key {
		return err
	}
	if back, err := l.answersInPlaceOf(ctx, home, stored); !back {
		return err
	}
	return l.Repo.ChangeMetadata(func(n *repo.Metadata) error {
		other := n.Remotes[name]
		if other.Role == repo.Home {
			return nil
		}
		err := n.RestoreHome(name)
		restored := n.Remotes[name]
		restored.Cargo = append(restored.Cargo, other.Cargo...)
		n.Remotes[name] = restored
		return err
	})
}

// answersInPlaceOf reports whether the host of one remote answers at the address of another, whose own host is a different one.
func (l *Laptop) answersInPlaceOf(ctx context.Context, one, other repo.Remote) (bool, error) {
	wanted, errOne := remote.KnownIdentity(l.Repo, one)
	own, errOther := remote.KnownIdentity(l.Repo, other)
	if err := errors.Join(errOne, errOther); err != nil || own.IsAlike(wanted) {
		return false, err
	}
	var m *format.Manifest
	key, err := dial.KeyOf(other)
	if err == nil {
		m, err = dial.Visitor{Repo: l.Repo}.PeekAgain(ctx, other, key)
	}
	return err == nil && m.Holds(wanted) && !m.Holds(own), ctx.Err() // the command itself meets any other error
}

// Fetcher returns what gets the bytes of files from any of the remotes.
func (l *Laptop) Fetcher() *ship.Fetcher {
	return &ship.Fetcher{Repo: l.Repo, Dial: func(ctx context.Context, name string) (*remote.Client, error) {
		return dial.Host(ctx, l.Repo, name, nil)
	}}
}

// UsualRemote returns the remote that an empty name stands for.
func (l *Laptop) UsualRemote() string { return remote.Usual(l.Repo) }
