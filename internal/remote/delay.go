package remote

import (
	"context"
	"math"
	"time"

	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
)

// A landing's time is written before its swap, which may stall, and by a clock that may be slow. Whoever knows that the
// work may have landed later tells the log how late, and no laptop then gives that work for a date in between.

// delayOf returns that of the swap which made a manifest, if it ended at a time. It is empty unless that was late.
func delayOf(m *format.Manifest, ended time.Time) []format.Delay {
	if len(m.Tail) == 0 {
		return nil
	}
	sent := m.Tail[len(m.Tail)-1].Time
	if sent == 0 || ended.Unix()-sent < repo.LeastDelay {
		return nil
	}
	return []format.Delay{{From: sent, To: ended.Unix()}}
}

// delayAfter is delayOf for a swap of this laptop's own, which took some time, and whose time may be some seconds early.
func delayAfter(m *format.Manifest, took time.Duration, doubt int64) []format.Delay {
	return delayOf(m, time.Unix(m.Tail[len(m.Tail)-1].Time+doubt, 0).Add(took))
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

// keepIfLate has RestateLandings tell of a swap of this laptop's own that took long, unless the log has heard of it by then.
// Nobody else may know, since some hosts date a file by when its upload began.
func (client *Client) keepIfLate(rec *format.Record, took time.Duration, doubt int64) {
	if took < repo.LeastDelay*time.Second || len(rec.Moves) == 0 || rec.Time == 0 || !client.AtHome() {
		return
	}
	late := repo.Delay(rec.Time, rec.Time+doubt+int64(took.Seconds()))
	for _, l := range rec.Landings() {
		late = append(late, landingOf(l))
	}
	_ = client.Repo.ChangeMetadata(func(n *repo.Metadata) error { // the swap stands, whatever this disk does
		list, err := n.AddLandings(chunk.Hash{}, late)
		if err != nil {
			return err
		}
		return keepLandings(n, client.Name, list)
	})
}

// withDelay adds one to some, unless it ends before it begins.
func withDelay(delays []format.Delay, from, to int64) []format.Delay {
	if to <= from {
		return delays
	}
	return append(delays, format.Delay{From: from, To: to})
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

// doubtOfTime returns by how many seconds landingTime may be early, as after a slow read.
func (client *Client) doubtOfTime(v *View) int64 {
	if client.Options.Clock != nil {
		return 0
	}
	return int64(math.Ceil(v.doubt().Seconds()))
}

// advanceClock is Options.Advance for any host. A bucket's own clock needs none.
func (client *Client) advanceClock(to int64) int64 {
	if client.Options.Advance == nil {
		return to
	}
	return client.Options.Advance(to)
}

// timeOfReading returns a time before which no work that v lacks will be said to have landed.
func (client *Client) timeOfReading(v *View) int64 {
	if client.Options.Advance == nil {
		return v.hostTime.Unix()
	}
	return client.advanceClock(client.landingTime(v))
}
