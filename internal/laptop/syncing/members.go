package syncing

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/table"
	"tabletrail/internal/laptop"
	"tabletrail/internal/laptop/attached"
	"tabletrail/internal/laptop/roster"
	"tabletrail/internal/laptop/standby"
	"tabletrail/internal/members"
	"tabletrail/internal/members/census"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/land"
	"tabletrail/internal/repo"
	"tabletrail/internal/repo/inspect"
)

// ShareMembers lands this copy's changes to the members on the survey's home, so that they count at once. An encrypted home
// then gets a new key, if that is due.
func ShareMembers(ctx context.Context, l *laptop.Laptop) (shared bool, err error) {
	if shared, err = landMembers(ctx, l); err == nil {
		err = l.RenewHostKey(ctx)
	}
	if shared && err == nil {
		standby.Tell(ctx, l)
	}
	return shared && err == nil, err
}

func landMembers(ctx context.Context, l *laptop.Laptop) (shared bool, err error) {
	if _, err := roster.LandMembersApart(ctx, l); err != nil {
		return false, err
	}
	w, err := l.Repo.View()
	if err != nil {
		return false, err
	}
	home := w.Metadata.HomeRemote()
	who, err := l.Sign(w)
	if err != nil {
		return false, err
	}
	self := w.Metadata.Self(who.Author)
	isOwnChange := func(c *history.Commit) bool { return roster.IsAboutMembers(c) && self.Is(c.Author) } // others' may be lost, or from a stick
	unsaved, _, err := inspect.Unsaved(w, repo.Survey)
	if err != nil || !slices.ContainsFunc(unsaved, isOwnChange) {
		return err == nil, err
	}
	if slices.ContainsFunc(unsaved, func(c *history.Commit) bool { return !roster.IsAboutMembers(c) }) {
		return false, nil
	}
	report, err := Sync(ctx, l, Options{Remote: home, KeepEdits: true})
	if errors.Is(err, attached.ErrFilesUnsent) { // the members are rows
		err = nil
	}
	return err == nil && report.AtHome && (report.Outcome == land.Landed || report.Outcome == land.NothingToSave), err
}

// membersSent is what a sync has done about the members, ahead of its other work.
type membersSent struct {
	mayHaveLanded bool
	// failure says why they have not, unless a clash or a rule has stopped them.
	failure error
}

func sendMembersFirst(ctx context.Context, l *laptop.Laptop, w *repo.Work, remoteName string) (sent membersSent, err error) {
	if remoteName != w.Metadata.HomeRemote() {
		return sent, nil
	}
	_ = roster.UseUpInvitation(ctx, l)                                 // a key that can only read fails here, and still fetches
	sent.mayHaveLanded, sent.failure = roster.LandMembersApart(ctx, l) // or else they go with the rest
	return sent, l.RenewHostKey(ctx)
}

// beforeSaving words every failure of a sync whose work is not saved. Whichever step ran out of time, it is worth another try.
func (sent membersSent) beforeSaving(err error) error {
	if errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, remote.ErrUnknown) {
		err = fmt.Errorf("%w: time ran out, and nothing was saved", remote.ErrUnreachable)
	}
	if errors.Is(err, remote.ErrUnreachable) {
		return sent.explain(err)
	}
	return err
}

// explain words the failure of the rest of the sync, which can't say that nothing was saved if the members were.
func (sent membersSent) explain(err error) error {
	goesOn := err == nil || errors.Is(err, errLate) || errors.Is(err, remote.ErrNewPrivate)
	asks := errors.Is(err, repo.ErrPlainValues) || errors.Is(err, repo.ErrConflicts)
	if !sent.mayHaveLanded || goesOn || asks || errors.Is(err, remote.ErrUnknown) {
		return err
	}
	return fmt.Errorf("%w: the changes to the members were sent, and the rest was not: %s", remote.ErrUnknown, err.Error())
}

// carriedDoubts returns a note if a carrier has brought work for which the branch would wait whole at home.
func carriedDoubts(ctx context.Context, w *repo.Work) []string {
	shared, _ := w.RemoteHead(repo.Survey, w.Branch) // it only chooses a note
	if shared == nil || w.Data.Catalog.Table(table.KeysTable) == nil {
		return nil
	}
	breaches, _ := w.Breaches(ctx, shared, w.Head)
	for _, b := range breaches {
		if b.Rule == rules.Names {
			return []string{"this laptop now " + b.Reason + ". What it syncs with the survey's home will wait until a curator has looked at that"}
		}
	}
	return nil
}

// revokeLate ends a curator's sync with the home. It revokes the keys that a revocation had not heard of, and lands that.
// It returns the note for the user, if any. before is the copy as it was when the sync began.
func revokeLate(ctx context.Context, l *laptop.Laptop, before *repo.Work) (note string, err error) {
	missed, err := roster.LateKeys(ctx, l, before)
	if len(missed) == 0 || err != nil {
		return "", err
	}
	var addresses []string
	for _, row := range missed {
		addresses = append(addresses, row.Address)
	}
	slices.Sort(addresses)
	note = strings.Join(slices.Compact(addresses), ", ") + " got another laptop or invitation before the revocation arrived"
	err = roster.ChangeMembers(ctx, l, "revoke", func([]census.Member) ([]members.Row, string, error) {
		return missed, "Also revoke the keys that were listed meanwhile", nil
	})
	shared := false
	if err == nil {
		shared, err = ShareMembers(ctx, l)
	}
	switch {
	case err != nil:
		return "", fmt.Errorf("%s. Sync, and revoke them again: %w", note, err)
	case !shared:
		return note + ". Sync again to revoke that too", nil
	}
	return note + ", and that is now revoked too", nil
}
