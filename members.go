package tabletrail

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tabletrail/internal/data/rules"
	"tabletrail/internal/members"
	"tabletrail/internal/members/census"
	"tabletrail/internal/members/signature"
	"tabletrail/internal/repo"
)

// A MemberState says how far a person belongs to the survey.
type MemberState string

// The states of a member.
const (
	MemberInvited  = MemberState(census.Invited)  // no work has come with their invitation yet
	MemberActive   = MemberState(census.Active)   // a laptop of theirs is admitted
	MemberRevoked  = MemberState(census.Revoked)  // all their laptops and invitations are revoked
	MemberUnlisted = MemberState(census.Unlisted) // they were never invited or admitted, but have sent work, or are a curator
)

// A Member is one row of trail_members, with the person's keys.
type Member struct {
	Name string `json:"name"`
	// Email is in lower case. For a person who has no address it is their name.
	Email string `json:"email"`
	// Role is "curator" or "member".
	Role  string      `json:"role"`
	State MemberState `json:"state"`
	// LastSync is when their work last arrived, if any has, and Version that of the program which made it, if it is known.
	LastSync *time.Time `json:"last_sync"`
	Version  string     `json:"version"`
	// HeldRows counts their rows that wait for review.
	HeldRows int      `json:"held_rows"`
	Laptops  []Laptop `json:"laptops"`
	// Invitations counts those of theirs that no laptop has used yet.
	Invitations int `json:"invitations,omitempty"`
}

// A Laptop is one key that is listed under a person, or that has signed work under their name.
type Laptop struct {
	// Key is the start of its public half.
	Key string `json:"key"`
	// State is "admitted", "revoked", or "asks" for one that is not listed.
	State string `json:"state"`
	// Since is the time of the first work that it signed, if that is known.
	Since time.Time `json:"since,omitzero"`
}

// Members returns everybody who was invited, is a curator or has sent work, in order of address. What it says of their
// work is as this copy last heard from the survey's home.
func (s *State) Members(ctx context.Context) ([]Member, error) {
	all, err := census.Take(ctx, s.work)
	return append([]Member{}, convertAll(all, memberOf)...), err
}

func memberOf(m census.Member) Member {
	member := Member{Name: m.Name, Email: m.Address, Role: m.Role(), State: MemberState(m.State), Version: m.Version, HeldRows: m.HeldRows, Laptops: []Laptop{}}
	if !m.LastSync.IsZero() {
		member.LastSync = &m.LastSync
	}
	keys := m.AllKeys()
	member.Invitations = census.OpenInvitations(keys)
	for _, row := range keys.Laptops() {
		laptop := laptopOf(m, row.Key, "revoked")
		if keys.MaySign(row.Key) {
			laptop.State = "admitted"
		}
		member.Laptops = append(member.Laptops, laptop)
	}
	for _, key := range m.Asking {
		member.Laptops = append(member.Laptops, laptopOf(m, key, "asks"))
	}
	return member
}

func laptopOf(m census.Member, key signature.Key, state string) Laptop {
	laptop := Laptop{Key: key.Short(), State: state}
	if since, ok := m.Since[key]; ok {
		laptop.Since = time.Unix(since, 0).UTC()
	}
	return laptop
}

// LaptopKey returns the public half of the key that signs this user's commits on this laptop.
func (db *DB) LaptopKey() (string, error) {
	key, err := db.repo.OwnKey()
	return string(key), err
}

// NamesProved reports whether the working set's rules have names proved.
func (s *State) NamesProved() (bool, error) {
	inForce, err := rules.Of(s.work.Data)
	return inForce.NamesProved, err
}

