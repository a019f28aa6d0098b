package remote

import (
	"context"
	"slices"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/remote/format"
)

// A laptop that follows a storm would rather have the end of the log in a joined file, than make a request for each pack.
// It leaves the end for later while it has other things to download, and waits for the file if the host is throttling.

const (
	// lookAgainAfter is how long it waits for a job's file before it looks again.
	lookAgainAfter = 600 * time.Millisecond
	// meanwhileBytes is a download so long that the end of the log will have been joined by its end.
	meanwhileBytes = 512 << 10
)

// Follow is CatchUpUntil for a laptop on which no other waits. It may stop short, at records that are about to be
// joined, and has then read the manifest again.
func (client *Client) Follow(ctx context.Context, v *View, enough func(uint64, format.Queue) bool) (Fetched, error) {
	return client.catchUpTo(ctx, v, target{enough: enough, patient: true})
}

// A target says how far a catch-up goes.
type target struct {
	// enough, if set, stops it after the first record for whose generation and queue it is true.
	enough  func(uint64, format.Queue) bool
	patient bool
}

// beforeJobs returns the steps of a plan that are worth taking before the next look for joined files.
func (client *Client) beforeJobs(v *View, steps []step) []step {
	end := len(steps)
	for end > 0 && steps[end-1].rec != nil {
		end--
	}
	if v.HasLander() && totalSize(slices.Concat(client.packsOf(steps[:end])...)) >= meanwhileBytes {
		return steps[:end]
	}
	if !client.wasThrottled() {
		return steps
	}
	last := uint64(0)
	first := v.Generation + 1
	for _, s := range steps[end:] {
		if isJobUnderWay(v, s.rec) {
			first = min(first, s.rec.Job.First)
			last = s.rec.Generation
		}
	}
	var awaited []*format.Record
	for i, s := range slices.Backward(steps) {
		if s.rec == nil || s.rec.Generation < first {
			break
		}
		end = i
		if s.rec.Generation <= last {
			awaited = append(awaited, s.rec)
		}
	}
	if client.lackedPacks(awaited) < client.Options.JoinAfter*3/4 {
		return steps
	}
	return steps[:end]
}

// lackedPacks counts the packs of some records that the laptop would have to download.
func (client *Client) lackedPacks(records []*format.Record) (count int) {
	brought := client.broughtPacks()
	for _, rec := range records {
		for _, f := range rec.Packs {
			if !brought[f.CacheKey()] && !client.Holds(rec) {
				count++
			}
		}
	}
	return count
}

// lookAgain waits until a plan that was begun at a time may have something new, and reads the manifest.
func (client *Client) lookAgain(ctx context.Context, planned time.Time) error {
	if err := async.Sleep(ctx, lookAgainAfter-time.Since(planned)); err != nil {
		return err
	}
	_, err := client.ReadManifest(ctx)
	return err
}
