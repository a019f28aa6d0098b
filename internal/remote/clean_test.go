package remote_test

import (
	"context"
	"errors"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tabletrail/internal/bucket"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/lab/sim"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/upkeep"
	"tabletrail/internal/repo"
)

// An office is a host, the laptop that founded it, and all that has been saved on main.
type office struct {
	*sim.Rig
	saved []sim.Rows
}

func inOffice(t *testing.T, test func(*testing.T, *office)) {
	t.Helper()
	sim.Bubble(t, func(t *testing.T) {
		rows := sim.Noise(1, 0, 100, 100)
		test(t, &office{sim.Found(t, bucket.NewMemory(), rows), []sim.Rows{rows}})
	})
}

// Changes of these many rows go in a record, and in a pack of their own. Two such records
// are sure to send the manifest's tail to an index file.
const (
	inlineRows = 38
	packRows   = 80
)

// change returns new rows, which the caller must save on main.
func (o *office) change(rows int) sim.Rows {
	o.saved = append(o.saved, sim.Noise(1, int64(len(o.saved))*1000, rows, 100))
	return o.saved[len(o.saved)-1]
}

// work makes syncs that put their changes in packs and in records by turns.
func (o *office) work(syncs int) {
	for i := range syncs {
		o.Save(o.change([]int{packRows, inlineRows}[i%2]))
	}
}

func (o *office) check() {
	o.T.Helper()
	o.ExpectHost(o.saved...)
}

func (o *office) clean(grace time.Duration) upkeep.Cleaned {
	o.T.Helper()
	c, err := o.Clean(upkeep.CleanOptions{Grace: grace})
	o.Must(err)
	return c
}

func (o *office) files() sim.Files { return sim.Backup(o.T, o.Host) }

// abandon leaves the pack of a push that never swapped.
func (o *office) abandon() {
	l := o.Copy()
	o.Must(l.Commit(sim.Noise(2, -1000, packRows, 100)))
	link := &sim.Tap{Bucket: o.Host, Before: func(kind, _ string) error {
		if kind == "swap" {
			return bucket.ErrDenied
		}
		return nil
	}}
	if err := pushBranch(l.Via(link), "main"); !errors.Is(err, bucket.ErrDenied) {
		o.T.Fatal(err)
	}
}

func pushBranch(l *sim.Rig, branch string) error {
	return l.Online(func(ctx context.Context, r *repo.Repo, h *remote.Client) error {
		w, err := r.View()
		if err == nil {
			_, err = h.Push(ctx, branch, w.Head)
		}
		return err
	})
}

var someTicket = format.Ticket{Searched: 1, Entry: format.Entry{
	Request: format.ID{1},
	File:    format.File{FileName: format.FileName{ID: format.ID{2}}, Size: 6},
}}

func TestCleanRemovesAbandonedFilesAfterTheGrace(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		o.Must(o.Host.Put(t.Context(), "packs/README", []byte("not ours")))
		kept := len(o.files())
		o.abandon()
		o.Must(o.Host.Put(t.Context(), someTicket.Name(0), nil))
		before := o.files()
		if c := o.clean(time.Hour); c.Removed.Files+c.Tickets != 0 || c.Spared.Files != 1 || string(o.files()["manifest"]) != string(before["manifest"]) {
			t.Fatalf("within the grace: %+v, or a swap with nothing to free", c)
		}
		time.Sleep(time.Hour)
		foreseen, err := o.Clean(upkeep.CleanOptions{Grace: time.Hour, DryRun: true})
		if err != nil || !maps.EqualFunc(o.files(), before, func(a, b []byte) bool { return string(a) == string(b) }) {
			t.Fatal("a dry run changed the host, or: ", err)
		}
		if c := o.clean(time.Hour); c != foreseen || c.Removed.Files != 1 || c.Tickets != 1 || len(o.files()) != kept {
			t.Fatalf("did %+v, foresaw %+v; %d files are left of %d", c, foreseen, len(o.files()), kept)
		}
		o.work(2)
		o.check()
	})
}

