package remote

import (
	"context"
	"slices"
	"time"

	"tabletrail/internal/bucket"
	"tabletrail/internal/remote/format"
)

// In a storm each laptop needs the packs of all before it, so reading them one by one would grow with the square of the
// storm. The lander therefore has the log joined as it grows, by laptops whose work it has just merged. It can't know
// which of those are still open, so it only marks off each job, and the first to make a pledge does it.

const (
	// jobTime is the age by which a job has been done, unless its laptop was closed.
	jobTime = 5 * time.Second
	// jobSpan is about how many generations a job has, or all those that are under way in a dense storm.
	jobSpan = 24
	// holeReach is how many generations back a laptop with a job looks for those that were never done.
	holeReach = 256
)

// OfferJob changes the manifest of a lander's swap, which follows v, so that it offers any joining that is due. own is
// the lander's request.
func (client *Client) OfferJob(v *View, next *format.Manifest, rec *format.Record, own format.ID) {
	mayTakeIt := func(verdict format.Verdict) bool { return verdict.Request != own && verdict.Outcome != format.SetAside }
	if client.IsJoinDue(next.Joining.Effort) && slices.ContainsFunc(rec.Verdicts, mayTakeIt) {
		rec.JobFrom = firstUnclaimed(next)
		TakeOn(next, v.Now())
	}
}

func jobOf(rec *format.Record) Stretch {
	return Stretch{max(rec.JobFrom, rec.Generation-min(rec.Generation, longestClaim)+1), rec.Generation}
}

// TakeJob tries for a stretch that a lander has offered, and reports whether this laptop is to do it.
func (client *Client) TakeJob(ctx context.Context, job Stretch) bool {
	own := format.Pledge{Identity: client.Current().Identity, First: job.First, Last: job.Last}
	return client.RoundTrip() <= slowestJoiner && client.pledge(ctx, own)
}

// pledge reports whether a job is this laptop's. In doubt it is, since a job that is done twice does no harm.
func (client *Client) pledge(ctx context.Context, p format.Pledge) bool {
	_, err := client.Bucket.Swap(ctx, p.String(), "", nil)
	return err == nil || !bucket.NotApplied(err)
}

// DoJob joins the stretch that this laptop has taken, and then the holes that others have left before it. If
// that would take much of the link, it first waits until idle is closed.
func (client *Client) DoJob(ctx context.Context, job Stretch, idle <-chan struct{}) error {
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
	for _, hole := range holes {
		if err == nil && client.pledge(ctx, hole) {
			err = client.Join(ctx, []Stretch{{hole.First, hole.Last}})
		}
	}
	return err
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

// holesBefore returns pledges for the jobs, shortly before a generation, that nobody has done or is doing.
func (client *Client) holesBefore(ctx context.Context, generation uint64) (holes []format.Pledge, err error) {
	v := client.Current()
	after := generation - min(generation, holeReach)
	listing, err := client.listJoinedFolder(ctx, v, after, generation)
	if err != nil {
		return nil, err
	}
	taken, rounds := takenJobs(listing)
	for _, gap := range Gaps(fewestCovering(taken, after), after, generation-1) {
		records, err := client.RecordsBetween(ctx, v, gap.First, min(gap.Last, generation-1)) // the listing may show later files too
		if err != nil {
			return nil, err
		}
		for _, rec := range records {
			if rec.JobFrom > 0 {
				holes = append(holes, format.Pledge{Identity: v.Identity, First: jobOf(rec).First, Last: rec.Generation, Round: rounds[rec.Generation]})
			}
		}
	}
	return holes, nil
}

// takenJobs returns a listing's joined files and those that are on their way, in the order of their starts. It also counts
// the pledges for each job, by its last generation.
func takenJobs(listing bucket.Listing) (taken []format.Joined, rounds map[uint64]uint64) {
	taken = joinedIn(listing)
	rounds = map[uint64]uint64{}
	for _, f := range listing.Files {
		p, ok := format.ParsePledge(f.Name)
		if !ok {
			continue
		}
		rounds[p.Last] = max(rounds[p.Last], p.Round+1)
		if listing.Now.Sub(f.Modified) < jobTime {
			taken = append(taken, format.Joined{After: format.Mark{Generation: p.First - 1}, Last: format.Mark{Generation: p.Last}})
		}
	}
	slices.SortFunc(taken, byStart)
	return taken, rounds
}

// likelyJoined returns a generation up to which the joined files are probably there.
func likelyJoined(v *View) uint64 {
	claimed := min(v.Joining.Claimed, v.Generation)
	if hasJobUnderWay(v) {
		return claimed - min(claimed, jobSpan)
	}
	return claimed
}

func hasJobUnderWay(v *View) bool {
	return v.HasLander() && time.Since(v.Local(v.Joining.Time)).Abs() < jobTime/2
}
