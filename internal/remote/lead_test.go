package remote_test

import (
	"fmt"
	"testing"
	"time"

	"tabletrail/internal/data/history"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/lab/sim"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/remote/land"
)

// trickle has one laptop after another commit and sync. Each must be saved within most.
func (w team) trickle(laptops []*sim.Laptop, gap, most time.Duration) {
	for i, l := range laptops {
		w.Go(gap*time.Duration(i), func() {
			w.Check(l.Commit(count))
			s, err := l.Sync()
			w.want(s.Saved > 0 && s.Saved <= most, "%s was saved after %v, want at most %v: %v", l.Name, s.Saved, most, err)
		})
	}
}

func (w team) lander() *sim.Laptop {
	l := w.Lander()
	if l == nil {
		w.Failf("nobody is landing")
		return w.laptops[0]
	}
	return l
}

func TestWaitersTakeOverFromADeadLander(t *testing.T) {
	t.Parallel()
	playTeam(t, sim.Config{Large: true}, 50, func(w team) {
		w.trickle(w.laptops, 200*time.Millisecond, 6*time.Second)
		time.Sleep(4 * time.Second)
		dead := w.lander()
		lost := w.Count("swap requests") - w.Count("swaps applied")
		dead.Kill()
		time.Sleep(5 * time.Second)
		w.want(w.lander() != dead, "the dead laptop is still the lander")
		lost = w.Count("swap requests") - w.Count("swaps applied") - lost
		w.want(lost <= 1, "%d swaps were lost: the twenty waiters did not take over in turn", lost)
		w.Wait()
		w.want(w.Lander() == nil, "the last lander left its name behind")
		w.Audit(trunk, w.laptops...)
	})
}

func TestOwnerOfBulkWorkGetsTheLead(t *testing.T) {
	t.Parallel()
	for name, work := range map[string]func(*sim.Laptop) error{
		"many rows":  func(l *sim.Laptop) error { return l.Load(history.Bulk + 1) },
		"many bytes": func(l *sim.Laptop) error { return l.Commit(sim.Visit{Bytes: 600 << 10}) },
	} {
		// A crowd leaves a lander behind. Without one, the owner races a stream of laptops that each land their own.
		for _, crowd := range []int{10, 0} {
			t.Run(fmt.Sprint(name, " after a crowd of ", crowd), func(t *testing.T) {
				long.Sample(t)
				playTeam(t, sim.Config{Large: true}, 51+crowd, func(w team) {
					owner := w.laptops[0]
					w.Check(work(owner))
					w.trickle(w.laptops[51:], 10*time.Millisecond, 4*time.Second)
					w.trickle(w.laptops[1:51], 400*time.Millisecond, 4*time.Second)
					time.Sleep(4 * time.Second)
					if crowd > 0 {
						w.lander()
					}
					s := w.sync(owner, land.Landed)
					w.want(s.Saved < 10*time.Second, "the bulk work waited %v, for the storm to end", s.Saved)
					w.Wait()
					w.Audit(trunk, w.laptops...)
				})
			})
		}
	}
}

func TestLanderHandsOverAfterItsShift(t *testing.T) {
	long.Only(t)
	t.Parallel()
	playTeam(t, sim.Config{Large: true}, 110, func(w team) {
		w.trickle(w.laptops[:15], 100*time.Millisecond, 4*time.Second)
		w.trickle(w.laptops[15:], 1500*time.Millisecond, 4*time.Second)
		time.Sleep(10 * time.Second)
		first := w.lander()
		time.Sleep(100 * time.Second)
		w.want(w.lander() == first, "the lander left before its shift was over")
		// Its successor may soon find the inbox empty and leave, so the lead is watched, and not just looked at in the end.
		end := time.Now().Add(25 * time.Second)
		for w.Lander() == first && time.Now().Before(end) {
			time.Sleep(10 * time.Millisecond)
		}
		w.want(w.lander() != first, "the lander is still at work after its shift")
		time.Sleep(time.Until(end))
		w.want(w.Lander() != first, "the lander took the lead back")
		w.Wait()
		w.Audit(trunk, w.laptops...)
	})
}

func TestTicketOfAKilledSyncLandsWholeOrExpires(t *testing.T) {
	for wait, lands := range map[time.Duration]bool{0: true, 15 * time.Second: false} {
		playTeam(t, sim.Config{}, 3, func(w team) {
			a := w.laptops[0]
			killed := w.laptops[1]
			next := w.laptops[2]
			for _, l := range w.laptops {
				w.Check(l.Commit(sim.Visit{Count: 1, Bytes: 5000}))
			}
			w.sync(a, land.Landed)
			killed.Sabotage = func(verb, _ string) (sim.Fault, bool) { return sim.Stalled, verb == "swap" }
			w.Go(0, func() { _, _ = killed.Sync() })
			time.Sleep(2 * time.Second)
			killed.Kill()
			w.want(len(w.Files("packs/0/")) == 1, "the inbox has %v", w.Files("packs/0/"))
			time.Sleep(wait)
			w.sync(next, land.Landed)
			w.Calm()
			w.sync(killed, map[bool]land.Outcome{true: land.NothingToSave, false: land.Landed}[lands])
			w.Audit(trunk, w.laptops...)
		})
	}
}

func TestTicketsAreNeverDeletedAndNoFolderGetsLong(t *testing.T) {
	long.Only(t)
	t.Parallel()
	playTeam(t, sim.Config{Large: true}, 110, func(w team) {
		deletes := w.Count("delete requests")
		w.trickle(w.laptops[:10], 10*time.Millisecond, 4*time.Second)
		time.Sleep(time.Second)
		w.trickle(w.laptops[10:], 200*time.Millisecond, 4*time.Second)
		time.Sleep(20 * time.Second)
		for folder := range uint64(4) {
			files := len(w.Files(format.InboxPrefix(folder)))
			w.want(files > 0 && files < 40, "after 100 syncs in 20 s, folder %d has %d files", folder, files)
		}
		w.want(w.Count("delete requests") == deletes, "a sync deleted a file")
	})
}
