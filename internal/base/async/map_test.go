package async_test

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"tabletrail/internal/base/async"
)

func TestMapKeepsOrderAndStopsAtTheFirstError(t *testing.T) {
	errSource, errWork := errors.New("source"), errors.New("work")
	const count, never = 100, -1
	for _, c := range []struct {
		sourceFails, workFails, panics, stop, results int
		want                                          error
	}{
		{never, never, never, never, count, nil},
		{0, never, never, never, 0, errSource},
		{40, never, never, never, 40, errSource},
		{40, 38, never, never, 38, errWork},
		{never, never, 20, never, 20, async.ErrPanic},
		{never, never, never, 10, 11, nil},
	} {
		inputs := func(yield func(int, error) bool) {
			for i := range count {
				if i == c.sourceFails {
					yield(0, errSource)
					return
				}
				if !yield(i, nil) {
					return
				}
			}
		}
		var running atomic.Int32
		work := func(i int) (int, error) {
			running.Add(1)
			defer running.Add(-1)
			switch i {
			case c.workFails:
				return 0, errWork
			case c.panics:
				panic("a slip")
			}
			return i, nil
		}
		var got []int
		var failure error
		for i, err := range async.Map(inputs, func(i int) bool { return i%30 == 29 }, work) {
			failure = err
			if err == nil {
				got = append(got, i)
			}
			if i == c.stop {
				break
			}
		}
		if len(got) != c.results || !slices.IsSorted(got) || !errors.Is(failure, c.want) || running.Load() != 0 {
			t.Errorf("%+v: %v and %v, with %d calls still running", c, got, failure, running.Load())
		}
	}
}