// Admit lets in one laptop of a person: one that has sent work under their name, or that was revoked. It commits that by
// itself, and returns the key. key is the start of one, or all of one that has sent nothing yet. It may be empty if
// there is just one, unless that is for a curator or is somebody else's too.
func (db *DB) Admit(ctx context.Context, person, key string) (admitted string, err error) {
	err = db.changeMembers(ctx, "admit", func(all []census.Member) ([]members.Row, string, error) {
		m, err := findMember(all, person)
		if err != nil && signature.Key(key).IsWhole() {
			m, err = census.Member{Address: members.Address(person)}, nil
		}
		if err != nil {
			return nil, "", err
		}
		chosen, err := keyToAdmit(all, m, key)
		if err != nil {
			return nil, "", err
		}
		row, listed := m.Keys.Row(chosen)
		if !listed {
			row = members.Row{Address: m.Address, Key: chosen, Name: m.Name}
		}
		if strings.Contains(person, "<") || row.Name == "" {
			row.Name = members.Name(person)
		}
		row.Kind = members.Admitted
		row.Revoked = false
		admitted = chosen.Short()
		return []members.Row{row}, fmt.Sprintf("Admit the laptop %s of %s", admitted, m.Address), nil
	})
	return admitted, err
}

func keyToAdmit(all []census.Member, m census.Member, given string) (signature.Key, error) {
	if key := signature.Key(strings.ToLower(given)); key.IsWhole() && !m.Keys.MaySign(key) {
		return key, nil
	}
	outside := slices.DeleteFunc(append(keysOf(m.Keys.Laptops()), m.Asking...), m.Keys.MaySign)
	if len(outside) == 0 {
		return "", fmt.Errorf("no laptop of %s waits to be admitted: invite them, or give all of a laptop's key", m.Address)
	}
	key, err := oneKey(m, outside, given)
	if given != "" || err != nil {
		return key, err
	}
	for _, other := range all {
		if _, listed := other.Keys.Row(key); other.Address != m.Address && (listed || slices.Contains(other.Asking, key)) {
			return "", fmt.Errorf("the laptop %s has signed as %s, and also as %s: give its key if you mean to admit it", key.Short(), m.Address, other.Address)
		}
	}
	if m.Curator {
		return "", fmt.Errorf("%s is a curator: ask them whether %s is their laptop's key, and then give it", m.Address, key.Short())
	}
	return key, nil
}

// AdmitAll admits everybody who is not listed and has sent work from just one laptop, which has used no other name. It
// leaves out curators. It commits that by itself, and returns their addresses.
func (db *DB) AdmitAll(ctx context.Context) (admitted []string, err error) {
	err = db.changeMembers(ctx, "admit", func(all []census.Member) ([]members.Row, string, error) {
		rows := census.Newcomers(all)
		admitted = convertAll(rows, func(row members.Row) string { return row.Address })
		if len(rows) == 0 {
			return nil, "", errors.New("nobody waits who can be admitted without a look at their key")
		}
		return rows, "Admit " + fewOf(admitted), nil
	})
	return admitted, err
}

// fewOf names one person, or counts several.
func fewOf(addresses []string) string {
	if len(addresses) == 1 {
		return addresses[0]
	}
	return fmt.Sprint(len(addresses), " people")
}

func findMember(all []census.Member, person string) (census.Member, error) {
	at := slices.IndexFunc(all, func(m census.Member) bool { return m.Address == members.Address(person) })
	if at < 0 {
		return census.Member{}, fmt.Errorf("nobody has the address %s in this survey", members.Address(person))
	}
	return all[at], nil
}

func keysOf(rows members.Person) []signature.Key {
	return convertAll(rows, func(row members.Row) signature.Key { return row.Key })
}

// oneKey returns the only one of a person's keys that starts with some text.
func oneKey(m census.Member, keys []signature.Key, start string) (signature.Key, error) {
	const least = 8
	if start != "" && len(start) < least {
		return "", fmt.Errorf("give at least %d digits of the key", least)
	}
	choices := strings.Join(convertAll(keys, signature.Key.Short), ", ")
	keys = slices.DeleteFunc(keys, func(key signature.Key) bool { return !strings.HasPrefix(string(key), strings.ToLower(start)) })
	if len(keys) != 1 {
		return "", fmt.Errorf("choose one laptop of %s by its key, among: %s", m.Address, choices)
	}
	return keys[0], nil
}

// A memberChoice returns the rows that change the members, and the message of their commit.
type memberChoice func([]census.Member) (rows []members.Row, message string, err error)

