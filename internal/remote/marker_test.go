package remote_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tabletrail/internal/bucket"
	"tabletrail/internal/lab/sim"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/land"
	"tabletrail/internal/repo"
)

// A datingHost says when a file was stored, to the second, as HTTP does.
type datingHost struct{ bucket.Bucket }

func (h datingHost) Get(ctx context.Context, name string, o bucket.GetOptions) (bucket.Object, error) {
	got, err := h.Bucket.Get(ctx, name, o)
	if err == nil {
		listing, _ := h.List(ctx, name)
		got.Modified = listing.Files[0].Modified.Truncate(time.Second)
	}
	return got, err
}

func TestASyncListsTheMarkerOnlyOfACopy(t *testing.T) {
	sim.Bubble(t, func(t *testing.T) {
		host := datingHost{bucket.NewMemory()}
		l := sim.Found(t, bucket.NewMemory(), sim.Noise(1, 0, 10, 10))
		l.Must(l.Run(func(_ context.Context, r *repo.Repo) error {
			return r.ChangeMetadata(func(n *repo.Metadata) error {
				n.Home, n.Remotes["origin"] = nil, repo.Remote{}
				return nil
			})
		}))
		var rows int64
		sync := func() (listings, tests int64) {
			var listed, tested atomic.Int64
			link := &sim.Tap{Bucket: host, Before: func(kind, name string) error {
				if kind == "list" && strings.HasPrefix(name, "home/") {
					listed.Add(1)
				} else if kind == "swap" && strings.HasPrefix(name, "inbox/probe-") {
					tested.Add(1)
				}
				return nil
			}}
			rows += 10
			l.Must(l.Commit(sim.Noise(1, rows, 10, 10)))
			l.Must(l.Run(func(ctx context.Context, r *repo.Repo) error {
				client, err := remote.New(r, "origin", link, remote.Options{Address: "s3://survey"})
				if err == nil {
					_, err = land.Sync(ctx, client, land.Options{Who: sim.Who()})
				}
				return err
			}))
			return listed.Load(), tested.Load()
		}
		sync()
		for range 2 { // no time passes, but for what a swap waits
			sim.Backup(t, host).Restore(t, host)
			if listings, tests := sync(); listings == 0 || tests == 0 {
				t.Errorf("a copy was listed %d times, and tested by %d swaps", listings, tests)
			}
			if listings, tests := sync(); listings+tests > 0 {
				t.Errorf("a known host was listed %d times, and tested by %d swaps", listings, tests)
			}
		}
	})
}
