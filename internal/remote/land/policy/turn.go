package policy

import (
	"math/bits"
	"time"

	"tabletrail/internal/remote/format"
)

// A line is this laptop's place among the tickets, as counted during one silence of the lander's.
type line struct {
	// silentSince tells that silence from others.
	silentSince time.Time
	counting    bool
	ahead       int
}

func (s *State) onPoorLink() bool { return s.host.RoundTrip > format.PoorLink }

// leads reports whether the manifest names this sync as the lander.
func (s *State) leads() bool { return s.host.Lander == s.config.Me }

// anotherIsNamed reports whether the manifest names another laptop, whose last swap was recent.
func (s *State) anotherIsNamed() bool {
	return s.host.Lander != format.ID{} && !s.leads() && s.now.Sub(s.host.LanderAt) <= format.LanderLife+s.host.Extra
}

// patience is how long a lander may go without a swap, while work waits, before it counts as stalled.
// A guest's link may be far slower than this laptop's.
func (s *State) patience() time.Duration {
	usual := 1500*time.Millisecond + 4*s.host.RoundTrip
	if s.host.Guest {
		return max(usual, format.LanderLife+s.host.Extra)
	}
	return usual
}

// silence returns how long the lander is known to have made no swap, since it was given something to do.
func (s *State) silence(askedAt time.Time) time.Duration {
	return s.host.ReadAt.Sub(latest(askedAt, s.heardAt))
}

// turn returns how long a laptop with this many ahead of it lets those act first. They take their turns in groups that
// double, far enough apart for one's swap to be seen before the next tries.
func (s *State) turn(ahead int) time.Duration {
	return time.Duration(bits.Len(uint(ahead))) * (3*s.host.RoundTrip + format.LeastPoll)
}

// anotherLeads reports whether another laptop can be counted on to queue this one's ticket.
func (s *State) anotherLeads() bool {
	if !s.anotherIsNamed() {
		return false
	}
	if s.ticket.firstAt.IsZero() {
		return true
	}
	if s.isPassedOver() && !s.host.Guest {
		return false
	}
	if s.isUnproven() && !s.sawRivals && s.now.Sub(s.host.LanderAt) > unprovenLife {
		return false
	}
	silence := s.silence(s.ticket.firstAt)
	patience := s.patience()
	switch {
	case s.isUnproven() && !s.sawThrottle:
		patience = 0 // if it stays, its next swap comes before the count ends
	case !s.host.Merges:
		patience -= time.Second // nothing is lost with such a lander
	}
	if patience > 0 && silence < patience*2/3 {
		return true
	}
	ahead, known := s.ticketsAhead()
	return !known || max(silence, 0) < patience+s.turn(ahead)
}

// unprovenLife is the age of a first swap by which its lander has been closed, if no second has followed. It allows for
// the host's clock, which counts whole seconds.
const unprovenLife = 1500 * time.Millisecond

// isUnproven reports whether the lander has yet to show that it stays. Its user may have closed it on seeing that its
// first swap saved its work, so it soon makes a second one.
func (s *State) isUnproven() bool { return s.host.Streak == 1 && !s.host.Merges }

// provenAt returns the time by which this sync would have ended, if it were closed on saved.
func (s *State) provenAt() time.Time { return s.savedAt.Add(2 * format.LeastPoll) }

// mayStepIn reports whether the laptop's ticket has been queued by a lander that may have been closed at once.
func (s *State) mayStepIn() bool {
	isFree := !s.onPoorLink() && !s.config.Hurried && !s.config.Errand
	return isFree && s.ticket.written && s.anotherIsNamed() && s.isUnproven()
}

// stepIn makes one try to take such a lander's place, and reports whether that is still going on. If that one has stayed,
// its second swap comes first. Otherwise the lead would go to another waiter, who is just as likely to be closed.
func (s *State) stepIn() bool {
	s.stepsIn = s.stepsIn && s.mayStepIn()
	if !s.stepsIn {
		return false
	}
	s.ticketsAhead() // so that its next swap can carry them
	if s.now.Before(s.provenAt()) {
		s.emit(WakeAt{Time: s.provenAt()})
		return true
	}
	s.stepsIn = false
	s.swap(Swap{Lander: s.config.Me})
	return true
}

// isPassedOver reports whether the laptop's ticket has waited so long that listings seem not to work.
func (s *State) isPassedOver() bool {
	return !s.ticket.firstAt.IsZero() && s.now.Sub(s.ticket.firstAt) > ticketTimeout+s.share(ticketTimeout)
}

// ticketsAhead returns how many tickets come before this laptop's, and has them counted if that is not known.
func (s *State) ticketsAhead() (ahead int, known bool) {
	if !s.line.counting && !s.line.silentSince.Equal(s.heardAt) {
		s.line = line{silentSince: s.heardAt, counting: true}
		s.emit(CountTickets{})
	}
	return s.line.ahead, !s.line.counting
}
