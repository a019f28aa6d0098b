package remote

import (
	"fmt"
	"time"
)

const (
	// pacingTime is for how long a host that only spaces swaps out may turn them all away. Google and R2 take one a second.
	pacingTime = 1200 * time.Millisecond
	// longestPause bounds the wait between two swaps on a host that takes none, and so the wait once it does again.
	longestPause = 5 * time.Second
)

// Refusals are the throttled swaps of one generation. They belong to the goroutine that swaps.
type Refusals struct {
	generation uint64
	since      time.Time
}

func (r *Refusals) isNone(v *View) bool { return r.since.IsZero() || r.generation != v.Generation }

// note returns the error of a swap of v that was throttled, which is worth another try. But if nobody has got past v for
// swapPatience, it returns ErrUnreachable.
func (r *Refusals) note(v *View, throttled error) error {
	if r.isNone(v) {
		*r = Refusals{generation: v.Generation, since: time.Now()}
	}
	if time.Since(r.since) < swapPatience {
		return throttled
	}
	return fmt.Errorf("%w: it has let nobody save for %v: %s", ErrUnreachable, swapPatience, throttled.Error())
}

// Pause returns how long to leave the host alone before the next swap of v, given a random number from 0 up to 1. It is 0
// unless the host seems to take nobody's swaps.
func (r *Refusals) Pause(v *View, chance float64) time.Duration {
	refusedFor := time.Since(r.since)
	if r.isNone(v) || refusedFor < pacingTime {
		return 0
	}
	return time.Duration(float64(min(2*refusedFor, longestPause)) * (2 + chance) / 3)
}
