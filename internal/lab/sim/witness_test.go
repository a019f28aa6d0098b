package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"tabletrail/internal/repo"
)

// witnesses returns laptops that have each read the host in a second of its own, and have then fetched work that is
// dated an hour earlier. lastRead is the host's time as the last of them began to read.
func witnesses(w *World, n int) (fleet []*Laptop, lastRead int64) {
	setSkew := func(skew time.Duration) { w.locked(func() { w.home.skew = skew }) }
	w.home.tellsStored = true
	office := w.Init("office")
	w.Check(office.Push(repo.MainBranch))
	setSkew(time.Hour)
	for i := range n {
		l := office.Copy(fmt.Sprint("n", i))
		lastRead = time.Now().Add(time.Hour).Unix()
		w.Check(l.Fetch())
		fleet = append(fleet, l)
		time.Sleep(time.Second)
	}
	setSkew(0)
	w.Check(office.Commit(Visit{Count: 1}))
	_, err := office.Sync()
	w.Check(err)
	setSkew(time.Hour)
	for _, l := range fleet {
		w.Check(l.Fetch())
	}
	time.Sleep(quiet)
	return fleet, lastRead
}

// wantDelayUntil fails unless a newcomer hears that some work may not have landed before the end of a second.
func wantDelayUntil(w *World, second int64) {
	newcomer, err := w.Clone("newcomer")
	w.Check(err)
	w.Check(newcomer.edit("log", func(_ context.Context, _ *process, work *repo.Work, _ writes) error {
		for l, err := range work.Timeline(work.Metadata.Remotes[origin].Landings, repo.MainBranch) {
			if l.Until > second || err != nil {
				return err
			}
		}
		return fmt.Errorf("the log has no delay beyond %d", second)
	}))
}

func TestAWitnessTellsOnlyOfALongerDelay(t *testing.T) {
	for _, c := range []struct {
		order []int
		swaps int
	}{
		{[]int{3, 2, 1, 0}, 1},
		{[]int{1, 0, 3, 2}, 2},
		{[]int{0, 1, 2, 3}, 4},
	} {
		result := Run(t, Config{Seed: 1}, func(w *World) {
			fleet, lastRead := witnesses(w, len(c.order))
			before := w.Count("swap requests")
			for _, i := range slices.Repeat(c.order, 2) {
				_, err := fleet[i].Sync()
				w.Check(err)
			}
			if swaps := w.Count("swap requests") - before; swaps != c.swaps {
				w.Failf("they tried %d swaps, want %d", swaps, c.swaps)
			}
			wantDelayUntil(w, lastRead)
		})
		if result.Err != nil {
			t.Errorf("in the order %v: %v", c.order, result.Err)
		}
	}
}

// If each had to win a swap of its own, there would be more swaps than laptops.
func TestAStormOfWitnessesMakesFewSwaps(t *testing.T) {
	const laptops = 40
	result := Run(t, Config{Seed: 1, Sites: laptops}, func(w *World) {
		fleet, lastRead := witnesses(w, laptops)
		before := w.Count("swaps applied")
		r := w.Random("storm")
		for i, l := range fleet {
			w.Check(l.Commit(Visit{Site: int64(i), Count: 1}))
			w.Go(time.Duration(r.Int64N(int64(4*time.Second))), func() {
				s, err := l.Sync()
				w.Check(err)
				w.Check(s.Behind)
				w.Check(s.Undone)
			})
		}
		w.Wait()
		if swaps := w.Count("swaps applied") - before; swaps > laptops {
			w.Failf("%d laptops needed %d swaps", laptops, swaps)
		}
		wantDelayUntil(w, lastRead)
		w.Audit(repo.MainBranch, fleet...)
	})
	if result.Err != nil {
		t.Error(result.Err)
	}
}
