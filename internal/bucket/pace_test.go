package bucket_test

import (
	"context"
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
