package land

import (
	"context"
	"slices"
	"time"

	"tabletrail/internal/bucket"
	"tabletrail/internal/remote"
)

// longestJob bounds how long a job may keep a sync from ending.
const longestJob = 15 * time.Second

// startJob joins at once, since other laptops of the storm are waiting for the file.
func (s *syncer) startJob(ctx context.Context, job remote.Stretch) {
	s.jobs.Go(func() {
		ctx, cancel := context.WithTimeout(bucket.Aside(ctx), longestJob)
		defer cancel()
		taken, err := s.client.DoJob(ctx, job, s.idle)
		if !taken {
			return
		}
		s.client.Options.Trace("joined its job of records %d to %d: %v", job.First, job.Last, err)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.given = append(s.given, job)
	})
}

// join ends the joining that the laptop has taken on, once it is up to date. If that fails, a later joiner makes up for it.
func (s *syncer) join(ctx context.Context) {
	s.becomeIdle()
	s.jobs.Wait()
	if !s.mayJoin() {
		return
	}
	if s.options.Joining != nil {
		s.options.Joining()
	}
	var err error
	if len(s.claimed) > 0 {
		err = s.client.Join(ctx, s.claimed)
	}
	if err == nil && !s.options.Hurried {
		own := slices.Concat(s.given, s.claimed)
		err = s.client.JoinWide(ctx, own[len(own)-1].Last)
	}
	if err != nil {
		s.client.Options.Trace("joining: %v", err)
	}
}

func (s *syncer) mayJoin() bool { return len(s.given)+len(s.claimed) > 0 && s.stage == upToDate }
