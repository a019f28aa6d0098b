package bucket_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tabletrail/internal/bucket"
	"tabletrail/internal/bucket/buckettest"
)

// These tests run on a simulated link and a fake clock, so their times are exact.

func onLink(t *testing.T, shape linkShape, test func(*testing.T, *simHost, bucket.Bucket)) {
	synctest.Test(t, func(t *testing.T) {
		h := newSimHost(shape)
		test(t, h, bucket.Retry(h, bucket.RetryOptions{Seed: 1}))
		synctest.Wait()
	})
}

func check(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got the error %v, want %v", err, want)
	}
}

func timed(f func()) time.Duration {
	began := time.Now()
	f()
	return time.Since(began)
}

func fetch(t *testing.T, b bucket.Bucket, name string, opt bucket.GetOptions, want []byte) {
	t.Helper()
	if obj, err := b.Get(t.Context(), name, opt); err != nil || !bytes.Equal(obj.Data, want) {
		t.Errorf("fetching %s gave %d bytes and %v, want %d bytes", name, len(obj.Data), err, len(want))
	}
}

// warm stores the file "small", which also shows b what the link is like.
func warm(t *testing.T, h *simHost, b bucket.Bucket) []byte {
	small := buckettest.Noise(10_000)
	check(t, b.Put(t.Context(), "small", small), nil)
	for range 3 {
		fetch(t, b, "small", bucket.GetOptions{}, small)
	}
	h.requests.Store(0)
	return small
}

func TestFirstRetryIsAtOnce(t *testing.T) {
	onLink(t, field, func(t *testing.T, h *simHost, b bucket.Bucket) {
		small := warm(t, h, b)
		clean := timed(func() { fetch(t, b, "small", bucket.GetOptions{}, small) })
		h.script(fail)
		if took := timed(func() { fetch(t, b, "small", bucket.GetOptions{}, small) }); took > 2*clean {
			t.Errorf("a failed request took %v, and a clean one %v", took, clean)
		}
	})
}

func TestGivingUp(t *testing.T) {
	for _, c := range []struct {
		name        string
		warm        bool
		first, then fate
		least, most time.Duration
		notSent     bool
	}{
		{"refused", false, refuse, refuse, 3 * time.Second, 4 * time.Second, true},
		{"black hole", false, blackHole, blackHole, 3 * time.Second, 10 * time.Second, true},
		{"host gone", true, refuse, refuse, 20 * time.Second, 21 * time.Second, true},
		{"gone after a lost answer", false, lose, refuse, 20 * time.Second, 21 * time.Second, false},
		{"errors", true, fail, fail, time.Minute, 62 * time.Second, false},
		{"throttled after a lost answer", true, lose, throttle, time.Minute, 62 * time.Second, false},
		{"silence", true, stall, stall, time.Minute, 90 * time.Second, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			onLink(t, field, func(t *testing.T, h *simHost, b bucket.Bucket) {
				if c.warm {
					warm(t, h, b)
				}
				h.always(c.then)
				h.script(c.first)
				var err error
				took := timed(func() { err = b.Put(t.Context(), "ticket", []byte("x")) })
				check(t, err, bucket.ErrUnreachable)
				if took < c.least || took > c.most || bucket.NotApplied(err) != c.notSent || h.requests.Load() > 60 {
					t.Errorf("after %v and %d requests: %v", took, h.requests.Load(), err)
				}
			})
		})
	}
}

func TestRidesOutAnOutage(t *testing.T) {
	for _, outage := range []fate{refuse, blackHole, stall, fail} {
		onLink(t, field, func(t *testing.T, h *simHost, b bucket.Bucket) {
			small := warm(t, h, b)
			h.always(outage)
			time.AfterFunc(10*time.Second, func() { h.always(fine) })
			if took := timed(func() { fetch(t, b, "small", bucket.GetOptions{}, small) }); took > 14*time.Second {
				t.Errorf("an outage of kind %d and 10 s cost %v", outage, took)
			}
		})
	}
}

func TestSettledErrorsAreNotRetried(t *testing.T) {
	onLink(t, field, func(t *testing.T, h *simHost, b bucket.Bucket) {
		_, err := b.Get(t.Context(), "none", bucket.GetOptions{})
		check(t, err, bucket.ErrNotFound)
		h.always(deny)
		check(t, b.Put(t.Context(), "a", nil), bucket.ErrDenied)
		if h.requests.Load() != 2 {
			t.Errorf("%d requests", h.requests.Load())
		}
	})
}

func TestCancelling(t *testing.T) {
	for _, f := range []fate{stall, fail} {
		onLink(t, field, func(t *testing.T, h *simHost, b bucket.Bucket) {
			h.always(f)
			ctx, cancel := context.WithTimeout(t.Context(), 7*time.Second)
			defer cancel()
			var err error
			took := timed(func() { err = b.Put(ctx, "a", nil) })
			check(t, err, context.DeadlineExceeded)
			if took != 7*time.Second || bucket.NotApplied(err) {
				t.Errorf("after %v: %v", took, err)
			}
		})
	}
}

