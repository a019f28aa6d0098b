// Package committing moves the current branch on a person's word: by a commit, a merge, a pull or a revert. It adds to what
// repo does the checks of the rules, the warnings and the news.
package committing

import (
	"context"
	"fmt"

	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/laptop"
	"tabletrail/internal/laptop/gate"
	"tabletrail/internal/laptop/news"
	"tabletrail/internal/remote/ship"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// A Result is a new commit, with what its author should be warned of.
type Result struct {
	Commit       *history.Commit
	Branch       string
	WouldBeHeld  []string
	LargeBlobs   []LargeBlobs
	MissingFiles []value.File
}

// Commit commits every change and ends an open merge, unless check refuses the work.
func Commit(ctx context.Context, l *laptop.Laptop, message string, check func(*repo.Work) error) (Result, error) {
	return CommitAfter(ctx, l, func(w *repo.Work) (string, error) { return message, check(w) })
}

// CommitAfter is Commit for work that prepare may add to. That returns the message.
func CommitAfter(ctx context.Context, l *laptop.Laptop, prepare func(*repo.Work) (string, error)) (result Result, err error) {
	err = l.Edit(ctx, func(w *repo.Work, who repo.Authorship) error {
		message, err := prepare(w)
		if err != nil {
			return err
		}
		was := w.Head
		blobs, _ := findLargeBlobs(ctx, w) // only a warning, which must not cost the commit
		missing, err := ship.Missing(ctx, w)
		if err != nil && !chunk.IsDamage(err) { // damage elsewhere must not cost it either
			return err
		}
		if err := w.Commit(ctx, who, message); err != nil {
			return err
		}
		w.OweLost(ctx, missing)
		for i := 1; i < len(w.Head.Parents); i++ { // it ends a merge that clashed
			merged, err := w.Repo.Graph.Load(w.Head.Parents[i])
			if err != nil {
				return err
			}
			news.Keep(w, who.Author, was, merged)
		}
		result = Result{Commit: w.Head, Branch: w.Branch, LargeBlobs: blobs, MissingFiles: missing}
		result.WouldBeHeld, _ = gate.WouldBeHeld(ctx, w) // only a warning, which must not cost the commit
		return nil
	})
	if err != nil {
		return Result{}, err
	}
	return result, nil
}

// DescribeRows words some counts as in "1 row added, 0 changed, 20 deleted".
func DescribeRows(n table.Counts) string {
	noun := "rows"
	if n.Added == 1 {
		noun = "row"
	}
	return fmt.Sprintf("%d %s added, %d changed, %d deleted", n.Added, noun, n.Changed, n.Deleted)
}
