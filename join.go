package tabletrail

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"tabletrail/internal/bucket"
	"tabletrail/internal/members"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/dial"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// JoinOptions say where else Join can look. The zero value is ready to use.
type JoinOptions struct {
	// Seed is as for Clone.
	Seed string
	// From is the folder of a carrier, such as a crew's stick, to clone in place of the invitation's host. It needs no
	// network, and becomes the copy's Origin.
	From string
}

// Join clones the survey of an invitation into dir, and opens it. The copy signs commits with the person's name. Their key is
// kept in this user's own settings folder. If it is cut short, the same call goes on from where it was. If dir holds a copy
// already, Join is Accept. It writes nothing to the host: the invitation is used up when the person's first work lands.
// The error may wrap ErrUsedInvitation or ErrRevokedInvitation.
func Join(ctx context.Context, inv Invitation, dir string, o JoinOptions) (*DB, error) {
	if db, err := opened(repo.Open(dir, repoOptions())); err == nil {
		if err := db.Accept(ctx, inv); err != nil {
			return nil, errors.Join(err, db.Close())
		}
		return db, nil
	}
	if o.From != "" {
		inv.Key = Key{}
	}
	stored, err := inv.source(ctx, dir, o.From)
	if err != nil {
		return nil, err
	}
	stored, undo, err := dial.KeepKey(stored, inv.Key)
	if err != nil {
		return nil, fmt.Errorf("can't keep the key: %w", err)
	}
	made := firstMissing(dir)
	db, err := clone(ctx, stored, dir, o.Seed, personSettings(inv.Name, inv.Email))
	if err != nil {
		undo() // the next try brings it again
		return nil, err
	}
	if o.From != "" && inv.First != "" {
		err = db.requireFirstCommit(inv, o.From)
	}
	if err == nil {
		err = db.keepPass(ctx, inv)
	}
	if err != nil {
		undo()
		err = errors.Join(err, db.Close(), os.RemoveAll(filepath.Join(dir, Folder)))
		if made != "" {
			_ = os.Remove(made)
		}
		return nil, err
	}
	return db, nil
}

// source returns the remote that a new copy in dir is cloned from.
func (inv Invitation) source(ctx context.Context, dir, carrier string) (repo.Remote, error) {
	if carrier == "" {
		return inv.try(ctx, dir, repo.Remote{})
	}
	if err := checkSettings(personSettings(inv.Name, inv.Email)); err != nil {
		return repo.Remote{}, err
	}
	stored, err := dial.Address(ctx, carrier, "", Key{}, dir)
	if err != nil {
		return stored, err
	}
	m, err := dial.Peek(ctx, stored, Key{})
	if err != nil {
		return stored, fmt.Errorf("%s: %w", carrier, err)
	}
	if survey := format.ParseID(inv.Survey); inv.First == "" && m.Home.IsNamed() && !m.KnowsAsHome(survey) && !m.Holds(survey) {
		return stored, otherSurveyError(carrier + " holds another survey than the one in this invitation, or has not been synced since that one's home moved")
	}
	return stored, nil
}

// requireFirstCommit refuses a copy that was cloned from another survey's carrier.
func (db *DB) requireFirstCommit(inv Invitation, carrier string) error {
	if first, err := hex.DecodeString(inv.First); err == nil && len(first) == len(chunk.Hash{}) && db.repo.Store.Has(chunk.Hash(first)) {
		return nil
	}
	return otherSurveyError(carrier + " holds another survey than the one in this invitation")
}

// keepPass has an invitation vouch for this laptop's key, and keeps that for the person's first commit. If names are
// proved, it refuses one that the survey is known to have no use for.
func (db *DB) keepPass(ctx context.Context, inv Invitation) error {
	if inv.Pass == "" {
		return nil
	}
	pass, err := inv.Pass.Key()
	if err != nil {
		return err
	}
	key, err := db.repo.OwnKey()
	if err != nil {
		return err
	}
	row := members.Join(pass, inv.author(), key)
	isAdmitted, err := db.checkJoin(ctx, row)
	if err != nil {
		return err
	}
	return db.repo.ChangeMetadata(func(n *repo.Metadata) error { return n.KeepInvitation(row, isAdmitted) })
}

