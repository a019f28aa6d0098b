package desk

import (
	"context"

	"tabletrail/internal/data/history"
	"tabletrail/internal/laptop"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo/inspect"
)

// A RescuedBranch is a side branch with saved work that had no sure place.
type RescuedBranch struct {
	inspect.Waiting
	Branch, Remote string
	Head           *history.Commit
}

// Rescued lists those of a remote that no other shared branch has merged, as of the last Fetch or Sync.
func Rescued(ctx context.Context, l *laptop.Laptop, remoteName string) ([]RescuedBranch, error) {
	d, err := deskOf(l, remoteName)
	if err != nil {
		return nil, err
	}
	names, err := remote.Unplaced(l.Repo, d.branches)
	if err != nil {
		return nil, err
	}
	rescued := []RescuedBranch{}
	g := l.Repo.Graph
	for _, name := range names {
		head, err := g.Load(d.branches[name])
		if err != nil {
			return nil, err
		}
		found, err := inspect.Describe(ctx, g, g.Ancestry(d.shared), d.shared, head)
		if err != nil {
			return nil, err
		}
		rescued = append(rescued, RescuedBranch{Waiting: found, Branch: name, Remote: d.from, Head: head})
	}
	return rescued, nil
}
