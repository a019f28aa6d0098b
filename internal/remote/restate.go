package remote

import (
	"context"
	"slices"

	"tabletrail/internal/data/history"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// A laptop keeps the home's list of landings across a recovery or a move, until it has told the new log of those that
// this lacks. See repo.Restated.

// formerLandingsNote starts the name of the record of a remote's earlier lists.
const formerLandingsNote = "former landings of "

// mostRestated bounds the landings in one record.
const mostRestated = 20_000

// keepLandings adds a list to a remote's earlier ones.
func keepLandings(n *repo.Metadata, name string, list chunk.Hash) error {
	var lists []chunk.Hash
	if _, err := n.Recall(formerLandingsNote+name, &lists); err != nil || list.IsZero() {
		return err
	}
	lists = append(lists, list)
	return n.Remember(formerLandingsNote+name, lists, lists...)
}

// RestateLandings tells the home's log when the work landed first that this laptop has put back, of its late swaps, and
// of those that it has witnessed.
func (client *Client) RestateLandings(ctx context.Context) error {
	if !client.AtHome() {
		return nil
	}
	if err := client.restateKept(ctx); err != nil {
		return err
	}
	return client.tellDelays(ctx)
}

// restateKept tells the log what it lacks of the lists that keepLandings has kept.
func (client *Client) restateKept(ctx context.Context) error {
	notes, err := client.Repo.Metadata()
	if err != nil {
		return err
	}
	var lists []chunk.Hash
	if kept, err := notes.Recall(formerLandingsNote+client.Name, &lists); !kept {
		return err
	}
	err = client.restate(ctx, func(w *repo.Work, refs history.Refs, _ int64) ([]repo.Landing, error) {
		return client.landingsLacking(w, refs, lists, w.Metadata.Remotes[client.Name].Landings)
	})
	if err != nil {
		return err
	}
	return client.Repo.ChangeMetadata(func(n *repo.Metadata) error {
		n.Forget(formerLandingsNote + client.Name)
		return nil
	})
}

// RecoveryRecord returns the record with which a recovery follows v. It says when that was.
func (client *Client) RecoveryRecord(v *View) *format.Record {
	now := client.advanceClock(client.landingTime(v)) + client.doubtOfTime(v)
	return format.Restating([]format.Landing{{Move: format.Move{Ref: repo.Restated + repo.Recovered}, Time: now}}, nil, now)
}

// adoptLandings gives a host that is about to be the home the old one's landings, in place of its own as a carrier.
// If it has been given them before, it gets only those that are new. A home that is gone may have had more.
func (client *Client) adoptLandings(ctx context.Context, old chunk.Hash, again, isGone bool) error {
	if old.IsZero() {
		return nil
	}
	return client.restate(ctx, func(w *repo.Work, refs history.Refs, now int64) ([]repo.Landing, error) {
		until := client.advanceClock(max(now, w.Metadata.HomeRead()))
		if again {
			return client.landingsLacking(w, refs, []chunk.Hash{old}, w.Metadata.Remotes[client.Name].Landings)
		}
		landings, err := client.landingsLacking(w, refs, []chunk.Hash{old}, chunk.Hash{})
		if isGone {
			landings = append(landings, repo.Landing{Tip: repo.Tip{Branch: repo.Recovered}, Time: now - 1})
		}
		for _, branch := range refs.Names() {
			if format.IsShared(branch) { // it may be ahead of the old home's
				landings = append(landings, repo.Landing{Tip: repo.Tip{Branch: branch, Commit: refs[branch]}, Time: now, Until: until})
			}
		}
		return slices.Insert(landings, 0, repo.Landing{}), err
	})
}

// restate adds to the log the landings that plan returns for the host as it stands. One with no branch voids all before.
func (client *Client) restate(ctx context.Context, plan func(w *repo.Work, refs history.Refs, now int64) ([]repo.Landing, error)) error {
	_, err := client.Amend(ctx, func(v *View, _ history.Refs) (*format.Manifest, error) {
		refs, err := client.CatchUp(ctx, v)
		if err == nil {
			err = client.Remember()
		}
		if err != nil {
			return nil, err
		}
		w, err := client.Repo.View()
		if err != nil {
			return nil, err
		}
		now := client.landingTime(v)
		landings, err := plan(w, refs, now)
		if len(landings) == 0 || err != nil {
			return nil, err
		}
		next := v.Manifest
		for some := range slices.Chunk(landings, mostRestated) {
			told := make([]format.Landing, len(some))
			var delays []format.Delay
			for i, l := range some {
				delays = withDelay(delays, l.Time, l.Until)
				told[i] = format.Landing{Move: format.Move{Ref: repo.Restated + l.Branch, Head: l.Commit}, Time: l.Time}
			}
			if next, err = client.WithRecord(ctx, next, format.Restating(told, delays, now)); err != nil {
				return nil, err
			}
		}
		return next, nil
	})
	return err
}

// landingsLacking returns the landings of some lists that another lacks, as far as a host with these refs has their commits.
func (client *Client) landingsLacking(w *repo.Work, refs history.Refs, lists []chunk.Hash, other chunk.Hash) (lacking []repo.Landing, err error) {
	onHost, err := client.OnHost(refs)
	if err != nil {
		return nil, err
	}
	for _, branch := range slices.DeleteFunc(refs.Names(), func(ref string) bool { return !format.IsShared(ref) }) {
		known := map[repo.Landing]bool{}
		for i, list := range append([]chunk.Hash{other}, lists...) {
			for l, err := range w.Timeline(list, branch) {
				var c *history.Commit
				if i > 0 && !known[l] && err == nil {
					c, err = onHost.Find(l.Commit)
				}
				if err != nil {
					return nil, err
				}
				if c != nil {
					lacking = append(lacking, l)
				}
				known[l] = true
			}
		}
	}
	slices.Reverse(lacking)
	return lacking, nil
}
