package linking

import (
	"context"
	"errors"
	"os"
	"time"

	"tabletrail/internal/files"
	"tabletrail/internal/files/linked"
	"tabletrail/internal/files/setting"
	"tabletrail/internal/repo"
)

// Refresh brings each linked file up to the head of the current branch, as far as it can.
func (ls Links) Refresh(ctx context.Context) {
	if !ls.Any() || errors.Is(ctx.Err(), context.Canceled) {
		return
	}
	w, err := ls.Repo.View()
	if err != nil || !w.Merge.IsZero() { // the command that ends the merge comes here again
		return
	}
	for _, path := range ls.paths(w.Metadata) {
		report := ls.refreshWithGrace(ctx, path)
		if report.Behind != nil || report.Written > 0 || len(report.Sentences()) > 0 {
			ls.Tell(report)
		}
	}
}

// refreshWithGrace gives a file a grace of its own, which a locked or large file before it can't use up.
func (ls Links) refreshWithGrace(ctx context.Context, path string) Report {
	ctx, cancel := withGrace(ctx)
	defer cancel()
	report := ls.refresh(ctx, path, linked.RefreshOptions{})
	if report.Behind != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		report.Behind = errOutOfTime
	}
	return report
}

var errOutOfTime = errors.New("the time ran out. The next commit or sync that has enough will do it")

// withGrace lasts a moment past a deadline, since the command has moved the branch, and most refreshes need no more.
func withGrace(ctx context.Context) (context.Context, context.CancelFunc) {
	const grace = 500 * time.Millisecond
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		return context.WithCancel(ctx)
	}
	longer, cancel := context.WithTimeout(context.WithoutCancel(ctx), max(0, time.Until(deadline))+grace)
	stop := context.AfterFunc(ctx, func() {
		if errors.Is(ctx.Err(), context.Canceled) {
			cancel()
		}
	})
	return longer, func() {
		stop()
		cancel()
	}
}

func (ls Links) refresh(ctx context.Context, path string, o linked.RefreshOptions) Report {
	const mostTries = 3
	report := Report{Path: path, Behind: linked.ErrOvertaken}
	describe := files.DescribeLinks(ls.Repo, ls.RunAt, func(setting.Message) {})
	for try := 0; try < mostTries && errors.Is(report.Behind, linked.ErrOvertaken); try++ {
		var done linked.Refreshed
		hasEditor := hasEditor(ctx, path)
		report.Behind = ls.with(ctx, path, func(f *linked.File) (err error) {
			f.HasEditor = hasEditor
			done, err = f.Refresh(ctx, ls.Repo, describe, o)
			report.Header, report.Findings = f.Header, done.Findings
			report.Written = done.Rows
			return err
		})
		if done.Wrote { // only now, since closing the file may change its stamp
			report.Behind = ls.remember(path, report.Header)
		}
	}
	report.IsCurrent = report.Behind == nil
	if report.IsCurrent {
		ls.noteIfWhole(path, report.Header)
		ls.noteIfSettled(ctx, path)
	}
	return report
}

// hasEditor reports whether a file has a log beside it. One that a crash has left goes when the file is opened and closed.
func hasEditor(ctx context.Context, path string) bool {
	hasLog := func() bool {
		_, err := os.Stat(path + "-wal")
		return err == nil
	}
	if !hasLog() {
		return false
	}
	if f, err := linked.Open(ctx, path); err == nil {
		f.Close()
	}
	return hasLog()
}

// noteIfWhole completes the record of a link that an earlier release made.
func (ls Links) noteIfWhole(path string, h linked.Header) {
	known, isLinked, _ := ls.recall(path) // the refresh has just read it
	if !isLinked || known.IsWhole || !h.Part.IsWhole() {
		return
	}
	known.IsWhole = true
	_ = ls.Repo.ChangeMetadata(func(notes *repo.Metadata) error { // or else the next refresh does
		return notes.Remember(ls.recordName(path), known, h.Commit, h.Data)
	})
}
