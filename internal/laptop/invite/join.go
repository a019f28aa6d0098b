package invite

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"tabletrail/internal/bucket"
	"tabletrail/internal/laptop"
	"tabletrail/internal/laptop/hosts"
	"tabletrail/internal/members"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/crypt"
	"tabletrail/internal/remote/dial"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// JoinOptions say where else Join can look.
type JoinOptions struct {
	Seed string
	From string
}

// Join clones the survey of an invitation into dir, and keeps its key and its pass. It leaves no copy that was refused.
func Join(ctx context.Context, inv Invitation, dir string, o JoinOptions, opening repo.Options) (*repo.Repo, error) {
	if o.From != "" {
		inv.Key = dial.Key{}
	}
	stored, err := inv.source(ctx, dir, o.From)
	if err != nil {
		return nil, err
	}
	stored, undo, err := dial.KeepKey(stored, inv.Key)
	if err != nil {
		return nil, fmt.Errorf("can't keep the key: %w", err)
	}
	made := hosts.FirstMissing(dir)
	r, err := hosts.Clone(ctx, stored, dir, o.Seed, hosts.Newcomer{Settings: personSettings(inv.Name, inv.Email), Invited: inv.invited()}, opening)
	if err != nil {
		undo() // the next try brings it again
		return nil, err
	}
	if o.From != "" && inv.First != "" {
		err = requireFirstCommit(r, inv, o.From)
	}
	if err == nil && o.From != "" && inv.HostKeys == "" {
		err = CheckBackup(ctx, r, inv)
	}
	if err == nil {
		err = keepPass(ctx, r, inv, true)
	}
	if err != nil {
		undo()
		err = errors.Join(err, r.Close(), os.RemoveAll(filepath.Join(dir, repo.Folder)))
		if made != "" {
			_ = os.Remove(made)
		}
		return nil, err
	}
	return r, nil
}

// source returns the remote that a new copy in dir is cloned from.
func (inv Invitation) source(ctx context.Context, dir, carrier string) (repo.Remote, error) {
	if carrier == "" {
		return inv.try(ctx, nil, dir, repo.Remote{})
	}
	if err := laptop.CheckSettings(personSettings(inv.Name, inv.Email)); err != nil {
		return repo.Remote{}, err
	}
	stored, err := dial.Address(ctx, carrier, "", dial.Key{}, dir)
	if err != nil {
		return stored, err
	}
	m, err := dial.Visitor{Invited: inv.invited()}.Peek(ctx, stored, dial.Key{})
	if err != nil {
		return stored, fmt.Errorf("%s: %w", carrier, err)
	}
	if survey := format.ParseID(inv.Survey); inv.First == "" && m.Home.IsNamed() && !m.KnowsAsHome(survey) && !m.Holds(survey) {
		return stored, hosts.OtherSurveyError(carrier + " holds another survey than the one in this invitation, or has not been synced since that one's home moved")
	}
	return stored, nil
}

// requireFirstCommit refuses a copy that was cloned from another survey's carrier.
func requireFirstCommit(r *repo.Repo, inv Invitation, carrier string) error {
	if first, err := hex.DecodeString(inv.First); err == nil && len(first) == len(chunk.Hash{}) && r.Store.Has(chunk.Hash(first)) {
		return nil
	}
	return hosts.OtherSurveyError(carrier + " holds another survey than the one in this invitation")
}

// keepPass has an invitation vouch for this laptop's key, and keeps that for the person's first commit. If names are
// proved, it refuses one that the survey is known to have no use for. A laptop that has not just fetched may be wrong to
// think that it is admitted. A spare that another laptop has used vouches for no key, and only opens the host as it is now.
func keepPass(ctx context.Context, r *repo.Repo, inv Invitation, hasFetched bool) error {
	if inv.Pass == "" {
		return crypt.Keep(r, inv.invited())
	}
	row, err := inv.rowFor(r)
	if err != nil {
		return err
	}
	isAdmitted, err := checkJoin(ctx, r, row)
	onlyReads := inv.Spare && errors.Is(err, members.ErrUsedInvitation)
	if err == nil || onlyReads {
		err = crypt.Keep(r, inv.invited())
	}
	if err == nil && (isAdmitted || onlyReads) && hasFetched {
		err = crypt.DropPass(r, inv.Pass)
	}
	if err != nil || onlyReads {
		return err
	}
	return r.ChangeMetadata(func(n *repo.Metadata) error { return n.KeepInvitation(row, isAdmitted) })
}

// rowFor returns the row by which the invitation vouches for a laptop's key.
func (inv Invitation) rowFor(r *repo.Repo) (members.Row, error) {
	pass, err := inv.Pass.Key()
	if err != nil {
		return members.Row{}, err
	}
	key, err := r.OwnKey()
	if err != nil {
		return members.Row{}, err
	}
	return members.Join(pass, inv.author(), key), nil
}

