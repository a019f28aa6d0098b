package judge

import (
	"math"
	"path"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// searchLimit bounds Porcupine's search of one branch. Running out of time is a failure.
const searchLimit = time.Minute

// forever is the end of a call whose write may happen at any later time, or never. A clock's skew can be added to it.
const forever = time.Duration(math.MaxInt64 / 2)

// A step is what one operation does to a branch: the new state, and whether its answer was possible in the old one.
type step[S any] func(S) (S, bool)

// A timeline is the operations on one branch.
type timeline[S any] struct {
	skew       time.Duration
	operations []porcupine.Operation
}

func (t *timeline[S]) add(from, to time.Duration, s step[S]) {
	t.operations = append(t.operations, porcupine.Operation{Call: int64(from), Return: int64(to + t.skew), Input: s})
}

// check returns Porcupine's result, and the number of operations.
func (t *timeline[S]) check(start S, equal func(a, b S) bool) (porcupine.CheckResult, int) {
	model := porcupine.Model{
		Init:  func() any { return start },
		Equal: func(a, b any) bool { return equal(a.(S), b.(S)) },
		Step: func(state, input, _ any) (bool, any) {
			next, ok := input.(step[S])(state.(S))
			if !ok {
				return false, state // most steps fail, and next would be copied to the heap
			}
			return true, next
		},
	}
	return porcupine.CheckOperationsTimeout(model, t.operations, searchLimit), len(t.operations)
}

// order asks Porcupine whether each branch's pushes, syncs, deletions and fetches could have happened one at a time,
// each at some moment between its start and its answer.
func (j *judge) order() {
	shared := j.lanes()
	all := slices.Clone(shared)
	for _, c := range j.Calls {
		if c.Branch != "" && !slices.Contains(all, c.lane()) {
			all = append(all, c.lane())
		}
	}
	for _, l := range all {
		result, operations := j.orderOfLane(l, slices.Contains(shared, l))
		j.verdict.Tried += operations - 1
		j.want(result == porcupine.Ok, "no order of the calls on %s explains their answers (%s)", path.Join(l.remote, l.branch), result)
	}
}

func (j *judge) orderOfLane(l lane, isShared bool) (porcupine.CheckResult, int) {
	if isShared {
		return j.onLane(l).orderOfShared()
	}
	return j.orderOfPushed(l.branch)
}
