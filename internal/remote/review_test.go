package remote_test

import (
	"errors"
	"testing"
	"time"

	"tabletrail/internal/lab/long"
	"tabletrail/internal/lab/sim"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/land"
)

var clash = sim.Visit{Count: 1, SetStatus: true}

func (w team) sync(l *sim.Laptop, want land.Outcome) sim.Synced {
	s, err := l.Sync()
	w.want(err == nil && s.Outcome == want && s.Behind == nil, "%s's sync: %+v, %v; want %s", l.Name, s, err, want)
	return s
}

func (w team) reviews() []string { return remote.Reviews(w.Refs(), trunk) }

func everything(string) bool { return true }

func TestThreeLaptopsOnOneCell(t *testing.T) {
	playTeam(t, sim.Config{HoldBacklog: true}, 3, func(w team) {
		a := w.laptops[0]
		b := w.laptops[1]
		c := w.laptops[2]
		w.Check(errors.Join(a.Commit(clash), b.Commit(clash), c.Commit(clash)))
		w.sync(a, land.Landed)
		first := w.sync(b, land.InReview)
		other := w.sync(c, land.InReview)
		w.want(first.Conflicts == 1 && first.ReviewBranch != other.ReviewBranch, "got %+v and %+v", first, other)
		w.want(w.Refs()[trunk] == a.Head(), "work that clashes has moved the shared branch")

		// Syncing again while in review, with or without more work, keeps to the one branch.
		again := w.sync(b, land.InReview)
		w.Check(b.Commit(count))
		more := w.sync(b, land.InReview)
		w.want(again.ReviewBranch == first.ReviewBranch && more.ReviewBranch == first.ReviewBranch && len(w.reviews()) == 2, "the reviews are %v", w.reviews())
		w.want(w.Refs()[first.ReviewBranch] == b.Head(), "the review branch has not advanced")
		w.Check(a.Fetch())
		w.wantRefusal(a.Delete(first.ReviewBranch), "waits for review")

		// A branch that gains work during its review stays; the other goes in the swap that lands it.
		w.Check(errors.Join(a.Merge(everything), c.Commit(clash)))
		w.sync(c, land.InReview)
		w.sync(a, land.Landed)
		w.want(len(w.reviews()) == 1 && w.reviews()[0] == other.ReviewBranch, "the reviews are %v", w.reviews())
		w.sync(b, land.NothingToSave)

		w.Check(errors.Join(c.Fetch(), c.Merge(everything), c.Push(trunk)))
		w.want(len(w.reviews()) == 0, "the reviews are %v", w.reviews())
		w.Audit(trunk, a, b, c)
	})
}

// A batch may send a ticket to review, and then land another that has settled its clash. The first is then no longer
// in review, and the auditor fails a laptop that is sent to a branch which never was.
func TestTicketThatItsOwnBatchSettles(t *testing.T) {
	for seed := range uint64(long.Size(4, 20)) {
		playTeam(t, sim.Config{Seed: seed / 2, HoldBacklog: seed%2 == 0, MergeCost: time.Second}, 3, func(w team) {
			a := w.laptops[0]
			b := w.laptops[1]
			lander := w.laptops[2]
			w.Check(errors.Join(a.Commit(clash), b.Commit(clash)))
			w.sync(a, land.Landed)
			settler := b.Copy("settler")
			w.Check(errors.Join(settler.Fetch(), settler.Merge(everything), lander.Commit(count), a.Commit(sim.Visit{Bytes: 5000})))
			w.sync(a, land.Landed)
			for _, l := range []*sim.Laptop{b, settler} {
				l.Sabotage = func(verb, _ string) (sim.Fault, bool) { return sim.Stalled, verb == "swap" }
				w.Go(0, func() { _, _ = l.Sync() })
			}
			time.Sleep(2 * time.Second)
			w.sync(lander, land.Landed)
			w.Calm()
			w.Wait()
			w.Audit(trunk, a, b, lander)
		})
	}
}

func TestHeldRowsCutNobodyOff(t *testing.T) {
	playTeam(t, sim.Config{}, 3, func(w team) {
		a := w.laptops[0]
		b := w.laptops[1]
		c := w.laptops[2]
		w.Check(errors.Join(a.Commit(clash), b.Commit(clash, sim.Visit{Site: 1, Count: 1}), c.Commit(clash)))
		w.sync(a, land.Landed)
		copied := c.Copy("copied")
		first := w.sync(b, land.InReview)
		w.want(first.HeldRows == 1 && b.Head() == w.Refs()[trunk], "got %+v", first)
		w.Check(b.Commit(count))
		w.sync(b, land.Landed)

		// A copy that never heard of the split edits the held row, and its review takes the place of the first.
		other := w.sync(c, land.InReview)
		w.Check(copied.Commit(clash))
		again := w.sync(copied, land.InReview)
		w.want(again.ReviewBranch == other.ReviewBranch && len(w.reviews()) == 2, "the reviews are %v", w.reviews())

		w.Check(errors.Join(a.Fetch(), a.Merge(everything)))
		w.sync(a, land.Landed)
		w.want(len(w.reviews()) == 0, "the reviews are %v", w.reviews())
		w.Audit(trunk, a, b, c, copied)
	})
}

func TestBacklogThatIsMergedApartIsSplitToo(t *testing.T) {
	playTeam(t, sim.Config{}, 2, func(w team) {
		a, b := w.laptops[0], w.laptops[1]
		w.Check(errors.Join(a.Commit(clash), b.Commit(clash), b.Load(100_001)))
		w.sync(a, land.Landed)
		s := w.sync(b, land.InReview)
		w.want(s.HeldRows == 1 && b.Head() == w.Refs()[trunk], "got %+v", s)
		w.Audit(trunk, a, b)
	})
}
