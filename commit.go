package tabletrail

import (
	"context"
	"fmt"

	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/ship"
	"tabletrail/internal/repo"
)

// A CommitResult names a new commit, by its hash, and the branch that it is on.
type CommitResult struct {
	Commit string `json:"commit"`
	Branch string `json:"branch"`
	// Rows are those that it changed. It is nil for the commit that ends a merge.
	Rows *RowCounts `json:"rows,omitempty"`
	// WouldBeHeld says why a rule would hold part of the next sync for a curator, as in "drops the table counts".
	WouldBeHeld []string `json:"would_be_held,omitempty"`
	// LargeBlobs are the BLOB columns in which it put megabytes, which every copy will download.
	LargeBlobs []LargeBlobs `json:"large_blobs,omitempty"`
	// MissingFiles are those of its new FILE cells that neither this copy nor any host is known to have.
	MissingFiles []File `json:"missing_files,omitempty"`
}

// RowCounts are numbers of rows. One whose key changed was deleted and added.
type RowCounts struct {
	Added   int64 `json:"added"`
	Changed int64 `json:"changed"`
	Deleted int64 `json:"deleted"`
}

// String returns the counts as in "1 row added, 0 changed, 20 deleted".
func (n RowCounts) String() string {
	noun := "rows"
	if n.Added == 1 {
		noun = "row"
	}
	return fmt.Sprintf("%d %s added, %d changed, %d deleted", n.Added, noun, n.Changed, n.Deleted)
}

// Commit commits every change, and ends an open merge. The commit is on disk when it returns. The error may wrap
// ErrNothingToCommit or ErrConflicts.
func (db *DB) Commit(ctx context.Context, message string) (CommitResult, error) {
	return db.commit(ctx, message, func(*repo.Work) error { return nil })
}

// CommitVersion is Commit for a caller that has shown someone a Status: it commits that Version and no other.
// The error wraps ErrStale if anything has changed since.
func (db *DB) CommitVersion(ctx context.Context, message, version string) (CommitResult, error) {
	return db.commit(ctx, message, func(w *repo.Work) error { return w.RequireVersion(version) })
}

func (db *DB) commit(ctx context.Context, message string, check func(*repo.Work) error) (result CommitResult, err error) {
	err = db.edit(ctx, func(w *repo.Work, who repo.Authorship) error {
		if err := check(w); err != nil {
			return err
		}
		was := w.Head
		blobs, _ := findLargeBlobs(ctx, w) // only a warning, which must not cost the commit
		missing, err := ship.Missing(ctx, w)
		if err != nil && !format.IsDamage(err) { // damage elsewhere must not cost it either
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
			keepNews(w, who.Author, was, merged)
		}
		result = CommitResult{Commit: w.Head.Hash.String(), Branch: w.Branch, LargeBlobs: blobs, MissingFiles: convertAll(missing, fileOf)}
		if len(w.Head.Parents) == 1 {
			result.Rows = new(RowCounts(w.Head.Rows()))
		}
		result.WouldBeHeld, _ = wouldBeHeld(ctx, w) // only a warning, which must not cost the commit
		return nil
	})
	if err != nil {
		return CommitResult{}, err
	}
	return result, nil
}
