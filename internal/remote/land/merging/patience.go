package merging

import (
	"context"
	"errors"
	"time"

	"tabletrail/internal/base/async"
	"tabletrail/internal/remote/format"
)

// Every sync waits for the small entries that are before it in the queue. So the merge of one that takes too long is
// given up, and the entry goes to review unmerged, like one whose merge has failed.

// mergePatience is how long others wait for the merge of one entry.
const mergePatience = 45 * time.Second

var errTooSlow = errors.New("the merge takes too long")

// addQueued is add for an entry of the queue. Its time counts only while othersWait.
func (b *Batch) addQueued(ctx context.Context, e format.Entry, it item, othersWait func() bool) error {
	if e.Large || it.isLostMain() { // nobody waits for the one, and everybody needs the other
		return b.add(ctx, it)
	}
	if err := b.build(ctx, it.Branch); err != nil {
		return err
	}
	return withPatience(ctx, othersWait, func(ctx context.Context) error { return b.add(ctx, it) })
}

// build makes the tables of a branch's head, which takes long on a laptop that is far behind, whatever it then merges.
func (b *Batch) build(ctx context.Context, branch string) error {
	if b.lanes[branch] != nil || b.refs[branch].IsZero() {
		return nil
	}
	g := b.client.Repo.Graph
	head, err := g.Load(b.refs[branch])
	if err == nil {
		_, err = g.Snapshot(ctx, head)
	}
	return err
}

// withPatience calls merge, and returns errTooSlow if it had to be stopped. It counts seconds one by one, so that a pause
// or a closed lid costs only one.
func withPatience(ctx context.Context, othersWait func() bool, merge func(context.Context) error) error {
	counting, endCount := context.WithCancel(ctx)
	defer endCount()
	ctx, stop := context.WithCancelCause(ctx) // which is left open, since the batch goes on with what the merge has begun
	go func() {
		for left := mergePatience; left > 0; {
			if async.Sleep(counting, time.Second) != nil {
				return
			}
			if othersWait() {
				left -= time.Second
			}
		}
		stop(errTooSlow)
	}()
	err := merge(ctx)
	if err != nil && errors.Is(context.Cause(ctx), errTooSlow) {
		return errTooSlow
	}
	return err
}

// NoteOthers tells the merger that other laptops have work for it. It may be called from any goroutine.
func (m *Merger) NoteOthers() { m.hasOthers.Store(true) }

// holdsOthersUp reports whether anybody but this laptop may wait for an entry's merge.
func (m *Merger) holdsOthersUp(e format.Entry) bool {
	return e.Request != m.Own || m.hasOthers.Load() || m.Progress().Entries > 1
}
