package remote

import (
	"context"
	"slices"
	"time"

	"tabletrail/internal/remote/format"
)

// In a storm each laptop needs the packs of all before it, so reading them one by one would grow with the square of the
// storm. The lander therefore has the log joined as it grows, by laptops whose work it has just merged.

const (
	// jobTime is the age by which a job has been done, unless its laptop was closed.
	jobTime = 5 * time.Second
	// jobSpan is about how many generations a job has, or all those that are under way in a dense storm.
	jobSpan = 24
	// holeReach is how many generations back a laptop with a job looks for those that were never done.
	holeReach = 256
)

// GiveJob changes the manifest of a lander's swap, which follows v, so that it hands out any joining that is due. own is
// the lander's request.
func (client *Client) GiveJob(v *View, next *format.Manifest, rec *format.Record, own format.ID) {
	if !client.IsJoinDue(next.Joining.Effort) {
		return
	}
	for _, verdict := range slices.Backward(rec.Verdicts) { // the last to come is the least likely to have gone
		if verdict.Request != own && verdict.Outcome != format.SetAside {
			rec.Job = format.Job{Request: verdict.Request, First: firstUnclaimed(next)}
			TakeOn(next, v.Now())
			return
		}
	}
}

// DoJob joins the stretch that a lander has given this laptop, and then the holes that others have left before it. If
// that would take much of the link, it first waits until idle is closed.
func (client *Client) DoJob(ctx context.Context, job Stretch, idle <-chan struct{}) error {
	if client.RoundTrip() > slowestJoiner {
		return nil
	}
	job.First = max(job.First, job.Last-min(job.Last, longestClaim)+1)
	records, err := client.RecordsBetween(ctx, client.Current(), job.First, job.Last)
	if err != nil {
		return err
	}
	if hasLargePacks(records) {
		select {
		case <-idle:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	if err := client.Join(ctx, []Stretch{job}); err != nil {
		return err
	}
	holes, err := client.holesBefore(ctx, job.First)
	if err != nil {
		return err
	}
	return client.Join(ctx, holes)
}

// hasLargePacks reports whether the packs of some records are so large that their bytes count, and not their requests.
// Nobody then waits for them to be joined.
func hasLargePacks(records []*format.Record) bool {
	var size int64
	for _, rec := range records {
		size += rec.PackBytes()
	}
	return size > int64(1+len(format.PacksOf(records)))*2*requestBytes
}

// holesBefore returns the stretches, shortly before a generation, that should have a joined file by now and have none.
func (client *Client) holesBefore(ctx context.Context, generation uint64) (holes []Stretch, err error) {
	v := client.Current()
	after := generation - min(generation, holeReach)
	files, err := client.ListJoined(ctx, v, after, generation)
	if err != nil {
		return nil, err
	}
	cover, err := client.Cover(ctx, v, files, after)
	if err != nil {
		return nil, err
	}
	for _, gap := range Gaps(cover, after, generation-1) {
		gap.Last = min(gap.Last, generation-1) // the listing may show later files too
		if gap.First > gap.Last {
			continue
		}
		records, err := client.RecordsBetween(ctx, v, gap.First, gap.Last)
		if err != nil {
			return nil, err
		}
		for _, rec := range records {
			if isJobOverdue(v, rec) {
				holes = append(holes, Stretch{max(rec.Job.First, gap.First), rec.Generation})
			}
		}
	}
	return holes, nil
}

// isJobOverdue reports whether a record gave out a job so long ago that its file should have come.
func isJobOverdue(v *View, rec *format.Record) bool {
	return rec.Job.First > 0 && v.Now().Sub(time.Unix(rec.Time, 0)).Abs() >= jobTime
}

// likelyJoined returns a generation up to which the joined files are probably there.
func likelyJoined(v *View) uint64 {
	claimed := min(v.Joining.Claimed, v.Generation)
	if v.HasLander() && time.Since(v.Local(v.Joining.Time)).Abs() < jobTime/2 {
		return claimed - min(claimed, jobSpan)
	}
	return claimed
}
