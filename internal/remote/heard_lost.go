package remote

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/repo"
)

// A carrier may tell of a main that the home lacks. Usually the home has been restored, and that work had landed there.
// But it may be a rival's main, or one that an earlier release pushed to a copy of the home.

// HeardBeyond returns the heads of home's main that carriers have told of, and that a host with these refs lacks.
func (client *Client) HeardBeyond(notes *repo.Metadata, refs history.Refs) (lacking []Load, err error) {
	host := newHoldings(client.Repo, refs)
	for _, name := range otherThanHome(notes) {
		carrier, err := loadMirror(client.Repo.Store, notes.Remotes[name])
		if err == nil {
			lacking, err = host.addIfLacking(lacking, name, repo.Tip{Branch: repo.MainBranch, Commit: heardIn(carrier.Refs)[repo.MainBranch]})
		}
		if err != nil {
			return nil, err
		}
	}
	heard, err := history.LoadRefs(client.Repo.Store, notes.Heard) // it outlasts the carrier's remote
	if err != nil {
		return nil, err
	}
	return host.addLostMains(lacking, &mirror{Refs: heard})
}

// LostAtHome returns what a home with these refs must get of those heads before any other work. What surely had landed is
// judged. The rest goes first only if it has stricter rules, which would otherwise arrive with the work that they hold.
func (client *Client) LostAtHome(ctx context.Context, notes *repo.Metadata, refs history.Refs) (lost []Work, err error) {
	if !client.AtHome() {
		return nil, nil
	}
	heard, err := client.HeardBeyond(notes, refs)
	for _, l := range heard {
		landed, err := client.surelyLanded(refs, l.Tip)
		if err != nil {
			return nil, err
		}
		if landed != nil {
			lost = append(lost, Work{Branch: repo.MainBranch, Tip: landed, Judged: true})
		}
		if landed != nil && landed.Hash == l.Tip.Hash {
			continue
		}
		if stricter, err := client.bringsStricterRules(ctx, refs, l.Tip); err != nil {
			return nil, err
		} else if stricter {
			lost = append(lost, Work{Branch: repo.MainBranch, Tip: l.Tip})
		}
	}
	return lost, err
}

// surelyLanded returns the last commit of such a head that a home has had, and this one lacks, or nil.
func (client *Client) surelyLanded(refs history.Refs, heard *history.Commit) (*history.Commit, error) {
	v := client.Current()
	mayHaveRival := v.Home.Naming() > 1 && refs[forcedRef].IsZero()
	if heard.IsStamped() && (!mayHaveRival || v.IsRecovered()) {
		return heard, nil
	}
	if !v.IsRecovered() {
		return nil, nil
	}
	host, err := newHoldings(client.Repo, refs).of(repo.MainBranch)
	if err != nil {
		return nil, err
	}
	lacking, err := host.Missing(heard)
	for _, c := range slices.Backward(lacking) {
		if c.LandedAtHome() {
			return c, nil
		}
	}
	return nil, err
}

// bringsStricterRules reports whether a head has made the rules stricter since it parted from the main among some refs.
func (client *Client) bringsStricterRules(ctx context.Context, refs history.Refs, head *history.Commit) (bool, error) {
	main, err := client.OnHost(history.Refs{repo.MainBranch: refs[repo.MainBranch]})
	if err != nil {
		return false, err
	}
	base, err := main.FirstBase(head)
	if base == nil || err != nil {
		return false, err
	}
	return rules.AreStricter(ctx, client.Repo.Graph, base, head)
}
