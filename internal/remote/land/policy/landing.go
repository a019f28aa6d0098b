package policy

import (
	"time"

	"tabletrail/internal/remote/format"
)

const (
	// longestIdle is how long the lander of a busy storm stays with an empty inbox.
	longestIdle = format.LanderLife / 2
	// longestShift is how long a lander works before it asks for a successor.
	longestShift = 2 * time.Minute
	// longestBlind is how long a lander stays if no listing ends.
	longestBlind = 12 * time.Second
	// yieldEvery is how many swaps a lander makes on end before it leaves a gap for other writers.
	yieldEvery = 24
	// checkpointEvery is how often a lander saves what it has fetched and built.
	checkpointEvery = 10 * time.Second
)

// A shift is a laptop's time as the lander.
type shift struct {
	checkpointAt time.Time
	// busyAt is when it last had something to do, and onEnd counts its swaps since the last gap.
	busyAt time.Time
	onEnd  int
	// tickets counts those of other laptops that it has queued, and verdicts their entries that it has decided.
	tickets, verdicts int
	// wonAt is when its last winning swap was sent.
	wonAt time.Time
	pace  pace
	// answeredAt is when it heard that that swap had won.
	answeredAt time.Time
	// restUntil is the end of a gap.
	restUntil time.Time
	reported  bool
}

func (s *State) becomeLander() {
	s.shift.checkpointAt = s.now
	s.shift.busyAt = s.now
	s.shift.onEnd = 0
	s.become(Landing)
	s.watch(true)
}

func (s *State) stepLanding() {
	if !s.leads() {
		s.become(Following)
		return
	}
	s.watch(true)
	if !s.merging && s.prepareToMerge() {
		s.mergeQueue()
	}
	s.keepCatchingUp()
	s.tendShift()

	if s.work.Batch || s.work.Tickets > 0 {
		s.shift.busyAt = s.now
	}
	due := latest(s.pacedUntil(), s.shift.restUntil)
	next, at := s.nextSwap()
	if due = latest(due, at); s.now.Before(due) {
		s.emit(WakeAt{Time: due})
		return
	}
	s.swap(next)
}

func (s *State) hasBacklog() bool { return s.merging && s.work.Backlog }

// nextSwap returns the swap that the lander is to make if nothing else happens first, and from when.
func (s *State) nextSwap() (next Swap, at time.Time) {
	merges := s.merging && !s.work.Stuck // if not, those who wait offer to take over
	stay := Swap{Lander: s.config.Me, Merges: merges, Leaving: s.wantsToLeave()}
	switch {
	case s.takesOffer(merges):
		return Swap{Lander: s.work.Offer, Merges: true}, s.now
	case s.hasRunErrand():
		return Swap{}, s.now
	case s.isUnproven():
		return stay, s.provenAt()
	case s.work.Batch && s.isAlone() && s.work.Listed:
		return Swap{}, s.now
	case s.work.Tickets > 0 && !s.work.Batch && s.hasBacklog():
		// What the last swap queued is merged in a moment, and would otherwise miss this swap and wait for the next.
		return stay, s.shift.answeredAt.Add(s.host.RoundTrip / 3)
	case s.work.Tickets > 0 || s.work.Batch:
		return stay, s.now
	}
	return s.idleSwap(stay)
}

func (s *State) takesOffer(merges bool) bool {
	return s.work.Offer != format.ID{} && (!merges || s.wantsToLeave() || s.yieldsToOwner())
}

// idleSwap is nextSwap with nothing to carry. While the lander merges or lists it swaps now and then all the same, so
// that those who wait don't take it for stalled.
func (s *State) idleSwap(stay Swap) (next Swap, at time.Time) {
	lastSign := latest(s.shift.wonAt, s.roleAt)
	if s.hasBacklog() {
		return stay, lastSign.Add(s.patience() / 2)
	}
	leaveAt := s.shift.busyAt.Add(s.stay() + s.listingLag())
	if signAt := lastSign.Add(s.patience() / 4); s.listingLag() > s.host.RoundTrip && signAt.Before(leaveAt) {
		return stay, signAt
	}
	return Swap{}, leaveAt
}

