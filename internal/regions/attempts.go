package regions

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"runtime/metrics"
	"sync"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/base/disk"
	"tabletrail/internal/data/history"
	"tabletrail/internal/remote/land/merging"
	"tabletrail/internal/storage/chunk"
)

// One sync's merge may never end, or take all memory, and every exchange would meet it again. So each has limits, and is noted
// in a file while it runs. One that passes a limit, or that the process dies during, has a strike. The other regions go on
// without its own, and it is tried again with twice the limits. After a few strikes it waits unmerged.

const (
	attemptsFile = "attempts"
	// mostStrikes allows for an exchange that is killed for other reasons, and for a machine that is very busy.
	mostStrikes = 3
	// These are the limits of a first attempt, and what each changed row adds. Time is counted in ticks, which a machine that
	// sleeps doesn't make.
	tick                    = 100 * time.Millisecond
	firstTicks, rowsInTick  = 300, 100
	firstBytes, bytesForRow = 1 << 30, 500
	// grace is how long an attempt has to heed its end. After that it is left running.
	grace = 5 * time.Second
)

// attempts is that file, which has a slot for each attempt that has not ended well. It is safe for concurrent use. It is only
// a hint, so its errors are ignored, and so is another process that writes it.
type attempts struct {
	fs   disk.FS
	path string

	mu      sync.Mutex
	file    disk.File
	strikes map[chunk.Hash]int
	slots   int64
	free    []int64
}

// nameOf returns what an attempt at a commit is noted by, which is the same in both logs.
func nameOf(c *history.Commit) chunk.Hash {
	if c.IsLifted() {
		return c.Lifting().Original
	}
	return c.Hash
}

func (a *attempts) open() {
	if a.strikes != nil {
		return
	}
	a.strikes = map[chunk.Hash]int{}
	file, err := a.fs.Edit(a.path)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = a.fs.Create(a.path)
	}
	if err != nil {
		return
	}
	a.file = file
	for name := (chunk.Hash{}); ; a.slots++ {
		if n, _ := file.ReadAt(name[:], a.slots*chunk.HashSize); n < len(name) {
			return
		}
		a.strikes[name]++
		if name.IsZero() {
			a.free = append(a.free, a.slots)
		}
	}
}

func (a *attempts) close() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.file != nil {
		_ = a.file.Close()
	}
	a.file = nil
}

func (a *attempts) write(slot int64, name chunk.Hash) {
	if a.file != nil {
		_, _ = a.file.WriteAt(name[:], slot*chunk.HashSize)
	}
}

// Failures implements merging.Guard.
func (a *attempts) Failures(c *history.Commit) int {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.open()
	return max(0, a.strikes[nameOf(c)]+1-mostStrikes)
}

// begin also returns the strikes so far.
func (a *attempts) begin(name chunk.Hash) (slot int64, strikes int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.open()
	if len(a.free) == 0 {
		a.free = append(a.free, a.slots)
		a.slots++
	}
	slot, a.free = a.free[0], a.free[1:]
	a.write(slot, name)
	return slot, a.strikes[name]
}

func (a *attempts) end(slot int64, name chunk.Hash, isStrike bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if isStrike {
		a.strikes[name]++
		return
	}
	a.write(slot, chunk.Hash{})
	a.free = append(a.free, slot)
}

// Try implements merging.Guard.
func (a *attempts) Try(ctx context.Context, c *history.Commit, rows uint64, merge func(context.Context) error) error {
	slot, strikes := a.begin(nameOf(c))
	times := uint64(1) << min(strikes, mostStrikes-1)
	err := within(ctx, times*(firstTicks+rows/rowsInTick), times*(firstBytes+rows*bytesForRow), merge)
	a.end(slot, nameOf(c), errors.Is(err, merging.ErrTooCostly))
	return err
}

// tryUnlessStruck is Try for a merge that the exchange can do without.
func (a *attempts) tryUnlessStruck(ctx context.Context, c *history.Commit, merge func(context.Context) error) error {
	if a.Failures(c) > 0 {
		return errors.New("its merge has never ended")
	}
	return a.Try(ctx, c, c.Weight, merge)
}

// within calls do, and gives it up after some ticks, or once the memory in use has grown by some bytes since the first.
func within(ctx context.Context, ticks, bytes uint64, do func(context.Context) error) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	task := async.Start(func() (_ struct{}, err error) { return struct{}{}, async.Guard(func() error { return do(ctx) }) })
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	var first uint64
	for passed := uint64(0); passed < ticks && (passed == 0 || live[0].Value.Uint64() < first+bytes); passed++ {
		select {
		case <-task.Ended():
			_, err := task.Wait()
			return err
		case <-ticker.C:
		}
		metrics.Read(live)
		if passed == 0 {
			first = live[0].Value.Uint64()
		}
	}
	stop()
	select {
	case <-task.Ended():
	case <-time.After(grace):
	}
	return fmt.Errorf("%w, and will be tried again", merging.ErrTooCostly)
}
