package invite

import (
	"context"

	"tabletrail/internal/laptop"
	"tabletrail/internal/members"
	"tabletrail/internal/repo"
)

const spareNote = "This spare reads the survey's private columns, and admits one laptop as a curator's. Keep it in a safe place, away from any laptop."

// Spare lists a curator's invitation to themselves, for a group of readers to wrap its keys for. It has no bucket key, and
// no address if the survey is not shared yet. The caller saves the work.
func Spare(ctx context.Context, l *laptop.Laptop, w *repo.Work, who repo.Authorship) (inv Invitation, err error) {
	shared, err := w.RemoteHead(w.Metadata.HomeRemote(), repo.MainBranch)
	switch {
	case err != nil:
	case shared == nil || w.Metadata.Remotes[w.Metadata.HomeRemote()].Role == repo.Carrier:
		inv.Name, inv.Email, err = splitPerson(who.Author)
	default:
		inv, err = invitationFor(ctx, l, Options{Person: who.Author, NoKey: true}, hostKeysOf(l))
	}
	if err != nil {
		return inv, err
	}
	first, err := w.FirstCommit()
	if err != nil {
		return inv, err
	}
	inv.First = first.Hash.String()
	inv.Spare = true
	listed := []Invitation{inv}
	err = listInvited(ctx, l, w, who, []Options{{}}, listed)
	return listed[0], err
}

// Address returns that of the person who is invited.
func (inv Invitation) Address() string { return members.Address(inv.author()) }
