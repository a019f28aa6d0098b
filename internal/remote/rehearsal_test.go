package remote_test

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"tabletrail/internal/data/history"
	"tabletrail/internal/lab/sim"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/land"
	"tabletrail/internal/remote/land/merging"
	"tabletrail/internal/repo"
)

// understudyOf returns one that opens a laptop's database anew, and dies of any rehearsal for which dies is true.
func understudyOf(l *sim.Rig, dies func(merging.Rehearsal) bool) merging.Understudy {
	return func(ctx context.Context, rehearsal merging.Rehearsal, tell func(merging.Made)) bool {
		if dies(rehearsal) {
			return true
		}
		l.Must(l.Run(func(_ context.Context, r *repo.Repo) error {
			rehearsal.Perform(ctx, r, tell)
			return nil
		}))
		return false
	}
}

func never(merging.Rehearsal) bool { return false }

func syncWith(l *sim.Rig, options land.Options) (report land.Report) {
	l.T.Helper()
	options.Who = sim.Who()
	l.Must(l.Online(func(ctx context.Context, _ *repo.Repo, client *remote.Client) (err error) {
		report, err = land.Sync(ctx, client, options)
		return cmp.Or(err, report.Behind)
	}))
	return report
}

func TestWhatAnUnderstudyMergesIsNotMergedAgain(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		laptops := o.stale(4)
		saveAndClose(laptops[0], o.change(packRows))
		clashing := sim.Noise(5, 1000, 3, 100)
		saveAndClose(laptops[1], clashing)
		saveAndClose(laptops[2], o.change(1))

		made := history.Refs{}
		understudy := func(ctx context.Context, r merging.Rehearsal, tell func(merging.Made)) bool {
			r.Who.Author = "The understudy" // so that the sync can't make the same commits
			return understudyOf(laptops[3], never)(ctx, r, func(batch merging.Made) {
				batch.Record.Apply(made)
				tell(batch)
			})
		}
		syncWith(laptops[3], land.Options{Understudy: understudy})
		o.check()
		o.Must(laptops[3].Run(func(_ context.Context, r *repo.Repo) error {
			w, err := r.View()
			if err != nil {
				return err
			}
			onHost, err := w.Metadata.RemoteBranches("origin")
			if len(made) != 2 || !maps.Equal(onHost, made) {
				t.Errorf("the understudy made %v, and the host has %v", made, onHost)
			}
			return err
		}))
	})
}

func TestSlowUnderstudyHoldsUpNoNewerWork(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		laptops := o.stale(2)
		saveAndClose(laptops[0], o.change(packRows))
		o.Must(laptops[1].Commit(o.change(inlineRows)))
		slow := understudyOf(laptops[1], func(merging.Rehearsal) bool {
			time.Sleep(time.Minute)
			return false
		})
		began, waited := time.Now(), time.Hour
		syncWith(laptops[1], land.Options{Understudy: slow, Merged: func(land.Report) { waited = time.Since(began) }})
		o.check()
		if waited > 5*time.Second {
			t.Errorf("newer work was merged after %v of virtual time", waited)
		}
	})
}

func TestEntryThatKillsItsMergerGoesToReviewAndStopsNobody(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		laptops := o.stale(3)
		deadly := sim.Noise(5, -1000, packRows, 100)
		o.Must(laptops[0].Commit(deadly))
		tip := closeOnceSaved(laptops[0]).Commit
		saveAndClose(laptops[1], o.change(packRows))

		o.Must(laptops[2].Commit(o.change(inlineRows)))
		understudy := understudyOf(laptops[2], func(r merging.Rehearsal) bool {
			return slices.ContainsFunc(r.Work, func(part merging.Part) bool { return part.Tip == tip })
		})
		report := syncWith(laptops[2], land.Options{Understudy: understudy})
		o.check()
		branches := hostBranches(o.Rig)
		if report.Outcome != land.Landed || len(branches) != 2 || !remote.IsUntried(branches[1]) {
			t.Fatalf("the sync says %+v, and the host has %v", report, branches)
		}
		o.Clone().Expect("origin/"+branches[1], o.saved[0], deadly)
	})
}

func TestUnderstudyThatAlwaysDiesCondemnsNoEntry(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		laptops := o.stale(2)
		saveAndClose(laptops[0], o.change(packRows))
		syncWith(laptops[1], land.Options{Understudy: understudyOf(laptops[1], func(merging.Rehearsal) bool { return true })})
		o.check()
	})
}
