package judge

import (
	"maps"
	"math/big"
	"slices"
)

// keeps reports whether the host's branches have the work that a call saved for the lane, in a place where it may be.
func (j *judge) keeps(branches map[string]string, c *Call) bool {
	commit := c.offered()
	if j.has(branches[j.branch], commit) {
		return true
	}
	if _, decided := c.decided(); decided && !j.mayWaitWhole(c) {
		return false
	}
	if named := c.Report.ReviewBranch; named != "" {
		return j.has(branches[named], commit)
	}
	return j.isInReview(branches, commit)
}

// waitsWhole reports whether a call said that all its work waits for review.
func (j *judge) waitsWhole(c *Call) bool {
	return c.ForReview && (c.Report.WaitsWhole || !j.splits(c.lane()))
}

// mayWaitWhole is waitsWhole, but also for a call that ended before it said how much waits, or after
// somebody had settled it.
func (j *judge) mayWaitWhole(c *Call) bool {
	return j.waitsWhole(c) || c.ForReview && (!c.Report.UpToDate || !j.wasSplit(c.offered()))
}

// owes reports whether a read must show a call's work on a branch. Any must once that is merged. From the moment that
// it is saved, a sync that is up to date must, unless it is large.
func (j *judge) owes(read, c *Call) bool {
	if decidedAt, decided := c.decided(); read == c || decided && j.before(decidedAt, read.Start) {
		return true
	}
	savedAt, _ := c.acknowledged()
	return read.Verb == "sync" && !c.Large && j.before(savedAt, read.Start)
}

// fetchShowsTheQueue checks that a fetch counts in the queue all that was saved before it began, and that it finds on no branch.
func (j *judge) fetchShowsTheQueue(read *Call) {
	lacked := map[string]bool{}
	for _, c := range j.Calls {
		if c.lane() == j.lane && c.Saved > 0 && j.before(c.Saved, read.Start) && !j.keeps(read.Seen, c) {
			lacked[c.offered()] = true
		}
	}
	j.want(len(lacked) <= read.Report.Queued, "%v lacks %d saved syncs, and found %d in the queue", read, len(lacked), read.Report.Queued)
}

// keepsAsOfItsHead is keeps for the branches that a read saw, but for a sync with the head that it says the laptop has.
// Work that waited whole is no part of that head, and may have left its review branch for a later one.
func (j *judge) keepsAsOfItsHead(read, c *Call) bool {
	if !read.Report.UpToDate || j.waitsWhole(c) || j.leftReviewAfter(read, c) {
		return j.keeps(read.Seen, c)
	}
	seen := maps.Clone(read.Seen)
	seen[read.Branch] = read.Report.Head
	return j.keeps(seen, c)
}

// leftReviewAfter reports whether a call's work waited whole until after the head that a sync reports, and is on the branch that
// the sync then fetched. The call may have ended before it heard so. Work that is known to have landed by itself didn't wait.
func (j *judge) leftReviewAfter(read, c *Call) bool {
	commit := c.offered()
	if _, decided := c.decided(); decided && !j.mayWaitWhole(c) {
		return false
	}
	showsItLanded := func(other *Call) bool {
		head := other.Seen[read.Branch]
		return j.has(head, commit) && !j.cameByReview(head, commit)
	}
	return !j.has(read.Report.Head, commit) && j.cameByReview(read.Seen[read.Branch], commit) && !slices.ContainsFunc(j.reads, showsItLanded)
}

// cameByReview reports whether a head's history has a review or a rejection that brought a commit in.
func (j *judge) cameByReview(head, commit string) bool {
	for hash, merge := range j.Commits {
		if len(merge.Parents) < 2 || !j.has(head, hash) || !j.has(hash, commit) || j.has(merge.Parents[0], commit) {
			continue
		}
		if deed := j.deedOf(hash); deed.Reviews || deed.Rejects {
			return true
		}
	}
	return false
}

// savedStays checks acknowledged work for a shared branch, in review or not. Other branches may be deleted: order checks those.
func (j *judge) savedStays() {
	for _, read := range j.reads {
		if read.Verb == "fetch" {
			j.fetchShowsTheQueue(read)
		}
	}
	for _, c := range j.Calls {
		if _, ok := c.acknowledged(); !ok || c.lane() != j.lane {
			continue
		}
		j.want(j.keeps(j.final(), c), "the final clone lacks what %v saved", c)
		for _, read := range j.reads {
			if j.owes(read, c) {
				j.want(j.keepsAsOfItsHead(read, c), "%v lacks what %v saved", read, c)
			}
		}
	}
	if j.remote == "" {
		j.endsWithAll()
	}
}

