package remote

import (
	"fmt"

	"tabletrail/internal/base/remedy"
	"tabletrail/internal/data/history"
	"tabletrail/internal/repo"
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
