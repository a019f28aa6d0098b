package sim

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"tabletrail/internal/base/async"
	hostlink "tabletrail/internal/host/link"
	"tabletrail/internal/remote/land"
	"tabletrail/internal/repo"
)

// What a storm charges for computing, since its tables are tiny. Merging one backlog into the 25-million-row survey
// was measured; building it while catching up is an estimate.
const (
	mergeCost = 15 * time.Millisecond
	buildCost = 5 * time.Millisecond
	// A backlog has backlogCommits, each of usualBytes unless the storm says otherwise.
	backlogCommits, usualBytes = 2, 4300
	// quiet is how long the host has been idle when a storm starts.
	quiet = time.Minute
)

// A Storm is laptops that each start one sync at a random moment, on field links, with 2% of requests failing.
// One in twenty clashes.
type Storm struct {
	Seed    uint64
	Laptops int
	Window  time.Duration
	// Staying is the share of laptops that stay until they are up to date. The others are closed once Linger has
	// passed since their work was saved, unless they are landing.
	Staying float64
	Linger  time.Duration
	// Lids is the share that are closed the moment that they are saved, even if they are landing.
	Lids float64
	// KillLander, if set, is the time from the start at which the lander is killed.
	KillLander time.Duration
	// Limits hold from the storm's start. If Recovery is set, the host is as usual again that long after it.
	Limits   Limits
	Recovery time.Duration
	// Faults are FieldFaults unless they are set.
	Faults Faults
	// Behind is how many syncs the others have made, one after another, while these laptops were away.
	Behind int
	// Spread has them leave at different times in the first half of those syncs.
	Spread bool
	Link   Link
	// Drops are those of each link. If they name no kind, the laptops have each in turn.
	Drops hostlink.Drops
	// Office adds a machine that is caught up, and runs `sync --watch --land`.
	Office bool
	// Every, if set, has each laptop commit and sync one row about that often during the window, as a watcher does.
	Every time.Duration
	// MergeCost is mergeCost unless it is set.
	MergeCost time.Duration
	// CommitBytes is how much each commit has that can't be compressed.
	CommitBytes int
	// Pushers are further laptops, which each push a branch of their own.
	Pushers int
	SwapGap time.Duration
	Log     io.Writer
	// Progress, if set, gets a line for each half minute.
	Progress io.Writer
}

// Stormed is what a storm came to. Its times are in rising order.
type Stormed struct {
	Result
	Saved, Merged, UpToDate, Pushed []time.Duration
	// OnMain are the waits until the host had merged the work, whether or not its laptop stayed to hear of it.
	OnMain []time.Duration
	// Landers counts the laptops that landed others' work after their own, and Again the commands that had to be repeated.
	Landers, Again int
	// Requests counts those of the storm itself.
	Requests int
	// Stayed is the traffic of the laptops that stayed until they were up to date, and Closed that of the others.
	Stayed, Closed Traffic
	// Late are the waits until saved of the laptops that started after the host's recovery.
	Late []time.Duration
}

// Percentile returns the least of these times that p percent of them don't exceed.
func Percentile(sorted []time.Duration, p int) time.Duration {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[(len(sorted)*p+99)/100-1].Round(10 * time.Millisecond)
}

// Play runs the storm, and checks that the host ends with all the work that was reported as landed.
func (s Storm) Play(t *testing.T) (out Stormed) {
	config := Config{Seed: s.Seed, Faults: cmp.Or(s.Faults, FieldFaults), SwapGap: s.SwapGap, Sites: 200, Large: true, MergeCost: cmp.Or(s.MergeCost, mergeCost), BuildCost: buildCost, Log: s.Log}
	out.Result = Run(t, config, func(w *World) {
		first := w.Init("office")
		w.Check(first.Push(repo.MainBranch))
		away := s.playHistory(first)
		w.SetLimits(s.Limits)
		if s.Recovery > 0 {
			w.Go(quiet+s.Recovery, w.recover)
		}
		if s.KillLander > 0 {
			w.Go(quiet+s.KillLander, w.killLander)
		}
		out.Requests = -w.requests()
		if s.Office {
			_, err := first.Sync()
			w.Check(err)
			first.built = s.Behind
			w.Go(quiet-5*time.Second, func() { first.landFor(s.Window + 30*time.Second) })
		}
		lids := w.Random("lids")
		r, landed := w.Random("storm"), []*Laptop{}
		for i := range s.Laptops + s.Pushers {
			u := user{stays: r.Float64() < s.Staying, linger: s.Linger, closesLid: lids.Float64() < s.Lids}
			site := r.Int64N(int64(w.Sites))
			clashes := r.IntN(20) == 0
			start := s.start(r)
			u.late = s.Recovery > 0 && start > s.Recovery
			u.visits = []Visit{{Site: site, Count: 1, Bytes: cmp.Or(s.CommitBytes, usualBytes)}, {SetStatus: clashes}}
			u.pushes = i >= s.Laptops
			w.Go(quiet+start, func() {
				l := away[i%len(away)].Copy(fmt.Sprint("n", i))
				l.Drops = s.Drops.Of(i)
				l.linkAge = time.Duration(w.Random("drops of "+l.Name).Float64() * float64(s.Drops.Every))
				if s.play(l, u, &out) {
					w.locked(func() { landed = append(landed, l) })
				}
				w.locked(func() { l.disk = w.gone })
			})
		}
		if s.Progress != nil {
			go out.report(w, s.Progress)
		}
		w.Wait()
		out.Requests += w.requests()
		// Whatever is still in the queue needs nothing but one more sync, of any laptop.
		w.Calm()
		if _, err := first.Sync(); err != nil || w.Queued() > 0 {
			w.Failf("after one more sync %d entries wait: %v", w.Queued(), err)
		}
		w.Audit(repo.MainBranch, landed...)
	})
	for _, times := range [][]time.Duration{out.Saved, out.Merged, out.OnMain, out.UpToDate, out.Pushed, out.Late} {
		slices.Sort(times)
	}
	return out
}