// changeMembers commits, as a curator, the rows that choose returns.
func (db *DB) changeMembers(ctx context.Context, deed string, choose memberChoice) error {
	return db.edit(ctx, func(w *repo.Work, who repo.Authorship) error { return db.changeMembersIn(ctx, w, who, deed, choose) })
}

func (db *DB) changeMembersIn(ctx context.Context, w *repo.Work, who repo.Authorship, deed string, choose memberChoice) error {
	if err := db.requireKeeper(ctx, deed, w, who); err != nil {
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
	return db.commitMembers(ctx, w, who, message, rows)
}

// requireKeeper returns an error unless this copy's author may change the members now. It lists the laptop's key
// first, if an invitation vouches for that.
func (db *DB) requireKeeper(ctx context.Context, deed string, w *repo.Work, who repo.Authorship) error {
	if w.Branch != repo.MainBranch {
		return fmt.Errorf("the members are kept on %s: switch to that first", repo.MainBranch)
	}
	if !w.Merge.IsZero() {
		return w.RequireClean()
	}
	if err := w.Join(ctx, who); err != nil {
		return err
	}
	inForce, err := rules.At(ctx, w.Repo.Graph, w.Head, w.Head)
	if err != nil {
		return err
	}
	return db.requireCuratorUnder(inForce, deed, who.Author)
}

// requireCuratorUnder returns an error that wraps ErrNotCurator unless some rules let an author, on this laptop, act as one.
func (db *DB) requireCuratorUnder(inForce rules.Rules, deed, author string) error {
	if !inForce.Trusts(author) {
		return fmt.Errorf("%w %s: the curators are %s, and this laptop signs as %s", ErrNotCurator, deed, strings.Join(inForce.Curators, ", "), author)
	}
	if !inForce.NamesProved {
		return nil
	}
	key, err := db.repo.OwnKey()
	if err != nil {
		return err
	}
	person, err := inForce.Members.Person(members.Address(author))
	if person.MaySign(key) || err != nil {
		return err
	}
	return fmt.Errorf("%w %s: names are proved, and this laptop, %s, is not admitted under %s. If it has just joined, sync first",
		ErrNotCurator, deed, key.Short(), members.Address(author))
}

// firstKeys returns the rows that go with having names proved: that of this laptop, and those of the people who have
// worked on the survey so far, as far as their keys are beyond doubt.
func (db *DB) firstKeys(ctx context.Context, w *repo.Work, author string) ([]members.Row, error) {
	key, err := db.repo.OwnKey()
	if err != nil {
		return nil, err
	}
	all, err := census.Take(ctx, w)
	if err != nil {
		return nil, err
	}
	own := members.Row{Address: members.Address(author), Key: key, Name: members.Name(author), Kind: members.Admitted}
	rows := slices.DeleteFunc(census.Newcomers(all), func(row members.Row) bool { return row.Address == own.Address })
	if m, err := findMember(all, author); err == nil && m.Keys.MaySign(key) {
		return rows, nil
	}
	return append(rows, own), nil
}

// joinBeforeSending commits the row that lists this laptop's key, if that is due and there is a need: the author has
// work that main lacks, is a curator, or has taken a further invitation.
func (db *DB) joinBeforeSending(ctx context.Context) error {
	w, err := db.repo.View()
	if err != nil {
		return err
	}
	who, err := db.sign(w)
	if err != nil {
		return err
	}
	row, due, err := w.JoiningRow(ctx, who.Author)
	if !due || err != nil {
		return err
	}
	shared, err := w.RemoteHead(repo.Survey, repo.MainBranch)
	if shared == nil {
		return err
	}
	inForce, err := rules.At(ctx, w.Repo.Graph, w.Head, w.Head)
	if err != nil {
		return err
	}
	landed, err := w.Repo.Graph.IsAncestor(w.Head, shared)
	if landed && row.Kind == members.Joined && !slices.Contains(inForce.Curators, members.Address(who.Author)) || err != nil {
		return err
	}
	return db.edit(ctx, func(w *repo.Work, who repo.Authorship) error { return w.Join(ctx, who) })
}
