package land

import (
	"cmp"
	"context"
	"slices"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/bucket"
	"tabletrail/internal/remote"
)

// longestJob bounds how long a job may keep a sync from ending.
const longestJob = 15 * time.Second

// startJob tries for a job, and then joins at once, since other laptops of the storm are waiting for the file.
func (s *syncer) startJob(ctx context.Context, job remote.Job) {
	ctx, cancel := context.WithTimeout(bucket.Aside(ctx), longestJob)
	offer := offeredJob{Stretch: job.Stretch, pledging: async.Start(func() (bool, error) { return s.client.Joiner.TakeJob(ctx, job), nil })}
	s.offered = append(s.offered, offer)
	s.jobs.Go(func() {
		defer cancel()
		if offer.isTaken() {
			err := s.client.Joiner.DoJob(ctx, job.Stretch, s.idle)
			s.client.Options.Trace("joined its job of records %d to %d: %v", job.First, job.Last, err)
		}
	})
}

type offeredJob struct {
	remote.Stretch
	pledging *async.Task[bool]
}

// isTaken waits until it is known whether the job is this laptop's.
func (j offeredJob) isTaken() bool {
	taken, err := j.pledging.Wait()
	return taken && err == nil
}

// join ends the joining that the laptop has taken on, once it is up to date. If that fails, a later joiner makes up for it.
func (s *syncer) join(ctx context.Context) {
	s.becomeIdle()
	if !s.mayJoin() {
		return
	}
	if s.options.Joining != nil {
		s.options.Joining()
	}
	s.jobs.Wait()
	var err error
	if len(s.claimed) > 0 {
		err = s.client.Joiner.Join(ctx, s.claimed)
	}
	if err == nil && !s.options.Hurried {
		last := slices.MaxFunc(s.ownStretches(), func(a, b remote.Stretch) int { return cmp.Compare(a.Last, b.Last) })
		err = s.client.Joiner.JoinWide(ctx, last.Last)
	}
	if err != nil {
		s.client.Options.Trace("joining: %v", err)
	}
}

func (s *syncer) mayJoin() bool { return s.stage == upToDate && len(s.ownStretches()) > 0 }

func (s *syncer) ownStretches() (own []remote.Stretch) {
	for _, job := range s.offered {
		if job.isTaken() {
			own = append(own, job.Stretch)
		}
	}
	return append(own, s.claimed...)
}
