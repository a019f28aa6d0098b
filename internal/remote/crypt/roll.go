package crypt

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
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
	// isSpent is set for an invitation that a laptop has used.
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
	own, err := r.OwnKey()
	if err != nil {
		return nil, err
	}
	people := &roll{graph: r.Graph, head: head, curators: map[signature.Key]bool{own: !trusted.NamesProved}}
	people.seats, err = seatsOf(trusted.Members)
	for _, s := range people.seats {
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

// A wish says who is to have the next key, and who is not.
type wish struct {
	seats   []seat
	shutOut map[string]chunk.Hash
}

// wish returns that for the key which follows some grants. A row that one of them shuts out stays out until main has let it
// in again, since the laptop may have learnt of a key and not of its revocation.
func (people *roll) wish(ctx context.Context, newest []*grant) (w wish, err error) {
	w.shutOut = map[string]chunk.Hash{}
	for _, s := range people.seats {
		if s.isRevoked() {
			w.shutOut[nameOf(s.Row)] = people.head
		}
	}
	for _, g := range newest {
		if err := people.carryOver(ctx, g, w.shutOut); err != nil {
			return w, err
		}
	}
	w.seats = slices.DeleteFunc(slices.Clone(people.seats), func(s seat) bool { return s.isSpent || s.isAmong(w.shutOut) })
	return w, nil
}

// carryOver adds the rows that a grant shuts out, and that the roll only seems to let in. Either main lacks a curator's
// revocation, as after a restore, or it has one that this laptop warns of.
func (people *roll) carryOver(ctx context.Context, g *grant, shutOut map[string]chunk.Hash) error {
	doubted := maps.Clone(g.shutOut)
	maps.DeleteFunc(doubted, func(row string, _ chunk.Hash) bool { return !shutOut[row].IsZero() })
	if len(doubted) == 0 {
		return nil
	}
	head, err := people.graph.Load(people.head)
	if err != nil {
		return err
	}
	onMain, err := rules.Alone(ctx, people.graph, head)
	if err != nil {
		return err
	}
	seats, err := seatsOf(onMain.Members)
	if err != nil {
		return err
	}
	past := people.graph.Ancestry(head)
	for row, commit := range doubted {
		found, err := past.Find(commit)
		if err != nil {
			return err
		}
		if found == nil && people.curators[g.maker] {
			shutOut[row] = commit
		} else if slices.ContainsFunc(seats, func(s seat) bool { return s.isRevoked() && nameOf(s.Row) == row }) {
			shutOut[row] = people.head
		}
	}
	return nil
}

// isMetBy reports whether a grant shuts out the same rows, and all others can open it.
func (w wish) isMetBy(g *grant) bool {
	id := g.key.id()
	sameRows := maps.EqualFunc(w.shutOut, g.shutOut, func(_, _ chunk.Hash) bool { return true })
	return sameRows && !slices.ContainsFunc(w.seats, func(s seat) bool { return !s.canOpen(g, id) })
}
