package invite

import (
	"context"
	"errors"

	"tabletrail/internal/members"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
)

// CheckBackup is for a copy that has just joined from a folder. It fails if that is a backup from before a curator's
// invitation, since restoring it would not make her one.
func CheckBackup(ctx context.Context, r *repo.Repo, inv Invitation) error {
	w, err := r.View()
	if err != nil || inv.Pass == "" {
		return err
	}
	if isBackup, err := remote.WasHome(r, w.Metadata, repo.Origin); !isBackup {
		return err
	}
	inForce, err := w.RulesAt(ctx, w.Head)
	if err != nil || !inForce.NamesProved || !inForce.Guarded() || !inForce.Trusts(inv.author()) {
		return err
	}
	row, err := inv.rowFor(r)
	if err != nil {
		return err
	}
	person, err := inForce.Members.Person(row.Address)
	if err != nil || person.MaySign(row.Key) || !errors.Is(person.CheckJoin(row), members.ErrUnknownInvitation) {
		return err
	}
	return errors.New("this backup is older than the invitation, and would not admit this laptop as a curator's. Join the home if that still works, or else use a newer backup or an older invitation")
}
