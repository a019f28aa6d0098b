package remote_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tabletrail/internal/bucket"
	"tabletrail/internal/lab/sim"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/land"
	"tabletrail/internal/repo"
	"tabletrail/internal/repo/inspect"
)

func unsavedCommits(l *sim.Rig) (count int) {
	l.T.Helper()
	l.Must(l.Run(func(ctx context.Context, r *repo.Repo) error {
		w, err := r.View()
		if err != nil {
			return err
		}
		status, err := inspect.StatusOf(ctx, w)
		count = status.Unsaved
		return err
	}))
	return count
}

func switchTo(l *sim.Rig, branch string) {
	l.T.Helper()
	l.Must(l.Edit(func(ctx context.Context, w *repo.Work) error {
		if _, exists := w.Branches[branch]; !exists {
			l.Must(w.AddBranch(branch, w.Head))
		}
		return w.Switch(ctx, branch)
	}))
}

func TestFetchBringsAnEntryThatIsMergedAndCleanedMeanwhile(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		laptops := o.stale(1)
		fetcher := o.Copy()
		saveAndClose(laptops[0], o.change(packRows))
		o.Must(fetcher.Via(sim.Pausing(o.Host, "get", format.FilesFolder, func() {
			o.work(10)
			o.repack()
			o.clean(0)
		})).Fetch())
		tip := laptops[0].Copy().Save(nil).Commit
		o.Must(fetcher.Run(func(_ context.Context, r *repo.Repo) error {
			if !r.Store.Has(tip) {
				t.Error("the fetch lacks work that was saved before it began")
			}
			return nil
		}))
	})
}

func TestQueuedWorkThatALaptopFetchedIsPutBack(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		laptops := o.stale(1)
		backup := o.files()
		saveAndClose(laptops[0], o.change(packRows))
		wantQueued(o.Rig, 1)
		backup.Restore(t, o.Host)
		if !recovery(o.Rig).Renewed {
			t.Fatal("the host was not recovered")
		}
		o.Save(nil)
		o.check()
	})
}

func TestDamagedEntryIsMergedByALaptopThatFetchedItWhole(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		laptops := o.stale(1)
		before := o.files()
		saveAndClose(laptops[0], o.change(packRows))
		wantQueued(o.Rig, 1)
		o.spoilPacksSince(before)
		o.Save(nil)
		o.Save(nil)
		o.check()
	})
}

// losingFirstPack returns a link whose first pack the host acknowledges and then loses. Later uploads fail.
func (o *office) losingFirstPack() *sim.Tap {
	var first atomic.Pointer[string]
	var lost atomic.Bool
	return &sim.Tap{Bucket: o.Host, Before: func(kind, name string) error {
		time.Sleep(100 * time.Millisecond)
		switch {
		case kind == "put" && strings.HasPrefix(name, format.FilesFolder):
			if !first.CompareAndSwap(nil, &name) && lost.Load() {
				return bucket.ErrUnreachable
			}
		case kind == "swap" && !lost.Swap(true):
			return o.Host.Delete(o.T.Context(), *first.Load())
		}
		return nil
	}}
}

func TestWorkThatWasSetAsideAndNotSentAgainIsNotCalledSaved(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		owner := o.stale(1)[0]
		o.Must(owner.Commit(o.change(packRows)))
		link := o.losingFirstPack()
		var report land.Report
		err := owner.Via(link).Online(func(ctx context.Context, _ *repo.Repo, client *remote.Client) (err error) {
			report, err = land.Sync(ctx, client, land.Options{Who: sim.Who(), Saved: func(land.Report) { o.Save(nil) }})
			return err
		})
		o.Save(nil)
		o.expectHostButOneEntry(o.saved[:2]...)
		if err == nil {
			t.Errorf("the work is only on the laptop, and its sync ends with no error: %+v", report)
		}
		if unsavedCommits(owner) != 1 {
			t.Error("status counts the work as saved")
		}
	})
}

func TestFailedSyncDoesNotHideThatAnEarlierOneWasSetAside(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		owner := o.stale(1)[0]
		before := o.files()
		saveAndClose(owner, o.change(packRows))
		o.spoilPacksSince(before)
		o.Save(nil)
		if _, err := owner.Via(sim.Dying(o.Host, 0)).Sync(); !errors.Is(err, remote.ErrUnreachable) {
			t.Fatal(err)
		}
		o.Must(owner.Fetch())
		if unsavedCommits(owner) != 1 {
			t.Error("status counts the work as saved")
		}
		if report := owner.Save(nil); report.SentAgain == "" {
			t.Errorf("the owner is never told: %+v", report)
		}
	})
}

