package buckettest

import (
	"errors"
	"fmt"
	"strings"
	"sync"

	"tabletrail/internal/bucket"
)

// inDoubt reports whether err is one that a faulty host may give for any swap.
func (s suite) inDoubt(err error) bool {
	return s.host.Faulty && err != nil && !errors.Is(err, bucket.ErrConflict) && !errors.Is(err, bucket.ErrDenied)
}

// swap makes a swap whose condition is true, and settles any doubt about it.
func (s suite) swap(name string, expect bucket.Version, text string) bucket.Version {
	s.Helper()
	v, err := s.b.Swap(s.ctx, name, expect, []byte(text))
	doubted := s.inDoubt(err)
	for tries := 0; s.inDoubt(err) && tries < 50; tries++ {
		v, err = s.b.Swap(s.ctx, name, expect, []byte(text))
	}
	if doubted && errors.Is(err, bucket.ErrConflict) {
		return s.holds(name, []byte(text)).Version
	}
	s.want(err, nil)
	if got := s.holds(name, []byte(text)).Version; got != v || v == expect {
		s.Fatalf("the swap from version %q gave %q, and Get gives %q", expect, v, got)
	}
	return v
}

func (s suite) refuses(name string, expect bucket.Version) {
	s.Helper()
	_, err := s.b.Swap(s.ctx, name, expect, []byte("wrong"))
	for tries := 0; s.inDoubt(err) && tries < 50; tries++ {
		_, err = s.b.Swap(s.ctx, name, expect, []byte("wrong"))
	}
	s.want(err, bucket.ErrConflict)
}

func (s suite) swapConditions() {
	first := s.swap("manifest", "", "one")
	s.refuses("manifest", "")
	s.holds("manifest", []byte("one"))
	s.b = s.open()
	s.swap("manifest", first, "two") // the same size, and most likely the same second
	s.refuses("manifest", first)
	s.holds("manifest", []byte("two"))
	s.refuses("none", first)
	s.lacks("none")
}

// appendLines swaps in lines of its own until so many have been acknowledged, and stores the outcome of each.
func (s suite) appendLines(b bucket.Bucket, rival, lines int, outcomes *sync.Map) {
	for n, won := 0, 0; won < lines; n++ {
		obj, err := b.Get(s.ctx, "log", bucket.GetOptions{})
		if err != nil && !errors.Is(err, bucket.ErrNotFound) || n > 1000 {
			s.Errorf("attempt %d: %v", n, err)
			return
		}
		line := fmt.Sprintf("[%d.%d]\n", rival, n)
		_, err = b.Swap(s.ctx, "log", obj.Version, append(obj.Data, line...))
		outcomes.Store(line, err)
		hungUp := s.host.HangsUp && !bucket.NotApplied(err)
		if err == nil {
			won++
		} else if !hungUp && !errors.Is(err, bucket.ErrConflict) && !s.inDoubt(err) {
			s.Error(err)
			return
		}
	}
}

// counter has rivals append unique lines to one file. In the end it must have
// every acknowledged line once, and none whose swap was said not to be applied.
func (s suite) counter() {
	const rivals, each = 6, 4
	var wg sync.WaitGroup
	var outcomes sync.Map
	for rival := range rivals {
		b := s.open()
		wg.Go(func() { s.appendLines(b, rival, each, &outcomes) })
	}
	wg.Wait()
	obj, err := s.b.Get(s.ctx, "log", bucket.GetOptions{})
	s.want(err, nil)
	for line, outcome := range outcomes.Range {
		err, _ := outcome.(error)
		if n := strings.Count(string(obj.Data), fmt.Sprint(line)); n > 1 || n == 0 && err == nil || n == 1 && bucket.NotApplied(err) {
			s.Errorf("%q is there %d times, and its swap gave %v", line, n, err)
		}
	}
}
