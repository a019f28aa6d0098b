package tabletrail

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tabletrail/internal/base/remedy"
	"tabletrail/internal/bucket"
	"tabletrail/internal/data/history"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/dial"
	"tabletrail/internal/remote/ship"
	"tabletrail/internal/repo"
)

// Origin is the remote that a clone is made from. Methods use it where they are given an empty name.
const Origin = repo.Origin

// A Remote is this copy's name for a host.
type Remote struct {
	Name string
	// URL and Endpoint are as for Clone.
	URL, Endpoint string
	// HasKey means that a key was given for it, which is kept in its user's settings folder.
	HasKey bool
	// Reached means that something has been fetched from it.
	Reached bool
	// Rewound means that it was found to have lost changes.
	Rewound bool
	// Home and Carrier say what it is to the survey. Neither is set until it has been reached.
	Home, Carrier bool
}

// Remotes returns the remotes in order of name. Unlike State, it also works on a clone that was cut short.
func (db *DB) Remotes() ([]Remote, error) {
	notes, err := db.repo.Metadata()
	if err != nil {
		return nil, err
	}
	return remotesOf(notes), nil
}

// Remotes returns the remotes in order of name.
func (s *State) Remotes() []Remote { return remotesOf(s.work.Metadata) }

func remotesOf(notes *repo.Metadata) []Remote {
	return convertAll(slices.Sorted(maps.Keys(notes.Remotes)), func(name string) Remote {
		stored := notes.Remotes[name]
		return Remote{
			Name: name, URL: stored.URL, Endpoint: stored.Endpoint, HasKey: stored.Key != "", Reached: !stored.Branches.IsZero(),
			Rewound: stored.Rewound, Home: stored.Role == repo.Home, Carrier: stored.Role == repo.Carrier,
		}
	})
}

// RemoteBranches returns the head of each branch that a remote had when it was last fetched from.
func (s *State) RemoteBranches(remote string) (map[string]Hash, error) {
	branches, err := s.work.Metadata.RemoteBranches(cmp.Or(remote, Origin))
	return hashesOf(branches), err
}

// RequireAbsolute refuses a host's address if it is a relative path, for a caller whose user has no current folder.
func RequireAbsolute(url string) error { return dial.RequireFull(url) }

// AddRemote names a host to share the database through; url and endpoint are as for Clone.
func (db *DB) AddRemote(ctx context.Context, name, url, endpoint string) error {
	return db.setRemote(ctx, name, url, endpoint, refuseReplacing(name))
}

func refuseReplacing(name string) func(repo.Remote) error {
	return func(repo.Remote) error {
		return remedy.RemoveRemote.About(name, fmt.Errorf("there is already a remote %s", name), ": change its address instead")
	}
}

// SetRemote is AddRemote, but also corrects the address of a remote that has never been reached.
func (db *DB) SetRemote(ctx context.Context, name, url, endpoint string) error {
	return db.setRemote(ctx, name, url, endpoint, func(old repo.Remote) error {
		if old.Branches.IsZero() {
			return nil
		}
		return fmt.Errorf("this database is shared through %s already", old.URL)
	})
}

func (db *DB) setRemote(ctx context.Context, name, url, endpoint string, mayReplace func(old repo.Remote) error) error {
	stored, err := dial.Address(ctx, url, endpoint, Key{}, db.Dir())
	if err != nil {
		return err
	}
	return db.storeRemote(name, stored, mayReplace)
}

// storeRemote stores a remote. If one has that name already, mayReplace can refuse.
func (db *DB) storeRemote(name string, stored repo.Remote, mayReplace func(old repo.Remote) error) error {
	if history.CheckName(name) != nil || strings.Contains(name, "/") {
		return fmt.Errorf("%q can't be a remote's name: use one word, such as %s", name, repo.Origin)
	}
	return db.repo.ChangeMetadata(func(n *repo.Metadata) error {
		if old, taken := n.Remotes[name]; taken {
			if err := mayReplace(old); err != nil {
				return err
			}
		}
		n.Remotes[name] = stored
		return nil
	})
}

// RemoveRemote forgets a host, which itself is left as it is. It refuses a carrier from which this copy still has others'
// work or files to take home, and a host to which it has yet to give back lost work.
func (db *DB) RemoveRemote(name string) error {
	w, err := db.repo.View()
	if err != nil {
		return err
	}
	stranded, err := remote.OnlyCarriedFrom(w, name)
	if err != nil {
		return err
	}
	if len(stranded) > 0 {
		left := fmt.Errorf("%s has work by %s that this laptop has yet to take home", name, stranded[0].Tip.Author)
		return remedy.CarryFirst.For(left, ": sync with the survey's home first")
	}
	if left, err := ship.AnyLeftOn(db.repo, w.Metadata, name); err != nil {
		return err
	} else if left {
		return fmt.Errorf("%s has files that the survey's home lacks, and that this laptop has not taken along: sync with it first, or remove it by force", name)
	}
	if lost, err := remote.HasLostWork(db.repo, w.Metadata.Remotes[name]); err != nil {
		return err
	} else if lost {
		return fmt.Errorf("%s has lost work that this laptop has yet to put back: recover it and sync first, or remove it by force", name)
	}
	return db.DiscardRemote(name)
}

// DiscardRemote is RemoveRemote that leaves such work on the carrier.
func (db *DB) DiscardRemote(name string) error {
	return db.repo.ChangeMetadata(func(n *repo.Metadata) error {
		if _, ok := n.Remotes[name]; !ok {
			return fmt.Errorf("there is no remote %s", name)
		}
		return n.RemoveRemote(name)
	})
}

// onRemote calls use with a client for a remote.
func (db *DB) onRemote(ctx context.Context, name string, use func(*remote.Client) error) error {
	client, err := db.dial(ctx, cmp.Or(name, Origin), nil)
	if err != nil {
		return err
	}
	if err = use(client); remote.IsLoss(err) {
		_ = client.NoteLoss() // a copy that can't be written to drops no file either
	}
	return err
}

// onRemoteOrHome is onRemote, where no name means the survey's home. That is origin, unless the home has moved.
func (db *DB) onRemoteOrHome(ctx context.Context, name string, use func(*remote.Client) error) error {
	notes, err := db.repo.Metadata()
	if err != nil {
		return err
	}
	return db.onRemote(ctx, cmp.Or(name, notes.HomeRemote()), use)
}

// dial returns a client for a remote, which acts as this copy's author. Traffic is counted in stats, unless it is nil.
func (db *DB) dial(ctx context.Context, name string, stats *bucket.Stats) (*remote.Client, error) {
	if err := db.findHomeAgain(ctx, name); err != nil {
		return nil, err
	}
	client, err := dial.Host(ctx, db.repo, name, stats)
	if err != nil {
		return nil, err
	}
	return client, db.introduce(client)
}

// introduce tells a client whose laptop this is.
func (db *DB) introduce(client *remote.Client) error {
	notes, err := db.repo.Metadata()
	if err != nil {
		return err
	}
	who, _ := db.sign(&repo.Work{Metadata: notes}) // an error is about the date
	client.Options.Author = who.Author
	return nil
}
