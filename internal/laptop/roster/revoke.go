package roster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/laptop"
	"tabletrail/internal/members"
	"tabletrail/internal/members/census"
	"tabletrail/internal/members/signature"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
)

// A revocation marks the rows that its laptop knows of. Another curator may have listed more meanwhile. So Revoke asks
// the home first, and a curator's sync looks again: see LateKeys.

const (
	// askHomeFor is how long Revoke waits for the home before it takes the laptop to be offline.
	askHomeFor = 10 * time.Second
	// revokeMessage starts the message of a commit that revokes people. FewOf them follow.
	revokeMessage = "Revoke "
)

var errRevokedAlready = errors.New("nothing is left to revoke")

// Revoke shuts out all of a person's laptops and invitations or, if the start of a key is given, that one laptop under every
// name that it has.
func Revoke(ctx context.Context, l *laptop.Laptop, person, key string) (revoked int, err error) {
	if key == "" {
		return RevokeAll(ctx, l, []string{person})
	}
	return revoke(ctx, l, func(all []census.Member, onMain members.Roster) ([]members.Row, string, error) {
		m, err := findMember(all, person)
		if err != nil {
			return nil, "", err
		}
		chosen, err := oneKey(m, keysOf(m.AllKeys().Laptops()), key)
		if err != nil {
			return nil, "", err
		}
		rows := rowsOfLaptop(all, chosen)
		return revoking(rows), fmt.Sprintf("Revoke the laptop %s of %s", chosen.Short(), m.Address), checkNoneMissed(onMain, m.Address, chosen, rows)
	})
}

// RevokeAll shuts out all the laptops and invitations of some people by one commit, or those of none.
func RevokeAll(ctx context.Context, l *laptop.Laptop, people []string) (revoked int, err error) {
	return revoke(ctx, l, func(all []census.Member, onMain members.Roster) (rows []members.Row, _ string, _ error) {
		var addresses []string
		for _, address := range slices.Compact(slices.Sorted(slices.Values(seq.Map(people, members.Address)))) {
			m, err := findMember(all, address)
			if err == nil {
				err = checkNoneMissed(onMain, address, "", m.Keys)
			}
			if err != nil {
				return nil, "", err
			}
			if open := revoking(m.Keys); len(open) > 0 {
				rows, addresses = append(rows, open...), append(addresses, address)
			}
		}
		return rows, revokeMessage + FewOf(addresses), nil
	})
}

// revoke commits the rows that choose returns, given the members here and at the home, and counts them.
func revoke(ctx context.Context, l *laptop.Laptop, choose func([]census.Member, members.Roster) ([]members.Row, string, error)) (revoked int, err error) {
	if err := requireNamesProved(l); err != nil {
		return 0, err
	}
	asking, cancel := context.WithTimeout(ctx, askHomeFor)
	defer cancel()
	onMain, _ := fetchMembers(asking, l) // a later sync looks again
	err = revokeRows(ctx, l, func(all []census.Member) ([]members.Row, string, error) {
		rows, message, err := choose(all, onMain)
		if revoked = len(rows); revoked == 0 && err == nil {
			err = errRevokedAlready
		}
		return rows, message, err
	})
	switch {
	case errors.Is(err, errRevokedAlready): // which may not have been sent yet
		return 0, nil
	case err != nil:
		return 0, err
	}
	return revoked, nil
}

// revokeRows commits a revocation on the branch or, since an open merge leaves no room for it there, on the home's.
func revokeRows(ctx context.Context, l *laptop.Laptop, choose memberChoice) error {
	w, err := l.Repo.View()
	if err != nil {
		return err
	}
	home := w.Metadata.HomeRemote()
	if known, shared := w.Metadata.Remotes[home]; w.Merge.IsZero() || w.Branch != repo.MainBranch || !shared || known.Role == repo.Carrier {
		return ChangeMembers(ctx, l, "revoke", choose)
	}
	for range laptop.PushTries {
		if err = revokeOn(ctx, l, home, choose); !errors.Is(err, remote.ErrNotFastForward) {
			break
		}
	}
	return err
}

