package readers

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/sealed"
	"tabletrail/internal/data/table"
	"tabletrail/internal/laptop"
	"tabletrail/internal/laptop/gate"
	"tabletrail/internal/laptop/roster"
	"tabletrail/internal/members"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
)

// A change is a curator's, to the groups.
type change struct {
	laptop *laptop.Laptop
	work   *repo.Work
	who    repo.Authorship
	own    ed25519.PrivateKey
	groups *sealed.Groups
	// namesCurator says that the survey has none yet, so that any member could change the groups.
	namesCurator bool
	// invitations are those of new spares, which must land with their keys.
	invitations []members.Row
}

// asCurator calls do, and saves what that has committed.
func asCurator(ctx context.Context, l *laptop.Laptop, deed string, do func(*change) error) error {
	return l.Edit(ctx, func(w *repo.Work, who repo.Authorship) error {
		if err := gate.RequireFullCopy(w, deed); err != nil {
			return err
		}
		if err := gate.RequireKeeper(ctx, l, deed, w, who); err != nil {
			return err
		}
		own, errOwn := l.Repo.SigningKey()
		vouched, errVouched := versionOf(roster.Vouched(ctx, w))
		past, errPast := pastGroups(ctx, w)
		if err := errors.Join(errOwn, errVouched, errPast, roster.RequireNoWarnings(w), requireNothingLost(w)); err != nil {
			return err
		}
		for _, g := range vouched.groups.List() {
			g.Recall(past)
		}
		return do(&change{laptop: l, work: w, who: who, own: own, groups: vouched.groups})
	})
}

// requireNothingLost refuses while the home lacks some of main that this laptop has seen there. The readers that it shows are
// then not those to which a change would be made.
func requireNothingLost(w *repo.Work) error {
	isLost, err := remote.HasLostMain(w.Repo, w.Metadata.Remotes[w.Metadata.LatestHome()])
	if isLost {
		return errors.New("the host has lost some of main, and so perhaps of its readers, which this laptop has yet to put back: sync first")
	}
	return err
}

// requireMerged refuses if a person's addition to a group, or their removal, has been fetched but not merged. A commit
// that lacks it can't undo it.
func (c *change) requireMerged(ctx context.Context, group, address string) error {
	fetched, merged, err := fetchedAndMerged(ctx, c.work)
	if err != nil {
		return err
	}
	switch atHome, here := fetched.hasReader(group, address), merged.hasReader(group, address); {
	case atHome && !here:
		return fmt.Errorf("nothing was changed: %s reads %s at home, but is no reader on this laptop's main yet: sync, and then run this again", address, group)
	case here && !atHome:
		return fmt.Errorf("nothing was changed: %s has left %s at home, but is still a reader on this laptop's main: sync, and then run this again", address, group)
	}
	return nil
}

// commit commits what has been done to the groups, if anything has.
func (c *change) commit(ctx context.Context, message string) error {
	changes := c.groups.Changes()
	if len(changes) == 0 && !c.namesCurator {
		return nil
	}
	return roster.CommitFirst(ctx, c.laptop, c.work, c.who, message, func(data table.Snapshot) (table.Snapshot, error) {
		inForce, err := rules.Of(data)
		if err == nil && c.namesCurator && !inForce.Guarded() {
			data, err = rules.Set(ctx, data, rules.Curators, members.Address(c.who.Author))
		}
		if err == nil && c.invitations != nil {
			data, err = members.Put(ctx, data, c.invitations...)
		}
		if err != nil {
			return data, err
		}
		return changes.Apply(ctx, data)
	})
}

// Remove takes a person out of a group, or the spare whose key is given, and starts a generation that they can't read.
// If this laptop doesn't read, that is left to one that does.
func Remove(ctx context.Context, l *laptop.Laptop, group, person string) error {
	return asCurator(ctx, l, "remove a reader", func(c *change) error {
		g := c.groups.Named(strings.ToLower(group))
		if g == nil {
			return fmt.Errorf("there is no group of readers called %s", group)
		}
		address := members.Address(person)
		if at := spareAt(g, address); at >= 0 {
			return c.revokeSpare(ctx, g.Spares[at])
		}
		if !slices.Contains(g.Readers, address) {
			return c.requireReaderAtHome(ctx, g.Name, address)
		}
		if err := c.requireMerged(ctx, g.Name, address); err != nil {
			return err
		}
		if err := c.requireSuccessor(ctx, g, address); err != nil {
			return err
		}
		g.RemoveReader(address)
		if err := g.Renew(c.own); err != nil {
			return err
		}
		return c.commit(ctx, fmt.Sprintf("Remove %s from the readers of %s", address, g.Name))
	})
}

// requireSuccessor refuses the removal of this laptop's own user, unless another curator reads the group. She may not make
// its next key, and without one nobody could write to it.
func (c *change) requireSuccessor(ctx context.Context, g *sealed.Group, address string) error {
	if address != members.Address(c.who.Author) {
		return nil
	}
	vouched, err := versionOf(roster.Vouched(ctx, c.work))
	isSuccessor := func(h sealed.Holder) bool {
		return !h.IsSpare && h.Address != address && vouched.rules.Trusts(h.Address)
	}
	if err != nil || slices.ContainsFunc(g.Holders(), isSuccessor) {
		return err
	}
	return fmt.Errorf("nothing was changed: no other curator reads %s, so nobody could make its next key, and it would take no new values: "+
		"first add another curator as a reader, and sync", g.Name)
}

// requireReaderAtHome is for somebody who is no reader here. If only that removal has yet to be sent, repeating it is no mistake.
func (c *change) requireReaderAtHome(ctx context.Context, group, address string) error {
	shared, err := c.work.Metadata.RemoteBranches(repo.Survey)
	if err != nil {
		return err
	}
	home, err := versionOf(charterAt(ctx, c.work, shared[repo.MainBranch]))
	if err != nil {
		return err
	}
	if g := home.groups.Named(group); g == nil || !slices.Contains(g.Readers, address) && spareAt(g, address) < 0 {
		return fmt.Errorf("%s is no reader of %s", address, group)
	}
	return nil
}

// spareAt returns the place of the valid spare that has some key, or -1.
func spareAt(g *sealed.Group, key string) int {
	return slices.IndexFunc(g.Spares, func(h sealed.Holder) bool { return h.Key.Short() == key && !g.HasLeft(h) })
}

// revokeSpare ends a spare for every group, since it could also admit a laptop as a curator's.
func (c *change) revokeSpare(ctx context.Context, spare sealed.Holder) error {
	for _, g := range c.groups.List() {
		others := slices.DeleteFunc(g.Holders(), func(h sealed.Holder) bool { return !h.IsSpare || h == spare })
		if len(others) == 0 && slices.Contains(g.Spares, spare) {
			return fmt.Errorf("that is the last spare of %s, and %w", g.Name, ErrNoSpare)
		}
	}
	person, err := members.RosterOf(c.work.Data).Person(spare.Address)
	row, isListed := person.Row(spare.Key)
	if !isListed {
		return errors.Join(err, members.ErrUnknownInvitation)
	}
	row.Revoked = true
	return roster.CommitMembers(ctx, c.laptop, c.work, c.who, "Revoke the spare "+spare.Key.Short(), []members.Row{row})
}
