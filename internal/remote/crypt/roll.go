package crypt

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/sealed"
	"tabletrail/internal/members"
	"tabletrail/internal/members/audit"
	"tabletrail/internal/members/signature"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// A roll is the members of the survey's main, as far as this laptop has checked that curators listed them.
type roll struct {
	graph *history.Graph
	// head is the commit that it is of, or zero if there have never been members.
	head     chunk.Hash
	seats    []seat
	curators map[signature.Key]bool
}

// A seat is a row of the members that lets a laptop or an invitation in, or that once did.
type seat struct {
	members.Row
	// through is the row of the invitation that it depends on, or else its own.
	through members.Row
	// isSpent is set for an invitation that a laptop has used. A spare is never spent: revoking that laptop revokes it too.
	isSpent bool
}

func nameOf(row members.Row) string { return row.Address + " " + string(row.Key) }

func (s seat) isRevoked() bool { return s.Revoked || s.through.Revoked }

func (s seat) isAmong(shutOut map[string]chunk.Hash) bool {
	return !shutOut[nameOf(s.Row)].IsZero() || !shutOut[nameOf(s.through)].IsZero()
}

// canOpen reports whether the seat has a grant's key: it was wrapped for it, or its invitation carries it.
func (s seat) canOpen(g *grant, id keyID) bool {
	carries := s.through.Kind == members.Invitation && bytes.Equal(s.through.Proof, id[:])
	return carries || g.holders[s.Laptop().Short()] || g.holders[s.through.Key.Short()]
}

func seatsOf(roster members.Roster) (seats []seat, err error) {
	rows := map[string]members.Row{}
	used := map[string]bool{}
	invitationOf := func(row members.Row) string { return nameOf(members.Row{Address: row.Address, Key: row.Invitation}) }
	for row, err := range roster.All() {
		if err != nil {
			return nil, err
		}
		rows[nameOf(row)] = row
		used[invitationOf(row)] = true
		if row.Kind != members.Taken {
			seats = append(seats, seat{Row: row, through: row})
		}
	}
	for i, s := range seats {
		if invitation, ok := rows[invitationOf(s.Row)]; ok && s.Kind != members.Admitted {
			seats[i].through = invitation
		}
		seats[i].isSpent = s.Kind == members.Invitation && used[nameOf(s.Row)]
	}
	return seats, nil
}

// seatsIn returns those that bear on the host of a region or, with no name, of the whole survey. That lists every
// region's members, and they must not get its key.
func seatsIn(region string, all []seat) []seat {
	people := map[string]members.Person{}
	for _, s := range all {
		people[s.Address] = append(people[s.Address], s.Row)
	}
	return slices.DeleteFunc(all, func(s seat) bool {
		person := people[s.Address]
		isRegional := slices.ContainsFunc(person, func(row members.Row) bool { return row.Region != "" })
		return isRegional && (!person.BelongsTo(region) || !s.isRevoked() && !person.MayRead(region))
	})
}

// trustedRules returns main's, less the changes that the laptop warns of, and the commit that they are of.
func trustedRules(ctx context.Context, r *repo.Repo) (rules.Rules, chunk.Hash, error) {
	notes, err := r.Metadata()
	if err != nil {
		return rules.Rules{}, chunk.Hash{}, err
	}
	head, err := audit.Checked(notes)
	if err != nil {
		return rules.Rules{}, head, err
	}
	trusted, _, err := audit.Trusted(ctx, &repo.Work{Repo: r, Metadata: notes})
	return trusted, head, err
}

func rollOf(ctx context.Context, r *repo.Repo) (*roll, error) {
	trusted, head, err := trustedRules(ctx, r)
	if err != nil {
		return nil, err
	}
	return rollUnder(r, trusted, head)
}

// firstRoll returns the roll for a survey's first key. One that has never been shared has only the laptop's own members.
func firstRoll(ctx context.Context, w *repo.Work) (*roll, error) {
	if people, err := rollOf(ctx, w.Repo); err != nil || !people.head.IsZero() {
		return people, err
	}
	own, err := rules.At(ctx, w.Repo.Graph, w.Head, w.Head)
	if err != nil {
		return nil, err
	}
	return rollUnder(w.Repo, own, w.Head.Hash)
}

