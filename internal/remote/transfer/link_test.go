package transfer

import (
	"bytes"
	"context"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/base/must"
	"tabletrail/internal/bucket"
)

func linkTo(b bucket.Bucket, latency time.Duration) *Link {
	delay := func() time.Duration { return latency }
	return New(b, Conditions{Latency: delay, WriteLatency: delay, LeastTrip: delay, ThrottledAt: func() time.Time { return time.Time{} }})
}

func noise(size int) []byte {
	data := make([]byte, size)
	must.Get(rand.NewChaCha8([32]byte{}).Read(data))
	return data
}

func TestAnySlicesAreCompletedAndReadBack(t *testing.T) {
	ctx, data := t.Context(), noise(200)
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		anyRange := func() Extent {
			start := r.Int64N(200)
			return Extent{start, 1 + r.Int64N(min(60, 200-start))}
		}
		host := bucket.NewMemory()
		had := map[int64]bool{}
		for range r.IntN(8) {
			s := anyRange()
			must.Do(host.Put(ctx, sliceName("f", s), data[s.Offset:s.End()]))
			for at := range s.Size {
				had[s.Offset+at] = true
			}
		}
		link := linkTo(host, 0)
		begun := must.Get(link.Find(ctx, "f"))
		lacking := 0
		for _, gap := range begun.Gaps(200) {
			lacking += int(gap.Size)
		}
		if int(begun.Size) != len(had) || lacking != 200-len(had) {
			t.Fatalf("seed %d: the host has %d bytes, and seems to have %d and lack %d", seed, len(had), begun.Size, lacking)
		}
		must.Do(link.Put(ctx, begun, data, func(int64) {}))
		wanted := anyRange()
		got := NewBuffer(wanted)
		err := link.Read(ctx, "f", wanted, got.Fill)
		if err != nil || !bytes.Equal(got.Bytes(), data[wanted.Offset:wanted.End()]) || !must.Get(link.Find(ctx, "f")).Is(200) {
			t.Fatalf("seed %d: %v was not read back: %v", seed, wanted, err)
		}
	}
}

func TestASliceThatIsCutShortCountsForNothing(t *testing.T) {
	host := bucket.NewMemory()
	for name, data := range map[string]string{"f.0-2": "ab", "f.2-5": "cd", "f.2-5.bak": "cde", "f.02-5": "cde"} {
		must.Do(host.Put(t.Context(), name, []byte(data)))
	}
	link := linkTo(host, 0)
	if f := must.Get(link.Find(t.Context(), "f")); f.Size != 2 || len(f.Names) != 2 {
		t.Errorf("the file has %d bytes, in %v", f.Size, f.Names)
	}
	if _, err := link.Get(t.Context(), "f", 5); !errors.Is(err, bucket.ErrNotFound) {
		t.Errorf("reading it gave %v", err)
	}
}

// A narrow bucket takes one upload at a time, at so many bytes a second.
type narrow struct {
	bucket.Bucket
	rate int
	turn chan struct{}
}

func (b narrow) Put(ctx context.Context, name string, data []byte) error {
	b.turn <- struct{}{}
	defer func() { <-b.turn }()
	if err := async.Sleep(ctx, time.Duration(len(data))*time.Second/time.Duration(b.rate)); err != nil {
		return err
	}
	return b.Bucket.Put(ctx, name, data)
}

func TestSlicesFollowTheLinksSpeedWhateverItsLatencySuggests(t *testing.T) {
	for rate, largest := range map[int]int64{12_500: 4 * 12_500, 12_500_000: 800_000} {
		synctest.Test(t, func(t *testing.T) {
			host := narrow{bucket.NewMemory(), rate, make(chan struct{}, 1)}
			link, data := linkTo(host, 20*time.Millisecond), noise(800_000)
			must.Do(link.Put(t.Context(), Absent("f"), data, func(int64) {}))
			stored := must.Get(host.List(t.Context(), "")).Files
			for _, f := range stored {
				if f.Size > largest || largest == 800_000 && f.Name != "f" {
					t.Errorf("at %d bytes a second, %s was stored", rate, f.Name)
				}
			}
			if !bytes.Equal(must.Get(link.Get(t.Context(), "f", 800_000)), data) {
				t.Error("the file was not read back")
			}
		})
	}
}

