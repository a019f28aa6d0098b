package inspect

import (
	"context"
	"iter"
	"slices"
	"time"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/merge/rowops"
	"tabletrail/internal/data/split"
	"tabletrail/internal/data/value"
	"tabletrail/internal/remote"
	"tabletrail/internal/repo"
)

// A Review is a branch of a remote on which rows wait to be merged into the current one, as of the last fetch.
type Review struct {
	Branch string
	// Head is the branch's, and Shared that of the remote's branch that it waits for.
	Head, Shared *history.Commit
	// Main is the survey's head, if that is another branch.
	Main *history.Commit
	// Below are the heads of the other review branches that it contains. Their rows count as theirs.
	Below []*history.Commit
}

// Reviews returns them in order of name. It leaves out held rows that the current branch has settled.
func Reviews(w *repo.Work, remoteName string) (reviews []Review, err error) {
	g := w.Repo.Graph
	branches, err := w.Metadata.RemoteBranches(remoteName)
	names := remote.Reviews(branches, w.Branch)
	if len(names) == 0 || branches[w.Branch].IsZero() {
		return nil, err
	}
	shared, err := g.Load(branches[w.Branch])
	if err != nil {
		return nil, err
	}
	main, err := w.MainBeside()
	if err != nil {
		return nil, err
	}
	own := g.Ancestry(w.Head)
	var heads []*history.Commit
	for _, name := range names {
		head, err := g.Load(branches[name])
		settled := false
		if err == nil && head.WaitsForReview() && w.Head.Hash != shared.Hash {
			settled, err = own.Contains(head)
		}
		if settled && len(head.Holding().Rules) > 0 { // a rule still holds the rows that were only joined
			var unshared []*history.Commit
			unshared, err = g.Ancestry(shared).Missing(w.Head)
			settled = split.Chose(unshared, head)
		}
		if err != nil {
			return nil, err
		}
		if !settled {
			reviews = append(reviews, Review{Branch: name, Head: head, Shared: shared, Main: main})
			heads = append(heads, head)
		}
	}
	landed := g.Ancestry(shared)
	for i := 0; i < len(reviews) && err == nil; i++ {
		reviews[i].Below, err = HeadsBelow(landed, heads[i], heads)
	}
	return reviews, err
}

// HeadsBelow returns those heads of review branches that one of them contains. landed is the history of the shared head.
func HeadsBelow(landed *history.Ancestry, head *history.Commit, heads []*history.Commit) ([]*history.Commit, error) {
	if head.WaitsForReview() || len(heads) < 2 {
		return nil, nil
	}
	commits, err := landed.Missing(head)
	return slices.DeleteFunc(commits, func(c *history.Commit) bool { return c.Hash == head.Hash || !remote.Among(heads, c.Hash) }), err
}

// A HeldRow is a row or a definition that waits for review.
type HeldRow struct {
	split.Row
	// RowKey is a JSON array of KeyValues, and empty for a definition.
	RowKey    string
	KeyValues []value.Value
	Branch    string
	// Since is the time of the last commit of its sync.
	Since time.Time
}

// HeldRows yields the rows that wait on some review branches: all, or those of one table. Each is valid only until the next.
func HeldRows(ctx context.Context, g *history.Graph, reviews []Review, tableName string) iter.Seq2[HeldRow, error] {
	return func(yield func(HeldRow, error) bool) {
		for _, review := range reviews {
			for row, err := range split.Rows(ctx, g, review.Main, review.Shared, review.Head, remote.IsUntried(review.Branch), tableName, review.Below...) {
				held := HeldRow{Row: row, Branch: review.Branch, Since: review.Head.Time.UTC()}
				if row.Table != nil {
					var text []byte
					text, held.KeyValues, err = rowops.KeyAsJSON(row.Table, row.Key)
					held.RowKey = string(text)
				}
				if !yield(held, err) || err != nil {
					return
				}
			}
		}
	}
}
