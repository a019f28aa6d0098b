package policy

import (
	"time"

	"tabletrail/internal/remote/format"
)

const (
	// usualPace is a little over the second that Google and R2 want between two writes of one file.
	usualPace = time.Second + format.LeastPoll/4
	// trialEvery is how many swaps a lander makes at that pace before it tries a quicker one.
	trialEvery = 16
)

// A pace is what a lander has learnt of a host that allows few swaps.
type pace struct {
	// gap is the least time between two.
	gap time.Duration
	// wins counts those since the last that was throttled, if any was.
	wins         int
	wasThrottled bool
}

// throttled learns from a swap that was sent this long after the last. A single refusal may have another cause.
func (p *pace) throttled(after time.Duration) {
	isPattern := p.wasThrottled && (p.wins <= 1 || p.wins == trialEvery)
	p.gap = min(after, longestIdle/2) + format.LeastPoll
	if isPattern && after < usualPace {
		p.gap = usualPace
	}
	p.wins = 0
	p.wasThrottled = true
}

func (p *pace) won() {
	p.wins++
	switch {
	case p.gap != usualPace:
		p.gap = p.gap * 99 / 100
	case p.wins == trialEvery: // a refusal then comes before the next swap is due, and so costs no time
		p.gap = 0
	}
}

// lastSwapSentBy returns the latest time at which the lander's last swap, or the one that named it, can have been sent.
func (s *State) lastSwapSentBy() time.Time { return s.heardAt.Add(-s.host.RoundTrip) }

func (s *State) pacedUntil() time.Time { return s.lastSwapSentBy().Add(s.shift.pace.gap) }
