package merging

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"tabletrail/internal/base/async"
)

func TestAMergeIsGivenUpOnlyOnceOthersHaveWaitedLong(t *testing.T) {
	for _, c := range []struct {
		takes, othersCome time.Duration
		want              error
	}{
		{40 * time.Second, 0, nil},
		{time.Hour, 0, errTooSlow},
		{time.Hour, time.Hour - 30*time.Second, nil},
		{time.Hour, 30 * time.Minute, errTooSlow},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			othersWait := func() bool { return time.Since(began) > c.othersCome }
			err := withPatience(t.Context(), othersWait, func(ctx context.Context) error { return async.Sleep(ctx, c.takes) })
			if waited := time.Since(began) - c.othersCome; !errors.Is(err, c.want) || waited > mergePatience {
				t.Errorf("%+v gave %v, and others waited %v of virtual time", c, err, waited)
			}
		})
	}
}
