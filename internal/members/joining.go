package members

import (
	"context"
	"crypto/ed25519"
	"errors"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/members/signature"
	"tabletrail/internal/storage/tree"
	"tabletrail/internal/storage/wire"
)

// An invitation holds a key of its own, whose public half a curator lists. With it, a laptop signs the row that lists
// the laptop's own key. That row goes in a commit by itself, ahead of the person's first work, and so it travels
// wherever the work does. Whichever laptop's row lands first has used the invitation up.

// Why an invitation can't be used.
var (
	ErrUsedInvitation    = errors.New("another laptop has used the invitation")
	ErrRevokedInvitation = errors.New("the invitation is revoked")
	ErrUnknownInvitation = errors.New("the survey lists no such invitation")
)

// Join returns the row with which an invitation to a person vouches for a laptop's key.
func Join(invitation ed25519.PrivateKey, author string, laptop signature.Key) Row {
	row := Row{Address: Address(author), Key: laptop, Name: Name(author), Kind: Joined, Invitation: signature.KeyOf(invitation)}
	row.Proof = ed25519.Sign(invitation, row.vouched())
	return row
}

// vouched returns what an invitation signs.
func (row Row) vouched() []byte {
	w := wire.Writer("tabletrail: I let this laptop join\x00")
	w.Text(row.Address)
	w.Text(string(row.Laptop()))
	return w
}

// Again returns a row of Join's as one of the kind Taken or Rejoined, which stands beside the laptop's own.
func (row Row) Again(kind Kind) Row {
	row.Key = row.Laptop() + "/" + row.Invitation
	row.Kind = kind
	return row
}

// usesInvitation reports whether the row is one of those that a laptop writes for itself.
func (row Row) usesInvitation() bool {
	if row.Kind == Joined {
		return row.Key == row.Laptop()
	}
	return (row.Kind == Taken || row.Kind == Rejoined) && row.Key == row.Again(row.Kind).Key
}

// HasJoined reports whether the person's rows say that a row's laptop has used its invitation.
func (p Person) HasJoined(row Row) bool {
	return slices.ContainsFunc(p, func(listed Row) bool { return listed.Laptop() == row.Laptop() && listed.Invitation == row.Invitation })
}

// HasUnusedInvitation reports whether one could still admit a laptop.
func (p Person) HasUnusedInvitation() bool {
	return slices.ContainsFunc(p, func(invitation Row) bool {
		isUsed := slices.ContainsFunc(p, func(row Row) bool { return row.Invitation == invitation.Key })
		return invitation.Kind == Invitation && !invitation.Revoked && !isUsed
	})
}

// WithJoins adds those of some rows that an invitation vouches for, and is still unused.
func (p Person) WithJoins(rows []Row) Person {
	for _, row := range rows {
		if _, listed := p.Row(row.Key); !listed && row.usesInvitation() && p.CheckJoin(row) == nil {
			p = append(p, row)
		}
	}
	return p
}

// isInvited reports whether one of the person's invitations has signed a row.
func (p Person) isInvited(row Row) bool {
	invitation, found := p.Row(row.Invitation)
	return found && invitation.Kind == Invitation && invitation.Name == row.Name && row.Invitation.Signed(row.vouched(), row.Proof)
}

// CheckJoin returns why a row that Join returned may not be added to the person's, or nil.
func (p Person) CheckJoin(row Row) error {
	invitation, _ := p.Row(row.Invitation)
	isRival := func(other Row) bool {
		return other.Invitation == row.Invitation && (other.Laptop() != row.Laptop() || other.Kind == Taken && row.Kind != Taken)
	}
	switch {
	case invitation.Revoked:
		return ErrRevokedInvitation
	case slices.ContainsFunc(p, isRival):
		return ErrUsedInvitation
	case !p.isInvited(row):
		return ErrUnknownInvitation
	}
	listed, isListed := p.Row(row.Key)
	switch {
	case isListed && listed.Kind == Invitation:
		return ErrUnknownInvitation
	case isListed && listed.Invitation == row.Invitation && listed.Revoked:
		return ErrRevokedInvitation
	}
	return nil
}

// DiffersOnlyByJoins reports whether each row in which two rosters differ is in only one, and is of a laptop that has used
// an invitation.
func (r Roster) DiffersOnlyByJoins(other Roster) (bool, error) {
	if r.rows == nil || other.rows == nil {
		return r.Is(other), nil
	}
	for change, err := range tree.Diff(*r.rows, *other.rows) {
		if err != nil || change.Old != nil && change.New != nil {
			return false, err
		}
		row, err := DecodeRow(change.Key, slices.Concat(change.Old, change.New))
		if err != nil || !row.usesInvitation() || row.Revoked {
			return false, err
		}
	}
	return true, nil
}

// JoinField marks the commit that lists a laptop's key.
func JoinField() history.Field { return history.Field{Tag: history.TagJoins} }

// IsJoining reports whether a commit has that mark.
func IsJoining(c *history.Commit) bool { return len(c.Fields.Tagged(history.TagJoins)) > 0 }

// JoinedBy returns the row that a marked commit writes. It reports false if the commit does anything else.
func JoinedBy(ctx context.Context, g *history.Graph, c *history.Commit) (row Row, ok bool, err error) {
	if !IsJoining(c) || len(c.Parents) != 1 {
		return row, false, nil
	}
	delta, err := g.OwnDelta(ctx, c)
	if err != nil {
		return row, false, err
	}
	row, ok, err = onlyRowIn(delta)
	return row, ok && row.usesInvitation() && !row.Revoked && row.Address == Address(c.Author), err
}

// joinsBeyond returns the rows with which laptops have joined in the commits that some heads have, and main lacks.
func joinsBeyond(ctx context.Context, g *history.Graph, main *history.Commit, heads []*history.Commit) (rows []Row, err error) {
	commits, err := g.Ancestry(main).MissingOf(history.Tagged(history.TagJoins), heads...)
	if err != nil {
		return nil, err
	}
	for _, c := range commits {
		row, joins, err := JoinedBy(ctx, g, c)
		if err != nil {
			return nil, err
		}
		if joins {
			rows = append(rows, row)
		}
	}
	return rows, nil
}

// onlyRowIn returns the row of the members that a delta writes, if it does nothing else than that and make their table.
func onlyRowIn(delta table.Delta) (row Row, ok bool, err error) {
	for _, t := range delta.Tables {
		isKeys := table.SameSchema(t.To, Layout())
		if !isKeys && !table.SameSchema(t.From, t.To) {
			return row, false, nil
		}
		for change, err := range t.Rows {
			if err != nil || !isKeys || change.New == nil || ok {
				return row, false, err
			}
			if row, err = DecodeRow(change.Key, change.New); err != nil {
				return row, false, err
			}
			ok = true
		}
	}
	return row, ok && slices.Equal(delta.From.Views, delta.To.Views), nil
}
