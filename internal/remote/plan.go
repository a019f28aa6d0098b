package remote

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"tabletrail/internal/base/async"
	"tabletrail/internal/bucket"
	"tabletrail/internal/remote/format"
)

// A step moves the mirror past one record, or past all those of a joined file.
type step struct {
	rec    *format.Record
	joined *format.Joined
}

func (s step) reaches() uint64 {
	if s.joined != nil {
		return s.joined.Last.Generation
	}
	return s.rec.Generation
}

func stepsOver(records []*format.Record) []step {
	steps := make([]step, len(records))
	for i, rec := range records {
		steps[i].rec = rec
	}
	return steps
}

// plan returns the steps from the mirror's place to the end of v, or to where it has enough.
func (client *Client) plan(ctx context.Context, v *View, to target) ([]step, error) {
	m := client.Mirror
	if m.Fetched.Generation == 0 && client.isFarBehind(v) {
		if err := client.passHeld(ctx, v); err != nil {
			return nil, err
		}
	}
	if client.isFarBehind(v) {
		return client.planJoined(ctx, v, to.likelyEnd(m, v), to.patient)
	}
	// The last record that was fetched is read again, which shows that the log is still the same one.
	records, err := client.Records(ctx, v, m.Fetched.Generation)
	if err != nil {
		return nil, err
	}
	records = m.wanted(records, to.enough)
	if client.isWorthAListing(v, records) {
		return client.planJoined(ctx, v, records[len(records)-1].Generation, to.patient)
	}
	return stepsOver(records), client.awaitEntries(ctx, records)
}

// isFarBehind reports whether joined files may pay. The last few records of one take fewer bytes in the log.
func (client *Client) isFarBehind(v *View) bool {
	return client.Mirror.Fetched.Generation+uint64(client.Options.JoinAfter/2) < v.Joining.Claimed
}

// wanted returns the records that the mirror has not passed, up to the first after which it has enough.
func (m *mirror) wanted(records []*format.Record, enough func(uint64, format.Queue) bool) []*format.Record {
	records = slices.DeleteFunc(records, func(rec *format.Record) bool { return rec.Generation <= m.Fetched.Generation })
	generation, queue := m.Fetched.Generation, m.Queue
	for i, rec := range records {
		if enough != nil && enough(generation, queue) {
			return records[:i]
		}
		generation, queue = rec.Generation, queue.After(rec)
	}
	return records
}

// passHeld moves a new mirror past the records whose commits the laptop has, as after a seeded clone or a recovery.
// Only the log can tell which those are.
func (client *Client) passHeld(ctx context.Context, v *View) error {
	first, err := client.RecordsBetween(ctx, v, 1, 1)
	if err != nil || !client.Holds(first[0]) {
		return err
	}
	records, err := client.Records(ctx, v, 1)
	for _, rec := range records {
		if err != nil || !client.Holds(rec) {
			break
		}
		err = client.enter(rec)
	}
	return err
}

// planJoined is plan for a laptop that is far behind. It reads of the log only what no joined file stands for, and
// ends with the step that reaches the generation last. If it is patient, it may end before the jobs that are under way.
func (client *Client) planJoined(ctx context.Context, v *View, last uint64, patient bool) ([]step, error) {
	from, claimed := client.Mirror.Fetched, min(v.Joining.Claimed, v.Generation)
	patient = patient && hasJobUnderWay(v)
	var listing bucket.Listing
	group, reading := errgroup.WithContext(ctx)
	group.Go(func() error {
		listing, _ = client.listJoinedFolder(reading, v, from.Generation+1, claimed) // without them, it only takes longer
		return nil
	})
	if !patient {
		group.Go(func() error { // the end of the log, which is needed in any case
			_, err := client.RecordsBetween(reading, v, max(from.Generation, likelyJoined(v)), last)
			return err
		})
	}
	for _, seen := range client.Mirror.placesSeen() {
		group.Go(func() error { return client.FindPlace(reading, v, seen) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	cover, err := client.coverOf(ctx, v, joinedIn(listing), func(files []format.Joined) []format.Joined {
		cover := cheapCover(files, from.Generation)
		if patient {
			last = min(last, beforeYoungGap(v, cover))
		}
		return upTo(cover, last)
	})
	if err != nil {
		return nil, err
	}
	steps, err := client.fillGaps(ctx, v, from.Generation, cover, last)
	client.Joiner.noteUndone(v, listing, steps)
	return steps, err
}

// upTo returns the files of a cover that begin before the end of a generation.
func upTo(cover []format.Joined, last uint64) []format.Joined {
	return slices.DeleteFunc(cover, func(j format.Joined) bool { return j.After.Generation >= last })
}

// placesSeen returns the places that a log must have, to be the one that the laptop saw.
func (m *mirror) placesSeen() []format.Mark {
	return slices.Compact([]format.Mark{m.Fetched, m.newest})
}

// fillGaps returns the steps over a cover, and over the records between two generations that it leaves out.
func (client *Client) fillGaps(ctx context.Context, v *View, after uint64, cover []format.Joined, last uint64) (steps []step, err error) {
	gaps := make([]*async.Task[[]*format.Record], 0, len(cover)+1)
	for _, gap := range Gaps(cover, after, last) {
		gaps = append(gaps, async.Start(func() ([]*format.Record, error) { return client.RecordsBetween(ctx, v, gap.First, gap.Last) }))
	}
	var failure async.FirstError
	for i, gap := range gaps {
		records, err := gap.Wait()
		failure.Set(err)
		if err == nil {
			client.Joiner.noteHole(v, records)
		}
		steps = append(steps, stepsOver(records)...)
		if i < len(cover) {
			steps = append(steps, step{joined: &cover[i]})
		}
	}
	return steps, failure.Get()
}

// A Stretch is the generations from First to Last. It is empty if Last is lower.
type Stretch struct{ First, Last uint64 }

// Gaps returns the stretch that lies before each file of a cover, and the one that follows them all, between two generations.
func Gaps(cover []format.Joined, after, last uint64) (gaps []Stretch) {
	for _, j := range cover {
		gaps = append(gaps, Stretch{after + 1, j.After.Generation})
		after = j.Last.Generation
	}
	return append(gaps, Stretch{after + 1, last})
}
