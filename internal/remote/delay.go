package remote

import (
	"context"
	"time"

	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
)

// A landing's time is written before its swap, which may stall on its way. Whoever sees that it did says so in the next
// record, and no laptop then answers for a date in between.

// leastDelay is how much later than its record's time a swap must have ended, in seconds, to be told of.
const leastDelay = 3

// delayOf returns that of the swap which made a manifest, if it ended at a time. It is empty unless that was late.
func delayOf(m *format.Manifest, ended time.Time) []format.Delay {
	if len(m.Tail) == 0 {
		return nil
	}
	sent := m.Tail[len(m.Tail)-1].Time
	if sent == 0 || ended.Unix()-sent < leastDelay {
		return nil
	}
	return []format.Delay{{From: sent, To: ended.Unix()}}
}

// delayAfter is delayOf for a swap of this laptop's own, which took some time.
func delayAfter(m *format.Manifest, took time.Duration) []format.Delay {
	return delayOf(m, time.Unix(m.Tail[len(m.Tail)-1].Time, 0).Add(took))
}

// delaySeenIn is delayOf for a manifest that was read. One from a backup was stored late too, but so was the home's marker.
func (client *Client) delaySeenIn(ctx context.Context, v *View) ([]format.Delay, error) {
	delay := delayOf(v.Manifest, v.stored)
	if delay == nil || !v.wasCopied() {
		return delay, nil
	}
	if isOriginal, err := client.hasStamps(ctx, v.Home); !isOriginal {
		return nil, err
	}
	return delay, nil
}

// withDelays adds some to a laptop's landings.
func withDelays(landings []repo.Landing, delays []format.Delay) []repo.Landing {
	for _, d := range delays {
		landings = append(landings, repo.Delay(d.From, d.To)...)
	}
	return landings
}

// landingTime returns the time by the host's clock, in Unix seconds, for a record that follows v.
func (client *Client) landingTime(v *View) int64 {
	if client.Options.Clock != nil {
		return client.Options.Clock().Unix()
	}
	return v.exactNow().Unix()
}
