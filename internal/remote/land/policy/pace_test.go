package policy

import (
	"testing"
	"time"
)

// meanGap plays a busy lander's swaps on a host that wants least between two. A refusal takes two round trips.
func meanGap(p *pace, least time.Duration) time.Duration {
	const roundTrip, swaps = 180 * time.Millisecond, 200
	var total time.Duration
	for range swaps {
		after := max(p.gap, roundTrip)
		for after < least {
			p.throttled(after)
			after = max(p.gap, after+2*roundTrip)
		}
		p.won()
		total += after
	}
	return total / swaps
}

func TestTheLanderKeepsCloseToTheHostsPace(t *testing.T) {
	for _, least := range []time.Duration{time.Second, 1400 * time.Millisecond} {
		if gap := meanGap(&pace{}, least); gap > least*11/10 {
			t.Errorf("where the host wants %v between swaps, the lander leaves %v", least, gap)
		}
	}
}

func TestTheLanderSpeedsUpOnceTheHostAllowsIt(t *testing.T) {
	p := &pace{}
	meanGap(p, time.Second)
	if gap := meanGap(p, 0); gap > 250*time.Millisecond {
		t.Errorf("the lander still leaves %v between swaps", gap)
	}
}
