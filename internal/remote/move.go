package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/base/remedy"
	"tabletrail/internal/data/history"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
)

// NameHome makes this host the survey's home. others are the laptop's other remotes, which are told first, so that the
// survey never has two homes. If the one that is home now can't be told, it fails unless oldIsGone.
//
// A host that is the home already, or a survey's first, can be named offline.
func (client *Client) NameHome(ctx context.Context, others []*Client, oldIsGone bool) error {
	failure := client.visit(ctx)
	if failure != nil && !errors.Is(failure, ErrUnreachable) && !errors.Is(failure, ErrEmpty) {
		return failure
	}
	// One that can't be reached hears of it with its next swap.
	others = slices.DeleteFunc(others, func(other *Client) bool { return other.visit(ctx) != nil })
	notes, known, err := client.knownHome()
	if err != nil {
		return err
	}
	namings := client.namingsAmong(known, others)
	moves := known.IsNamed() && !notes.Remotes[client.Name].IsSurelyHome()
	old := slices.IndexFunc(others, func(other *Client) bool { return notes.Remotes[other.Name].Role == repo.Home })
	switch {
	case moves && errors.Is(failure, ErrEmpty):
		return fmt.Errorf("%s holds no survey yet: sync with it first", client.Name)
	case moves && failure != nil:
		return failure
	case failure != nil, namings[0].Naming() == 0: // a first naming must agree with those of other laptops
		return client.nameFromAfar(known, namings)
	case moves && old >= 0:
		return client.takeOver(ctx, others[old], others, namings)
	case moves && !oldIsGone:
		untold := fmt.Errorf("the survey's home is at %s, which this laptop can't reach to tell it of the move", known.Address)
		return remedy.ReachHome.About(client.Name, untold, ": add it as a remote, or say that it is gone")
	}
	return client.becomeHome(ctx, others, namings, known.Host)
}

// IsNamedHome reports whether the host's manifest names it as the home, and the laptop knows of nothing else. It
// downloads no work.
func (client *Client) IsNamedHome(ctx context.Context) bool {
	v, err := client.ReadManifest(ctx)
	return err == nil && v.Home.IsNamed() && v.Holds(client.Mirror.Identity) && client.FindRole(ctx) == nil && client.AtHome()
}

// visit fetches from a host, and fails unless that holds this laptop's survey.
func (client *Client) visit(ctx context.Context) error {
	if err := client.Fetch(ctx); err != nil {
		return err
	}
	if len(client.Mirror.Refs) == 0 {
		return ErrEmpty
	}
	w, err := client.Repo.View()
	if err != nil {
		return err
	}
	return client.RequireRelated(client.Mirror.Refs, w.Head)
}

// namingsAmong returns the laptop's record of the home, and those of the hosts that it has reached.
func (client *Client) namingsAmong(known format.Home, others []*Client) []format.Home {
	namings := []format.Home{known}
	for _, c := range append(others, client) {
		if v := c.Current(); v != nil {
			namings = append(namings, v.Home)
		}
	}
	slices.SortStableFunc(namings, func(a, b format.Home) int { return b.Naming() - a.Naming() })
	return namings
}

// nameFromAfar is NameHome on the laptop alone. The next swap on each host records the naming there.
func (client *Client) nameFromAfar(known format.Home, namings []format.Home) error {
	if !known.IsNamed() {
		known = format.Home{Host: client.Identity, Address: client.Options.Address}
	}
	isRival := func(h format.Home) bool { return h.IsNamed() && !h.Agrees(known) && !known.Replaces(h) }
	if slices.ContainsFunc(namings, isRival) {
		known = known.Replacing(namings...)
	}
	return client.choose(known)
}

// choose records on the laptop that this host is the home, under a naming. That is zero for a host that was never reached.
func (client *Client) choose(home format.Home) error {
	client.role.Store(nil)
	return client.Repo.ChangeMetadata(func(n *repo.Metadata) error {
		for name, stored := range n.Remotes {
			if stored.Role == repo.Home {
				stored.Role = repo.Carrier
			}
			if name == client.Name {
				stored.Role = repo.Home
				stored.Naming = home.Naming()
			}
			n.Remotes[name] = stored
		}
		n.Home = home.Encode()
		return nil
	})
}

// becomeHome marks this host, and tells the laptop, the others and last the host itself that it is the home.
func (client *Client) becomeHome(ctx context.Context, others []*Client, namings []format.Home, former format.ID) error {
	if err := client.CheckUpgrade(ctx, client.Current()); err != nil {
		return err
	}
	home, err := client.Mark(ctx, format.Home{Host: client.Identity, Address: client.Options.Address}.Replacing(namings...))
	if err == nil {
		err = client.choose(home)
	}
	if err != nil {
		return err
	}
	for _, other := range others {
		if err := other.announce(ctx, format.ID{}); err != nil {
			return remedy.Retry.For(fmt.Errorf("telling %s of the new home: %w", other.Name, err), ": try again")
		}
	}
	return client.announce(ctx, former)
}

// announce has a swap write the laptop's record of the home. A home takes the old one's identity as a former one, so
// that a laptop which is given its address goes on as after a recovery.
func (client *Client) announce(ctx context.Context, former format.ID) error {
	client.role.Store(nil)
	_, err := client.Amend(ctx, func(v *View, _ history.Refs) (*format.Manifest, error) {
		next, err := client.Successor(ctx, v, &format.Record{})
		if err == nil && former != (format.ID{}) && !next.Holds(former) {
			next.Former = append(slices.Clone(next.Former), former)
		}
		return next, err
	})
	return err
}

// takeOver moves the home from another host, with all that it has.
func (client *Client) takeOver(ctx context.Context, old *Client, others []*Client, namings []format.Home) error {
	landed, err := client.Reaches(history.Refs{repo.MainBranch: old.Mirror.Refs[repo.MainBranch]}, client.Mirror.Refs[repo.MainBranch])
	if !landed {
		return cmp.Or(err, fmt.Errorf("%s has work that the home, %s, has not taken: sync with the one and then the other first", client.Name, old.Name))
	}
	if err := client.copyRefs(ctx, old); err != nil {
		return err
	}
	if err := client.becomeHome(ctx, others, namings, old.Identity); err != nil {
		return err
	}
	if err := old.Fetch(ctx); err != nil {
		return err
	}
	if err := client.copyRefs(ctx, old); err != nil && !errors.Is(err, ErrNotFastForward) { // or else the next sync carries it
		return err
	}
	return old.TellOfHome(ctx)
}

// copyRefs pushes all that another host has.
func (client *Client) copyRefs(ctx context.Context, from *Client) error {
	refs := from.Mirror.Refs
	for _, ref := range refs.Names() {
		if strings.HasPrefix(ref, format.HeardPrefix) || refs[ref] == client.Mirror.Refs[ref] {
			continue
		}
		head, err := client.Repo.Graph.Load(refs[ref])
		if err == nil {
			_, err = client.PushRef(ctx, ref, head)
		}
		if err != nil {
			return fmt.Errorf("copying %s to %s: %w", ref, client.Name, err)
		}
	}
	return nil
}
