package remote_test

import (
	"cmp"
	"context"
	"slices"
	"testing"

	"tabletrail/internal/lab/sim"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/land"
	"tabletrail/internal/remote/land/merging"
	"tabletrail/internal/repo"
)

// syncWith syncs a laptop whose understudy dies of any rehearsal for which dies is true.
func syncWith(l *sim.Rig, dies func(merging.Rehearsal) bool) (report land.Report) {
	l.T.Helper()
	l.Must(l.Online(func(ctx context.Context, r *repo.Repo, client *remote.Client) (err error) {
		understudy := func(ctx context.Context, rehearsal merging.Rehearsal) bool {
			rehearsal.Perform(ctx, r.Graph)
			return dies(rehearsal)
		}
		report, err = land.Sync(ctx, client, land.Options{Who: sim.Who(), Understudy: understudy})
		return cmp.Or(err, report.Behind)
	}))
	return report
}

func TestEntryThatKillsItsMergerGoesToReviewAndStopsNobody(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		laptops := o.stale(3)
		deadly := sim.Noise(5, -1000, packRows, 100)
		o.Must(laptops[0].Commit(deadly))
		tip := closeOnceSaved(laptops[0]).Commit
		saveAndClose(laptops[1], o.change(packRows))

		o.Must(laptops[2].Commit(o.change(inlineRows)))
		report := syncWith(laptops[2], func(r merging.Rehearsal) bool {
			return slices.ContainsFunc(r.Work, func(m format.Move) bool { return m.Head == tip })
		})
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
		syncWith(laptops[1], func(merging.Rehearsal) bool { return true })
		o.check()
	})
}
