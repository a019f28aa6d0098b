// Package hosts keeps a laptop's list of remotes: it clones from the first, adds and removes others, changes their
// addresses and keys, and names the one that is the survey's home.
package hosts

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/base/remedy"
	"tabletrail/internal/data/history"
	"tabletrail/internal/laptop"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/dial"
	"tabletrail/internal/remote/ship"
	"tabletrail/internal/repo"
)

// ErrUnfinished means that a call failed only after it had made its change.
var ErrUnfinished = errors.New("unfinished")

// AddRemote names a host to share the database through; url and endpoint are as for Clone.
func AddRemote(ctx context.Context, l *laptop.Laptop, name, url, endpoint string) error {
	return setRemote(ctx, l, name, url, endpoint, refuseReplacing(name))
}

func refuseReplacing(name string) func(repo.Remote) error {
	return func(repo.Remote) error {
		return remedy.RemoveRemote.About(name, fmt.Errorf("there is already a remote %s", name), ": change its address instead")
	}
}

// SetRemote is AddRemote, but also corrects the address of a remote that has never been reached.
func SetRemote(ctx context.Context, l *laptop.Laptop, name, url, endpoint string) error {
	return setRemote(ctx, l, name, url, endpoint, func(old repo.Remote) error {
		if old.Branches.IsZero() {
			return nil
		}
		return fmt.Errorf("this database is shared through %s already", old.URL)
	})
}

func setRemote(ctx context.Context, l *laptop.Laptop, name, url, endpoint string, mayReplace func(old repo.Remote) error) error {
	stored, err := dial.Address(ctx, url, endpoint, dial.Key{}, l.Repo.Dir)
	if err != nil {
		return err
	}
	return storeRemote(l, name, stored, mayReplace)
}

// storeRemote stores a remote. If one has that name already, mayReplace can refuse.
func storeRemote(l *laptop.Laptop, name string, stored repo.Remote, mayReplace func(old repo.Remote) error) error {
	if history.CheckName(name) != nil || strings.Contains(name, "/") {
		return fmt.Errorf("%q can't be a remote's name: use one word, such as %s", name, repo.Origin)
	}
	defer l.Repo.KeepSpareRoom()
	return l.Repo.ChangeMetadata(func(n *repo.Metadata) error {
		if old, taken := n.Remotes[name]; taken {
			if err := mayReplace(old); err != nil {
				return err
			}
		}
		n.Remotes[name] = stored
		return nil
	})
}

// RemoveRemote forgets a host, which itself is left as it is.
func RemoveRemote(l *laptop.Laptop, name string) error {
	w, err := l.Repo.View()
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
	if left, err := ship.AnyLeftOn(l.Repo, w.Metadata, name); err != nil {
		return err
	} else if left {
		return fmt.Errorf("%s has files that the survey's home lacks, and that this laptop has not taken along: sync with it first, or remove it by force", name)
	}
	tags, err := w.Metadata.TagsLeftOn(name)
	if err != nil {
		return err
	}
	for _, tag := range tags.Names() {
		if w.Tags[tag] != tags[tag] {
			return fmt.Errorf("%s has the tag %s, which the survey's home lacks: push it there first, or remove %[1]s by force", name, tag)
		}
	}
	if lost, err := remote.HasLostWork(l.Repo, w.Metadata.Remotes[name]); err != nil {
		return err
	} else if lost {
		return fmt.Errorf("%s has lost work that this laptop has yet to put back: recover it and sync first, or remove it by force", name)
	}
	return DiscardRemote(l, name)
}

// DiscardRemote is RemoveRemote that leaves such work on the carrier.
func DiscardRemote(l *laptop.Laptop, name string) error {
	return l.Repo.ChangeMetadata(func(n *repo.Metadata) error {
		if i := slices.Index(n.Retired, name); i >= 0 { // it is known by its address alone
			n.Retired = slices.Concat(n.Retired[:i], n.Retired[i+1:])
			return nil
		}
		if _, ok := n.Remotes[name]; !ok {
			return fmt.Errorf("there is no remote %s", name)
		}
		return n.RemoveRemote(name)
	})
}
