package judge

import (
	"fmt"
	"slices"
	"strings"

	"tabletrail/internal/lab/judge/ledger"
)

// ledgerKeeps returns the check of one of the promises that the ledger holds each commit to.
func ledgerKeeps(p ledger.Promise) func(*judge) {
	return func(j *judge) {
		j.verdict.Tried += j.ledger.Tried[p]
		for _, f := range j.ledger.Faults {
			if f.Promise == p {
				j.verdict.Broken = append(j.verdict.Broken, f.Text)
			}
		}
	}
}

// onlyClashesWait needs every side of a clash, and so can't be told from a region's record.
func (j *judge) onlyClashesWait() {
	if !j.IsRegion {
		ledgerKeeps(ledger.OnlyClashesWait)(j)
	}
}

// Of the cells that merges bring, the ledger may leave at most mostLeeway to the product's choice, once there are enough.
const (
	mostLeeway  = 0.25
	enoughCells = 2000
)

// leeway keeps "may clash" from growing until the ledger demands nothing.
func (j *judge) leeway() {
	met, asked := j.ledger.Met, j.ledger.Asked
	all := met[ledger.Never] + met[ledger.May] + met[ledger.Must]
	j.verdict.Note = fmt.Sprintf("of %d merged cells, %d must clash and %d may, of which %d did", all, met[ledger.Must], met[ledger.May], asked[ledger.May])
	j.want(all < enoughCells || float64(met[ledger.May]) <= mostLeeway*float64(all), "too many cells may clash or not")
}

// followBranches shows the ledger each step of the survey's main that a read saw.
func (j *judge) followBranches() {
	heads := j.headsInOrder()
	for i := 1; i < len(heads); i++ {
		j.ledger.CheckGuarded(Main, heads[i-1], heads[i])
		j.ledger.CheckKept(heads[i-1], heads[i])
	}
}

// headsInOrder returns the lane's heads that were seen, oldest first.
func (j *judge) headsInOrder() []string {
	heads := []string{j.final()[j.branch]}
	for _, read := range j.reads {
		if head := read.Seen[j.branch]; head != "" && !slices.Contains(heads, head) {
			heads = append(heads, head)
		}
	}
	slices.SortFunc(heads, func(a, b string) int { return j.history(a).Cmp(j.history(b)) }) // a superset is greater
	return heads
}

// reviewsClash checks that work goes to review only for a cause, and waits whole only if it can't be split.
func (j *judge) reviewsClash() {
	for _, c := range j.Calls {
		if c.Verb != "sync" || c.Remote != j.remote || c.Branch != j.branch || !c.ForReview && !j.endsInReviewUnheard(c) {
			continue
		}
		tips := j.tipsOf(c)
		isSplit := j.splits(j.lane) && !c.Report.WaitsWhole && (slices.ContainsFunc(tips, j.wasSplit) || j.splitFirstTry(c))
		if c.Report.UpToDate && c.Report.HeldRows != nil && !c.Report.WaitsWhole && !isSplit {
			j.want(j.wasSettledMeanwhile(c), "%v was sent to review and is up to date, but it was not split, or not by main at home", c)
		}
		to := j.headAfterDeciding(c)
		j.want(isSplit || j.mayAllWait(c, tips, to), "all of %v waits, but it clashes with nothing in %.12s, or could have been split", c, to)
	}
}

// splitFirstTry reports whether a sync has the work of an earlier one of its laptop's, which never heard that it was split.
func (j *judge) splitFirstTry(c *Call) bool {
	return slices.ContainsFunc(j.Calls, func(early *Call) bool {
		isFirstTry := early.Verb == "sync" && early.Remote == c.Remote && j.isOwn(c.Laptop, early) && early.End <= c.Start && !early.ForReview
		return isFirstTry && j.has(c.offered(), early.offered()) && !j.has(j.headBefore(c), early.offered()) && j.wasSplit(early.offered())
	})
}

// mayAllWait reports whether any of a sync's tips had cause to wait whole, by the time that the lane reached a head.
func (j *judge) mayAllWait(c *Call, tips []string, to string) bool {
	from := j.headBefore(c)
	branch := ledger.Branch{Guarded: j.remote == "", Splits: j.splits(j.lane)}
	mayWait := func(tip string) bool { return j.ledger.MayWaitWhole(tip, branch, from, to) }
	return j.hasForgery(c.offered(), from) || slices.ContainsFunc(tips, mayWait) || j.overrulesWaiting(c)
}

