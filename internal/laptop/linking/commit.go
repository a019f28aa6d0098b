package linking

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/data/history"
	"tabletrail/internal/files/linked"
	"tabletrail/internal/laptop/committing"
	"tabletrail/internal/repo"
)

// ErrClash means that a linked file's edits can't be committed without a person's answer.
var ErrClash = errors.New("the file's edits clash, so they are not committed")

// Commit takes in the edits of the linked files, and commits them with every other change. If a file's clash, their merge
// is left open, and the error wraps ErrClash and repo.ErrConflicts. A merge that was open is committed first, by itself.
func (ls Links) Commit(ctx context.Context, message string) (committing.Result, error) {
	wasMerging := false
	done, err := ls.commit(ctx, func(w *repo.Work) (taken []Report, _ string, err error) {
		if wasMerging = !w.Merge.IsZero(); !wasMerging {
			taken, err = ls.takeAll(ctx, w)
		}
		return taken, message, err
	})
	if wasMerging && err == nil {
		if _, err := ls.CommitEdits(ctx); !errors.Is(err, repo.ErrNothingToCommit) {
			return done, err
		}
	}
	return done, err
}

// CommitEdits is Commit for the files' edits alone. While there are other changes it leaves all as it is. The error then
// wraps repo.ErrNothingToCommit, as it does if there are no edits.
func (ls Links) CommitEdits(ctx context.Context) (committing.Result, error) {
	if !ls.Any() {
		return committing.Result{}, repo.ErrNothingToCommit
	}
	return ls.commit(ctx, func(w *repo.Work) (taken []Report, message string, err error) {
		if w.RequireClean() != nil {
			return nil, "", repo.ErrNothingToCommit
		}
		taken, err = ls.takeAll(ctx, w)
		return taken, "Edits in " + strings.Join(seq.Map(taken, func(r Report) string { return filepath.Base(r.Path) }), ", "), err
	})
}

func (ls Links) commit(ctx context.Context, take func(*repo.Work) ([]Report, string, error)) (committing.Result, error) {
	var taken []Report
	done, err := committing.CommitAfter(ctx, ls.Laptop, func(w *repo.Work) (message string, err error) {
		taken, message, err = take(w)
		return message, err
	})
	if err == nil || errors.Is(err, repo.ErrConflicts) {
		for _, report := range taken {
			ls.Tell(report)
		}
	}
	return done, err
}

// takeAll returns a report for each file that had edits. It stops at the first that clashes, and then saves the work.
func (ls Links) takeAll(ctx context.Context, w *repo.Work) (taken []Report, err error) {
	for _, path := range ls.paths(w.Metadata) {
		before := *w
		report, err := ls.take(ctx, w, path)
		switch {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case errors.Is(err, linked.ErrMissing): // of which the refresh tells
		case err != nil:
			*w = before
			ls.Tell(Report{Path: path, Unread: err})
		case report == nil:
		case report.Conflicts > 0 && ls.Clashes != nil:
			*w = before
			ls.Clashes(path)
		case report.Conflicts > 0:
			clash := fmt.Errorf("%s: %w, and %w", filepath.Base(path), ErrClash, repo.MergeOutcome{Conflicts: report.Conflicts}.Err())
			return append(taken, *report), cmp.Or(w.Save(ctx), clash)
		default:
			taken = append(taken, *report)
		}
	}
	return taken, nil
}

// take merges one file's edits into the working set. The report is nil if it has none.
func (ls Links) take(ctx context.Context, w *repo.Work, path string) (report *Report, err error) {
	who, err := ls.Sign(w)
	if err != nil {
		return nil, err
	}
	err = ls.with(ctx, path, func(f *linked.File) error {
		edits, err := f.Edits(ctx, w)
		if err != nil || !edits.Any() {
			return err
		}
		if f.Branch != w.Branch && f.Data != w.Head.Snapshot { // as with uncommitted changes
			return fmt.Errorf("they were made on the branch %s: switch to that, or import the file", f.Branch)
		}
		outcome, err := edits.Take(ctx, w, filepath.Base(path), who)
		if outcome.Conflicts > 0 {
			w.Facts = w.Facts.WithOnce(history.Field{Tag: history.TagOwnFile, Bytes: []byte(filepath.Base(path))})
		}
		if err == nil {
			err = cmp.Or(w.RequireNothingBared(ctx, who), w.RequireAllowed(ctx)) // or the file would stop every sync
		}
		report = &Report{Path: path, Header: f.Header, Taken: edits.Counts, Conflicts: outcome.Conflicts}
		report.Doubts = edits.Doubts
		return err
	})
	return report, err
}
