package judge

import (
	"slices"
	"strings"
)

// exits lists what each command may answer besides 0, with no disk damaged. Any may be killed.
var exits = map[string][]int{
	"sync":   {Conflict, Unreachable, Unknown},
	"push":   {Refused, Unreachable, Unknown},
	"delete": {Refused, Unreachable, Unknown},
	"fetch":  {Unreachable},
	"clone":  {Unreachable},
	"verify": {Unreachable},
	"gc":     {Unreachable, Unknown},
	"pull":   {Conflict, Unreachable},
	"review": {Conflict, Unreachable},
	"merge":  {Conflict},
	"commit": {Conflict},
}

// outcomes tells, for each outcome that a sync may report, whether the rest of its answer fits.
var outcomes = map[string]func(*Call) bool{
	NothingToSave: func(c *Call) bool { return c.Exit == Done },
	Landed:        func(c *Call) bool { return c.Exit == Done && c.Saved > 0 && !c.ForReview },
	Queued:        func(c *Call) bool { return c.Exit == Done && c.Saved > 0 && c.Merged == 0 && !c.Report.UpToDate },
	InReview: func(c *Call) bool {
		return c.Exit == Conflict && c.ForReview && strings.HasPrefix(c.Report.ReviewBranch, ReviewPrefix)
	},
}

// ReportFits reports whether a sync's report agrees with its exit code and with its `saved` line.
func (c *Call) ReportFits() bool {
	fits, known := outcomes[c.Report.Outcome]
	return known && fits(c) && c.filesFit()
}

// filesFit reports whether `saved` was printed just when no file was left, if the call had files to speak of.
func (c *Call) filesFit() bool {
	if c.FilesUnsent {
		return c.AllSaved == 0
	}
	return c.AllSaved > 0 || !c.sendsFiles()
}

// sendsFiles reports whether a sync still had files to send when its rows were saved.
func (c *Call) sendsFiles() bool { return strings.HasPrefix(c.SavedLine, "rows ") }

func (c *Call) hasDocumentedExit() bool {
	switch c.Exit {
	case Done, Killed:
		return true
	case Failed:
		return c.Tolerated || c.isTooOld() || c.isTooEarly()
	case Late:
		return c.Opened
	}
	return slices.Contains(exits[c.Verb], c.Exit)
}

// answers checks each call by itself. It is also where a failed `verify` or `gc` shows.
func (j *judge) answers() {
	for _, c := range j.Calls {
		j.want(c.hasDocumentedExit(), "%v is no documented answer: %s", c, c.Stderr)
		if c.Offline && c.Exit != Killed && c.Exit != Failed {
			timedOut := c.Exit == Unknown && slices.Contains(c.Args, "--timeout")
			j.want(c.Exit == Unreachable || timedOut, "%v had no link at all", c)
		}
		if c.Verb == "sync" && c.Exit >= 0 {
			j.syncAnswer(c)
		}
	}
}

func (j *judge) syncAnswer(c *Call) {
	if !c.Answered() {
		j.want(c.Saved == 0, "%v printed `saved`, so its exit code should stand", c)
		return
	}
	report := c.Report
	j.want(c.ReportFits(), "%v reports %q: %s", c, report.Outcome, c.Stderr)
	j.want(j.namesItsCommit(c), "%v reports commit %.12s, not %.12s", c, report.Commit, c.Sent)
	j.want(!report.WaitsWhole || c.ForReview && (!report.UpToDate || j.goesOn(c)), "%v says that all its work waits", c)
	if c.ReadItsHost() {
		j.want(j.namesItsHead(c), "%v reports head %.12s, but its host's is %.12s", c, report.Head, c.Seen[c.Branch])
		j.want(j.waitsWhole(c) || j.has(c.After, report.Head), "%v says that it is up to date, but lacks %.12s", c, report.Head)
	}
}

