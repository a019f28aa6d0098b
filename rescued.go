package tabletrail

import (
	"context"
	"time"

	"tabletrail/internal/remote"
	"tabletrail/internal/repo/inspect"
)

// A RescuedBranch is a side branch with saved work that had no sure place: a recovery found it, or the branch that it
// was made for has gone another way. Merge it where it belongs, or delete it from the host.
type RescuedBranch struct {
	// Branch is its name on Remote.
	Branch string `json:"branch"`
	Remote string `json:"remote"`
	// Head is its newest commit, which Author made at Time.
	Head   string    `json:"head"`
	Author string    `json:"author"`
	Time   time.Time `json:"time"`
	// Commits counts those that the current branch lacks on the host, and Tables says what they change.
	Commits int       `json:"commits"`
	Tables  []Summary `json:"tables"`
}

// Rescued lists those of a remote that no other shared branch has merged, as of the last Fetch or Sync. An empty name
// stands for the survey's home.
func (db *DB) Rescued(ctx context.Context, remoteName string) ([]RescuedBranch, error) {
	d, err := db.desk(remoteName)
	if err != nil {
		return nil, err
	}
	names, err := remote.Unplaced(db.repo, d.branches)
	if err != nil {
		return nil, err
	}
	rescued := []RescuedBranch{}
	g := db.repo.Graph
	for _, name := range names {
		head, err := g.Load(d.branches[name])
		if err != nil {
			return nil, err
		}
		found, err := inspect.Describe(ctx, g, g.Ancestry(d.shared), d.shared, head)
		if err != nil {
			return nil, err
		}
		rescued = append(rescued, RescuedBranch{
			Branch: name, Remote: d.from, Head: head.Hash.String(), Author: head.Author, Time: head.Time.UTC(),
			Commits: found.Commits, Tables: convertAll(found.Tables, summaryOf),
		})
	}
	return rescued, nil
}
