package remote_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"tabletrail/internal/lab/sim"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/land"
	"tabletrail/internal/repo"
)

// Pushes would take turns, so the last would wait for all the others. Nor may one be kept for as long as others keep coming.
func TestNobodyInACrowdThatSubmitsWaitsForAllOfIt(t *testing.T) {
	for _, gap := range []time.Duration{0, 600 * time.Millisecond} {
		t.Run(gap.String(), func(t *testing.T) {
			inOffice(t, func(_ *testing.T, o *office) { o.crowdSubmits(gap) })
		})
	}
}

func (o *office) crowdSubmits(gap time.Duration) {
	link := &sim.Tap{Bucket: o.Host, Before: func(string, string) error {
		time.Sleep(150 * time.Millisecond)
		return nil
	}}
	var crowd sync.WaitGroup
	for i := range 24 {
		l := o.Copy().Via(link)
		o.Must(l.Commit(o.change(1)))
		crowd.Go(func() {
			time.Sleep(gap * time.Duration(i))
			began := time.Now()
			landed, err := submit(l)
			if took := time.Since(began); !landed || err != nil || took > 8*time.Second {
				o.T.Errorf("laptop %d took %v, landed %t: %v", i, took, landed, err)
			}
		})
	}
	crowd.Wait()
	time.Sleep(time.Second) // for spare requests
	o.check()
}

func submit(l *sim.Rig) (landed bool, err error) {
	err = l.Online(func(ctx context.Context, r *repo.Repo, h *remote.Client) error {
		w, err := r.View()
		if err == nil {
			landed, err = land.Submit(ctx, h, sim.Who(), w.Head)
		}
		return err
	})
	return landed, err
}
