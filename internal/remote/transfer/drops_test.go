package transfer

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/base/must"
	"tabletrail/internal/bucket"
)

// An uplink is a bucket whose uploads take turns, a packet each. None shows any progress before its answer.
type uplink struct {
	bucket.Bucket
	rate    int
	latency time.Duration
	// silentFrom, if set, is the start of a second of silence, which comes again every five. It ends no request.
	silentFrom time.Time

	mu      sync.Mutex
	freeAt  time.Time
	givenUp []time.Time
}

func (u *uplink) Put(ctx context.Context, name string, data []byte) error {
	const packet = 1400
	began := time.Now()
	for left := len(data); left > 0 && ctx.Err() == nil; left -= packet {
		async.Pause(ctx, u.queue(min(left, packet)))
	}
	if async.Pause(ctx, u.latency) && !u.wasSilentSince(began) {
		return u.Bucket.Put(ctx, name, data)
	}
	<-ctx.Done()
	u.mu.Lock()
	defer u.mu.Unlock()
	u.givenUp = append(u.givenUp, began)
	return ctx.Err()
}

// queue returns how long it takes until a packet has gone.
func (u *uplink) queue(size int) time.Duration {
	u.mu.Lock()
	defer u.mu.Unlock()
	wait := max(time.Until(u.freeAt), 0) + time.Duration(size)*time.Second/time.Duration(u.rate)
	u.freeAt = time.Now().Add(wait)
	return wait
}

func (u *uplink) wasSilentSince(began time.Time) bool {
	const period = 5 * time.Second
	phase := began.Sub(u.silentFrom) % period
	return !u.silentFrom.IsZero() && (phase < time.Second || phase+time.Since(began) > period)
}

func TestAnUploadUsesTheSecondsBetweenTwoSilences(t *testing.T) {
	data := noise(9_000_000)
	for _, latency := range []time.Duration{10 * time.Millisecond, 80 * time.Millisecond} {
		for phase := time.Duration(0); phase < 5*time.Second; phase += time.Second {
			synctest.Test(t, func(t *testing.T) {
				began := time.Now()
				host := &uplink{Bucket: bucket.NewMemory(), rate: 1_000_000, latency: latency, silentFrom: began.Add(-phase)}
				link := linkTo(bucket.Retry(host, bucket.RetryOptions{Seed: 1}), latency)
				must.Do(link.Put(t.Context(), Absent("f"), data, func(int64) {}))
				if took := time.Since(began); took > time.Minute || !must.Get(link.Find(t.Context(), "f")).Is(9_000_000) {
					t.Errorf("at %v, starting %v after a drop, the file is not whole or took too long: %v", latency, phase, took)
				}
			})
		}
	}
}

func TestASlowLinkGivesUpNothingButItsFirstGuess(t *testing.T) {
	for _, rate := range []int{4_000, 12_500, 25_000, 60_000, 250_000} {
		for _, latency := range []time.Duration{2 * time.Millisecond, 20 * time.Millisecond, 300 * time.Millisecond, 870 * time.Millisecond} {
			synctest.Test(t, func(t *testing.T) {
				began, host := time.Now(), &uplink{Bucket: bucket.NewMemory(), rate: rate, latency: latency}
				must.Do(linkTo(host, latency).Put(t.Context(), Absent("f"), make([]byte, 40*rate), func(int64) {}))
				for _, sent := range host.givenUp {
					if sent.Sub(began) > usualStake {
						t.Errorf("at %d bytes a second and %v, a part that left after %v was given up", rate, latency, sent.Sub(began))
					}
				}
			})
		}
	}
}
