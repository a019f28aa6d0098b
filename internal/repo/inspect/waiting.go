package inspect

import (
	"context"

	"tabletrail/internal/data/history"
)

// Waiting says why a review branch waits, and what it would do.
type Waiting struct {
	// Commits counts those that the shared branch lacks.
	Commits int
	// Clashes says that it is known to have clashed. A backlog that waits whole doesn't record that.
	Clashes bool
	Tables  []Summary
	Views   []ViewDiff
}

// Describe looks at the head of one review branch. landed is the history of the shared branch.
func Describe(ctx context.Context, g *history.Graph, landed *history.Ancestry, head *history.Commit) (w Waiting, err error) {
	commits, err := landed.Missing(head)
	if err != nil {
		return w, err
	}
	w.Commits = len(commits)
	base, err := landed.FirstBase(head)
	if err != nil {
		return w, err
	}
	diff, err := Commits(ctx, g, base, head)
	if err != nil {
		return w, err
	}
	for _, c := range commits {
		if h := c.Holding(); h != nil && h.Waits {
			w.Clashes = w.Clashes || h.Clashes > 0
		}
	}
	w.Views = diff.Views
	w.Tables, err = diff.Summarize(ctx)
	return w, err
}