// A busy bucket takes any number of uploads at once, and the same time for each.
type busy struct {
	bucket.Bucket
	delay time.Duration
}

func (b busy) Put(ctx context.Context, name string, data []byte) error {
	if err := async.Sleep(ctx, b.delay); err != nil {
		return err
	}
	return b.Bucket.Put(ctx, name, data)
}

func TestSlowAnswersAreNotTakenForANarrowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := bucket.Retry(busy{bucket.NewMemory(), 4 * time.Second}, bucket.RetryOptions{Seed: 1})
		link := New(host, Conditions{
			Latency:      func() time.Duration { return 150 * time.Millisecond },
			WriteLatency: func() time.Duration { return bucket.WriteLatency(host) },
			LeastTrip:    func() time.Duration { return 150 * time.Millisecond },
			ThrottledAt:  func() time.Time { return time.Time{} },
		})
		must.Do(link.Put(t.Context(), Absent("f"), noise(4<<20), func(int64) {}))
		if stored := must.Get(host.List(t.Context(), "")).Files; len(stored) > 64 {
			t.Errorf("4 MiB went in %d slices", len(stored))
		}
	})
}

func TestAFileThatIsNeverCutIsGivenUpOnALinkThatOnlySeemedWide(t *testing.T) {
	for rate, wanted := range map[int]bool{12_500: false, 250_000: true} {
		synctest.Test(t, func(t *testing.T) {
			link := linkTo(narrow{bucket.NewMemory(), rate, make(chan struct{}, 1)}, 100*time.Millisecond)
			stored := must.Get(link.TryWhole(t.Context(), "f", noise(400_000)))
			if triesAgain := link.MayCarryWhole(400_000); stored != wanted || triesAgain != wanted {
				t.Errorf("at %d bytes a second it was stored: %t, and another is worth a try: %t", rate, stored, triesAgain)
			}
		})
	}
}

func TestAFileThatIsNeverCutIsSizedByWhatHasCrossed(t *testing.T) {
	for _, rate := range []int64{12_500, 250_000} {
		synctest.Test(t, func(t *testing.T) {
			link := linkTo(narrow{bucket.NewMemory(), int(rate), make(chan struct{}, 1)}, 20*time.Millisecond)
			first := link.WholeSize()
			must.Do(link.Put(t.Context(), Absent("f"), noise(5000), func(int64) {}))
			if next := link.WholeSize(); max(first, next) > 4*rate || next < 2*rate {
				t.Errorf("at %d bytes a second it may have %d bytes at first, and then %d", rate, first, next)
			}
		})
	}
}

// An uneven bucket is a busy one whose times differ by a few milliseconds from one name to the next.
type uneven struct {
	busy
	seed uint64
}

func (b uneven) Put(ctx context.Context, name string, data []byte) error {
	r := rand.New(rand.NewPCG(b.seed, uint64(crc32.ChecksumIEEE([]byte(name)))))
	b.delay += time.Duration(r.IntN(9)-4) * time.Millisecond
	return b.busy.Put(ctx, name, data)
}

func TestTheWindowOfAWideLinkGrowsWhateverTheLatency(t *testing.T) {
	data := noise(1_600_000)
	for latency := time.Second; latency < 5*time.Second; latency += 100 * time.Millisecond {
		for seed := range uint64(8) {
			synctest.Test(t, func(t *testing.T) {
				host := bucket.Retry(uneven{busy{bucket.NewMemory(), latency}, seed}, bucket.RetryOptions{Seed: 1})
				link := New(host, Conditions{
					Latency:      func() time.Duration { return latency },
					WriteLatency: func() time.Duration { return bucket.WriteLatency(host) },
					LeastTrip:    func() time.Duration { return latency / 3 },
					ThrottledAt:  func() time.Time { return time.Time{} },
				})
				must.Do(link.Put(t.Context(), Absent("f"), data, func(int64) {}))
				if stored := must.Get(host.List(t.Context(), "")).Files; len(stored) > 40 {
					t.Errorf("seed %d: at a latency of %v, 1.6 MB went in %d slices", seed, latency, len(stored))
				}
			})
		}
	}
}