// On a host that is never idle, old and young files share an epoch until cleanup starts a new one.
func TestCleanGetsOnWhenThereIsAlwaysAYoungFile(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		for hour := range 6 {
			o.abandon()
			if c := o.clean(time.Hour); c.Spared.Files > 2 {
				t.Fatalf("hour %d: %+v", hour, c)
			}
			time.Sleep(time.Hour)
		}
		o.check()
	})
}

func TestPausedPushUploadsAgainAfterCleanup(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		l := o.Copy()
		o.Must(l.Commit(o.change(packRows)))
		o.Must(pushBranch(l.Via(sim.Pausing(o.Host, "swap", "manifest", func() {
			if c := o.clean(0); c.Removed.Files != 1 {
				t.Errorf("the paused push's pack stayed: %+v", c)
			}
		})), "main"))
		o.check()
	})
}

func TestPushBetweenListingAndFenceIsKept(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		l := o.Copy()
		uploaded := make(chan struct{})
		fencing := make(chan struct{})
		o.Must(l.Commit(o.change(packRows)))
		pushed := make(chan error)
		go func() {
			pushed <- pushBranch(l.Via(sim.Pausing(o.Host, "swap", "manifest", func() { close(uploaded); <-fencing })), "main")
		}()
		<-uploaded
		time.Sleep(2 * time.Hour)
		c, err := o.Via(sim.Pausing(o.Host, "swap", "manifest", func() { close(fencing); o.Must(<-pushed) })).Clean(upkeep.CleanOptions{Grace: time.Hour})
		if err != nil || c.Removed.Files != 0 {
			t.Fatal(c, err)
		}
		o.check()
	})
}

func TestCleanupInALoopLetsASlowPushThrough(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		l := o.Copy().Via(&sim.Tap{Bucket: o.Host, Before: func(string, string) error { time.Sleep(time.Second); return nil }})
		o.Must(l.Commit(o.change(packRows)))
		pushed := make(chan error, 1)
		go func() { pushed <- pushBranch(l, "main") }()
		for began := time.Now(); len(pushed) == 0 && time.Since(began) < time.Minute; time.Sleep(100 * time.Millisecond) {
			o.clean(0)
		}
		starved := len(pushed) == 0
		o.Must(<-pushed)
		if starved {
			t.Fatal("the push got through only once cleanup had stopped")
		}
		o.check()
	})
}

func TestCleanSparesThePackOfALiveTicket(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		o.Must(o.Host.Put(t.Context(), someTicket.Entry.File.String(), []byte("a pack")))
		link := &sim.Tap{Bucket: o.Host, Before: func(string, string) error {
			return o.Host.Put(t.Context(), someTicket.Name(0), nil)
		}}
		if c, err := o.Via(link).Clean(upkeep.CleanOptions{}); err != nil || c.Spared.Files != 1 {
			t.Fatal(c, err)
		}
		time.Sleep(time.Minute)
		if o.clean(0).Removed.Files != 1 {
			t.Fatal("the pack stayed once its ticket had expired")
		}
	})
}

func TestCleanMayBeCutOffAnywhere(t *testing.T) {
	long.Only(t)
	inOffice(t, func(t *testing.T, o *office) {
		o.pushWork(joinedSyncs)
		o.abandon()
		before := o.files()
		for requests := 0; ; requests++ {
			before.Restore(t, o.Host)
			_, err := o.Copy().Via(sim.Dying(o.Host, requests)).Clean(upkeep.CleanOptions{})
			o.check()
			_, again := o.Copy().Clean(upkeep.CleanOptions{})
			joined := o.joined()
			if again != nil || len(o.files())-len(joined) != o.Copy().Audit(false).Files+2 { // the manifest, and the home's marker
				t.Fatalf("after %d requests, the next cleanup left %d files: %v", requests, len(o.files()), again)
			}
			if len(joined) != 1 {
				t.Fatalf("after %d requests, the next cleanup left these joined files: %v", requests, joined)
			}
			if err == nil {
				return
			}
		}
	})
}

