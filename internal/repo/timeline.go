package repo

import (
	"cmp"
	"iter"
	"slices"

	"tabletrail/internal/storage/chunk"
)

// Work that is put back after a restore, or copied to a new home, lands a second time. So that past dates keep their
// answers, the log is then told when it landed first.

// Restated comes before the branch's name in such a landing. By itself it voids all earlier ones, which were a carrier's.
const Restated = "^"

// Recovered takes the place of a branch in the restated entry that says when a home was recovered, or replaced by force.
// Work that landed before may not be back yet.
const Recovered = "?recovered"

// Timeline yields the landings of a branch in a list, newest first, with each restated one in its place.
func (w *Work) Timeline(list chunk.Hash, branch string) iter.Seq2[Landing, error] {
	return func(yield func(Landing, error) bool) {
		until, err := w.Metadata.delaysIn(list)
		if err != nil {
			yield(Landing{}, err)
			return
		}
		restated := restatedLandings{work: w}
		for l, err := range w.Metadata.landingsIn(list, branch, Restated+branch, Restated) {
			l.Until = until[l.Time]
			switch {
			case err != nil:
				yield(l, err)
				return
			case l.Branch == Restated:
				restated.yieldAfter(nil, yield)
				return
			case l.Branch != branch:
				l.Branch = branch
				restated.add(l)
			case !restated.yieldAfter(&l, yield) || !yield(l, nil):
				return
			}
		}
		restated.yieldAfter(nil, yield)
	}
}

// restatedLandings are those that have been read, and wait for their place.
type restatedLandings struct {
	work    *Work
	waiting []Landing
	sorted  bool
}

func (r *restatedLandings) add(l Landing) {
	r.waiting = append(r.waiting, l)
	r.sorted = false
}

// yieldAfter yields, newest first, those that are later than a landing, or all if that is nil. It reports whether to go on.
func (r *restatedLandings) yieldAfter(l *Landing, yield func(Landing, error) bool) bool {
	if !r.sorted {
		slices.SortStableFunc(r.waiting, func(a, b Landing) int { return r.work.compareLandings(b, a) })
		r.sorted = true
	}
	for ; len(r.waiting) > 0 && (l == nil || r.work.compareLandings(r.waiting[0], *l) > 0); r.waiting = r.waiting[1:] {
		if !yield(r.waiting[0], nil) {
			return false
		}
	}
	return true
}

// LeastDelay is how many seconds later than its time a swap must have ended, to be told of.
const LeastDelay = 3

// compareLandings orders two by their times, or by their commits' heights if either may have been first.
func (w *Work) compareLandings(a, b Landing) int {
	if a.Time >= max(b.Time, b.Until)+LeastDelay || b.Time >= max(a.Time, a.Until)+LeastDelay {
		return cmp.Compare(a.Time, b.Time)
	}
	first, errFirst := w.Repo.Graph.Load(a.Commit)
	second, errSecond := w.Repo.Graph.Load(b.Commit)
	if errFirst != nil || errSecond != nil { // whoever needs that commit is told
		return 0
	}
	return cmp.Compare(first.Height, second.Height)
}
