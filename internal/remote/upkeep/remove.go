package upkeep

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tabletrail/internal/base/progress"
	"tabletrail/internal/remote"
)

const (
	// deletes is how many files are deleted at once.
	deletes = 32
	// waveTime bounds the tries of those deletes, so that none outlasts a host that is taken down to be restored.
	waveTime = 5 * time.Second
	// mostWaves is how often they are tried, each time after a new look at the host.
	mostWaves = 12
)

// remove deletes files that the newest manifest which the cleaner has read can do without. A backup may need them,
// so it stops as soon as the host is one that lacks that manifest's last record.
func (c *cleaner) remove(ctx context.Context, names []string) error {
	if c.o.DryRun {
		return nil
	}
	task := progress.Start(ctx, "removing files", progress.Chunks, int64(len(names)))
	defer task.End()
	for wave := range slices.Chunk(names, deletes) {
		err := errWaveCut
		for tries := 0; errors.Is(err, errWaveCut) && tries < mostWaves; tries++ {
			if err = c.checkNotRestored(ctx); err == nil {
				err = c.removeAtOnce(ctx, wave)
			}
		}
		if err != nil {
			return err
		}
		task.Add(int64(len(wave)))
	}
	return nil
}

var errWaveCut = fmt.Errorf("%w: it doesn't answer deletes", remote.ErrUnreachable)

func (c *cleaner) checkNotRestored(ctx context.Context) error {
	seen := c.client.Current().Generation
	v, err := c.client.ReadManifest(ctx)
	if err != nil {
		return err
	}
	_, err = c.client.RetryAfterCleanup(ctx, v, func(v *remote.View) error {
		_, err := c.client.RecordsBetween(ctx, v, seen, seen) // which compares it with the one that was seen
		return err
	})
	return err
}

func (c *cleaner) removeAtOnce(ctx context.Context, names []string) error {
	wave, stop := context.WithTimeout(ctx, waveTime)
	defer stop()
	var group errgroup.Group
	for _, name := range names {
		group.Go(func() error { return c.client.Bucket.Delete(wave, name) })
	}
	err := group.Wait()
	if err != nil && ctx.Err() == nil && wave.Err() != nil {
		return errWaveCut
	}
	return err
}
