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
	// holeReach is how many generations back a laptop takes on jobs that were never done, and mostUndone how many at a time.
	holeReach  = 256
	mostUndone = 3
)

// A Job is a stretch that a lander has marked off.
type Job struct {
	Stretch
	// round counts the pledges for it that have lapsed.
	round uint64
}

// OfferJob changes the manifest of a lander's swap, which follows v, so that it offers any joining that is due. own is
// the lander's request.
func (joiner *Joiner) OfferJob(v *View, next *format.Manifest, rec *format.Record, own format.ID) {
	mayTakeIt := func(verdict format.Verdict) bool { return verdict.Request != own && verdict.Outcome != format.SetAside }
	if joiner.isDueAfter(v, next) && slices.ContainsFunc(rec.Verdicts, mayTakeIt) {
		joiner.mu.Lock()
		defer joiner.mu.Unlock()
		now := v.Now()
		if joiner.holes.areOpenIn(next) {
			joiner.holes.claimTimes = append(joiner.holes.claimTimes, now.Unix())
		}
		rec.JobFrom = firstUnclaimed(next)
		TakeOn(next, now)
	}
}

func jobOf(rec *format.Record) Stretch {
	return Stretch{max(rec.JobFrom, rec.Generation-min(rec.Generation, longestClaim)+1), rec.Generation}
}

// TakeJob tries for a stretch that a lander has offered, and reports whether this laptop is to do it. In doubt it is,
// since a job that is done twice does no harm.
func (joiner *Joiner) TakeJob(ctx context.Context, job Job) bool {
	if joiner.client.RoundTrip() > slowestJoiner {
		return false
	}
	pledge := format.Pledge{Identity: joiner.client.Current().Identity, First: job.First, Last: job.Last, Round: job.round}
	_, err := joiner.client.Bucket.Swap(ctx, pledge.String(), "", nil)
	return err == nil || !bucket.NotApplied(err)
}

// DoJob joins the stretch that this laptop has taken. If that would take much of the link, it first waits until idle is closed.
func (joiner *Joiner) DoJob(ctx context.Context, job Stretch, idle <-chan struct{}) error {
	records, err := joiner.client.RecordsBetween(ctx, joiner.client.Current(), job.First, job.Last)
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
	return joiner.Join(ctx, []Stretch{job})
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

// noteUndone remembers the last jobs among the steps of a plan that its listing shows neither done nor under way. The laptop
// is about to read their packs one by one, and so can spare those who come later that.
func (joiner *Joiner) noteUndone(v *View, listing bucket.Listing, steps []step) {
	taken, rounds := takenJobs(listing)
	var undone []Job
	for _, s := range steps {
		if s.rec == nil || s.rec.JobFrom == 0 || s.rec.Generation+holeReach < v.Generation {
			continue
		}
		last := s.rec.Generation
		if !slices.ContainsFunc(taken, func(j format.Joined) bool { return j.After.Generation < last && last <= j.Last.Generation }) {
			undone = append(undone, Job{jobOf(s.rec), rounds[last]})
		}
	}
	joiner.mu.Lock()
	defer joiner.mu.Unlock()
	joiner.undone = append(joiner.undone, undone[max(0, len(undone)-mostUndone):]...)
}

// Undone returns the jobs that catch-ups have found undone since the last call.
func (joiner *Joiner) Undone() (jobs []Job) {
	joiner.mu.Lock()
	defer joiner.mu.Unlock()
	jobs, joiner.undone = joiner.undone, nil
	return jobs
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
