// Package roster carries out what curators decide about who belongs to a survey: admitting, revoking, reclaiming, and setting
// the rules. Package members has the keys and their rows.
package roster

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/laptop"
	"tabletrail/internal/laptop/gate"
	"tabletrail/internal/members"
	"tabletrail/internal/members/census"
	"tabletrail/internal/members/signature"
	"tabletrail/internal/repo"
)

// A memberChoice returns the rows that change the members, and the message of their commit.
type memberChoice func([]census.Member) (rows []members.Row, message string, err error)

// ChangeMembers commits, as a curator, the rows that choose returns.
func ChangeMembers(ctx context.Context, l *laptop.Laptop, deed string, choose memberChoice) error {
	return l.Edit(ctx, func(w *repo.Work, who repo.Authorship) error { return changeMembersIn(ctx, l, w, who, deed, choose) })
}

func changeMembersIn(ctx context.Context, l *laptop.Laptop, w *repo.Work, who repo.Authorship, deed string, choose memberChoice) error {
	if err := gate.RequireFullCopy(w, deed); err != nil {
		return err
	}
	if err := gate.RequireKeeper(ctx, l, deed, w, who); err != nil {
		return err
	}
	all, err := census.Take(ctx, w)
	if err != nil {
		return err
	}
	rows, message, err := choose(all)
	if err != nil {
		return err
	}
	return CommitMembers(ctx, l, w, who, message, rows)
}

// FewOf names one person, or counts several.
func FewOf(addresses []string) string {
	if len(addresses) == 1 {
		return addresses[0]
	}
	return fmt.Sprint(len(addresses), " people")
}

func findMember(all []census.Member, person string) (census.Member, error) {
	address := members.Address(person)
	at := slices.IndexFunc(all, func(m census.Member) bool { return m.Address == address })
	if at < 0 {
		return census.Member{}, fmt.Errorf("nobody has the address %s in this survey", address)
	}
	return all[at], nil
}

func keysOf(rows members.Person) []signature.Key {
	return seq.Map(rows, func(row members.Row) signature.Key { return row.Key })
}

// oneKey returns the only one of a person's keys that starts with some text.
func oneKey(m census.Member, keys []signature.Key, start string) (signature.Key, error) {
	const least = 8
	if start != "" && len(start) < least {
		return "", fmt.Errorf("give at least %d digits of the key", least)
	}
	choices := strings.Join(seq.Map(keys, signature.Key.Short), ", ")
	keys = slices.DeleteFunc(keys, func(key signature.Key) bool { return !strings.HasPrefix(string(key), strings.ToLower(start)) })
	if len(keys) != 1 {
		return "", fmt.Errorf("choose one laptop of %s by its key, among: %s", m.Address, choices)
	}
	return keys[0], nil
}
