package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tabletrail"
)

func savedLine(report tabletrail.SyncReport, remote string) string {
	switch {
	case !report.Home:
		return fmt.Sprintf("saved on %s, a carrier: work that is only there is not yet in the survey", remote)
	case report.Outcome == tabletrail.NothingToSave && len(report.Carried) == 0 && report.FilesSent.Files == 0:
		return "saved already: the host has all of this laptop's commits" + copiesClause(report)
	default:
		return "saved: this laptop's work is safe on the host" + copiesClause(report)
	}
}

func (a *app) tellMerged(report tabletrail.SyncReport, remote string) {
	kept := "saved"
	if report.AwaitsFiles { // no line may start with "saved" yet
		kept = "kept"
	}
	switch {
	case report.Untried:
		a.tell("%s for review on %s, unmerged, since merging it failed, took too long, crashed a laptop or took all its memory", kept, report.ReviewBranch)
	case report.Outcome == tabletrail.InReview && report.Home:
		a.tell("%s for review on %s, %s: %s", kept, report.ReviewBranch, whyItWaits(report), plural(report.HeldRows, "row"))
	case report.Outcome == tabletrail.InReview:
		a.tell("%s for review on %s of %s, %s: all %s", kept, report.ReviewBranch, remote, whyItWaits(report), plural(report.HeldRows, "row"))
	case report.Outcome == tabletrail.Landed && report.Home:
		a.tell("merged into the shared branch")
	case report.Outcome == tabletrail.Landed:
		a.tell("merged with the crew's work on %s", remote)
	}
}

func (a *app) tellRowsSaved(report tabletrail.SyncReport, remote string) {
	where := ""
	if !report.Home {
		where = fmt.Sprintf(" on %s, a carrier, and so not yet in the survey", remote)
	}
	if report.UnsentFiles.Files > 0 {
		a.tell("rows saved%s, with %s still to send: keep this laptop open", where, countFiles(report.UnsentFiles))
	} else if report.AwaitsFiles {
		a.tell("rows saved%s, with files still to check, since the host may lack some: keep this laptop open", where)
	}
}

func (a *app) tellSendingFiles(report tabletrail.SyncReport) {
	if report.Behind == nil && !report.WaitsWhole {
		a.tell("up to date: you can work now, while this sends %s", countFiles(report.UnsentFiles))
	} else {
		a.tell("sending %s", countFiles(report.UnsentFiles))
	}
}

func whyItWaits(report tabletrail.SyncReport) string {
	switch {
	case report.Conflicts > 0:
		return "since it clashes with others' work in " + plural(report.Conflicts, "place")
	case report.ByRule:
		return "under the survey's rules"
	}
	return "since it goes with other work that waits"
}

// tellEnded says what a sync sent, and what became of this person's work.
func (a *app) tellEnded(db *tabletrail.DB, report *tabletrail.SyncReport, remote string) {
	if report.SentAgain != "" {
		a.tell("this work was sent again, since an earlier try had been set aside: %s", oneLine(report.SentAgain))
	}
	a.tellCarried(report.Carried)
	if report.FilesSent.Files > 0 {
		a.tell("sent %s", countFiles(report.FilesSent))
	}
	if report.FilesToCarry.Files > 0 {
		a.tell("took along %s of the crew's, which the next sync with the survey's home sends", countFiles(report.FilesToCarry))
	}
	if report.RowsSent+report.RowsReceived > 0 {
		a.tell("sent %s, received %d", plural(report.RowsSent, "row"), report.RowsReceived)
	}
	if report.RowCounts != (tabletrail.RowCounts{}) {
		a.tell("what was sent has %s", report.RowCounts)
	}
	report.Decided = a.tellNews(db, report.News, report.Notes)
	a.tellHeld(*report)
	a.tellAll(warningLines(report.Warnings))
	if len(report.UnsharedTags) > 0 {
		a.tell("%s", unsharedTagsLine(remote, report.UnsharedTags))
	}
	if state, err := db.State(); err == nil && !report.Home && report.Outcome != tabletrail.OnStandby && !slices.ContainsFunc(state.Remotes(), isHome) {
		address, _ := state.HomeAddress() // the sync has just read it
		a.tell("%s", noHomeLine(address))
	}
}

