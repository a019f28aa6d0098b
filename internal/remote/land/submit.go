package land

import (
	"context"
	"time"

	"tabletrail/internal/data/history"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
)

// submittersStay is long enough to land a crowd that came at once, and keeps nobody waiting long for others' sake.
const submittersStay = 3 * time.Second

// Submit has the home merge a commit into main through its queue, and reports whether all of it has landed. Unlike a push,
// it needs no turn of its own among others who write. It moves no branch of the laptop's.
func Submit(ctx context.Context, client *remote.Client, who repo.Authorship, tip *history.Commit) (landed bool, err error) {
	ctx, endRequests := context.WithCancel(ctx)
	defer endRequests()
	s := &syncer{client: client, options: Options{Who: who, Second: noSecond{}}, began: time.Now(), stay: submittersStay}
	client.LookAhead(ctx)
	host, err := s.catchUpToSubmit(ctx)
	if err == nil && client.AtHome() {
		err = s.sendWork(ctx, host, remote.Work{Branch: repo.MainBranch, Tip: tip}, func(v format.Verdict) { landed = v.Outcome == format.Landed })
	}
	return landed, client.Finish(s.undecided, err)
}

func (s *syncer) catchUpToSubmit(ctx context.Context) (remote.Fetched, error) {
	v, err := s.client.ReadManifestTwice(ctx)
	if err == nil {
		err = s.findRole(ctx)
	}
	if err != nil {
		return remote.Fetched{}, err
	}
	return s.client.CatchUpUntil(ctx, v, nil)
}