func (j *judge) namesItsCommit(c *Call) bool {
	named := c.Report.Commit
	return j.isOrJoins(named, c.Sent) || c.Editing && named == c.Meanwhile || c.Retry && j.has(named, c.Sent)
}

// namesItsHead allows for a lander that fetched more than it could take in, for its user's edits, its work in review or its time limit.
// On a carrier, a sync also fetches once more when it is up to date, to leave word of the home there.
// So does one that sends files after that.
func (j *judge) namesItsHead(c *Call) bool {
	mayLag := c.Editing || j.waitsWhole(c) || c.Remote != "" || slices.Contains(c.Args, "--timeout") || c.sendsFiles() || c.Report.FilesSent > 0
	return c.Report.Head == c.Seen[c.Branch] || mayLag && j.has(c.Seen[c.Branch], c.Report.Head)
}

// goesOn reports whether a sync left its laptop at the survey's main, without work that waits whole. That is only for
// a laptop which has made nothing but merges, as a curator does, and only once those are saved.
func (j *judge) goesOn(c *Call) bool {
	if !j.splits(c.lane()) || !c.ForReview || c.Meanwhile != "" || !j.has(j.Final[Main], c.After) || j.has(c.After, c.Before) {
		return false
	}
	hash := c.Before
	for len(j.Commits[hash].Parents) > 1 && !j.has(c.After, hash) {
		hash = j.Commits[hash].Parents[0]
	}
	return j.has(c.After, hash)
}

// reviewsItsOwn reports whether a review began at the shared head, since all that its laptop had waits for review.
func (j *judge) reviewsItsOwn(c *Call) bool {
	return c.Verb == "review" && slices.ContainsFunc(j.lanes(), func(l lane) bool {
		if c.Exit == Killed { // it has not said what it saw
			saved := func(sync *Call) bool {
				return sync.lane() == l && !sync.changedNothing() && sync.End < c.Start && sync.offered() == c.Before
			}
			return l.remote == "" && j.has(j.Final[l.branch], c.After) && j.has(j.Final[l.branch], c.Before) && slices.ContainsFunc(j.Calls, saved)
		}
		return l.remote == "" && c.After == c.Seen[l.branch] && j.onLane(l).isInReview(c.Seen, c.Before)
	})
}

// localCommits checks that no call, however it ends, takes a commit off the laptop's branch, and that a failure moves nothing.
func (j *judge) localCommits() {
	for _, c := range j.Calls {
		if c.Before == "" {
			continue
		}
		j.want(j.has(c.After, c.Before) || j.goesOn(c) || j.reviewsItsOwn(c), "%v dropped the laptop's commit %.12s", c, c.Before)
		if c.Verb == "commit" && c.Exit == Done {
			j.want(j.has(c.After, c.Report.Commit), "the commit that %v reported is gone", c)
		}
		if c.Meanwhile != "" {
			j.want(j.has(c.After, c.Meanwhile), "%v dropped a commit made while it ran", c)
		}
		inReview := c.Verb == "sync" && c.Exit == Conflict && j.waitsWhole(c) && !j.goesOn(c) && !j.wasSettledMeanwhile(c)
		if !c.Editing && (c.changedNothing() || inReview) {
			j.want(j.isOrJoins(c.After, c.Before), "%v moved the laptop's branch", c)
		}
	}
}

// restored checks that no laptop builds on a host that has lost work, and that they put it all back.
func (j *judge) restored() {
	if j.Restored == nil {
		return
	}
	for _, exit := range j.Restored.Before {
		j.want(exit == Failed, "a sync with the restored host exited %d", exit)
	}
	for _, exit := range j.Restored.After {
		j.want(exit == Done, "a call after the recovery exited %d", exit)
	}
	j.want(len(j.Restored.Damage) == 0, "after the recovery, verify finds %q", j.Restored.Damage)
	j.want(j.has(j.Restored.Main, j.Final[Main]), "the recovered main lacks the one that was lost")
}
