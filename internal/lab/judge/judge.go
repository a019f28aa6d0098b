// Package judge checks a record of what laptops sent and were told against tabletrail's promises. It shares no code
// with the product: what it expects follows from the documents and from the graph of commits.
//
// Every scenario with real processes writes a [Record], and leaves out the parts that it doesn't observe.
// What the judge believes about the product is in four places, and the checks ask those:
//
//	exits, outcomes   what a command may answer (answers.go)
//	keeps, owes       where and when work must be found once it is saved (saved.go)
//	addWrite          what each answer says about a shared branch, and when (shared.go)
//	package ledger    what the data at a commit shows, what clashes, and which rows may wait
package judge

import (
	"fmt"
	"time"

	"tabletrail/internal/lab/judge/ledger"
)

// A Verdict is the result of one check.
type Verdict struct {
	Check  string
	Tried  int // how many things it looked at
	Broken []string
	Note   string // what it measured, if anything
}

type judge struct {
	*Record
	*Graph
	lane
	reads   []*Call // the calls that claim to have fetched from the lane's host
	verdict *Verdict
}

type check struct {
	name string
	run  func(*judge)
}

var checks = []check{
	{"answers fit the documents", (*judge).answers},
	{"writes and reads have one order", (*judge).order},
	{"a shared branch only moves forward", onEachLane((*judge).forward)},
	{"saved work is in every later fetch", onEachLane((*judge).savedStays)},
	{"refused work never lands", (*judge).refusedNeverLands},
	{"the call after a doubt says which", onEachLane((*judge).doubtsEnd)},
	{"work in review truly clashes", onEachLane((*judge).reviewsClash)},
	{"only rows that clash are held or asked about", (*judge).onlyClashesWait},
	{"the ledger leaves little to choice", (*judge).leeway},
	{"held rows wait in plain sight", (*judge).heldRowsWait},
	{"no decision is put back, and main loses nothing", ledgerKeeps(ledger.DecisionsStay)},
	{"rules hold what they are about", ledgerKeeps(ledger.RulesHold)},
	{"a carrier is not the survey, and its work gets home", (*judge).carriers},
	{"a saved photo can be opened, and has its bytes", (*judge).photos},
	{"forged work never lands, and honest work gives no warning", (*judge).names},
	{"an author hears that work was rejected", (*judge).news},
	{"a date names main as it stood then", (*judge).dates},
	{"a restored host is noticed and refilled", (*judge).restored},
	{"a linked file's edits are taken once, and it ends as the tables", (*judge).linked},
	{"an upgrade refuses only whom it must", (*judge).upgrade},
	{"local commits survive", (*judge).localCommits},
	{"rows, counts and cells are right", (*judge).data},
	{"no side is picked silently", ledgerKeeps(ledger.NoSideIsPicked)},
	{"a merge is the same everywhere", (*judge).sameMerge},
}

// Check holds the record against every promise.
func Check(r *Record) []Verdict {
	j := newJudge(r)
	var verdicts []Verdict
	for _, c := range checks {
		verdicts = append(verdicts, j.apply(c))
	}
	return verdicts
}

// newJudge returns a judge of the survey's main.
func newJudge(r *Record) *judge {
	j := (&judge{Record: r, Graph: NewGraph(r)}).onLane(surveysMain)
	j.followBranches()
	return j
}

func (j *judge) apply(c check) Verdict {
	j.verdict = &Verdict{Check: c.name}
	c.run(j)
	return *j.verdict
}

// want counts one trial, and notes the message if it failed.
func (j *judge) want(ok bool, format string, args ...any) {
	j.verdict.Tried++
	if !ok {
		j.verdict.Broken = append(j.verdict.Broken, fmt.Sprintf(format, args...))
	}
}

// before reports whether one moment surely came before another, whichever clocks they were read from.
func (j *judge) before(early, late time.Duration) bool { return early+j.Skew < late }

// findCall returns the first of these calls that is wanted, or nil.
func findCall(calls []*Call, wanted func(*Call) bool) *Call {
	for _, c := range calls {
		if wanted(c) {
			return c
		}
	}
	return nil
}
