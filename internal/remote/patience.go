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
	lookAgainAfter = 400 * time.Millisecond
	// meanwhileBytes is a download so long that the end of the log will have been joined by its end.
	meanwhileBytes = 512 << 10
	// youngAge is that by which the records of a dense storm have been joined.
	youngAge = 4 * time.Second
	// fewPacks are not worth waiting for.
	fewPacks = 6
)

// Follow is CatchUpUntil for a laptop on which no other waits. It may stop short, at records that are about to be
// joined, and has then read the manifest again. It may also stop at the generation likely, unless that is 0.
func (client *Client) Follow(ctx context.Context, v *View, enough func(uint64, format.Queue) bool, likely uint64) (Fetched, error) {
	return client.catchUpTo(ctx, v, target{enough: enough, likely: likely, patient: true})
}

// A target says how far a catch-up goes.
type target struct {
	// enough, if set, stops it after the first record for whose generation and queue it is true.
	enough func(uint64, format.Queue) bool
	// likely is the generation by which that is expected. A joined file doesn't say so until it has been read.
	likely  uint64
	patient bool
}

// likelyEnd returns how far a plan of joined files goes.
func (to target) likelyEnd(m *mirror, v *View) uint64 {
	if to.likely > m.Fetched.Generation {
		return min(to.likely, v.Generation)
	}
	return v.Generation
}

func (to target) isMet(m *mirror) bool {
	return to.enough != nil && to.enough(m.Fetched.Generation, m.Queue)
}

// beforeJobs returns the steps of a plan that are worth taking before the next look for joined files.
func (client *Client) beforeJobs(v *View, steps []step) []step {
	end := len(steps)
	for end > 0 && steps[end-1].rec != nil {
		end--
	}
	if !v.HasLander() {
		return steps
	}
	longDownload := totalSize(client.lacked(steps[:end])) >= meanwhileBytes
	if longDownload && len(client.lacked(steps[end:])) > client.Options.JoinAfter {
		return steps[:end]
	}
	if !client.IsThrottled(v) {
		return steps
	}
	for end < len(steps) && v.Now().Sub(time.Unix(steps[end].rec.Time, 0)).Abs() >= youngAge {
		end++
	}
	if len(client.lacked(steps[end:])) <= fewPacks {
		return steps
	}
	return steps[:end]
}

// beforeYoungGap returns the generation at which a cover first breaks off among the jobs that are under way, after a
// download so long that they will be done by its end. If there is none, it returns the last of v.
func beforeYoungGap(v *View, cover []format.Joined) uint64 {
	for i, j := range cover {
		breaksOff := i+1 == len(cover) || cover[i+1].After.Generation > j.Last.Generation
		isYoung := j.Last.Generation+holeReach > v.Generation && j.Last.Generation < v.Joining.Claimed
		if breaksOff && isYoung && sizeOf(cover[:i+1]) >= meanwhileBytes {
			return j.Last.Generation
		}
	}
	return v.Generation
}

// isWorthAListing reports whether a joined file could spare the laptop many requests for some records.
func (client *Client) isWorthAListing(v *View, records []*format.Record) bool {
	claimed := slices.DeleteFunc(slices.Clone(records), func(rec *format.Record) bool { return rec.Generation > v.Joining.Claimed })
	lacked := len(client.lacked(stepsOver(claimed)))
	return lacked > client.Options.JoinAfter/2 || lacked > 0 && client.IsThrottled(v)
}

// IsThrottled reports whether the host has asked this laptop, or the lander, for fewer requests.
func (client *Client) IsThrottled(v *View) bool {
	return !client.throttledAt().IsZero() || v.HasLander() && v.Lander.Throttled
}

// lacked returns the packs that the laptop would have to download for some steps.
func (client *Client) lacked(steps []step) []source {
	brought := client.broughtPacks()
	return slices.DeleteFunc(slices.Concat(client.packsOf(steps)...), func(s source) bool { return brought[s.sum.String()] })
}

// awaitJobs waits until a plan up to a generation, which was begun at a time, may have something new. It reports whether
// the catch-up goes on with v. It does if v shows that all of that is being joined, since it then needs only a listing.
// It also does if the log stands still, and then stops waiting, since no job is coming.
func (client *Client) awaitJobs(ctx context.Context, v *View, to *target, last uint64, planned time.Time) (goesOn bool, err error) {
	if err := async.Sleep(ctx, lookAgainAfter-time.Since(planned)); err != nil {
		return false, err
	}
	if last <= v.Joining.Claimed {
		return true, nil
	}
	newer, err := client.ReadManifest(ctx)
	if err != nil || newer.Generation != v.Generation {
		return false, err
	}
	to.patient = false
	return true, nil
}
