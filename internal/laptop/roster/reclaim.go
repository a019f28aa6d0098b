package roster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/laptop"
	"tabletrail/internal/laptop/gate"
	"tabletrail/internal/members"
	"tabletrail/internal/members/audit"
	"tabletrail/internal/members/signature"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
)

// Vouch returns this copy's author's word that the laptop with a key is a curator's. It also lets that laptop read an
// encrypted home.
func Vouch(ctx context.Context, l *laptop.Laptop, curator, key string) (code string, err error) {
	claim := members.Claim{Address: members.Address(curator), Key: signature.Key(strings.ToLower(key))}
	if !claim.Key.IsWhole() {
		return "", errors.New("give all 64 digits of the new laptop's key")
	}
	err = l.Edit(ctx, func(w *repo.Work, who repo.Authorship) error {
		trusted, err := trustedRules(ctx, w)
		if err != nil {
			return err
		}
		if !trusted.Trusts(claim.Address) {
			return fmt.Errorf("%s is no curator: a curator can invite them again", claim.Address)
		}
		if err := requireMember(ctx, l, w, who); err != nil {
			return err
		}
		private, err := l.Repo.SigningKey()
		if err != nil {
			return err
		}
		vouch, err := trusted.Members.Vouch(claim, members.Address(who.Author), private)
		code = string(vouch)
		return err
	})
	if err != nil {
		return "", err
	}
	if err := l.ShareHostKey(ctx, claim.Key); err != nil {
		return "", fmt.Errorf("the new laptop needs the key of the encrypted home, which could not be given to it: %w", err)
	}
	return code, nil
}

// requireMember returns an error unless this laptop is admitted under its author's address, once it has joined.
func requireMember(ctx context.Context, l *laptop.Laptop, w *repo.Work, who repo.Authorship) error {
	if err := w.Join(ctx, who); err != nil {
		return err
	}
	key, err := l.Repo.OwnKey()
	if err != nil {
		return err
	}
	person, err := members.RosterOf(w.Data).Person(members.Address(who.Author))
	if person.MaySign(key) || err != nil {
		return err
	}
	return fmt.Errorf("only a member can vouch, and this laptop is not admitted under %s", members.Address(who.Author))
}

// trustedRules returns main's, less the changes that this copy warns of.
func trustedRules(ctx context.Context, w *repo.Work) (rules.Rules, error) {
	trusted, checked, err := audit.Trusted(ctx, w)
	if err == nil && (!checked || !trusted.NamesProved) {
		err = errors.New("names are not proved in this survey, so nobody is locked out")
	}
	return trusted, err
}

// Reclaim admits this laptop under its author's address and revokes that person's other keys, on the home and at once.
func Reclaim(ctx context.Context, l *laptop.Laptop, codes ...string) (err error) {
	if len(codes) > members.MostVouches {
		return fmt.Errorf("give at most %d codes", members.MostVouches)
	}
	notes, err := l.Repo.Metadata()
	if err != nil {
		return err
	}
	home := notes.HomeRemote()
	vouches := seq.Map(codes, func(code string) members.Vouch { return members.Vouch(code) })
	for range laptop.PushTries {
		if err = reclaim(ctx, l, home, vouches); !errors.Is(err, remote.ErrNotFastForward) {
			break
		}
	}
	if err == nil {
		_, err = l.Fetch(ctx, home)
	}
	if err == nil {
		err = l.RenewHostKey(ctx)
	}
	return err
}

func reclaim(ctx context.Context, l *laptop.Laptop, home string, vouches []members.Vouch) error {
	if _, err := l.Fetch(ctx, home); err != nil {
		return err
	}
	w, err := l.Repo.View()
	if err != nil {
		return err
	}
	c, err := claim(ctx, l, w, home, vouches)
	if err != nil {
		return err
	}
	return l.OnRemote(ctx, home, func(client *remote.Client) error {
		client.Reclaims = true
		_, err := client.Push(ctx, repo.MainBranch, c)
		return err
	})
}

// claimBase returns the main on which a claim is made: the survey's, or a remote's that has gone on from it. A backup at a
// new address is a carrier until a curator names it, and members may have saved work there.
func claimBase(w *repo.Work, name string) (*history.Commit, error) {
	shared, errShared := w.RemoteHead(repo.Survey, repo.MainBranch)
	own, errOwn := w.RemoteHead(name, repo.MainBranch)
	if err := errors.Join(errShared, errOwn); shared == nil || own == nil || err != nil {
		return shared, err
	}
	if isAhead, err := w.Repo.Graph.IsAncestor(shared, own); !isAhead {
		return shared, err
	}
	return own, nil
}

