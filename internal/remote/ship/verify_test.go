package ship_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"tabletrail/internal/bucket"
	"tabletrail/internal/lab/sim"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/ship"
	"tabletrail/internal/repo"
)

func TestVerifyThatWasCutShortReadsEveryFileAgain(t *testing.T) {
	sim.Bubble(t, func(t *testing.T) {
		const size = 100_000
		l := sim.Found(t, bucket.NewMemory(), sim.Rows{1: "one"})
		owe(l, size)
		l.Must(send(l))
		first := sim.Backup(t, l.Host)
		owe(l, size+1)
		l.Must(send(l))
		verify := func(before func(kind, name string) error) (downloaded int64, err error) {
			link := &sim.Tap{Bucket: l.Host, Before: before}
			err = l.Via(link).Online(func(ctx context.Context, _ *repo.Repo, h *remote.Client) error {
				found, err := ship.Verify(ctx, h, ship.VerifyOptions{})
				return errors.Join(append(found.Damage, err)...)
			})
			return link.Down.Load() / size, err
		}
		_, err := verify(func(_, name string) error {
			if first[name] != nil {
				return nil
			}
			time.Sleep(time.Second)
			return bucket.ErrUnreachable
		})
		if !errors.Is(err, bucket.ErrUnreachable) {
			t.Fatal(err)
		}
		if files, err := verify(nil); files != 2 || err != nil {
			t.Errorf("it downloaded %d files, and not 2: %v", files, err)
		}
	})
}
