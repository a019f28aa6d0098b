package invite

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/bucket/open"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/table"
	"tabletrail/internal/laptop"
	"tabletrail/internal/laptop/gate"
	"tabletrail/internal/laptop/roster"
	"tabletrail/internal/members"
	"tabletrail/internal/members/signature"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/crypt"
	"tabletrail/internal/remote/dial"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
)

// ErrNoKey means that Invite found no key to hand on.
var ErrNoKey = errors.New("there is no key to put in the invitation")

// Options say who is invited, and how they reach the host.
type Options struct {
	Person                string
	Remote, URL, Endpoint string
	Key                   dial.Key
	NoKey, EnvironmentKey bool
	Region                string
}

// All lists some people among the members, in one commit, and gives the invitation of each to keep.
func All(ctx context.Context, l *laptop.Laptop, people []Options, keysOf RegionKeys, keep func(Invitation) error) error {
	invitations, err := invitationsFor(ctx, l, people, keysOf)
	if err != nil {
		return err
	}
	return l.Edit(ctx, func(w *repo.Work, who repo.Authorship) error {
		first, err := w.FirstCommit()
		if err != nil {
			return err
		}
		for i := range invitations {
			if people[i].Region == "" { // a region has a history of its own
				invitations[i].First = first.Hash.String()
			}
		}
		err = listInvited(ctx, l, w, who, people, invitations)
		for i := 0; i < len(invitations) && err == nil; i++ {
			err = keep(invitations[i])
		}
		return err
	})
}

// invitationsFor returns all of each person's but its pass.
func invitationsFor(ctx context.Context, l *laptop.Laptop, people []Options, keysOf RegionKeys) ([]Invitation, error) {
	invitations := make([]Invitation, len(people))
	addresses := map[string]bool{}
	hostKeys := hostKeysOf(l)
	regions, err := regionsOf(l)
	if err != nil {
		return nil, err
	}
	for i, o := range people {
		inv, err := invitationFor(ctx, l, o, hostKeys)
		if o.Region != "" && err == nil {
			inv, err = regions.narrow(ctx, inv, o, keysOf)
		}
		if address := members.Address(inv.author()); addresses[address] && err == nil {
			err = fmt.Errorf("%s is in the list twice", address)
		} else {
			addresses[address] = true
		}
		if err != nil && len(people) > 1 {
			return nil, fmt.Errorf("%s: %w", o.Person, err)
		}
		if err != nil {
			return nil, err
		}
		invitations[i] = inv
	}
	return invitations, nil
}

// listInvited gives each invitation a pass, and commits the rows that list those.
func listInvited(ctx context.Context, l *laptop.Laptop, w *repo.Work, who repo.Authorship, people []Options, invitations []Invitation) error {
	inForce, err := rules.At(ctx, w.Repo.Graph, w.Head, w.Head)
	if err != nil {
		return err
	}
	proves, err := isFirstInvitation(w)
	if err != nil {
		return err
	}
	if err := gate.RequireKeeper(ctx, l, "invite", w, who); err != nil || who.Refused && !proves && !inForce.NamesProved {
		if inForce.NamesProved || proves {
			return err
		}
		return nil
	}
	var rows []members.Row
	if proves {
		if rows, err = roster.FirstKeys(ctx, l, w, who.Author); err != nil {
			return err
		}
	}
	for i, inv := range invitations {
		invitations[i].Pass = members.NewSecret()
		key, _ := invitations[i].Pass.Key() // a new one is sound
		rows = append(rows, members.Row{
			Address: members.Address(inv.author()), Key: signature.KeyOf(key), Name: inv.Name, Kind: members.Invitation, Proof: inv.invited().KeyID(),
			Region: people[i].Region,
		})
	}
	list := func(data table.Snapshot) (_ table.Snapshot, err error) {
		if data, err = members.Put(ctx, data, rows...); !proves || err != nil {
			return data, err
		}
		return rules.Set(ctx, data, rules.Names, rules.Proved)
	}
	message := "Invite " + roster.FewOf(seq.Map(invitations, Invitation.author))
	return w.CommitApart(ctx, who, message, list, history.Field{Tag: history.TagMembers})
}

// isFirstInvitation reports whether the survey was begun by a release that proves names, has no members, and has not
// set that rule.
func isFirstInvitation(w *repo.Work) (bool, error) {
	set, err := rules.Stored(w.Data)
	if set[rules.Names] != "" || w.Data.Catalog.Table(table.KeysTable) != nil || err != nil {
		return false, err
	}
	first, err := w.Repo.Graph.Ancestry().MissingOf(history.Tagged(history.TagFounds), w.Head)
	return len(first) > 0, err
}

