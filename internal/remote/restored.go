package remote

import (
	"fmt"

	"tabletrail/internal/base/remedy"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// A home that has lost changes may have lost its rules, or all that says it is the home. These checks keep a push from
// building on that.

// requireMainPutBack refuses a home with these refs, if the laptop knows it to have had more of main.
func (client *Client) requireMainPutBack(refs history.Refs) error {
	notes, err := client.Repo.Metadata()
	if err != nil {
		return err
	}
	lost, err := client.LostAtHome(notes, refs)
	host := newHoldings(client.Repo, refs)
	for name, head := range client.Mirror.Lost {
		if ref, judged := ParseLost(name); ref == repo.MainBranch && judged && err == nil {
			lost, err = host.addIfLacking(lost, client.Name, repo.Tip{Branch: ref, Commit: head})
		}
	}
	if len(lost) == 0 || err != nil {
		return err
	}
	return remedy.SyncFirst.For(fmt.Errorf("%s lacks some of main, and so perhaps of its rules, which this laptop has yet to put back", client.Name), ": sync first")
}

// LoseKnownMain is for a home that has been read to its end. If that has no main, the next sync puts back the one that the
// laptop last knew there, by a carrier's word or through a remote that it has since removed.
func (client *Client) LoseKnownMain() error {
	m, v := client.Mirror, client.Current()
	if v == nil || !client.AtHome() || v.Generation == 0 || m.Fetched.Generation < v.Generation || !m.Refs[repo.MainBranch].IsZero() {
		return nil
	}
	notes, err := client.Repo.Metadata()
	if err != nil {
		return err
	}
	last, err := notes.LastHome()
	if err != nil {
		return err
	}
	seen, err := lastSeenOf(client.Repo, notes, last)
	if err != nil {
		return err
	}
	if main := seen.Refs[repo.MainBranch]; client.Repo.Store.Has(main) {
		m.loseJudged(repo.MainBranch, main)
	}
	return nil
}

// RequireNoRulesLost refuses to give a tip to a recovered home with these refs, if it has no main, and the tip's history
// shows that the survey has had rules. The home could not apply them.
func (client *Client) RequireNoRulesLost(refs history.Refs, tip chunk.Hash) error {
	if !client.AtHome() || !client.Current().IsRecovered() || !refs[repo.MainBranch].IsZero() || tip.IsZero() {
		return nil
	}
	g := client.Repo.Graph
	head, err := g.Load(tip)
	if err != nil {
		return err
	}
	commits, err := g.Ancestry().Missing(head)
	for _, c := range commits {
		catalog, err := g.Catalog(c)
		if err != nil {
			return err
		}
		if catalog.Table(table.RulesTable) != nil {
			return fmt.Errorf("%s has lost main, and with it the survey's rules. A laptop that knew it before its recovery must sync first", client.Name)
		}
	}
	return err
}

// IsRecovered reports whether a home has got a new identity since it was named.
func (v *View) IsRecovered() bool { return v.Home.IsNamed() && v.Identity != v.Home.Host }

// requireNotEmptiedHome refuses to found a host at the address where the survey had its home, unless it is being named
// the home. It would be a carrier, on which no laptop that knew the home could go on.
func (client *Client) requireNotEmptiedHome(v *View) error {
	if v.Generation > 0 || client.isBeingNamed || client.Options.Address == "" {
		return nil
	}
	_, known, err := client.knownHome()
	if !known.IsMarked() || known.Address != client.Options.Address || err != nil {
		return err
	}
	return fmt.Errorf("the survey's home was at %s, which is now empty. Ask a curator whether the survey has moved. If not, a laptop that has synced with it must recover it first, or a curator must name it the home by force",
		known.Address)
}
