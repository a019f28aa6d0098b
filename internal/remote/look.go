package remote

import (
	"context"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/remote/transfer"
)

// A look asks what the host has of one file. It reads a byte, since listings are slow and dear. It lists the file if
// that read fails or stalls, since the file may be in slices, and saving waits for no download.
type look struct {
	*async.Task[transfer.File]
	stopReading func()
}

// startLook begins with the name of a file, or of one of its slices. The look goes on until it or ctx ends.
func startLook(ctx context.Context, link *transfer.Link, stored string) look {
	reading, stop := context.WithCancel(ctx)
	return look{stopReading: stop, Task: async.Start(func() (transfer.File, error) {
		defer stop()
		if found, err := link.Peek(reading, stored); err == nil {
			return found, nil
		}
		return link.Find(ctx, transfer.FileOf(stored))
	})}
}

// await returns the answer, given the link's round trip.
func (l look) await(roundTrip time.Duration) (transfer.File, error) {
	const grace = 500 * time.Millisecond
	defer time.AfterFunc(grace+2*roundTrip, l.stopReading).Stop()
	return l.Wait()
}