// revokeOn pushes a revocation that is made on the home's main. This copy's branch gets it with its next sync.
func revokeOn(ctx context.Context, l *laptop.Laptop, home string, choose memberChoice) error {
	branches, err := l.Fetch(ctx, home)
	if err != nil {
		return fmt.Errorf("nothing was revoked, since that needs the survey's home while a merge is open: %w", err)
	}
	w, err := l.Repo.View()
	if err != nil {
		return err
	}
	who, err := l.Sign(w)
	if err != nil {
		return err
	}
	shared, err := l.Repo.Graph.Load(branches[repo.MainBranch])
	if err != nil {
		return err
	}
	side, err := w.Elsewhere(ctx, shared)
	if err != nil {
		return err
	}
	if err := changeMembersIn(ctx, l, side, who, "revoke", choose); err != nil {
		return err
	}
	breaches, err := w.Breaches(ctx, shared, side.Head)
	if err != nil {
		return err
	}
	if len(breaches) > 0 {
		return w.RequireClean() // it can only wait with the branch
	}
	return l.OnRemote(ctx, home, func(client *remote.Client) error {
		_, err := client.Push(ctx, repo.MainBranch, side.Head)
		return err
	})
}

// revoking returns those of some rows that are not revoked, as they are once they are.
func revoking(rows []members.Row) []members.Row {
	rows = slices.DeleteFunc(slices.Clone(rows), func(row members.Row) bool { return row.Revoked })
	for i := range rows {
		rows[i].Revoked = true
	}
	return rows
}

func requireNamesProved(l *laptop.Laptop) error {
	w, err := l.Repo.View()
	if err != nil {
		return err
	}
	inForce, err := rules.Of(w.Data)
	if !inForce.NamesProved && err == nil {
		err = errors.New("revoking would stop nobody, since anybody may use any name in this survey: set the rule names to proved first")
	}
	return err
}

// rowsOfLaptop returns those that list a key, and those of the invitations that only it has used. A laptop that
// has joined on another branch is shut out by its invitation alone.
func rowsOfLaptop(all []census.Member, key signature.Key) (rows []members.Row) {
	for _, m := range all {
		for _, row := range m.AllKeys() {
			if row.Laptop() != key {
				continue
			}
			if _, listed := m.Keys.Row(row.Key); listed {
				rows = append(rows, row)
			}
			admitsAnother := func(other members.Row) bool {
				return other.Invitation == row.Invitation && other.Laptop() != key && other.Kind != members.Taken
			}
			if invitation, used := m.Keys.Row(row.Invitation); used && !slices.ContainsFunc(m.Keys, admitsAnother) {
				rows = append(rows, invitation)
			}
		}
	}
	return rows
}

// fetchMembers returns the members that the survey's home has now.
func fetchMembers(ctx context.Context, l *laptop.Laptop) (members.Roster, error) {
	notes, err := l.Repo.Metadata()
	if err != nil {
		return members.Roster{}, err
	}
	branches, err := l.Fetch(ctx, notes.HomeRemote())
	if branches[repo.MainBranch].IsZero() {
		return members.Roster{}, err
	}
	main, err := l.Repo.Graph.Load(branches[repo.MainBranch])
	if err != nil {
		return members.Roster{}, err
	}
	inForce, err := rules.Alone(context.WithoutCancel(ctx), l.Repo.Graph, main)
	return inForce.Members, err
}

// checkNoneMissed fails if revoking some rows would leave a laptop a way in or, if none is named, the person.
func checkNoneMissed(onMain members.Roster, address string, laptop signature.Key, rows []members.Row) error {
	person, err := onMain.Person(address)
	for i := range person {
		_, isNamed := members.Person(rows).Row(person[i].Key)
		person[i].Revoked = person[i].Revoked || isNamed
	}
	if person.MaySign(laptop) || laptop == "" && (person.HasLaptop() || person.HasUnusedInvitation()) {
		return fmt.Errorf("nothing is revoked, since %s has a laptop or an invitation that is newer than this copy: sync first, and revoke again", address)
	}
	return err
}