// Each of these is paused at each of its requests in turn, while more work is saved, the log is rewritten, and another
// cleanup runs whole.
func TestAnythingMayBePausedForAWholeCleanup(t *testing.T) {
	for name, run := range map[string]func(*sim.Rig) error{
		"clean":  func(l *sim.Rig) error { _, err := l.Clean(upkeep.CleanOptions{}); return err },
		"fetch":  (*sim.Rig).Fetch,
		"verify": func(l *sim.Rig) error { return errors.Join(l.Audit(false).Damage...) },
	} {
		t.Run(name, func(t *testing.T) {
			long.Sample(t)
			inOffice(t, func(t *testing.T, o *office) {
				behind := o.Copy()
				o.work(10)
				o.abandon()
				before := o.files()
				for at, met := 1, true; met; at++ {
					before.Restore(t, o.Host)
					rival := &office{o.Copy(), o.saved[:len(o.saved):len(o.saved)]}
					turn := make(chan struct{}, 1)
					seen := 0
					link := &sim.Tap{Bucket: o.Host, Before: func(string, string) error {
						turn <- struct{}{}
						seen++
						if seen == at {
							rival.work(2)
							rival.repack()
							rival.clean(0)
						}
						<-turn
						return nil
					}}
					o.Must(run(behind.Copy().Via(link)))
					met = seen >= at
					rival.check()
				}
			})
		})
	}
}

// The backup needs files that a repair has replaced since, and that the cleanup is about to delete.
func TestCleanupStopsAtARestore(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		o.work(10)
		backup := o.files()
		o.repack()
		o.abandon()
		before := o.files()
		for at, met := 1, true; met; at++ {
			before.Restore(t, o.Host)
			var requests atomic.Int64
			var restored atomic.Bool
			link := &sim.Tap{Bucket: o.Host, Before: func(kind, _ string) error {
				if kind != "delete" && requests.Add(1) == int64(at) {
					backup.Restore(t, o.Host)
					restored.Store(true)
				}
				return nil
			}}
			_, err := o.Copy().Via(link).Clean(upkeep.CleanOptions{})
			met = restored.Load()
			left := o.files()
			for name := range backup {
				if met && left[name] == nil && strings.HasPrefix(name, "packs/") {
					t.Fatalf("restored before request %d, and lost %s (%v)", at, name, err)
				}
			}
		}
	})
}

func TestCleanupsAndSyncsAtOnce(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		slow := func(d time.Duration) *sim.Rig {
			return o.Copy().Via(&sim.Tap{Bucket: o.Host, Before: func(string, string) error { time.Sleep(d); return nil }})
		}
		var syncing, cleaning sync.WaitGroup
		for i := range 6 {
			l := slow(time.Duration(50+30*i) * time.Millisecond)
			changes := []sim.Rows{o.change(packRows), o.change(inlineRows), o.change(packRows), o.change(inlineRows), o.change(packRows)}
			syncing.Go(func() {
				for _, change := range changes {
					l.Save(change)
				}
			})
		}
		done := make(chan struct{})
		for i := range 2 {
			l := slow(time.Duration(20+15*i) * time.Millisecond)
			cleaning.Go(func() {
				for {
					if _, err := l.Clean(upkeep.CleanOptions{}); err != nil {
						t.Error(err)
					}
					select {
					case <-done:
						return
					case <-time.After(200 * time.Millisecond):
					}
				}
			})
		}
		syncing.Wait()
		close(done)
		cleaning.Wait()
		o.check()
	})
}

func TestCleanDeletesNothingWithoutAWholeLog(t *testing.T) {
	inOffice(t, func(t *testing.T, o *office) {
		o.work(8)
		whole := o.files()
		for name, data := range whole {
			if name != "manifest" && !strings.HasPrefix(string(data), "TTIX") {
				continue
			}
			whole.Restore(t, o.Host)
			o.Must(o.Host.Delete(t.Context(), name))
			if _, err := o.Copy().Clean(upkeep.CleanOptions{}); err == nil || len(o.files()) != len(whole)-1 {
				t.Errorf("without %s: %d of %d files are left: %v", name, len(o.files()), len(whole), err)
			}
		}
	})
}
