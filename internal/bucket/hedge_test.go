package bucket_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"tabletrail/internal/bucket"
	"tabletrail/internal/bucket/buckettest"
)

func onEachLink(t *testing.T, test func(*testing.T, *simHost, bucket.Bucket)) {
	for name, shape := range map[string]linkShape{"field": field, "edge": edge, "near but thin": {20 * time.Millisecond, 500e3, 250e3}} {
		t.Run(name, func(t *testing.T) { onLink(t, shape, test) })
	}
}

func inParallel(workers, jobs int, do func(job int)) {
	var wg sync.WaitGroup
	for w := range workers {
		wg.Go(func() {
			for job := w; job < jobs; job += workers {
				do(job)
			}
		})
	}
	wg.Wait()
}

func TestStalledRequestIsHedged(t *testing.T) {
	onEachLink(t, func(t *testing.T, h *simHost, b bucket.Bucket) {
		small := warm(t, h, b)
		for _, request := range []func(){
			func() { fetch(t, b, "small", bucket.GetOptions{}, small) },
			func() { check(t, b.Put(t.Context(), "ticket", small), nil) },
		} {
			clean := timed(request)
			h.requests.Store(0)
			h.script(stall)
			// The hedge also pays for a new connection.
			took := timed(request)
			t.Logf("clean %v, stalled %v", clean, took)
			if took > 4*clean+2*h.rtt+200*time.Millisecond || h.requests.Load() != 2 {
				t.Errorf("%d requests", h.requests.Load())
			}
		}
	})
}

func TestHedgesThatFallIntoTheSameDropAreSoonFollowed(t *testing.T) {
	for silence := time.Second; silence < time.Minute; silence += 2 * time.Second {
		onLink(t, edge, func(t *testing.T, h *simHost, b bucket.Bucket) {
			small := warm(t, h, b)
			h.always(blackHole)
			time.AfterFunc(silence, func() { h.always(fine) })
			took := timed(func() {
				inParallel(4, 4, func(int) { fetch(t, b, "small", bucket.GetOptions{Length: 100}, small[:100]) })
			})
			if took > 2*silence+6*time.Second {
				t.Errorf("a silence of %v cost %v", silence, took)
			}
		})
	}
}

func TestStallIsNoticedBesideOtherTraffic(t *testing.T) {
	onLink(t, field, func(t *testing.T, h *simHost, b bucket.Bucket) {
		small := warm(t, h, b)
		large := buckettest.Noise(16 << 20)
		check(t, h.files.Put(t.Context(), "large", large), nil)
		var wg sync.WaitGroup
		defer wg.Wait()
		wg.Go(func() { fetch(t, b, "large", bucket.GetOptions{}, large) })
		wg.Go(func() { check(t, b.Put(t.Context(), "up", large[:4<<20]), nil) })
		time.Sleep(2 * time.Second)
		h.script(stall)
		if took := timed(func() { fetch(t, b, "small", bucket.GetOptions{}, small) }); took > 3*time.Second {
			t.Errorf("it took %v", took)
		}
	})
}

func TestBusyLinkIsNotHedged(t *testing.T) {
	for _, c := range []struct {
		put                 bool
		size, workers, jobs int
	}{{false, 10_000, 64, 400}, {false, 1 << 20, 8, 8}, {false, 200_000, 64, 64}, {true, 10_000, 64, 128}, {true, 1 << 20, 4, 8}, {true, 16 << 20, 1, 1}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			onEachLink(t, func(t *testing.T, h *simHost, b bucket.Bucket) {
				data := buckettest.Noise(c.size)
				check(t, h.files.Put(t.Context(), "file", data), nil)
				_, err := b.Get(t.Context(), "manifest", bucket.GetOptions{})
				check(t, err, bucket.ErrNotFound)
				h.requests.Store(0)
				took := timed(func() {
					inParallel(c.workers, c.jobs, func(job int) {
						if !c.put {
							fetch(t, b, "file", bucket.GetOptions{}, data)
						} else if err := b.Put(t.Context(), fmt.Sprint("f", job), data); err != nil {
							t.Error(err)
						}
					})
				})
				extra := int(h.requests.Load()) - c.jobs
				t.Logf("%d extra requests in %v", extra, took)
				if extra > c.jobs/20 {
					t.Fail()
				}
			})
		})
	}
}

func TestStalledUploadIsRepeated(t *testing.T) {
	onLink(t, field, func(t *testing.T, h *simHost, b bucket.Bucket) {
		warm(t, h, b)
		data := buckettest.Noise(1 << 20)
		clean := timed(func() { check(t, b.Put(t.Context(), "a", data), nil) })
		h.script(stall)
		if took := timed(func() { check(t, b.Put(t.Context(), "b", data), nil) }); took > 5*clean {
			t.Errorf("it took %v, and %v when clean", took, clean)
		}
	})
}

func TestFirstLargeUploadThatStallsCostsAboutAMinute(t *testing.T) {
	for _, size := range []int{2 << 20, 5 << 20} {
		onLink(t, field, func(t *testing.T, h *simHost, b bucket.Bucket) {
			_, err := b.Get(t.Context(), "manifest", bucket.GetOptions{})
			check(t, err, bucket.ErrNotFound)
			data := buckettest.Noise(size)
			h.script(stall)
			stalled := timed(func() { check(t, b.Put(t.Context(), "a", data), nil) })
			clean := timed(func() { check(t, b.Put(t.Context(), "b", data), nil) })
			t.Logf("%d bytes: clean %v, stalled %v", size, clean, stalled)
			if stalled > 2*clean+70*time.Second {
				t.Fail()
			}
		})
	}
}