// remoteToJoin returns the one that an invitation names. That is a carrier only if the curator has asked for it.
func remoteToJoin(l *laptop.Laptop, o Options) (repo.Remote, error) {
	notes, err := l.Repo.Metadata()
	if err != nil {
		return repo.Remote{}, err
	}
	name := cmp.Or(o.Remote, notes.HomeRemote())
	stored, err := dial.Stored(l.Repo, name)
	if err != nil || o.URL != "" || stored.Role != repo.Carrier {
		return stored, err
	}
	if o.Remote == "" {
		return stored, fmt.Errorf("%s is a carrier, and this copy has no remote for the survey's home: add that and sync with it, or name the remote to invite to", name)
	}
	isClosed, err := remote.WasHome(l.Repo, notes, name)
	if isClosed {
		err = fmt.Errorf("%s %w, since it is a former home or may be a copy of the home: invite to the home itself", name, remote.ErrClosed)
	}
	return stored, err
}

// renamingsOf returns an invitation's Renamings, for the host with an identity.
func renamingsOf(l *laptop.Laptop, identity format.ID) (uint16, error) {
	notes, err := l.Repo.Metadata()
	if err != nil {
		return 0, err
	}
	home, err := format.DecodeHome(notes.Home)
	return uint16(max(0, len(home.NamingsOf(identity))-1)), err
}

// hostKeysOf returns what reads a laptop's, once for any number of invitations.
func hostKeysOf(l *laptop.Laptop) func() (members.Secret, error) {
	return sync.OnceValues(func() (members.Secret, error) { return crypt.ForInvitation(l.Repo) })
}

// invitationFor returns all of an invitation but its pass.
func invitationFor(ctx context.Context, l *laptop.Laptop, o Options, hostKeys func() (members.Secret, error)) (inv Invitation, err error) {
	if inv.Name, inv.Email, err = splitPerson(o.Person); err != nil {
		return inv, err
	}
	stored, err := remoteToJoin(l, o)
	if err != nil {
		return inv, err
	}
	survey, err := remote.KnownIdentity(l.Repo, stored)
	if err != nil || survey == (format.ID{}) {
		return inv, cmp.Or(err, fmt.Errorf("there is nothing to join at %s yet: sync first", stored.URL))
	}
	inv.Survey = survey.String()
	if inv.Renamings, err = renamingsOf(l, survey); err != nil {
		return inv, err
	}
	if stored.Encrypted {
		if inv.HostKeys, err = hostKeys(); err != nil {
			return inv, err
		}
	}
	return inv.withAddress(ctx, l, stored, o)
}

// withAddress returns the invitation with the address of a remote, and the person's key to that.
func (inv Invitation) withAddress(ctx context.Context, l *laptop.Laptop, stored repo.Remote, o Options) (_ Invitation, err error) {
	inv.URL = cmp.Or(o.URL, stored.URL)
	found, unusable := open.KeyInEnvironment(inv.URL)
	if open.IsFolder(inv.URL) {
		return inv, checkFolderInvitation(o)
	}
	kept, _ := dial.KeyOf(stored) // an invitation may be made without the laptop's own key
	configured := open.ConfiguredEndpoint(ctx, inv.URL, open.Options{Endpoint: stored.Endpoint, Key: kept})
	inv.Endpoint = cmp.Or(o.Endpoint, configured, stored.Endpoint)
	switch {
	case o.Endpoint == "" && configured != "" && dial.IsRedirected(ctx, stored):
		return inv, errors.New("the environment now names another server than at the last sync, which may hold only a copy of the survey: sync first, or give the invitation's endpoint")
	case o.NoKey:
		return inv, nil
	case o.Key.ID != "" || o.Key.Secret != "":
		inv.Key = dial.Key{ID: o.Key.ID, Secret: o.Key.Secret}
	case !o.EnvironmentKey:
		return inv, ErrNoKey
	case unusable != nil:
		return inv, fmt.Errorf("%w: %w", ErrNoKey, unusable)
	case found.Secret == "":
		return inv, ErrNoKey
	default:
		inv.Key = found
	}
	inv.Key.Region = cmp.Or(o.Key.Region, found.Region)
	_, err = dial.Address(ctx, inv.URL, inv.Endpoint, inv.Key, l.Repo.Dir)
	return inv, err
}

func checkFolderInvitation(o Options) error {
	if o.Key != (dial.Key{}) || o.Endpoint != "" {
		return errors.New("a shared folder needs no key and no endpoint")
	}
	return nil
}

// longestPerson bounds a name with its address.
const longestPerson = 500

// splitPerson reads "Name <mail>".
func splitPerson(person string) (name, email string, err error) {
	name, email, hasEmail := strings.Cut(strings.TrimSpace(person), "<")
	email, closed := strings.CutSuffix(email, ">")
	name = strings.TrimSpace(name)
	email = strings.TrimSpace(email)
	if name == "" || len(person) > longestPerson || hasEmail != closed || laptop.CheckSettings(personSettings(name, email)) != nil {
		return "", "", fmt.Errorf("%q is not a person like \"Ana Silva <ana@example.org>\"", person)
	}
	return name, email, nil
}

func personSettings(name, email string) map[string]string {
	return map[string]string{"user.name": name, "user.email": email}
}