func rollUnder(r *repo.Repo, trusted rules.Rules, head chunk.Hash) (*roll, error) {
	own, err := r.OwnKey()
	if err != nil {
		return nil, err
	}
	people := &roll{graph: r.Graph, head: head, curators: map[signature.Key]bool{own: !trusted.NamesProved}}
	people.seats, err = seatsOf(trusted.Members)
	people.seats = seatsIn(trusted.Rows[rules.Region], people.seats)
	spares := sealed.Spares(trusted)
	for i, s := range people.seats {
		if slices.Contains(spares, sealed.Holder{Address: s.Address, Key: s.Key, IsSpare: true}) {
			people.seats[i].isSpent = false
		}
		if s.Kind != members.Invitation && !s.isRevoked() && trusted.Trusts(s.Address) {
			people.curators[s.Laptop()] = true
		}
	}
	return people, err
}

// isSound reports whether a curator made a grant, and it leaves out all whom main or a curator's rival grant has revoked.
func (people *roll) isSound(g *grant, rivals []*grant) bool {
	letsIn := func(s seat) bool {
		shutsOut := func(rival *grant) bool { return people.curators[rival.maker] && s.isAmong(rival.shutOut) }
		return !s.isAmong(g.shutOut) && (s.isRevoked() || slices.ContainsFunc(rivals, shutsOut))
	}
	return people.curators[g.maker] && !slices.ContainsFunc(people.seats, letsIn)
}

// A wish says what the next key is to hold, who is to have it, and who is not.
type wish struct {
	// follows are the grants whose place it takes.
	follows []*grant
	seats   []seat
	shutOut map[string]chunk.Hash
}

// wish returns that for the key after some grants, the first of which the laptop writes with. A row that one of them shuts
// out stays out until main has let it in again, since the laptop may have learnt of a key and not of its revocation.
//
// Anybody who ever had a key can make up a rival that shuts out everyone. So one with revocations that main lacks is left
// alone, and not handed on, until its maker is known to be a curator.
func (people *roll) wish(ctx context.Context, newest []*grant) (w wish, err error) {
	revoked := map[string]chunk.Hash{}
	for _, s := range people.seats {
		if s.isRevoked() {
			revoked[nameOf(s.Row)] = people.head
		}
	}
	w.shutOut = maps.Clone(revoked)
	for i, g := range newest {
		more := maps.Clone(g.shutOut)
		maps.DeleteFunc(more, func(row string, _ chunk.Hash) bool { return !revoked[row].IsZero() })
		isAhead, err := people.dropReadmitted(ctx, more)
		if err != nil {
			return w, err
		}
		if i == 0 || !isAhead || people.curators[g.maker] {
			w.follows = append(w.follows, g)
			maps.Copy(w.shutOut, more)
		}
	}
	w.seats = slices.DeleteFunc(slices.Clone(people.seats), func(s seat) bool { return s.isSpent || s.isAmong(w.shutOut) })
	return w, nil
}

// dropReadmitted removes the rows that main has let in since they were shut out. It goes by main as it is, so that a false
// warning undoes no revocation. It reports whether any is from a commit that main lacks, as in a race or after a restore.
func (people *roll) dropReadmitted(ctx context.Context, shutOut map[string]chunk.Hash) (isAhead bool, err error) {
	if len(shutOut) == 0 {
		return false, nil
	}
	head, err := people.graph.Load(people.head)
	if err != nil {
		return false, err
	}
	onMain, err := rules.Alone(ctx, people.graph, head)
	if err != nil {
		return false, err
	}
	seats, err := seatsOf(onMain.Members)
	if err != nil {
		return false, err
	}
	past := people.graph.Ancestry(head)
	for row, commit := range shutOut {
		found, err := past.Find(commit)
		if err != nil {
			return false, err
		}
		isAhead = isAhead || found == nil
		if found != nil && !slices.ContainsFunc(seats, func(s seat) bool { return s.isRevoked() && nameOf(s.Row) == row }) {
			delete(shutOut, row)
		}
	}
	return isAhead, nil
}

// earlier returns the keys that the next is to hold.
func (w wish) earlier() (keys []hostKey) {
	for _, g := range w.follows {
		keys = g.addedTo(keys)
	}
	return keys
}

// isMetBy reports whether a grant shuts out the same rows, and all others can open it.
func (w wish) isMetBy(g *grant) bool {
	id := g.key.id()
	sameRows := maps.EqualFunc(w.shutOut, g.shutOut, func(_, _ chunk.Hash) bool { return true })
	return sameRows && !slices.ContainsFunc(w.seats, func(s seat) bool { return !s.canOpen(g, id) })
}

// Admitted returns, in order, the keys of the laptops and the unused invitations that main lets into this survey or region.
func Admitted(ctx context.Context, r *repo.Repo) (keys []signature.Key, err error) {
	people, err := rollOf(ctx, r)
	if err != nil {
		return nil, err
	}
	for _, s := range people.seats {
		if !s.isRevoked() && !s.isSpent {
			keys = append(keys, s.Laptop())
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys), nil
}