// overrulesWaiting reports whether a sync to the home has a member's answer that drops part of a colleague's sync which waits whole.
func (j *judge) overrulesWaiting(c *Call) bool {
	if j.remote != "" || j.Rules == (ledger.Rules{}) {
		return false
	}
	var shared []string
	for _, l := range j.lanes() {
		if l.remote == "" {
			shared = append(shared, j.onLane(l).headBefore(c))
		}
	}
	return slices.ContainsFunc(j.reads, func(read *Call) bool {
		for name, head := range read.Seen {
			waits := strings.HasPrefix(name, ReviewPrefix) && read.Start < c.End
			if waits && j.ledger.OverrulesWaiting(c.offered(), head, j.Commits[head].Author, shared...) {
				return true
			}
		}
		return false
	})
}

// wasSettledMeanwhile reports whether work that a sync had sent to review was merged, by somebody who settled it,
// before that sync ended.
func (j *judge) wasSettledMeanwhile(c *Call) bool {
	return c.Report.UpToDate && j.has(c.Report.Head, c.offered())
}

// tipsOf returns the commits that a sync may mean when it says that its work waits. Beside its own, those are the
// earlier ones that its user had synced to a carrier, and that the lane lacked.
func (j *judge) tipsOf(c *Call) []string {
	tips := []string{c.offered()}
	if c.Exit < 0 && c.Meanwhile != "" {
		tips = append(tips, c.Meanwhile)
	}
	before := j.headBefore(c)
	for _, early := range j.Calls {
		onCarrier := early.Verb == "sync" && early.Remote != c.Remote && early.Remote != ""
		person := j.People[c.Laptop]
		isHers := j.isOwn(c.Laptop, early) || person != "" && j.People[early.Laptop] == person
		if onCarrier && isHers && early.End <= c.Start && !j.has(before, early.offered()) {
			tips = append(tips, early.offered())
		}
	}
	return tips
}

// isOwn reports whether a call was made in a laptop's folder, also before that was copied from another.
func (r *Record) isOwn(laptop string, c *Call) bool {
	copied := r.Copies[laptop]
	return c.Laptop == laptop || c.Laptop == copied.Of && c.End <= copied.At
}

// endsInReviewUnheard reports whether a sync left its work in the queue, from where it went to review for good.
func (j *judge) endsInReviewUnheard(c *Call) bool {
	_, decided := c.decided()
	return c.Saved > 0 && !decided && !j.has(j.final()[j.branch], c.offered()) && j.keeps(j.final(), c)
}

// headBefore is the last head of the lane that was read before the call's commit was first offered, or "".
func (j *judge) headBefore(c *Call) (head string) {
	first := findCall(j.Calls, func(other *Call) bool { return other == c || other.offers() && other.Sent == c.Sent })
	for _, read := range j.reads {
		if j.before(read.End, first.Start) && !j.has(head, read.Seen[j.branch]) {
			head = read.Seen[j.branch]
		}
	}
	return head
}

// headAfterDeciding is the earliest head of the lane that was read after the call had heard its verdict.
func (j *judge) headAfterDeciding(c *Call) string {
	decidedAt, decided := c.decided()
	var first *Call
	for _, read := range j.reads {
		isAfter := read == c || decided && j.before(decidedAt, read.Start)
		if isAfter && (first == nil || read.End < first.End) {
			first = read
		}
	}
	if first == nil {
		return j.final()[j.branch]
	}
	return first.Seen[j.branch]
}

// sameMerge checks that a merge has the conflict rows that the graph predicts, can't be committed with them, and
// comes out the same on every laptop.
func (j *judge) sameMerge() {
	earlier := map[[2]string]Merge{}
	for _, m := range j.Merges {
		if len(m.Places) > 0 {
			j.want(m.CommitExit == Conflict, "%s's commit exited %d while conflict rows remained", m.Laptop, m.CommitExit)
		}
		if m.Theirs == "" {
			continue
		}
		j.hasItsConflicts(m)
		pair := [2]string{m.Ours, m.Theirs}
		if other, ok := earlier[pair]; ok {
			same := m.Hash == other.Hash && m.Conflicts == other.Conflicts
			j.want(same, "%s and %s merged %.12s and %.12s differently", m.Laptop, other.Laptop, m.Ours, m.Theirs)
		}
		earlier[pair] = m
	}
}

func (j *judge) hasItsConflicts(m Merge) {
	want := j.ledger.Clashes(m.Ours, m.Theirs, m.Pulls)
	for _, p := range m.Places {
		j.want(want[p] != ledger.Never, "%s merged %.12s and %.12s with a needless conflict in %v", m.Laptop, m.Ours, m.Theirs, p)
	}
	for p, clash := range want {
		j.want(clash != ledger.Must || slices.Contains(m.Places, p), "%s merged %.12s and %.12s with no conflict in %v", m.Laptop, m.Ours, m.Theirs, p)
	}
}
