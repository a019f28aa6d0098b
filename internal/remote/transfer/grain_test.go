package transfer

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tabletrail/internal/base/must"
	"tabletrail/internal/bucket"
)

const testGrain = 8192

// A grainedBucket counts the blocks that its reads touch.
type grainedBucket struct {
	bucket.Bucket
	reads, blocks atomic.Int64
}

func (*grainedBucket) Grain() int64 { return testGrain }

func (b *grainedBucket) Get(ctx context.Context, name string, opt bucket.GetOptions) (bucket.Object, error) {
	got, err := b.Bucket.Get(ctx, name, opt)
	if err == nil {
		b.reads.Add(1)
		b.blocks.Add((opt.Offset+opt.Length-1)/testGrain - opt.Offset/testGrain + 1)
	}
	return got, err
}

func TestNoBlockIsFetchedTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blocks = 40
		ctx, data := t.Context(), noise(blocks*testGrain)
		host := &grainedBucket{Bucket: bucket.NewMemory()}
		must.Do(host.Put(ctx, "whole", data))
		must.Do(linkTo(host, 700*time.Millisecond).Put(ctx, Absent("sliced"), data, func(int64) {}))
		for _, name := range []string{"whole", "sliced"} {
			got := must.Get(linkTo(host, 840*time.Millisecond).Get(ctx, name, int64(len(data))))
			if reads, touched := host.reads.Swap(0), host.blocks.Swap(0); !bytes.Equal(got, data) || reads < 2 || touched != blocks {
				t.Errorf("%s: %d reads touched %d blocks", name, reads, touched)
			}
		}
	})
}