// claim returns the commit that Reclaim puts on a remote's main.
func claim(ctx context.Context, l *laptop.Laptop, w *repo.Work, name string, vouches []members.Vouch) (*history.Commit, error) {
	who, err := l.Sign(w)
	if err != nil {
		return nil, err
	}
	trusted, err := trustedRules(ctx, w)
	if err != nil {
		return nil, err
	}
	rows, vouchers, err := claimedRows(l, trusted, who.Author, vouches)
	if err != nil {
		return nil, err
	}
	findings, err := audit.Findings(w.Metadata)
	if err != nil {
		return nil, err
	}
	if len(rows)+len(findings) == 0 {
		return nil, errors.New("this laptop is a curator's already")
	}
	shared, err := claimBase(w, name)
	if err != nil {
		return nil, err
	}
	draft := history.Draft{
		Parents: []*history.Commit{shared}, Author: who.Author, Time: who.Time, Message: "Reclaim the survey",
		Fields: history.Fields{members.ClaimField(vouches)},
	}
	if len(vouchers) > 0 {
		draft.Message += ", on the word of " + strings.Join(vouchers, ", ")
	}
	if draft.Data, err = w.Repo.Graph.Snapshot(ctx, shared); err != nil {
		return nil, err
	}
	if draft.Data, err = audit.PutRight(ctx, w.Repo.Graph, draft.Data, findings); err != nil {
		return nil, err
	}
	if draft.Data, err = members.Put(ctx, draft.Data, rows...); err != nil {
		return nil, err
	}
	return w.Repo.Graph.Write(ctx, draft)
}

// claimedRows returns those that make this laptop a curator's only one, and who has vouched for that. There are none if
// it is one of theirs already.
func claimedRows(l *laptop.Laptop, trusted rules.Rules, author string, vouches []members.Vouch) (rows []members.Row, vouchers []string, err error) {
	if !trusted.Trusts(author) {
		return nil, nil, gate.RequireCuratorUnder(l, trusted, "reclaim a survey", author)
	}
	key, err := l.Repo.OwnKey()
	if err != nil {
		return nil, nil, err
	}
	own := members.Row{Address: members.Address(author), Key: key, Name: members.Name(author), Kind: members.Admitted}
	person, err := trusted.Members.Person(own.Address)
	if person.MaySign(key) || err != nil {
		return nil, nil, err
	}
	if owner, err := trusted.Members.OwnerOf(key); owner != "" && owner != own.Address || err != nil {
		return nil, nil, errors.Join(err, fmt.Errorf("%w reclaim a survey, and this laptop is listed under %s", rules.ErrNotCurator, owner))
	}
	if vouchers, err = enoughVouchers(trusted.Members, members.Claim{Address: own.Address, Key: key}, vouches); err != nil {
		return nil, nil, err
	}
	rows = slices.Clone(person)
	for i := range rows {
		rows[i].Revoked = true
	}
	return append(rows, own), vouchers, nil
}

// A VouchesNeeded is the error of a Reclaim that too few have vouched for.
type VouchesNeeded struct {
	Address, Key        string
	Needed, Given, Able int
}

func (e *VouchesNeeded) Unwrap() error { return rules.ErrNotCurator }

func (e *VouchesNeeded) Error() string {
	text := fmt.Sprintf("nothing proves that this laptop is one of %s: that takes the word of %d other members, and has that of %d", e.Address, e.Needed, e.Given)
	if e.Able < e.Needed {
		text += fmt.Sprintf(". The survey has only %d so far", e.Able)
	}
	return text
}

func enoughVouchers(roster members.Roster, claim members.Claim, vouches []members.Vouch) ([]string, error) {
	vouchers, err := roster.Vouchers(claim, vouches)
	if err != nil {
		return nil, err
	}
	needed, able, err := roster.VouchersNeeded(claim.Address)
	if len(vouchers) < needed && err == nil {
		err = &VouchesNeeded{Address: claim.Address, Key: string(claim.Key), Needed: needed, Given: len(vouchers), Able: able}
	}
	return vouchers, err
}