func (j *judge) endsWithAll() {
	for _, w := range j.Works {
		if w.Earlier {
			j.want(j.HasWork(j.Final[Main], w.Name), "the final main lacks %s, which was saved before the run", w.Name)
		}
	}
	for _, commit := range j.Owed[j.branch] {
		j.want(j.has(j.Final[j.branch], commit), "the final %s lacks %.12s, after every sync and review", j.branch, commit)
	}
}

// forward checks that no read of a shared branch is behind or beside one that had ended before it began.
func (j *judge) forward() {
	for _, late := range j.reads {
		ahead := findCall(j.reads, func(early *Call) bool {
			return j.before(early.End, late.Start) && !j.has(late.Seen[j.branch], early.Seen[j.branch])
		})
		j.want(ahead == nil, "%v lacks the %s that %v saw", late, j.branch, ahead)
		j.want(j.has(j.final()[j.branch], late.Seen[j.branch]), "the final %s lacks the one that %v saw", j.branch, late)
	}
}

// refusedNeverLands checks that a work is never seen on any host before a call that could have saved it has begun.
// Exits 1, 4 and 5 can't have, nor can a push that was killed before it sent a swap.
func (j *judge) refusedNeverLands() {
	for _, c := range j.Calls {
		if c.Swaps > 0 && c.changedNothing() {
			j.want(c.Wins == 0, "the host took a swap of %v", c)
		}
	}
	reads := slices.DeleteFunc(slices.Clone(j.Calls), func(c *Call) bool { return c.Seen == nil })
	seen := map[*Call]*big.Int{}
	for _, read := range reads {
		seen[read] = j.histories(slices.Collect(maps.Values(read.Seen))...)
	}
	for _, w := range j.works {
		if w.Earlier {
			continue
		}
		saver, refused := j.firstOffers(w)
		isTooEarly := func(c *Call) bool { return saver == nil || j.before(c.End, saver.Start) }
		witness := findCall(reads, func(read *Call) bool { return isTooEarly(read) && w.in(seen[read]) })
		if witness != nil || refused != nil && isTooEarly(refused) {
			j.want(witness == nil, "%v saw %s, which nothing had saved; it was offered by %v", witness, w.Name, refused)
		}
	}
}

// firstOffers returns the first call that may have saved a work, and a call that offered it and surely didn't.
func (j *judge) firstOffers(w placed) (saver, refused *Call) {
	for _, c := range j.Calls {
		if !c.offers() || !w.in(j.history(c.Sent)) && !w.in(j.history(c.Meanwhile)) {
			continue
		}
		_, acknowledged := c.acknowledged()
		switch {
		case acknowledged || c.doubtful():
			if saver == nil || c.Start < saver.Start {
				saver = c
			}
		case refused == nil:
			refused = c
		}
	}
	return saver, refused
}

// doubtsEnd checks a call that offers again what an earlier one left in doubt. That "it is there" is true is for order
// and savedStays to check; here, work that was seen to have landed must not be called new, refused or clashing.
func (j *judge) doubtsEnd() {
	for _, c := range j.Calls {
		decided := c.Answered() && c.Report.Outcome != Queued || c.Exit == Refused
		if !c.offers() || c.lane() != j.lane || !decided || !j.followsDoubt(c) {
			continue
		}
		hadLanded := slices.ContainsFunc(j.reads, func(read *Call) bool {
			return j.before(read.End, c.Start) && j.has(read.Seen[j.branch], c.offered())
		})
		saysSo := c.Exit == Done && c.Report.Outcome != Landed && !c.Report.Moved
		j.want(!hadLanded || saysSo, "%v doesn't say that its work had landed before", c)
	}
}

// followsDoubt reports whether the same laptop had offered the same commit before, with no clear answer.
func (j *judge) followsDoubt(c *Call) bool {
	return slices.ContainsFunc(j.Calls, func(early *Call) bool {
		sameOffer := early.Laptop == c.Laptop && early.lane() == c.lane() && early.Sent == c.offered()
		return sameOffer && early.End < c.Start && early.doubtful()
	})
}
