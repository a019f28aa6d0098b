package inspect

import (
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// Carrying says what a laptop's carriers have that the survey's home lacks, as far as it has heard.
type Carrying struct {
	// OnCarrier counts the unsaved commits that a carrier has, and ToCarry the syncs, of any laptop, that are to go home.
	OnCarrier, ToCarry int
	// Carriers are those that have any of this.
	Carriers []string
	// WaitsOn is a carrier on which the current branch's work waits whole, if there is one.
	WaitsOn string
}

func carryingOf(w *repo.Work, unsaved []*history.Commit) (c Carrying, err error) {
	cargo, err := remote.Undelivered(w.Repo, w.Metadata)
	if err != nil {
		return c, err
	}
	c.ToCarry = len(cargo)
	onlyHere := slices.Clone(unsaved)
	for _, name := range w.Metadata.RemotesThatAre(repo.Carrier) {
		lacking := unsaved
		if len(unsaved) > 0 && !w.Metadata.Remotes[name].Emptied {
			if lacking, err = lackingOn(w, name, cargo); err != nil {
				return c, err
			}
		}
		lacks := map[chunk.Hash]bool{}
		for _, commit := range lacking {
			lacks[commit.Hash] = true
		}
		isThere := func(commit *history.Commit) bool { return !lacks[commit.Hash] }
		if slices.ContainsFunc(unsaved, isThere) || slices.ContainsFunc(cargo, func(l remote.Load) bool { return l.Carrier == name }) {
			c.Carriers = append(c.Carriers, name)
		}
		onlyHere = slices.DeleteFunc(onlyHere, isThere)
		if waits, err := waitsOn(w, name); err != nil {
			return c, err
		} else if waits {
			c.WaitsOn = name
		}
	}
	c.OnCarrier = len(unsaved) - len(onlyHere)
	return c, nil
}

// lackingOn is Unsaved for a carrier. A standby also has the cargo that came from it, and needs no merge of that.
func lackingOn(w *repo.Work, carrier string, cargo []remote.Load) (lacking []*history.Commit, _ error) {
	commits, _, err := Unsaved(w, carrier)
	if !w.Metadata.Remotes[carrier].Standby || err != nil {
		return commits, err
	}
	there := w.Repo.Graph.Ancestry()
	for _, load := range cargo {
		if load.Carrier == carrier {
			there.Add(load.Tip)
		}
	}
	for _, c := range commits {
		has, err := there.Contains(c)
		if err != nil {
			return nil, err
		}
		if !has && !c.IsLanders() {
			lacking = append(lacking, c)
		}
	}
	return lacking, nil
}

// waitsOn reports whether a remote has work of the current branch on a review branch, whose clash this has not pulled in.
func waitsOn(w *repo.Work, name string) (bool, error) {
	reviews, err := Reviews(w, name)
	own := w.Repo.Graph.Ancestry(w.Head)
	for _, review := range reviews {
		isOwn, err := own.Contains(review.Head)
		if err != nil {
			return false, err
		}
		if isOwn {
			pulled, err := own.Contains(review.Shared)
			return !pulled, err
		}
	}
	return false, err
}
