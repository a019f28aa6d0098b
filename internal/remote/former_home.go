package remote

import (
	"context"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/rules"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// A home that was replaced by force may come back, and go on landing work by the rules that it had. So its word counts
// only for what had landed there before the new home's rules became stricter.

// JudgedPart returns the last commit of a lost main that a home with these refs need not judge again, or nil if there is none.
func (client *Client) JudgedPart(ctx context.Context, refs history.Refs, lost *history.Commit) (*history.Commit, error) {
	if client.Current().Home.Naming() <= 1 || refs[repo.MainBranch].IsZero() {
		return lost, nil
	}
	g := client.Repo.Graph
	main, err := g.Load(refs[repo.MainBranch])
	if err != nil {
		return nil, err
	}
	base, err := g.Ancestry(main).FirstBase(lost)
	if base == nil || base.Hash == lost.Hash || err != nil {
		return lost, err
	}
	if stricter, err := rules.AreStricter(ctx, g, base, main); !stricter || err != nil {
		return lost, err
	}
	since, err := stricterSince(ctx, g, main, lost)
	if err != nil {
		return nil, err
	}
	return client.landedBefore(lost, since)
}

// stricterSince returns the Unix time of the first commit that made the rules of main stricter, among those that a lost
// main lacks. It is zero if only a merge did so.
func stricterSince(ctx context.Context, g *history.Graph, main, lost *history.Commit) (since int64, err error) {
	commits, err := g.Ancestry(lost).Missing(main)
	for _, c := range commits {
		if len(c.Parents) != 1 || since != 0 && c.Time.Unix() >= since {
			continue
		}
		parent, err := g.Load(c.Parents[0])
		if err != nil {
			return 0, err
		}
		if stricter, err := rules.AreStricter(ctx, g, parent, c); err != nil {
			return 0, err
		} else if stricter {
			since = c.Time.Unix()
		}
	}
	return since, err
}

// landedBefore returns the last commit of a lost main that the laptop knows a home to have had before a Unix time, or nil.
func (client *Client) landedBefore(lost *history.Commit, end int64) (last *history.Commit, err error) {
	w, err := client.Repo.View()
	if err != nil {
		return nil, err
	}
	lists, err := client.homeLandings(w.Metadata)
	within := client.Repo.Graph.Ancestry(lost)
	for _, list := range lists {
		for l, err := range w.Timeline(list, repo.MainBranch) {
			var c *history.Commit
			if err == nil && l.Time != 0 && l.Time < end {
				c, err = within.Find(l.Commit)
			}
			if err != nil {
				return nil, err
			}
			if c == nil {
				continue
			}
			if last == nil || c.Height > last.Height {
				last = c
			}
			break
		}
	}
	return last, err
}

// homeLandings returns each list of landings that the laptop has from a host which it took for the home.
func (client *Client) homeLandings(notes *repo.Metadata) (lists []chunk.Hash, err error) {
	if _, err := notes.Recall(formerLandingsNote+client.Name, &lists); err != nil {
		return nil, err
	}
	homes, err := notes.HomesBeside("")
	for _, stored := range homes {
		lists = append(lists, stored.Landings)
	}
	return lists, err
}
