package syncing

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"tabletrail/internal/base/seq"
	"tabletrail/internal/bucket"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/laptop"
	"tabletrail/internal/laptop/gate"
	"tabletrail/internal/laptop/news"
	"tabletrail/internal/laptop/standby"
	"tabletrail/internal/members/audit"
	"tabletrail/internal/remote/land"
	"tabletrail/internal/remote/ship"
	"tabletrail/internal/repo"
	"tabletrail/internal/repo/inspect"
)

// A Report is what a sync did. It adds to what became of the rows the fields that the root package's SyncReport describes.
type Report struct {
	land.Report
	RestLanded   bool
	Held         []HeldRow
	OwnHeld      int
	UnsharedTags []string
	Notes        []string
	News         []news.Item
	Findings     []audit.Finding

	Copies            int
	OneCopy, HomeDown error

	RowsSent, RowsReceived int64
	RowCounts              table.Counts

	FilesSent, UnsentFiles, FilesToCarry ship.Tally
	AwaitsFiles                          bool

	RowsSavedAfter, SavedAfter, MergedAfter, Total time.Duration
	Requests, BytesUp, BytesDown                   int64
}

// completeReport adds what became of the rows. The work is done, so it has no errors.
func completeReport(ctx context.Context, l *laptop.Laptop, report *Report, before *repo.Work, remoteName string, arrived []news.Item) {
	_ = countRows(ctx, l, report, before, remoteName)
	report.Notes = news.Notes(arrived)
	report.News = arrived
	if err := l.CheckArrivals(ctx, before); err != nil {
		report.Notes = append(report.Notes, err.Error())
	}
	if after, err := l.Repo.View(); err == nil {
		report.Findings, _ = audit.Findings(after.Metadata)
		report.RestLanded, _ = restLanded(ctx, after, *report, remoteName)
		if report.AtHome {
			report.UnsharedTags, _ = inspect.UnsharedTags(after, remoteName)
			report.Notes = append(report.Notes, unseenNotes(ctx, l, before, after, remoteName)...)
		} else {
			report.Notes = append(report.Notes, carriedDoubts(ctx, after)...)
		}
		report.Notes = append(report.Notes, cameBackNotes(after, before.Head)...)
	}
	if report.Behind != nil {
		return
	}
	if err := tellHeld(ctx, l, report, before.Head); err != nil {
		report.Notes = append(report.Notes, fmt.Sprint("can't tell which rows wait for review: ", err))
	}
}

// unseenNotes tells a curator if what she has approved is not what she saw.
func unseenNotes(ctx context.Context, l *laptop.Laptop, before, after *repo.Work, home string) []string {
	tables, err := gate.FrozenUnseen(ctx, l, before, after, home)
	if err != nil {
		return []string{fmt.Sprint("can't tell whether others have changed the rows that your work freezes: ", err)}
	}
	if len(tables) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("your work freezes rows of %s that others had changed meanwhile: check those in the diff %s..%s",
		strings.Join(tables, " and "), before.Head.Hash.Short(), after.Head.Hash.Short())}
}

// addLooseEnds says what a sync has left undone, and revokes what has arrived too late for a revocation.
func addLooseEnds(ctx context.Context, l *laptop.Laptop, report *Report, before *repo.Work, done land.Report) {
	report.Behind = cmp.Or(report.Behind, done.Unread)
	if done.LargeWaits != nil {
		report.Notes = append(report.Notes, done.LargeWaits.Error())
	}
	if done.Undone != nil {
		report.Notes = append(report.Notes, fmt.Sprint("the next sync tries this again: ", done.Undone))
	}
	if !report.AtHome {
		return
	}
	if err := l.RenewHostKeyAsFetched(ctx); err != nil {
		report.Notes = append(report.Notes, fmt.Sprint("sync again, since ", err))
	}
	if note, err := revokeLate(ctx, l, before); err != nil {
		report.Notes = append(report.Notes, err.Error())
	} else if note != "" {
		report.Notes = append(report.Notes, note)
	}
	report.Notes = append(report.Notes, keepUpReaders(ctx, l)...)
}

// A syncWatch times the steps of one sync.
type syncWatch struct {
	began                              time.Time
	stats                              *bucket.Stats
	rowsSaved, saved, merged, upToDate time.Duration
	filesSent, unsent                  ship.Tally
	awaitsFiles                        bool
	// second is nil for a sync with the standby itself.
	second *standby.Sync
}

// listener returns the function that notes when a step was reached, and tells the caller if there is one.
func (w *syncWatch) listener(after *time.Duration, tell func(Report)) func(land.Report) {
	return func(r land.Report) {
		*after = time.Since(w.began)
		if tell != nil {
			r.Behind = cmp.Or(r.Behind, r.Unread)
			tell(w.describe(r))
		}
	}
}

func (w *syncWatch) describe(r land.Report) Report {
	report := Report{Report: r}
	w.update(&report)
	return report
}

// update sets what a report says of times, files and traffic.
func (w *syncWatch) update(report *Report) {
	if w.second != nil && report.AtHome {
		report.Copies, report.OneCopy = w.second.Copies(report.Commit)
	}
	report.RowsSavedAfter = w.rowsSaved
	report.SavedAfter = w.saved
	report.MergedAfter = w.merged
	report.Total = cmp.Or(w.upToDate, time.Since(w.began))
	report.FilesSent = w.filesSent
	report.UnsentFiles = w.unsent
	report.AwaitsFiles = w.awaitsFiles
	report.Requests = w.stats.Requests.Load()
	report.BytesUp = w.stats.BytesUp.Load()
	report.BytesDown = w.stats.BytesDown.Load()
}

// cameBackNotes tell of commits that were taken back here, and that a sync has brought.
func cameBackNotes(w *repo.Work, before *history.Commit) []string {
	commits, _ := w.CameBack(before) // the sync is done
	return seq.Map(commits, func(c *history.Commit) string {
		return fmt.Sprintf("commit %s was taken back here, but a copy of this folder has synced it. If its changes were committed again, "+
			"they are there twice: revert it", c.Hash.Short())
	})
}