func TestCutDownloadResumes(t *testing.T) {
	data := buckettest.Noise(4 << 20)
	for _, opt := range []bucket.GetOptions{{}, {Offset: 1000}, {Offset: 1000, Length: 3 << 20}, {Length: 9 << 20, IfNot: "old"}} {
		onLink(t, edge, func(t *testing.T, h *simHost, b bucket.Bucket) {
			check(t, h.files.Put(t.Context(), "pack", data), nil)
			h.script(cut, fail, freeze, cut, stall, fine)
			start, end := opt.Clip(int64(len(data)))
			fetch(t, b, "pack", opt, data[start:end])
			if h.down.bytes.Load() > (end-start)*101/100 {
				t.Errorf("%d bytes came for %d", h.down.bytes.Load(), end-start)
			}
		})
	}
}

func TestResumeNeverMixesVersions(t *testing.T) {
	for _, size := range []int{10, 1<<20 + 1} {
		onLink(t, field, func(t *testing.T, h *simHost, b bucket.Bucket) {
			check(t, h.files.Put(t.Context(), "manifest", buckettest.Noise(1<<20)), nil)
			time.AfterFunc(600*time.Millisecond, func() { _ = h.files.Put(t.Context(), "manifest", buckettest.Noise(size)) })
			h.script(cut, cut)
			fetch(t, b, "manifest", bucket.GetOptions{}, buckettest.Noise(size))
		})
	}
}

func TestSwapIsSentAgainOnlyIfItIsSilent(t *testing.T) {
	for f, notApplied := range map[fate]bool{fail: false, lose: false, stall: false, throttle: true, refuse: true, blackHole: true, deny: true} {
		onLink(t, field, func(t *testing.T, h *simHost, b bucket.Bucket) {
			warm(t, h, b)
			h.always(f)
			most := map[fate]int64{stall: 3, blackHole: 3}[f]
			var err error
			took := timed(func() { _, err = b.Swap(t.Context(), "manifest", "", []byte("x")) })
			limit := map[bool]time.Duration{false: 1200 * time.Millisecond, true: 3 * time.Second}[f == blackHole]
			if err == nil || bucket.NotApplied(err) != notApplied || h.requests.Load() > max(most, 1) || took > limit {
				t.Errorf("fate %d: %d requests, %v, %v", f, h.requests.Load(), took, err)
			}
		})
	}
}

func TestSilentSwapIsHedgedAndNeverCalledNotApplied(t *testing.T) {
	for _, second := range []fate{fine, fail, throttle, refuse, deny} {
		for _, taken := range []bool{false, true} {
			onLink(t, field, func(t *testing.T, h *simHost, b bucket.Bucket) {
				warm(t, h, b)
				if taken { // as if by the first attempt
					check(t, h.files.Put(t.Context(), "manifest", []byte("x")), nil)
				}
				h.script(stall)
				h.always(second)
				_, err := b.Swap(t.Context(), "manifest", "", []byte("x"))
				if (err == nil) != (second == fine && !taken) || bucket.NotApplied(err) {
					t.Errorf("fate %d, taken %t: %v", second, taken, err)
				}
			})
		}
	}
}

func TestSwapIsNotAppliedOnlyIfNoAttemptIsInDoubt(t *testing.T) {
	fates := []fate{fine, refuse, blackHole, fail, throttle, deny, stall, lose, dawdle, portal}
	isInDoubt := func(f fate) bool { return slices.Contains([]fate{fine, fail, stall, lose, dawdle}, f) }
	for _, first := range fates {
		for _, second := range fates {
			for _, third := range fates {
				onLink(t, field, func(t *testing.T, h *simHost, b bucket.Bucket) {
					warm(t, h, b)
					script := []fate{first, second, third}
					h.script(script...)
					_, err := b.Swap(t.Context(), "manifest", "", []byte("x"))
					sent := script[:h.requests.Load()]
					_, missing := h.files.Get(t.Context(), "manifest", bucket.GetOptions{})
					if err == nil && missing != nil || bucket.NotApplied(err) && slices.ContainsFunc(sent, isInDoubt) {
						t.Errorf("fates %d: %v", sent, err)
					}
				})
			}
		}
	}
}

func TestHostThatIsSlowToSwapGetsItsTime(t *testing.T) {
	onLink(t, field, func(t *testing.T, h *simHost, b bucket.Bucket) {
		warm(t, h, b)
		h.always(dawdle)
		var outcomes []string
		for i := range 10 {
			_, err := b.Swap(t.Context(), fmt.Sprint("m", i), "", nil)
			outcomes = append(outcomes, fmt.Sprint(err == nil))
		}
		if strings.Contains(strings.Join(outcomes[3:], " "), "false") {
			t.Errorf("swaps that were waited for: %v", outcomes)
		}
	})
}
