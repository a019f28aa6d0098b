package sim

import (
	"context"
	"crypto/ed25519"
	"fmt"

	"tabletrail/internal/base/must"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/data/table"
	"tabletrail/internal/members"
	"tabletrail/internal/members/audit"
	"tabletrail/internal/members/signature"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// Where names are proved, every laptop has a key, and joins with an invitation before its first commit. All are honest.
// So the ledger, which knows nothing of names, must see no sync wait for one, and no laptop may ever warn.

// invited is how many laptops the survey has invitations for.
const invited = 48

func keysFor(purpose string) (keys []ed25519.PrivateKey) {
	for laptop := range invited + 1 {
		seed := chunk.Sum(fmt.Append(nil, purpose, laptop))
		keys = append(keys, ed25519.NewKeyFromSeed(seed[:]))
	}
	return keys
}

// invitee returns the person whom a laptop's invitation names.
func invitee(laptop int64, curates bool) string {
	if curates {
		return "The Curator <" + curatorsAddress + ">"
	}
	return fmt.Sprintf("Number%d <%[1]d@example.invalid>", laptop)
}

// invitationKeys and laptopKeys are by the laptops' numbers.
var invitationKeys, laptopKeys = keysFor("invitation"), keysFor("laptop")

// withMembers lists each laptop twice, since it may be a curator's or not.
func withMembers(ctx context.Context, data table.Snapshot) table.Snapshot {
	var rows []members.Row
	for laptop, key := range invitationKeys {
		for _, curates := range []bool{false, true} {
			person := invitee(int64(laptop), curates)
			rows = append(rows, members.Row{Address: members.Address(person), Key: signature.KeyOf(key), Name: members.Name(person), Kind: members.Invitation})
		}
	}
	data = must.Get(members.Put(ctx, data, rows...))
	return must.Get(rules.Set(ctx, data, rules.Names, rules.Proved))
}

// isOutOfInvitations reports whether those that are left are needed for the end of the run.
func (w *World) isOutOfInvitations() (out bool) {
	const kept = 8
	w.locked(func() { out = w.Proved && len(w.laptops) >= invited-kept })
	return out
}

func (l *Laptop) signer() members.Signer {
	if !l.world.Proved && !l.world.Signs {
		return members.Signer{}
	}
	return members.Signer{Key: func() (ed25519.PrivateKey, error) { return laptopKeys[int(l.number)%len(laptopKeys)], nil }}
}

// keepInvitation is what join does. It is done anew before each edit, since the laptop may have become a curator's.
func (p *process) keepInvitation() error {
	l := p.laptop
	if !l.world.Proved {
		return nil
	}
	row := members.Join(invitationKeys[l.number], invitee(l.number, l.curates), must.Get(p.repo.OwnKey()))
	return p.repo.ChangeMetadata(func(n *repo.Metadata) error { return n.KeepInvitation(row, false) })
}

// joinBeforeSending lists the laptop's key, if its first commit was a merge, or it has made none.
func (p *process) joinBeforeSending(ctx context.Context) error {
	if !p.world.Proved {
		return nil
	}
	if err := p.keepInvitation(); err != nil {
		return err
	}
	return p.repo.Edit(ctx, func(w *repo.Work) error { return w.Join(ctx, p.sign()) })
}

// mayDecide reports whether the command line would let the laptop review, or would say to sync first.
func (p *process) mayDecide(ctx context.Context, w *repo.Work) bool {
	if !p.world.Proved {
		return true
	}
	shared, _ := w.RemoteHead(origin, p.laptop.branch) // without it there is nothing to review
	if shared == nil {
		return false
	}
	inForce, err := w.RulesAt(ctx, shared)
	if upToDate, _ := w.Repo.Graph.IsAncestor(shared, w.Head); !upToDate || err != nil {
		return false
	}
	person, _ := inForce.Members.Person(members.Address(p.sign().Author)) // on an error it has no laptop
	return person.MaySign(must.Get(p.repo.OwnKey()))
}

// checkNames is what a laptop does after it has fetched.
func (p *process) checkNames(ctx context.Context, check func(context.Context, *repo.Repo) error) error {
	if !p.world.Proved {
		return nil
	}
	if err := check(ctx, p.repo); err != nil {
		return err
	}
	notes, err := p.repo.Metadata()
	if err != nil {
		return err
	}
	findings, err := audit.Findings(notes)
	p.expect(func(*auditor) bool {
		p.world.result.Counts["names: checks"]++
		return len(findings) == 0
	}, "warns of honest work: %v", findings)
	return err
}

func checkNewNames(ctx context.Context, r *repo.Repo) error { return audit.CatchUp(ctx, r, nil) }

func checkAllNames(ctx context.Context, r *repo.Repo) error {
	_, err := audit.All(ctx, r, true)
	return err
}

// verifyNames has each laptop check all of main, and make each lander's merge again.
func (c *chaos) verifyNames(team []*Laptop) {
	for i := 0; i < len(team) && c.Proved; i++ {
		c.Check(team[i].run("verify", func(ctx context.Context, p *process) error { return p.checkNames(ctx, checkAllNames) }))
	}
}