// start draws the time at which a laptop begins. Watchers are there throughout.
func (s Storm) start(r *rand.Rand) time.Duration {
	if s.Every > 0 {
		return 0
	}
	return time.Duration(r.Int64N(int64(s.Window)))
}

// killLander waits until there is one.
func (w *World) killLander() {
	for range 100 {
		if lander := w.Lander(); lander != nil {
			lander.Kill()
			return
		}
		async.Pause(w.ctx, 100*time.Millisecond)
	}
	w.Failf("there was no lander to kill")
}

// recover makes the host as it usually is.
func (w *World) recover() {
	w.SetLimits(S3Limits())
	w.locked(func() {
		w.Faults = FieldFaults
		w.SwapGap = 0
	})
}

// play has one laptop make its backlog and send it. It reports whether the laptop heard that any of it had landed.
func (s Storm) play(l *Laptop, u user, out *Stormed) (landed bool) {
	l.Link = cmp.Or(s.Link, Field)
	if s.Every > 0 {
		s.watch(l, out)
		return true
	}
	for range backlogCommits {
		l.world.Check(l.Commit(u.visits...))
	}
	if u.pushes {
		out.push(l)
		return false
	}
	l.traffic = &out.Closed
	if u.stays && !u.closesLid {
		l.traffic = &out.Stayed
	}
	began := time.Now()
	l.decided = sync.OnceFunc(func() { out.OnMain = append(out.OnMain, time.Since(began)) })
	outcome := out.sync(l, u)
	return outcome != land.Queued
}

// watch has one laptop send single rows at random times.
func (s Storm) watch(l *Laptop, out *Stormed) {
	w, end := l.world, time.Now().Add(s.Window)
	r := w.Random("rows of " + l.Name)
	l.traffic = &out.Stayed
	for async.Pause(w.ctx, time.Duration(r.Int64N(int64(2*s.Every)))) && time.Now().Before(end) {
		w.Check(l.Commit(Visit{Site: r.Int64N(int64(w.Sites))}))
		out.sync(l, user{stays: true})
	}
}

// playHistory has two laptops make the earlier syncs by turns, so that each is a merge. It returns laptops that have missed them.
func (s Storm) playHistory(first *Laptop) (away []*Laptop) {
	away = append(away, first.Copy("away"))
	writers := []*Laptop{first, first.Copy("other")}
	for i := range s.Behind {
		l := writers[i%len(writers)]
		l.Link = Office
		l.Sabotage = func(string, string) (Fault, bool) { return none, false }
		for range backlogCommits {
			l.world.Check(l.Commit(Visit{Site: int64(i % l.world.Sites), Count: 1, Bytes: cmp.Or(s.CommitBytes, usualBytes)}))
		}
		_, err := l.Sync()
		l.world.Check(err)
		if s.Spread && i < s.Behind/2 && i%5 == 0 {
			away = append(away, l.Copy(fmt.Sprint("away", i)))
		}
	}
	return away
}

func (out *Stormed) report(w *World, to io.Writer) {
	for told := 0; async.Pause(w.ctx, 30*time.Second); {
		var recent []time.Duration
		w.locked(func() { recent, told = slices.Sorted(slices.Values(out.Saved[told:])), len(out.Saved) })
		if lander := w.Lander(); lander != nil {
			fmt.Fprintf(to, "at %v: %d saved, the last %d with p50 %v and p99 %v; %s lands\n", time.Since(w.began).Round(time.Second)-quiet,
				told, len(recent), Percentile(recent, 50), Percentile(recent, 99), lander.Name)
		}
	}
}

func (out *Stormed) push(l *Laptop) {
	w, began := l.world, time.Now()
	for l.Push(l.Name) != nil && w.ctx.Err() == nil {
		w.locked(func() { out.Again++ })
	}
	w.locked(func() { out.Pushed = append(out.Pushed, time.Since(began)) })
}

// A user is how one laptop of a storm is treated.
type user struct {
	visits                         []Visit
	pushes, stays, closesLid, late bool
	linger                         time.Duration
}

func (w *World) requests() (n int) {
	for _, verb := range []string{"get", "list", "put", "delete", "swap", "pledge"} {
		n += w.Count(verb + " requests")
	}
	return n + w.Count("throttled")
}

func (out *Stormed) sync(l *Laptop, u user) land.Outcome {
	w := l.world
	w.locked(func() { l.traffic.Syncs++ })
	for began := time.Now(); w.ctx.Err() == nil; {
		before := time.Since(began)
		s, _ := l.sync(l.world.home, func() {
			if u.closesLid {
				w.Go(0, l.Kill)
			} else if !u.stays {
				w.Go(u.linger, func() {
					if w.Lander() != l {
						l.Kill()
					}
				})
			}
		})
		w.locked(func() { out.note(s, before, u) })
		if s.Saved > 0 {
			return s.Outcome
		}
	}
	return ""
}

// note adds the waits of one try, which began this long after the laptop's first.
func (out *Stormed) note(s Synced, before time.Duration, u user) {
	if s.Saved == 0 {
		out.Again++
		return
	}
	out.Saved = append(out.Saved, before+s.Saved)
	if u.late {
		out.Late = append(out.Late, before+s.Saved)
	}
	if s.Led {
		out.Landers++
	}
	if s.Merged > 0 {
		out.Merged = append(out.Merged, before+s.Merged)
	}
	if u.stays && s.UpToDate > 0 {
		out.UpToDate = append(out.UpToDate, before+s.UpToDate)
	}
}