func TestWorkThatWasSetAsideIsSentAgainByASyncOfAnotherBranch(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		owner := o.stale(1)[0]
		before := o.files()
		rows := sim.Noise(2, -1000, packRows, 100)
		saveAndClose(owner, rows)
		o.spoilPacksSince(before)
		o.Save(nil)
		switchTo(owner, "north")
		if report := owner.Save(nil); report.SentAgain == "" {
			t.Fatalf("the owner is never told: %+v", report)
		}
		o.Clone().Expect("origin/main", append(o.saved, rows)...)
	})
}

func TestReadOnlyKeyGetsWhatIsMergedThoughAnEntryWaits(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		laptops := o.stale(2)
		saveAndClose(laptops[0], o.change(packRows))
		readOnly := &sim.Tap{Bucket: o.Host, Before: func(kind, _ string) error {
			if kind != "get" && kind != "list" {
				return bucket.ErrDenied
			}
			return nil
		}}
		if report, err := laptops[1].Via(readOnly).Sync(); !errors.Is(report.Behind, bucket.ErrDenied) {
			t.Fatalf("%+v, %v", report, err)
		}
		laptops[1].Expect("", o.saved[:2]...)
	})
}

// unshared returns a laptop with a database of its own, which knows nothing of any host.
func unshared(t *testing.T, rows sim.Rows) *sim.Rig {
	l := sim.Found(t, bucket.NewMemory(), rows)
	l.Must(l.Run(func(_ context.Context, r *repo.Repo) error {
		return r.ChangeMetadata(func(n *repo.Metadata) error {
			n.Remotes[repo.Origin] = repo.Remote{}
			return nil
		})
	}))
	return l
}

// barelyFounded returns a host whose first sync could not save at its first try, and ended once it was saved.
func barelyFounded(t *testing.T, rows sim.Rows) (host bucket.Bucket, founder *sim.Rig) {
	host = bucket.NewMemory()
	founder = unshared(t, sim.Rows{0: "first"})
	var throttled atomic.Bool
	founder.Must(founder.Commit(rows))
	closeOnceSaved(founder.Via(&sim.Tap{Bucket: host, Before: func(kind, name string) error {
		if kind == "swap" && name == format.ManifestName && !throttled.Swap(true) {
			return bucket.ErrThrottled
		}
		return nil
	}}))
	return host, founder.Via(host)
}

func TestBarelyFoundedHostRefusesAnotherDatabase(t *testing.T) {
	sim.Bubble(t, func(t *testing.T) {
		host, _ := barelyFounded(t, sim.Noise(1, 0, packRows, 100))
		time.Sleep(time.Hour)
		stranger := unshared(t, sim.Noise(2, 1000, packRows, 100))
		if report, err := stranger.Via(host).Sync(); !errors.Is(err, remote.ErrOtherDatabase) {
			t.Fatalf("%+v, %v", report, err)
		}
	})
}

func TestBarelyFoundedHostCanBeCloned(t *testing.T) {
	sim.Bubble(t, func(t *testing.T) {
		rows := sim.Noise(1, 0, packRows, 100)
		_, founder := barelyFounded(t, rows)
		clone := founder.Clone()
		clone.Save(nil)
		clone.Expect("", rows)
	})
}

func TestEntryIsDownloadedAgainAfterATryThatWasCancelled(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		saveAndClose(o.stale(1)[0], o.change(packRows))
		o.Must(o.Online(func(ctx context.Context, _ *repo.Repo, client *remote.Client) error {
			v, err := client.ReadManifest(ctx)
			o.Must(err)
			host, err := client.CatchUpUntil(ctx, v, nil)
			o.Must(err)
			// One sync drives several tries: for each ref that it puts back, and for work that it sends again.
			ended, cancel := context.WithCancel(ctx)
			cancel()
			client.StartEntry(ended, host.Queue[0], func() {})
			client.JoinEntries()
			report, err := land.Sync(ctx, client, land.Options{Who: sim.Who()})
			return errors.Join(err, report.Behind)
		}))
	})
}

// The laptop's mirror shows its work on the branch, which has been deleted since.
func TestSyncBringsBackABranchThatWasDeleted(t *testing.T) {
	playTeam(t, sim.Config{}, 2, func(w team) {
		a, b := w.laptops[0], w.laptops[1]
		w.Check(errors.Join(a.Switch("north"), a.Commit(count)))
		w.sync(a, land.Landed)
		w.Check(errors.Join(b.Fetch(), b.Delete("north")))
		_, err := a.Sync()
		w.Check(err)
		w.want(w.Refs()["north"] == a.Head(), "the laptop is up to date, and the host has no such branch")
	})
}