// checkJoin reports whether the survey has admitted this laptop already.
func checkJoin(ctx context.Context, r *repo.Repo, row members.Row) (isAdmitted bool, err error) {
	w, err := r.View()
	if err != nil {
		return false, err
	}
	shared, err := w.RemoteHead(repo.Survey, repo.MainBranch)
	if shared == nil {
		return false, err
	}
	inForce, err := w.RulesAt(ctx, shared)
	if err != nil {
		return false, err
	}
	person, err := inForce.Members.Person(row.Address)
	if isAdmitted = person.MaySign(row.Key); isAdmitted || !inForce.NamesProved || err != nil {
		return isAdmitted, err
	}
	if refusal := person.CheckJoin(row); refusal != nil && !errors.Is(refusal, members.ErrUnknownInvitation) { // its curator may not have synced yet
		return false, fmt.Errorf("%w: ask for a new one", refusal)
	}
	return false, nil
}

// Accept gives a copy the name, the address and the key in an invitation, once the host has taken the key.
func Accept(ctx context.Context, l *laptop.Laptop, inv Invitation) error {
	notes, err := l.Repo.Metadata()
	if err != nil {
		return err
	}
	own, err := remote.KnownIdentity(l.Repo, notes.Remotes[repo.Origin])
	if err != nil {
		return err
	}
	another := otherSurvey(l, notes, inv)
	if own == (format.ID{}) {
		return another
	}
	stored, err := inv.try(ctx, l.Repo, l.Repo.Dir, notes.Remotes[repo.Origin])
	if err != nil {
		return err
	}
	err = hosts.TrySameSurvey(ctx, l, notes.Remotes[repo.Origin], stored, inv.Key, inv.invited())
	wasCarrier := errors.Is(err, hosts.ErrHomeForCarrier)
	if errors.Is(err, remote.ErrOtherDatabase) {
		return another
	}
	if err == nil || wasCarrier {
		err = keepPass(ctx, l.Repo, inv, false)
	}
	if err == nil && wasCarrier {
		err = hosts.KeepCarrier(l, repo.Origin)
	}
	if err == nil {
		err = hosts.MoveRemote(l, repo.Origin, stored, inv.Key, personSettings(inv.Name, inv.Email))
	}
	if inv.Pass == "" || err != nil {
		return err
	}
	// The laptop may have been revoked since its last sync, and only the new key may reach the host.
	if _, err := l.Fetch(ctx, repo.Origin); errors.Is(err, remote.ErrUnreachable) || ctx.Err() != nil { // a sync tells of any other failure
		return fmt.Errorf("this copy has the invitation's key and address, but can't tell whether it is admitted. Take the invitation again: %w", cmp.Or(err, ctx.Err()))
	}
	return keepPass(ctx, l.Repo, inv, true)
}

// Try asks the host whether it takes the invitation's key, and holds its survey.
func (inv Invitation) Try(ctx context.Context) error {
	_, err := inv.try(ctx, nil, "", repo.Remote{})
	return err
}

// try is Try for a copy in dir, which is nil if it is new. It returns the remote that this would have in place of its present one.
func (inv Invitation) try(ctx context.Context, r *repo.Repo, dir string, present repo.Remote) (repo.Remote, error) {
	if inv.Spare && inv.URL == "" {
		return repo.Remote{}, errors.New("this spare was made before the survey was shared, so it lacks the address: say where to join from, or clone the survey and recover the keys there")
	}
	if err := errors.Join(laptop.CheckSettings(personSettings(inv.Name, inv.Email)), dial.RequireFull(inv.URL)); err != nil {
		return repo.Remote{}, err
	}
	stored, err := dial.Address(ctx, inv.URL, inv.Endpoint, inv.Key, dir)
	stored.Unchosen = stored.Endpoint != "" && (stored.Endpoint != present.Endpoint || present.Unchosen)
	stored.Invited = inv.Survey
	stored.InvitedAfter = inv.Renamings
	stored.Encrypted = inv.HostKeys != ""
	if err == nil {
		err = dial.Visitor{Repo: r, Invited: inv.invited()}.Try(ctx, stored, inv.Key, format.ParseID(inv.Survey))
	}
	switch {
	case errors.Is(err, remote.ErrEmpty) && filepath.IsAbs(inv.URL):
		err = fmt.Errorf("there is no survey at %s: if that is on a drive or a share, connect it, and use this invitation again", inv.URL)
	case errors.Is(err, remote.ErrEmpty):
		err = fmt.Errorf("there is no survey at %s any more: ask for a new invitation", inv.URL)
	case errors.Is(err, remote.ErrOtherDatabase):
		err = hosts.OtherSurveyError(fmt.Sprintf("%s now holds another survey than the one in this invitation: ask for a new one", inv.URL))
	case errors.Is(err, bucket.ErrDenied):
		err = fmt.Errorf("the host doesn't accept this invitation\n%w", err)
	}
	return stored, err
}
