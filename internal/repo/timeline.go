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

// Timeline yields the landings of a branch in a list, newest first, with each restated one in its place.
func (w *Work) Timeline(list chunk.Hash, branch string) iter.Seq2[Landing, error] {
	return func(yield func(Landing, error) bool) {
		var restated []Landing
		sorted := true
		// yieldAfter yields the restated landings that are later than one, or all of them.
		yieldAfter := func(l *Landing) bool {
			if !sorted {
				slices.SortStableFunc(restated, func(a, b Landing) int { return w.compareLandings(b, a) })
				sorted = true
			}
			for ; len(restated) > 0 && (l == nil || w.compareLandings(restated[0], *l) > 0); restated = restated[1:] {
				if !yield(restated[0], nil) {
					return false
				}
			}
			return true
		}
		for l, err := range w.Metadata.landingsIn(list, branch, Restated+branch, Restated) {
			if l.Branch == Restated {
				break
			}
			if l.Branch == Restated+branch {
				l.Branch = branch
				restated = append(restated, l)
				sorted = false
			} else if err == nil && !yieldAfter(&l) || !yield(l, err) || err != nil {
				return
			}
		}
		yieldAfter(nil)
	}
}

// compareLandings orders two by their times, and within one second by their commits' heights.
func (w *Work) compareLandings(a, b Landing) int {
	if a.Time != b.Time {
		return cmp.Compare(a.Time, b.Time)
	}
	first, errFirst := w.Repo.Graph.Load(a.Commit)
	second, errSecond := w.Repo.Graph.Load(b.Commit)
	if errFirst != nil || errSecond != nil { // whoever needs that commit is told
		return 0
	}
	return cmp.Compare(first.Height, second.Height)
}
