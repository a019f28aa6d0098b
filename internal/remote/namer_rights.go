package remote

import (
	"context"
	"errors"
	"fmt"

	"tabletrail/internal/base/remedy"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/members"
	"tabletrail/internal/members/signature"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
)

// A forced move is judged by what one laptop last knew of the home. So a home that hears of it later judges it again,
// by its own main, and stays the home if that has taken away the namer's right.

// errLapsedRight is for a naming that the home refuses so.
var errLapsedRight = fmt.Errorf("%w: it was moved by somebody who is no longer a curator", ErrWhichHome)

// self returns this laptop as the namer of its host.
func (client *Client) self() format.Namer {
	key, _ := client.Repo.OwnKey() // a move has needed it already, if names are proved
	return format.Namer{Author: client.Options.Author, Key: string(key), Main: client.Mirror.Refs[repo.MainBranch]}
}

// requireRightToReplace refuses a later naming of another host, if this one is the home by its manifest, and the namer has lost the right here.
func (client *Client) requireRightToReplace(ctx context.Context, notes *repo.Metadata, m *format.Manifest, later format.Home) error {
	if later.By.Author == "" || !later.Replaces(m.Home) || !m.NamesItself() {
		return nil
	}
	mayBeHome, err := client.isHome(ctx, notes, m, m.Home)
	if !mayBeHome && err == nil {
		mayBeHome, err = client.hasMarker(ctx, m.Home)
	}
	if !mayBeHome || err != nil {
		return err
	}
	refs := client.Mirror.Refs
	if v := client.Current(); v != nil { // or else it is being recovered
		var err error
		if refs, err = client.CatchUp(ctx, v); err != nil {
			return err
		}
	}
	if lapsed, err := client.hasLapsed(ctx, later.By, refs); !lapsed || err != nil {
		return err
	}
	doubted := fmt.Errorf("%w. %s named %s, and %s has not followed", errLapsedRight, later.By.Author, later.Address, client.Name)
	return remedy.NameHome.For(doubted, ". Name the right one")
}

// refusesNaming reports whether the host refuses the laptop's record of the home for that reason.
func (client *Client) refusesNaming(ctx context.Context) bool {
	return errors.Is(client.FindRole(ctx), errLapsedRight)
}

// hasLapsed reports whether the main among some refs has taken away a namer's right, since it parted from the one that he went by.
func (client *Client) hasLapsed(ctx context.Context, by format.Namer, refs history.Refs) (bool, error) {
	g := client.Repo.Graph
	if refs[repo.MainBranch].IsZero() {
		return false, nil
	}
	main, err := g.Load(refs[repo.MainBranch])
	if err != nil {
		return false, err
	}
	if may, err := mayName(ctx, g, main, by); may || err != nil {
		return false, err
	}
	if !client.Repo.Store.Has(by.Main) {
		return true, nil
	}
	then, err := g.Load(by.Main)
	if err != nil {
		return false, err
	}
	base, err := g.Ancestry(main).FirstBase(then)
	if base == nil || err != nil {
		return true, err
	}
	return mayName(ctx, g, base, by)
}

func mayName(ctx context.Context, g *history.Graph, main *history.Commit, by format.Namer) (bool, error) {
	inForce, err := rules.Alone(ctx, g, main)
	if !inForce.Trusts(by.Author) || !inForce.NamesProved || err != nil {
		return inForce.Trusts(by.Author), err
	}
	person, err := inForce.Members.Person(members.Address(by.Author))
	return person.MaySign(signature.Key(by.Key)), err
}
