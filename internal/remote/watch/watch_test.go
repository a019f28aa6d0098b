package watch

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tabletrail/internal/lab/long"
)

func TestAThousandLaptopsDontComeBackInStep(t *testing.T) {
	long.Only(t)
	synctest.Test(t, func(t *testing.T) {
		const laptops, outage = 1000, 8 * time.Hour
		began := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), outage+time.Hour)
		defer cancel()
		var mu sync.Mutex
		tries, arrivals := 0, map[time.Duration]int{}
		var wg sync.WaitGroup
		for i := range laptops {
			due := true
			w := Watcher{
				Due:    func() (bool, error) { return due, nil },
				Failed: func(error, time.Duration) {},
				Chance: rand.New(rand.NewPCG(1, uint64(i))).Float64,
			}
			w.Sync = func(context.Context) error {
				mu.Lock()
				defer mu.Unlock()
				tries++
				if time.Since(began) < outage {
					return errors.New("no signal")
				}
				due = false
				arrivals[(time.Since(began)-outage).Truncate(time.Second)]++
				return nil
			}
			wg.Go(func() { _ = w.Run(ctx) })
		}
		wg.Wait()
		arrived := 0
		for second, n := range arrivals {
			arrived += n
			if n > 25 || second > LongestRetry*3/2 {
				t.Errorf("%d laptops arrive %v after the signal", n, second)
			}
		}
		if each := tries / laptops; arrived != laptops || each > 250 {
			t.Errorf("%d arrived, after %d tries each", arrived, each)
		}
	})
}
