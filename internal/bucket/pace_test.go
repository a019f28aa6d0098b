package bucket_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"tabletrail/internal/bucket"
)

func TestOnlyReadsThatCanWaitGiveWayAfterThrottling(t *testing.T) {
	onLink(t, field, func(t *testing.T, h *simHost, b bucket.Bucket) {
		warm(t, h, b)
		readMany := func(ctx context.Context) time.Duration {
			return timed(func() {
				var reading sync.WaitGroup
				for range 12 {
					reading.Go(func() {
						if _, err := b.Get(ctx, "small", bucket.GetOptions{Length: 1}); err != nil {
							t.Error(err)
						}
					})
				}
				reading.Wait()
			})
		}
		patient := bucket.CanWait(t.Context())
		readMany(patient) // which opens the connections
		usual := readMany(patient)
		h.script(throttle, throttle, throttle)
		_, err := b.Get(t.Context(), "small", bucket.GetOptions{})
		check(t, err, nil)
		if took := readMany(t.Context()); took > usual*11/10 {
			t.Errorf("urgent reads took %v, and usually %v", took, usual)
		}
		if took := readMany(patient); took < 2*usual {
			t.Errorf("reads that can wait took only %v, and usually %v", took, usual)
		}
		time.Sleep(10 * time.Second)
		if took := readMany(patient); took > usual*11/10 {
			t.Errorf("once the host had recovered they took %v, and usually %v", took, usual)
		}
	})
}

func TestThrottledDownloadsSlowDownAndFinish(t *testing.T) {
	onLink(t, field, func(t *testing.T, h *simHost, b bucket.Bucket) {
		small := warm(t, h, b)
		dice := rand.New(rand.NewPCG(1, 2))
		fates := make([]fate, 100_000)
		for i := range fates {
			if dice.IntN(5) > 0 {
				fates[i] = throttle
			}
		}
		h.script(fates...)
		var reading sync.WaitGroup
		for range 48 {
			reading.Go(func() {
				for range 5 {
					if got, err := b.Get(bucket.CanWait(t.Context()), "small", bucket.GetOptions{}); err != nil || !bytes.Equal(got.Data, small) {
						t.Errorf("a host that takes one request in five gave %d bytes and %v", len(got.Data), err)
					}
				}
			})
		}
		took := timed(reading.Wait)
		if rate := float64(h.requests.Load()) / took.Seconds(); rate > 3 {
			t.Errorf("it was asked %.1f times a second", rate)
		}
	})
}

func TestDownloadsGiveUpOnAHostThatTakesNone(t *testing.T) {
	onLink(t, field, func(t *testing.T, h *simHost, b bucket.Bucket) {
		warm(t, h, b)
		h.always(throttle)
		failures := make(chan error, 48)
		var reading sync.WaitGroup
		ctx, cancel := context.WithCancel(bucket.CanWait(t.Context()))
		for range cap(failures) {
			reading.Go(func() {
				_, err := b.Get(ctx, "small", bucket.GetOptions{})
				failures <- err
			})
		}
		if took := timed(func() { check(t, <-failures, bucket.ErrUnreachable) }); took < time.Minute || took > 4*time.Minute {
			t.Errorf("the first gave up after %v", took)
		}
		cancel()
		reading.Wait()
	})
}
