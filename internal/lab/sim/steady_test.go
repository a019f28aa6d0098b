//go:build steady

// The slowest wait of a storm depends on the order of its goroutines. So these tests are only in the program of
// "lab simulate build", whose scheduler follows the seed.

package sim

import (
	"slices"
	"testing"
	"time"
)

func TestManyPushersBesideAStorm(t *testing.T) {
	storm := Storm{Laptops: 100, Pushers: 300, Window: time.Minute, Linger: time.Second}
	out := steadily(t, storm.Seed, func() Stormed { return storm.Play(t) })
	t.Logf("%d requests, slowest save %v, pushed p99 %v", out.Requests, Percentile(out.Saved, 100), Percentile(out.Pushed, 99))
	if out.Err != nil || len(out.Pushed) != 300 || len(out.Saved) != 100 || out.Again > 0 || slices.Max(out.Saved) > 6*time.Second {
		t.Errorf("%d pushed, %d saved within %v, %d commands repeated: %v", len(out.Pushed), len(out.Saved), Percentile(out.Saved, 100), out.Again, out.Err)
	}
}
