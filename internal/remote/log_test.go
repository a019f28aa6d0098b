package remote

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tabletrail/internal/base/disk/crashfs"
	"tabletrail/internal/bucket"
	"tabletrail/internal/lab/long"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
)

func succeed[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// distant takes a second for each read, and counts them.
type distant struct {
	bucket.Bucket
	reads atomic.Int64
}

func (d *distant) Get(ctx context.Context, name string, o bucket.GetOptions) (bucket.Object, error) {
	d.reads.Add(1)
	time.Sleep(time.Second)
	return d.Bucket.Get(ctx, name, o)
}

func TestLongLogKeepsTheManifestSmall(t *testing.T) {
	long.Only(t)
	t.Parallel()
	const records, branches = 100_000, 10_000
	ctx := t.Context()
	files := bucket.NewMemory()
	r := succeed(repo.Init(ctx, "/", repo.Authorship{}, repo.Options{FS: crashfs.New()}))
	succeed(0, r.ChangeMetadata(func(n *repo.Metadata) error { n.Remotes["origin"] = repo.Remote{}; return nil }))
	connect := func(b bucket.Bucket) *Client { return succeed(New(r, "origin", b, Options{})) }
	client := connect(files)
	head := succeed(r.View()).Head
	succeed(client.Push(ctx, repo.MainBranch, head))

	v := client.Current()
	for n := int(v.Generation); n < records; n++ {
		rec := &format.Record{Verdicts: []format.Verdict{{Request: client.NewID()}}}
		if n%(records/branches) == 0 {
			rec.Moves = []format.Move{{Ref: fmt.Sprint("team/", n), Head: head.Hash}}
		}
		v = &View{Manifest: succeed(client.Successor(ctx, v, rec))}
		if n%97 == 0 && len(v.Encode()) > 16<<10 {
			t.Fatalf("after %d records the manifest has %d bytes", n, len(v.Encode()))
		}
	}
	succeed(0, files.Put(ctx, format.ManifestName, v.Encode()))

	// An index file holds 100 records or more, so 100,000 are at most three levels below the manifest.
	for behind, mostReads := range map[uint64]int64{1: 0, 1000: 14, 10_000: 110} {
		synctest.Test(t, func(t *testing.T) {
			far := &distant{Bucket: files}
			began := time.Now()
			got := succeed(connect(far).Records(t.Context(), v, records-behind+1))
			if uint64(len(got)) != behind || got[0].Generation != records-behind+1 {
				t.Errorf("%d records behind: got %d, from generation %d", behind, len(got), got[0].Generation)
			}
			if trips, reads := time.Since(began).Seconds(), far.reads.Load(); trips > float64(3+reads/(2*format.Fanout)) || reads > mostReads {
				t.Errorf("%d records behind: %d reads in %v round trips", behind, reads, trips)
			}
		})
	}

	for _, generation := range []uint64{2, 777, records / 2, records - 300} {
		place := succeed(connect(files).Records(ctx, v, generation))[0].Mark()
		synctest.Test(t, func(t *testing.T) {
			far := &distant{Bucket: files}
			stale := connect(far)
			succeed(0, stale.FindPlace(t.Context(), v, place))
			if has, known := stale.HasPlace(v, place); !has || !known || far.reads.Load() != 1 {
				t.Errorf("generation %d: found %t after %d reads", generation, has, far.reads.Load())
			}
			place.ID[0]++
			succeed(0, stale.FindPlace(t.Context(), v, place))
			if has, known := stale.HasPlace(v, place); has || !known {
				t.Errorf("generation %d: another log's record is taken for this one's", generation)
			}
		})
	}

	succeed(0, connect(files).Fetch(ctx))
	succeed(connect(files).Push(ctx, "one-more", head))
	if got := succeed(succeed(r.Metadata()).RemoteBranches("origin")); len(got) != branches+1 {
		t.Errorf("the laptop sees %d branches, want %d", len(got), branches+1)
	}
	if size := succeed(files.Get(ctx, format.ManifestName, bucket.GetOptions{})).Size; size > 16<<10 {
		t.Errorf("with %d branches the manifest has %d bytes", branches, size)
	}
}
