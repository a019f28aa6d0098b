package async

import (
	"iter"
	"runtime"
)

// mostAhead is as many calls as one reader of their results can keep busy.
const mostAhead = 8

// Map yields what work makes of each input, in order, and ends at the first error. It works on several cores, ahead of the
// reader by no more inputs than that has taken, and never past one that is heavy. So the first input starts no goroutine.
// None outlives the loop. heavy may be nil.
func Map[In, Out any](inputs iter.Seq2[In, error], heavy func(In) bool, work func(In) (Out, error)) iter.Seq2[Out, error] {
	return func(yield func(Out, error) bool) {
		m := mapping[Out]{yield: yield}
		defer m.join()
		for in, failure := range inputs {
			do := func() (out Out, err error) {
				if failure != nil {
					return out, failure
				}
				err = Guard(func() (err error) {
					out, err = work(in)
					return err
				})
				return out, err
			}
			if m.ahead == 0 || failure != nil || heavy != nil && heavy(in) {
				if !m.drainTo(0) || !m.pass(do()) {
					return
				}
				continue
			}
			m.queue = append(m.queue, Start(do))
			if !m.drainTo(m.ahead) {
				return
			}
		}
		m.drainTo(0)
	}
}

// A mapping holds the calls of a Map that are under way. Its methods that yield report whether to go on.
type mapping[Out any] struct {
	yield func(Out, error) bool
	queue []*Task[Out]
	ahead int
}

func (m *mapping[Out]) pass(out Out, err error) bool {
	m.ahead = min(m.ahead+1, runtime.GOMAXPROCS(0)-1, mostAhead)
	return m.yield(out, err) && err == nil
}

func (m *mapping[Out]) drainTo(length int) bool {
	for len(m.queue) > length {
		out, err := Take(&m.queue[0])
		m.queue = m.queue[1:]
		if !m.pass(out, err) {
			return false
		}
	}
	return true
}

func (m *mapping[Out]) join() {
	for _, t := range m.queue {
		t.Join()
	}
}
