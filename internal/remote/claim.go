package remote

import (
	"context"
	"slices"
	"time"

	"tabletrail/internal/remote/format"
)

// One laptop joins each stretch of the log: the one whose last swap, which it makes in any case, claims it. A claim is
// only a hint. If its laptop is closed, a later one finds a hole as it catches up, and claims that too.
const (
	// slowestJoiner is the longest round trip of a laptop that claims the joining.
	slowestJoiner = 500 * time.Millisecond
	// longestJoin is the time after which a sync starts no more files, and claimLife that after which its claim has lapsed.
	longestJoin = time.Minute
	claimLife   = 2 * longestJoin
	// thinGap is the time between two claims from which syncs count as coming slowly.
	thinGap = 6 * time.Second
	// longestClaim is the most generations at the end of the log that a sync joins.
	longestClaim = 1 << 14
)

// holes are stretches that a catch-up read from the log, although their claims had lapsed.
type holes struct {
	// claimTimes are those of the last claim before that catch-up, and of the jobs that this laptop has offered since.
	claimTimes []int64
	stretches  []Stretch
}

// areOpenIn reports whether no other laptop has made a claim since, which may have been for them.
func (h holes) areOpenIn(m *format.Manifest) bool {
	return slices.Contains(h.claimTimes, m.Joining.Time)
}

// noteHole remembers records that were read for want of a joined file, if they are worth joining.
func (joiner *Joiner) noteHole(v *View, records []*format.Record) {
	claimed := v.Joining.Claimed
	records = slices.DeleteFunc(slices.Clone(records), func(rec *format.Record) bool { return rec.Generation > claimed })
	lapsed := time.Since(v.Local(v.Joining.Time)).Abs() > claimLife
	if !lapsed || len(joiner.cutRuns(format.Mark{}, records)) == 0 {
		return
	}
	joiner.mu.Lock()
	defer joiner.mu.Unlock()
	if !joiner.holes.areOpenIn(v.Manifest) {
		joiner.holes = holes{claimTimes: []int64{v.Joining.Time}}
	}
	first, last := records[0].Generation, records[len(records)-1].Generation
	known := slices.DeleteFunc(joiner.holes.stretches, func(s Stretch) bool { return s.Last >= first })
	joiner.holes.stretches = append(known, Stretch{first, last})
}

// ClaimJoining changes the manifest of this laptop's last swap, which follows v, so that it takes on any joining that
// is due. It returns what the laptop must join if the swap wins.
func (joiner *Joiner) ClaimJoining(v *View, next *format.Manifest) (claim []Stretch) {
	joiner.mu.Lock()
	defer joiner.mu.Unlock()
	if joiner.holes.areOpenIn(next) {
		claim = slices.Clone(joiner.holes.stretches)
	}
	due := joiner.isDueAfter(v, next)
	if len(claim) == 0 && !due || joiner.client.RoundTrip() > slowestJoiner {
		return nil
	}
	if !due { // the end of the log is left for a fuller file
		next.Joining.Time = v.Now().Unix()
		return claim
	}
	first := firstUnclaimed(next)
	TakeOn(next, v.Now())
	return append(claim, Stretch{first, next.Generation})
}

// firstUnclaimed returns where the next claim starts.
func firstUnclaimed(m *format.Manifest) uint64 {
	return max(m.Joining.Claimed, m.Generation-min(m.Generation, longestClaim)) + 1
}

// IsJoinDue reports whether the end of the log is worth a claim, if it takes this effort.
func (joiner *Joiner) IsJoinDue(effort uint64) bool {
	return effort >= uint64(joiner.client.Options.JoinAfter)*format.RequestEffort
}

// isDueAfter reports whether the end of next, which follows v, is worth a claim or a job. Where syncs come slowly enough
// for each file to be there before the next is due, shorter ends are joined, since every reader needs the end.
func (joiner *Joiner) isDueAfter(v *View, next *format.Manifest) bool {
	effort := next.Joining.Effort
	isThin := next.Joining.Time > 0 && v.Now().Sub(time.Unix(next.Joining.Time, 0)).Abs() >= thinGap
	return joiner.IsJoinDue(effort) || isThin && joiner.IsJoinDue(effort*8/3)
}

// TakeOn tells other laptops that all of m's log is being joined.
func TakeOn(m *format.Manifest, now time.Time) {
	m.Joining = format.Joining{Claimed: m.Generation, Time: now.Unix()}
}

// Join joins the stretches that this laptop has claimed. It reads smaller joined files in place of their packs.
func (joiner *Joiner) Join(ctx context.Context, claim []Stretch, smaller ...format.Joined) error {
	began := time.Now()
	v, runs, err := joiner.Runs(ctx, claim)
	if err != nil {
		return err
	}
	for i, r := range runs {
		runs[i].parts = joiner.partsOf(r, smaller)
	}
	return joiner.JoinRuns(ctx, v.Identity, runs, func(Run, format.Joined) bool { return time.Since(began) < longestJoin })
}
