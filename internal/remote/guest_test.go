package remote

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"tabletrail/internal/base/progress"
)

func TestAWriterGivesUpBehindAnEndlessMerge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		told := 0
		stopped, stop := context.WithCancel(progress.Watch(t.Context(), func(*progress.Task) { told++ }))
		stop() // so that no wait gets as far as the host
		var r race
		defer r.end()
		for minutes := range 7 {
			_, err := r.awaitSlowMerge(stopped)
			if _, gaveUp := errors.AsType[BusyError](err); gaveUp != (minutes > 5) || told != 1 {
				t.Errorf("after %d minutes it has told of %d waits, and ends with: %v", minutes, told, err)
			}
			time.Sleep(time.Minute)
		}
	})
}
