package remote_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tabletrail/internal/bucket"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/lab/sim"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/land"
	"tabletrail/internal/repo"
)

// saveAndClose commits a change on a laptop that is behind, and ends its sync the moment that the work is saved.
func saveAndClose(l *sim.Rig, change sim.Rows) {
	l.T.Helper()
	l.Must(l.Commit(change))
	if report := closeOnceSaved(l); report.Outcome != land.Queued || report.Behind == nil {
		l.T.Errorf("a sync that was closed once saved says %+v", report)
	}
}

func closeOnceSaved(l *sim.Rig) (report land.Report) {
	l.T.Helper()
	l.Must(l.Via(slowly(l.Host)).Online(func(ctx context.Context, _ *repo.Repo, client *remote.Client) (err error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		report, err = land.Sync(ctx, client, land.Options{Who: sim.Who(), Saved: func(land.Report) { cancel() }})
		return err
	}))
	time.Sleep(time.Minute)
	return report
}

func slowly(host bucket.Bucket) *sim.Tap {
	return &sim.Tap{Bucket: host, Before: func(string, string) error {
		time.Sleep(100 * time.Millisecond)
		return nil
	}}
}

// stale returns laptops that are one sync behind.
func (o *office) stale(count int) (laptops []*sim.Rig) {
	for range count {
		laptops = append(laptops, o.Copy())
	}
	o.work(1)
	return laptops
}

func wantQueued(l *sim.Rig, want int) {
	l.T.Helper()
	l.Must(l.Fetch())
	l.Must(l.Run(func(_ context.Context, r *repo.Repo) error {
		notes, err := r.Metadata()
		if err == nil && notes.Remotes["origin"].Queued != want {
			l.T.Errorf("%d syncs wait in the queue, want %d", notes.Remotes["origin"].Queued, want)
		}
		return err
	}))
}

func TestQueuedWorkOutlivesItsLaptopAndCleanup(t *testing.T) {
	long.Only(t)
	inOffice(t, func(t *testing.T, o *office) {
		laptops := o.stale(3)
		severalPacks := sim.Noise(3, 1_000_000, 9000, 1000)
		o.saved = append(o.saved, severalPacks)
		saveAndClose(laptops[0], severalPacks)
		saveAndClose(laptops[1], o.change(packRows))
		saveAndClose(laptops[2], o.change(1))
		o.abandon()
		if o.clean(0).Removed.Files == 0 {
			t.Fatal("cleanup removed nothing")
		}
		o.clean(0)
		o.ExpectHost(o.saved[:2]...)

		wantQueued(o.Rig, 3)
		if report := o.Save(nil); report.Outcome != land.NothingToSave {
			t.Errorf("%+v", report)
		}
		o.Expect("", o.saved...)
		wantQueued(o.Rig, 0)
		o.clean(0)
		o.check()
		if report := laptops[1].Save(nil); report.Outcome != land.NothingToSave {
			t.Errorf("%+v", report)
		}
		laptops[1].Expect("", o.saved...)
	})
}

func TestFetchedEntryIsNotDownloadedAgain(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		laptops := o.stale(1)
		saveAndClose(laptops[0], o.change(900))
		fetcher := o.Copy()
		wantQueued(fetcher, 1)
		o.Save(nil)
		link := &sim.Tap{Bucket: o.Host}
		fetcher.Via(link).Save(nil)
		fetcher.Expect("", o.saved...)
		if link.Down.Load() > 20<<10 {
			t.Errorf("%d bytes were downloaded", link.Down.Load())
		}
	})
}

func TestDamagedEntryStopsNobodyAndIsSentAgain(t *testing.T) {
	for name, how := range spoil {
		t.Run(name, func(t *testing.T) {
			inOffice(t, func(t *testing.T, o *office) {
				laptops, others := o.stale(2), len(o.saved)
				before := o.files()
				saveAndClose(laptops[0], o.change(packRows))
				files := o.files()
				for name, data := range files {
					if before[name] == nil && strings.HasPrefix(string(data), "TTPK") {
						files[name] = how(data)
					}
					if files[name] == nil {
						delete(files, name)
					}
				}
				files.Restore(t, o.Host)
				saveAndClose(laptops[1], o.change(packRows))

				wantQueued(o.Copy(), 2)
				o.Clone()
				o.clean(0)
				o.Save(nil)
				o.expectHostButOneEntry(append(o.saved[:others:others], o.saved[others+1])...)

				o.Must(laptops[0].Fetch())
				if report := laptops[0].Save(nil); report.Outcome != land.Landed || !strings.Contains(report.SentAgain, "packs/") {
					t.Errorf("%+v", report)
				}
				if report := laptops[0].Save(o.change(1)); report.SentAgain != "" {
					t.Errorf("it is told twice: %+v", report)
				}
				o.check()
			})
		})
	}
}

func TestMergersOwnTroubleCondemnsNoEntry(t *testing.T) {
	troubles := map[string]func(*office, *sim.Rig) *sim.Rig{
		"a full disk": func(_ *office, l *sim.Rig) *sim.Rig {
			l.Disk.SetCapacity(l.Disk.Used() + 50<<10)
			return l
		},
		"a damaged table": func(o *office, l *sim.Rig) *sim.Rig {
			l.Must(l.Run(func(ctx context.Context, r *repo.Repo) error {
				_, err := r.Store.Collect(ctx) // so that the rows are in a pack
				return err
			}))
			for l.Scratch(o.saved[1][1500][:40], 0) {
			}
			return l
		},
		"a link that fails": func(o *office, l *sim.Rig) *sim.Rig {
			return l.Via(&sim.Tap{Bucket: o.Host, Before: func(kind, name string) error {
				if kind == "get" && name != format.ManifestName {
					return bucket.ErrUnreachable
				}
				return nil
			}})
		},
	}
	for name, trouble := range troubles {
		t.Run(name, func(t *testing.T) {
			long.Sample(t)
			inOffice(t, func(t *testing.T, o *office) {
				o.Save(o.change(900))
				laptops := o.stale(1)
				change := o.change(900)
				for key, text := range sim.Noise(4, 0, 3000, 1000) {
					change[key+1_000_000] = text
				}
				change[1500] = "corrected"
				saveAndClose(laptops[0], change)
				if _, err := trouble(o, o.Copy()).Sync(); err == nil {
					t.Fatal("the laptop met no trouble")
				}
				time.Sleep(time.Minute)
				wantQueued(o.Rig, 1)
				o.Save(nil)
				o.check()
			})
		})
	}
}

