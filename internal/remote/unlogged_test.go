package remote_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tabletrail/internal/bucket"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/lab/sim"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/land"
	"tabletrail/internal/remote/upkeep"
	"tabletrail/internal/repo"
)

// A saver sends a laptop's main to the host, and calls saved when it says that this is safe.
type saver func(l *sim.Rig, saved func()) error

var savers = map[string]saver{
	"push": func(l *sim.Rig, saved func()) error {
		err := pushBranch(l, repo.MainBranch)
		if err == nil {
			saved()
		}
		return err
	},
	"sync": func(l *sim.Rig, saved func()) error {
		return l.Online(func(ctx context.Context, _ *repo.Repo, h *remote.Client) error {
			report, err := land.Sync(ctx, h, land.Options{Who: sim.Who(), Saved: func(land.Report) { saved() }})
			if err == nil && (remote.IsLoss(report.Behind) || remote.IsLoss(report.Undone)) {
				l.T.Error("the sync met a loss, and succeeded")
			}
			return err
		})
	},
}

func TestALaptopMaySleepAcrossARestoreAtAnyRequest(t *testing.T) {
	for name, save := range savers {
		for _, recovered := range []bool{false, true} {
			for _, behind := range []int{0, 3} {
				t.Run(fmt.Sprintf("%s, recovered: %t, behind by %d", name, recovered, behind), func(t *testing.T) {
					long.Sample(t)
					sim.Bubble(t, func(t *testing.T) {
						for n, reached := int64(1), true; reached; n++ {
							rows := sim.Rows{1: "one"}
							o := &office{sim.Found(t, bucket.NewMemory(), rows), []sim.Rows{rows}}
							reached = o.sleepAcrossRestore(save, n, behind, recovered)
						}
					})
				})
			}
		}
	}
}

// sleepAcrossRestore has a laptop sleep before its nth request, and reports whether it made that many. The host is
// restored meanwhile to what it was when the command began.
func (o *office) sleepAcrossRestore(save saver, n int64, behind int, recovered bool) (reached bool) {
	l := o.Copy()
	o.work(behind)
	o.Must(l.Commit(o.change(packRows)))
	backup := o.files()
	var requests atomic.Int64
	var restored, savedSince atomic.Bool
	var once sync.Once
	awake := make(chan struct{})
	sleep := func() {
		defer close(awake)
		time.Sleep(time.Second)
		backup.Restore(o.T, o.Host)
		if recovered {
			o.Must(o.Online(func(ctx context.Context, _ *repo.Repo, h *remote.Client) error {
				_, err := upkeep.Recover(ctx, h)
				return err
			}))
		}
		restored.Store(true)
	}
	link := &sim.Tap{Bucket: o.Host, Before: func(string, string) error {
		if requests.Add(1) >= n {
			once.Do(func() { go sleep() })
			<-awake
		}
		return nil
	}}
	_ = save(l.Via(link), func() { savedSince.Store(restored.Load()) }) // it may fail, so long as it is truthful
	time.Sleep(time.Minute)                                             // a spare request may be the one that sleeps
	if savedSince.Load() {
		o.Save(nil)
		o.check()
	}
	if damage := o.Clone().Audit(false).Damage; len(damage) > 0 {
		o.T.Errorf("after a restore before request %d: %v", n, damage)
	}
	return restored.Load()
}
