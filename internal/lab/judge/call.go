package judge

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// The exit codes that the documents give, and the two ways to end without one.
const (
	Done        = 0
	Failed      = 1
	Conflict    = 3
	Refused     = 4
	Unreachable = 5
	Unknown     = 6
	Late        = 8
	Killed      = -1
	Hung        = -2
)

// The outcomes that a sync reports.
const (
	Landed        = "landed"
	NothingToSave = "nothing-to-save"
	InReview      = "in-review"
	Queued        = "queued"
)

// A Call is one command, with what it was given and what it answered.
type Call struct {
	Laptop     string
	Verb       string // the command, or "delete" for `push --delete`
	Args       []string
	Remote     string // the carrier that it uses, or "" for the home
	Branch     string // the host's branch that it writes, if any
	Sent       string // the commit that it offers, or the head that it deletes
	Retry      bool   // an earlier try may have moved the laptop's branch on from Sent, and nobody looked
	Meanwhile  string // a commit made while it ran, which it may have taken along
	Editing    bool   // the laptop was edited while it ran
	Offline    bool   // its link was cut from start to end
	Large      bool   `json:",omitempty"` // it offers so much that no other sync need wait for it
	Old        bool   `json:",omitempty"` // an earlier release ran it
	Opened     bool   `json:",omitempty"` // it was the sync of a side branch, and has opened a merge in place of sending
	Tolerated  bool   // exit 1 is a right answer here
	Start, End time.Duration
	Saved      time.Duration // when it printed `saved` or `rows saved`, or 0
	SavedLine  string
	AllSaved   time.Duration `json:",omitempty"` // when it printed `saved`, which speaks of the files too, or 0
	Merged     time.Duration // when it printed that its work was merged, or is in review, or 0
	ForReview  bool          // that line said "for review"
	Exit       int
	Stderr     string
	Report     Report
	// FilesUnsent says that it exited 7. Exit and the report's outcome then speak of the rows alone.
	FilesUnsent bool `json:",omitempty"`

	// Swaps counts the swaps that a push or a deletion ever put on its link, and Wins those that the host took.
	Swaps, Wins int64
	// Before and After are the laptop's own head around the call, where it was looked at.
	Before, After string
	// Seen is the host's branches as the laptop has them after a call that claims to have fetched.
	Seen map[string]string
	// Held is what trail_held then had, and Unsaved what status counted, where they were looked at.
	Held    []HeldRow
	Unsaved *int `json:",omitempty"`
}

// A Report is what --json printed.
type Report struct {
	Outcome      string `json:"outcome,omitempty"`
	RowsOutcome  string `json:"rows_outcome,omitempty"`
	Commit       string `json:"commit,omitempty"`
	Head         string `json:"head,omitempty"`
	ReviewBranch string `json:"review_branch,omitempty"`
	UpToDate     bool   `json:"up_to_date,omitempty"`
	Moved        bool   `json:"moved,omitempty"`
	// HeldRows is nil in the report of a program that never splits work.
	HeldRows   *int `json:"held_rows,omitempty"`
	WaitsWhole bool `json:"waits_whole,omitempty"`
	// Home is nil in the report of a program that knows no carriers.
	Home *bool `json:"home,omitempty"`
	// FilesSent also counts those that it took over from a carrier after it was up to date.
	FilesSent int `json:"files_sent,omitempty"`
	// Queued counts the syncs that a fetch found saved and not merged.
	Queued int `json:"queued,omitempty"`
	// MergedMS is nil in the report of a program that has no queue.
	MergedMS *int64 `json:"merged_ms,omitempty"`
}

// CaughtUp reports whether a sync got all that it could: it is up to date, or only its own work in review keeps it from that.
func (r Report) CaughtUp() bool { return r.UpToDate || r.WaitsWhole }

// ReadItsHost reports whether a sync has fetched all that it could. One whose work waits whole may be cut short after
// its verdict, and only its messages say so.
func (c *Call) ReadItsHost() bool {
	return c.Report.UpToDate || c.Report.WaitsWhole && !strings.Contains(c.Stderr, "not up to date yet: ")
}

func (c *Call) String() string {
	if c == nil {
		return "no call"
	}
	return fmt.Sprintf("%s's `%s` (%v to %v, exit %d)", c.Laptop, strings.Join(c.Args, " "),
		c.Start.Round(time.Millisecond), c.End.Round(time.Millisecond), c.Exit)
}

// RanOutOfTime reports whether the call had a --timeout, and lasted as long.
func (c *Call) RanOutOfTime() bool {
	at := slices.Index(c.Args, "--timeout")
	if at < 0 {
		return false
	}
	limit, err := time.ParseDuration(c.Args[at+1])
	return err == nil && c.End-c.Start >= limit
}

// Answered reports whether the call did its job, with or without a conflict.
func (c *Call) Answered() bool { return c.Exit == Done || c.Exit == Conflict }

// offers reports whether the call asks the host to save a commit.
func (c *Call) offers() bool { return c.Verb == "sync" || c.Verb == "push" }

// offered is the commit that the call asked the host to save.
func (c *Call) offered() string {
	if c.Verb == "sync" && c.Report.Commit != "" {
		return c.Report.Commit
	}
	return c.Sent
}

// acknowledged returns when the call said that its commit was safe.
func (c *Call) acknowledged() (time.Duration, bool) {
	if c.Saved > 0 {
		return c.Saved, true
	}
	return c.End, c.offers() && c.Exit == Done
}

// decided returns when the call said that its commit was on a branch. Saved work is until then in the queue.
func (c *Call) decided() (time.Duration, bool) {
	savedAt, acknowledged := c.acknowledged()
	switch {
	case c.Merged > 0:
		return c.Merged, true
	case c.Verb != "sync":
		return savedAt, acknowledged
	case !c.Answered() || c.Report.Outcome == Queued:
		return 0, false
	case c.Report.Outcome == NothingToSave && c.Report.MergedMS != nil:
		return c.End, true
	}
	return savedAt, acknowledged
}

// changedNothing reports whether the exit code says that the call had no effect, and never will.
func (c *Call) changedNothing() bool {
	return c.Exit == Failed || c.Exit == Refused || c.Exit == Unreachable || c.Exit == Late && c.Opened
}

// cutShort reports whether the call ended before it could say how it had gone.
func (c *Call) cutShort() bool { return c.Exit == Unknown || c.Exit == Killed || c.Exit == Hung }

// doubtful reports whether the call's write may or may not have happened.
// A push that sent no swap has written nothing, however it ended.
func (c *Call) doubtful() bool {
	switch c.Verb {
	case "sync":
		return c.cutShort() && c.Saved == 0
	case "push", "delete":
		return c.cutShort() && c.Swaps > 0
	}
	return false
}
