package repo

import (
	"context"
	"errors"
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/table"
	"tabletrail/internal/members"
)

// invitationsNote and an address name the record of the invitations that this laptop has taken, oldest first. Format 3
// kept only the last, under invitationNote.
const (
	invitationsNote = "invitations of "
	invitationNote  = "invitation of "
)

// A takenInvitation is the row with which one vouches for this laptop's key.
type takenInvitation struct {
	members.Row
	// Readmits says that the laptop was not admitted when it took it. No other can undo a revocation.
	Readmits bool
}

func (n *Metadata) invitationsOf(address string) (taken []takenInvitation, err error) {
	if found, err := n.Recall(invitationsNote+address, &taken); found || err != nil {
		return taken, err
	}
	var last takenInvitation
	if found, err := n.Recall(invitationNote+address, &last.Row); !found {
		return nil, err
	}
	return []takenInvitation{last}, nil
}

// KeepInvitation keeps a row that members.Join returned, for the laptop to commit. isAdmitted says that the survey has
// admitted the laptop already, which then only uses the invitation up.
func (n *Metadata) KeepInvitation(row members.Row, isAdmitted bool) error {
	taken, err := n.invitationsOf(row.Address)
	if err != nil {
		return err
	}
	taken = slices.DeleteFunc(taken, func(t takenInvitation) bool { return t.Invitation == row.Invitation })
	return n.Remember(invitationsNote+row.Address, append(taken, takenInvitation{Row: row, Readmits: !isAdmitted}))
}

// Join commits each row with which an invitation of the author's vouches for this laptop's key, unless the branch has it
// or knows that it won't do. It comes before the author's first commit, so that one who only reads has nothing to send.
func (w *Work) Join(ctx context.Context, who Authorship) error {
	for {
		row, due, err := w.JoiningRow(ctx, who.Author)
		if !due || err != nil {
			return err
		}
		message := "Join the survey"
		if row.Kind == members.Taken {
			message = "Use up an invitation"
		}
		list := func(data table.Snapshot) (table.Snapshot, error) { return members.Put(ctx, data, row) }
		if err := w.CommitApart(ctx, who, message, list, members.JoinField()); err != nil {
			return err
		}
	}
}

// JoiningRow returns the next row that Join would commit, if it would.
func (w *Work) JoiningRow(ctx context.Context, author string) (row members.Row, due bool, err error) {
	taken, err := w.Metadata.invitationsOf(members.Address(author))
	if len(taken) == 0 || !w.Merge.IsZero() {
		return row, false, err
	}
	committed, err := w.Repo.Graph.Snapshot(ctx, w.Head)
	if err != nil {
		return row, false, err
	}
	person, err := members.RosterOf(committed).Person(members.Address(author))
	for i := len(taken) - 1; i >= 0 && !due && err == nil; i-- {
		if person.HasJoined(taken[i].Row) {
			continue
		}
		if own, _ := w.Repo.OwnKey(); own == taken[i].Key { // or else the folder has gone to another computer
			row, due, err = w.rowFor(ctx, person, taken[i], i == len(taken)-1)
		}
	}
	return row, due, err
}

// WithOwnJoins adds to the author's rows those of the invitations that this laptop has taken, and that still hold.
func (w *Work) WithOwnJoins(person members.Person, author string) (members.Person, error) {
	taken, err := w.Metadata.invitationsOf(members.Address(author))
	var rows []members.Row
	for _, t := range taken {
		rows = append(rows, t.Row)
	}
	return person.WithJoins(rows), err
}

// rowFor returns the row that uses an invitation, given the person's on the branch.
func (w *Work) rowFor(ctx context.Context, person members.Person, t takenInvitation, isLast bool) (row members.Row, due bool, err error) {
	_, listed := person.Row(t.Key)
	switch {
	case isLast && !listed:
		row = t.Row
	case isLast && t.Readmits:
		row = t.Again(members.Rejoined)
	default:
		row = t.Again(members.Taken)
	}
	refusal := person.CheckJoin(row)
	isUnknown := errors.Is(refusal, members.ErrUnknownInvitation) // its curator may not have synced yet
	if row.Kind != members.Taken {
		return row, refusal == nil || isUnknown, nil
	}
	if !person.MaySign(t.Key) || refusal != nil && !isUnknown {
		return row, false, nil
	}
	due, err = w.mayUseUp(ctx, row, isUnknown)
	return row, due, err
}

// mayUseUp asks the survey's main about a row that only uses an invitation up, which the branch may not know. A laptop that
// main has revoked leaves the invitation unused, since taking it again is its way back in.
func (w *Work) mayUseUp(ctx context.Context, row members.Row, isUnknown bool) (bool, error) {
	main, err := w.RemoteHead(Survey, MainBranch)
	if main == nil {
		return !isUnknown && err == nil, err
	}
	shared, err := rules.Alone(ctx, w.Repo.Graph, main)
	if err != nil {
		return false, err
	}
	person, err := shared.Members.Person(row.Address)
	_, listed := person.Row(row.Laptop())
	isRevoked := listed && !person.MaySign(row.Laptop())
	return err == nil && !isRevoked && (!isUnknown || person.CheckJoin(row) == nil), err
}

// FirstCommit returns the commit with which the current branch began.
func (w *Work) FirstCommit() (c *history.Commit, err error) {
	c = w.Head
	for err == nil && len(c.Parents) > 0 {
		c, err = w.Repo.Graph.Load(c.Parents[0])
	}
	return c, err
}

// sharedHeads is the graph's SharedHeads.
func (r *Repo) sharedHeads() (*history.Commit, []*history.Commit, error) {
	n, err := r.Metadata()
	if err != nil {
		return nil, nil, err
	}
	branches, err := n.RemoteBranches(Survey)
	if err != nil {
		return nil, nil, err
	}
	return MainAndOthers(r.Graph, branches, func(name string) bool { return !strings.HasPrefix(name, reviewPrefix) })
}

// MainAndOthers returns the head of main among some refs, or nil, and those of the wanted others.
func MainAndOthers(g *history.Graph, refs history.Refs, wanted func(name string) bool) (main *history.Commit, others []*history.Commit, err error) {
	for _, name := range refs.Names() {
		if !wanted(name) {
			continue
		}
		head, err := g.Load(refs[name])
		switch {
		case err != nil:
			return nil, nil, err
		case name == MainBranch:
			main = head
		default:
			others = append(others, head)
		}
	}
	return main, others, nil
}