// listingLag returns how much longer than another request it takes the lander to see a ticket.
func (s *State) listingLag() time.Duration {
	if !s.work.Listed {
		return longestBlind
	}
	return min(max(0, s.work.ListTime-2*s.host.RoundTrip), longestBlind)
}

// tendShift does what a lander does now and then.
func (s *State) tendShift() {
	if s.now.Sub(s.shift.checkpointAt) > checkpointEvery {
		s.shift.checkpointAt = s.now
		s.emit(Checkpoint{})
	}
	isForOthers := s.shift.tickets+s.shift.verdicts > 0 || s.enough && s.work.Slow
	if isForOthers && !s.shift.reported {
		s.shift.reported = true
		s.emit(ReportLeading{})
	}
	if s.shift.onEnd >= yieldEvery {
		s.shift.onEnd = 0
		s.shift.restUntil = s.now.Add(format.LeastPoll + s.host.RoundTrip)
	}
}

// stay returns how long the lander waits for more work. The more it has landed, the likelier it is that more will come.
// One that is still catching up loses nothing by waiting.
func (s *State) stay() time.Duration {
	least := 2 * s.host.RoundTrip
	if !s.merging {
		least = longestIdle / 2
	}
	return min(longestIdle, least+time.Duration(max(s.shift.tickets, s.shift.verdicts))*longestIdle/8)
}

// isAlone reports whether the batch empties the queue, and there has been no sign of any other laptop.
func (s *State) isAlone() bool {
	return !s.work.Backlog && s.work.Tickets == 0 && s.shift.tickets == 0 && !s.sawRivals
}

func (s *State) wantsToLeave() bool {
	return s.hasRunErrand() || s.onPoorLink() && s.work.Slow || (s.now.Sub(s.roleAt) > longestShift || s.config.Hurried && s.updated) && !s.work.Slow
}

// hasRunErrand reports whether the lander must leave to save its next work, with or without a successor.
func (s *State) hasRunErrand() bool {
	return s.config.Errand && s.decided && s.now.Sub(s.roleAt) >= s.config.Stay
}

func (s *State) won(e Swapped) {
	if e.SentAt.Sub(s.shift.wonAt) > 2*s.host.RoundTrip+format.LeastPoll {
		s.shift.onEnd = 0
	}
	s.shift.onEnd++
	s.shift.wonAt = e.SentAt
	s.shift.answeredAt = s.now
	if e.Tickets+e.Verdicts > 0 {
		s.shift.busyAt = s.now
	}
	s.shift.pace.won()
	s.shift.tickets += e.Tickets
	s.shift.verdicts += e.Verdicts
}

// throttled has the lander learn the host's pace. Any other laptop backs off, and reads the manifest again.
func (s *State) throttled(e Swapped) {
	if s.leads() {
		s.shift.pace.throttled(e.SentAt.Sub(s.lastSwapSentBy()))
		s.shift.restUntil = s.now.Add(max(format.LeastPoll, e.Pause))
		return
	}
	s.sawRivals = true
	s.sawThrottle = true
	s.backOff(e.Chance, format.LeastPoll+s.host.RoundTrip)
	s.readAfter = s.readAfter.Add(e.Pause)
}

// lost has a laptop that swaps for itself wait longer after each loss, since no lander puts it and its rivals in order.
func (s *State) lost(e Swapped) {
	s.sawRivals = true
	if !s.saved && s.isPassedOver() {
		s.losses++
		s.backOff(e.Chance, min(s.host.RoundTrip<<min(s.losses+2, 16), longestBackOff))
	}
}

func (s *State) backOff(chance float64, most time.Duration) {
	s.readAfter = s.now.Add(time.Duration(chance * float64(most)))
}
