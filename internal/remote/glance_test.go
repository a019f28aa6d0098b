package remote_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"tabletrail/internal/bucket"
	"tabletrail/internal/lab/sim"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/land"
	"tabletrail/internal/repo"
)

// garbling is a link whose first upload is stored as zeros, and answered only after meanwhile. Later uploads fail.
type garbling struct {
	bucket.Bucket
	first, meanwhile func()
	hasPut           atomic.Bool
}

func (g *garbling) Put(ctx context.Context, name string, data []byte) error {
	if g.hasPut.Swap(true) {
		return bucket.ErrUnreachable
	}
	g.first()
	defer g.meanwhile()
	return g.Bucket.Put(ctx, name, make([]byte, len(data)))
}

// The log outgrows the manifest's tail during the upload, so the owner's poll has only that tail to go by.
func TestAPollThatShowsWorkSetAsideNeverSaysSaved(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		laptops := o.stale(3)
		lander, owner := laptops[0], laptops[1]
		link := &garbling{
			Bucket:    o.Host,
			first:     func() { o.work(4) },
			meanwhile: func() { laptops[2].Via(slowly(o.Host)).Save(o.change(packRows)) },
		}
		o.Must(lander.Commit(o.change(packRows)))
		o.Must(owner.Commit(o.change(packRows)))
		sync := func(l *sim.Rig, saved func()) (report land.Report, err error) {
			err = l.Online(func(ctx context.Context, _ *repo.Repo, client *remote.Client) error {
				report, err = land.Sync(ctx, client, land.Options{Who: sim.Who(), Saved: func(land.Report) { saved() }})
				return err
			})
			return report, err
		}
		var report land.Report
		var failure error
		_, err := sync(lander, func() { // the manifest now names a lander, so the owner polls
			report, failure = sync(owner.Via(link), func() { t.Error("work that is only on the laptop is called saved") })
		})
		o.Must(err)
		if report.SentAgain == "" || !errors.Is(failure, remote.ErrUnknown) {
			t.Errorf("the owner's sync says %+v, and ends with: %v", report, failure)
		}
		if unsavedCommits(owner) != 1 {
			t.Error("status counts the work as saved")
		}
	})
}