// checkJoin reports whether the survey has admitted this laptop already.
func (db *DB) checkJoin(ctx context.Context, row members.Row) (isAdmitted bool, err error) {
	w, err := db.repo.View()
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

// Accept gives a copy the name, the address and the key in an invitation, once the host has taken the key. The error wraps
// ErrOtherDatabase if it is an invitation to another survey.
func (db *DB) Accept(ctx context.Context, inv Invitation) error {
	notes, err := db.repo.Metadata()
	if err != nil {
		return err
	}
	own, err := remote.KnownIdentity(db.repo, notes.Remotes[Origin])
	if err != nil {
		return err
	}
	another := otherSurveyError(fmt.Sprintf("%s holds another survey than the one in this invitation", db.Dir()))
	if own == (format.ID{}) {
		return another
	}
	stored, err := inv.try(ctx, db.Dir(), notes.Remotes[Origin])
	if err != nil {
		return err
	}
	err = db.trySameSurvey(ctx, notes.Remotes[Origin], stored, inv.Key)
	wasCarrier := errors.Is(err, errHomeForCarrier)
	if errors.Is(err, ErrOtherDatabase) {
		return another
	}
	if err == nil || wasCarrier {
		err = db.keepPass(ctx, inv)
	}
	if err == nil && wasCarrier {
		err = db.keepCarrier(Origin)
	}
	if err == nil {
		err = db.moveRemote(Origin, stored, inv.Key, personSettings(inv.Name, inv.Email))
	}
	if inv.Pass == "" || err != nil {
		return err
	}
	// The laptop may have been revoked since its last sync, and only the new key may reach the host.
	if _, err := db.fetch(ctx, Origin); errors.Is(err, ErrUnreachable) || ctx.Err() != nil { // a sync tells of any other failure
		return fmt.Errorf("this copy has the invitation's key and address, but can't tell whether it is admitted. Take the invitation again: %w", cmp.Or(err, ctx.Err()))
	}
	return db.keepPass(ctx, inv)
}

// Try asks the host whether it takes the invitation's key, and holds its survey. It changes nothing.
func (inv Invitation) Try(ctx context.Context) error {
	_, err := inv.try(ctx, "", repo.Remote{})
	return err
}

// try is Try for a copy in dir. It returns the remote that this would have in place of its present one.
func (inv Invitation) try(ctx context.Context, dir string, present repo.Remote) (repo.Remote, error) {
	if err := errors.Join(checkSettings(personSettings(inv.Name, inv.Email)), RequireAbsolute(inv.URL)); err != nil {
		return repo.Remote{}, err
	}
	stored, err := dial.Address(ctx, inv.URL, inv.Endpoint, inv.Key, dir)
	stored.Unchosen = stored.Endpoint != "" && (stored.Endpoint != present.Endpoint || present.Unchosen)
	if err == nil {
		err = dial.Try(ctx, stored, inv.Key, format.ParseID(inv.Survey))
	}
	switch {
	case errors.Is(err, remote.ErrEmpty):
		err = fmt.Errorf("there is no survey at %s any more: ask for a new invitation", inv.URL)
	case errors.Is(err, ErrOtherDatabase):
		err = otherSurveyError(fmt.Sprintf("%s now holds another survey than the one in this invitation: ask for a new one", inv.URL))
	case errors.Is(err, bucket.ErrDenied):
		err = fmt.Errorf("the host doesn't accept this invitation\n%w", err)
	}
	return stored, err
}

// An otherSurveyError is ErrOtherDatabase in words of its own.
type otherSurveyError string

func (e otherSurveyError) Error() string { return string(e) }
func (e otherSurveyError) Unwrap() error { return ErrOtherDatabase }