// The restored host has grown past the laptop's place, so only the record at that place shows that anything was lost.
func TestLanderQueuesNoTicketThatBuildsOnLostWork(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		backup, others := o.files(), o.stale(8)
		o.Must(o.Commit(o.change(packRows)))
		backup.Restore(t, o.Host)
		for i := range 8 {
			others[0].Save(sim.Noise(5, -1000*int64(i+1), inlineRows, 100))
		}
		// The laptop's own search is slow, so its ticket lies in the inbox while others land.
		posted := make(chan struct{})
		var once sync.Once
		link := &sim.Tap{Bucket: o.Host, Before: func(kind, name string) error {
			if kind == "put" && strings.HasPrefix(name, format.InboxPrefix(0)) {
				once.Do(func() { close(posted) })
			}
			if kind == "get" && name != format.ManifestName {
				time.Sleep(20 * time.Second)
			}
			return nil
		}}
		refused := make(chan error)
		go func() {
			_, err := o.Via(link).Sync()
			refused <- err
		}()
		<-posted
		for i, l := range others[1:] {
			o.Must(l.Commit(sim.Noise(6, -100_000*int64(i+1), packRows, 100)))
		}
		o.syncTogether(others[1:])
		if err := <-refused; err == nil || !strings.Contains(err.Error(), remote.ErrRewound.Error()) {
			t.Fatalf("the laptop's sync ended with: %v", err)
		}
	})
}

func TestEveryLaptopMayBeClosedOnceSaved(t *testing.T) {
	t.Parallel()
	playTeam(t, sim.Config{Large: true, Faults: sim.FieldFaults}, 40, func(w team) {
		w.Check(w.laptops[0].Commit(sim.Visit{Bytes: 5000}))
		w.sync(w.laptops[0], land.Landed)
		for _, l := range w.laptops[1:] {
			l.ClosesWhenSaved = true
		}
		w.trickle(w.laptops[1:], 100*time.Millisecond, 10*time.Second)
		w.Wait()
		w.want(w.Queued() == 39, "%d entries wait", w.Queued())
		w.sync(w.laptops[0], land.NothingToSave)
		w.Audit(trunk, w.laptops...)
	})
}

func TestStaleLaptopIsSavedBeforeItDownloads(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for name, link := range map[string]sim.Link{"field": sim.Field, "3G": sim.ThreeG, "EDGE": sim.Edge} {
		download := time.Duration(60 * 9000 * 8e9 / link.Down)
		var saved []time.Duration
		for seed := range uint64(3) { // one dropped request costs five round trips
			out := sim.Storm{Seed: seed, Laptops: 1, Window: time.Second, Behind: 60, Link: link, Staying: 1}.Play(t)
			if out.Err != nil || out.UpToDate[0] < out.Saved[0]+download {
				t.Fatalf("%s: saved after %v, and up to date after %v: %v", name, out.Saved, out.UpToDate, out.Err)
			}
			saved = append(saved, out.Saved[0])
		}
		slices.Sort(saved)
		if saved[1] > 10*link.RoundTrip || saved[2] > 15*link.RoundTrip {
			t.Errorf("%s: saved after %v", name, saved)
		}
	}
}

func TestLargeEntryHoldsUpNoSmallOne(t *testing.T) {
	long.Only(t)
	t.Parallel()
	playTeam(t, sim.Config{Large: true}, 31, func(w team) {
		large := w.laptops[0]
		large.Link = sim.Office
		w.Check(errors.Join(large.Load(150_000), large.Commit(sim.Visit{Bytes: 9 << 20})))
		merged := make([]time.Duration, len(w.laptops)-1)
		for i, l := range w.laptops[1:] {
			w.Go(time.Duration(i)*200*time.Millisecond, func() {
				w.Check(l.Commit(sim.Visit{Count: 1, Bytes: 5000}))
				merged[i] = w.sync(l, land.Landed).Merged
			})
		}
		time.Sleep(2 * time.Second)
		large.ClosesWhenSaved = true // or it would merge its work itself, with no download
		_, _ = large.Sync()
		time.Sleep(5 * time.Second)
		w.want(w.Queued() > 0, "the large entry was not in the queue for long")
		w.Wait()
		w.want(w.Queued() == 0 && slices.Max(merged) < 4*time.Second, "%d entries wait, and a small one was merged after %v", w.Queued(), slices.Max(merged))
		w.Audit(trunk, w.laptops...)
	})
}

func TestLanderIsUpToDateLongBeforeTheStormEnds(t *testing.T) {
	long.Only(t)
	t.Parallel()
	out := sim.Storm{Laptops: 100, Window: 30 * time.Second, Staying: 1}.Play(t)
	if out.Err != nil || out.Landers == 0 || len(out.UpToDate) != 100 || sim.Percentile(out.UpToDate, 100) > 8*time.Second {
		t.Errorf("with %d landers, %d were up to date within %v: %v", out.Landers, len(out.UpToDate), sim.Percentile(out.UpToDate, 100), out.Err)
	}
}