// tellNews tells all unread news and marks it as read, and returns how many decisions it had. It then tells those of a
// command's notes that don't just repeat the news which arrived with it.
func (a *app) tellNews(db *tabletrail.DB, arrived []tabletrail.News, notes []string) (decisions int) {
	unread := arrived
	if state, err := db.State(); err == nil {
		if all, err := state.News(); err == nil {
			unread = all
		}
	}
	a.tellAll(tabletrail.NotesOf(unread))
	var ids []string
	for _, item := range unread {
		ids = append(ids, item.ID)
	}
	_ = db.MarkRead(ids...) // at worst it is told again
	told := tabletrail.NotesOf(arrived)
	a.tellAll(slices.DeleteFunc(notes, func(note string) bool { return slices.Contains(told, note) }))
	return tabletrail.DecisionsIn(unread)
}

func isHome(remote tabletrail.Remote) bool { return remote.Home }

func noHomeLine(address string) string {
	return fmt.Sprintf("this laptop has no remote for the survey's home, %s: 'tabletrail remote add NAME URL' adds one", oneLine(address))
}

// tellCarried gives one line to each author whose work went along.
func (a *app) tellCarried(carried []tabletrail.CarriedWork) {
	var authors []string
	syncs, reviews := map[string]int{}, map[string][]string{}
	for _, c := range carried {
		if c.Branch != "main" {
			a.tell("carried: work of %s, which is now on %s", oneLine(c.Author), c.Branch)
			continue
		}
		if syncs[c.Author]++; syncs[c.Author] == 1 {
			authors = append(authors, c.Author)
		}
		if c.Outcome == tabletrail.InReview && !slices.Contains(reviews[c.Author], c.ReviewBranch) {
			reviews[c.Author] = append(reviews[c.Author], c.ReviewBranch)
		}
	}
	for _, author := range authors {
		fate := "merged"
		if len(reviews[author]) > 0 {
			fate = "with rows that wait on " + some(reviews[author])
		}
		a.tell("carried: %s of %s, %s", plural(syncs[author], "sync"), oneLine(author), fate)
	}
}

// lastLine says where a sync has left the laptop.
func lastLine(report tabletrail.SyncReport, remote string) string {
	const left = "this laptop's branch is left as it is"
	switch {
	case report.RowsOutcome == tabletrail.Queued:
		return "not merged yet, which the next sync of any laptop will do: " + explain(report.Behind)
	case errors.Is(report.Behind, tabletrail.ErrClosed):
		return "only read, with nothing to send: " + explain(report.Behind)
	case report.Behind != nil:
		return "not up to date yet: " + explain(report.Behind)
	case report.Outcome == tabletrail.OnStandby:
		return "up to date with the standby"
	case report.WentOn:
		return "up to date, without the decisions that wait"
	case report.WaitsWhole && report.Conflicts == 0: // a rule holds it
		return left
	case report.WaitsWhole && remote == tabletrail.Origin:
		return left + ". To settle the clash here instead, run pull"
	case report.WaitsWhole:
		return fmt.Sprintf("%s. To settle the clash here instead, run 'tabletrail pull %s'", left, remote)
	case !report.Home:
		return "up to date with " + remote
	default:
		return "up to date"
	}
}

// tellHeld says which of this person's rows have been held, and why.
func (a *app) tellHeld(report tabletrail.SyncReport) {
	const mostAlike = 3
	told := map[string]int{}
	for _, row := range report.Held {
		told[row.Table+row.Reason]++
		if told[row.Table+row.Reason] <= mostAlike {
			a.tell("held: %s: %s", strings.TrimSpace(row.Table+" "+cmp.Or(oneLine(row.Label), row.RowKey)), oneLine(row.Reason))
		}
	}
	if report.OwnHeld > 0 {
		a.tell("%s", ownHeldLine(report.OwnHeld))
	}
}

func ownHeldLine(rows int) string {
	return fmt.Sprintf("waiting for review: %s of yours, which the table trail_held lists", plural(rows, "row"))
}
