package upkeep

import (
	"context"
	"errors"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/bucket"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
)

// PartFrom gives a new home an identity of its own, if it began as a copy of a former one. Their logs have parted, which
// a laptop that follows the move would otherwise take for a loss.
func PartFrom(ctx context.Context, home, other *remote.Client) error {
	former := other.Current()
	if former.Identity != home.Identity || home.Current().Home.Naming() < 2 {
		return nil
	}
	if lacks, err := other.LacksMarkerOf(ctx, home); !lacks {
		return err
	}
	for tries := 0; ; tries++ {
		err := renewIdentity(ctx, home.Stranger(home.Repo), former)
		if !errors.Is(err, bucket.ErrConflict) && !errors.Is(err, bucket.ErrThrottled) || tries == mostRecoveryTries {
			return err
		}
		if err := async.Sleep(ctx, home.Backoff(tries, format.LeastPoll, 3*time.Second)); err != nil {
			return err
		}
	}
}

func renewIdentity(ctx context.Context, stranger *remote.Client, former *remote.View) error {
	v, err := stranger.ReadManifest(ctx)
	if err != nil || v.Identity != former.Identity {
		return err
	}
	next, err := stranger.Successor(ctx, v, &format.Record{})
	if err != nil {
		return err
	}
	next.Identity = v.Identity.Renewed(stranger.NewID())
	next.Former = formerWith(v.Former, v.Identity)
	next.Epoch = max(v.Epoch, former.Epoch) + epochLeap // so no upload to the former home counts here
	next.Floor = next.Epoch
	next.Lander = format.Lander{}
	data, err := format.EncodeChecked(next)
	if err == nil {
		_, err = stranger.Bucket.Swap(ctx, format.ManifestName, v.Version, data)
	}
	return err
}
