package repo

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"tabletrail/internal/base/async"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
)

// lagLimit is how many bytes of chunks may be saved before the indexes are brought up to date. A reader that has to
// catch up with less takes a few hundredths of a second.
const lagLimit = 8 << 20

// tendIndexes brings the indexes up to date before a save, if they have fallen far behind or a host's changes of schema
// have come. So a large change pays for its own indexing, and no later query does. It returns the State's next Lag.
func (w *Work) tendIndexes(ctx context.Context, written int64) int64 {
	r := w.Repo
	from := cmp.Or(r.ahead.take(), w.saved)
	lag := w.lag + written
	if lag < lagLimit && (!r.activity.online.Load() || w.Head.Catalog == w.saved.Catalog) {
		return lag
	}
	// Indexes are a cache, so nothing that goes wrong here may stop the save. A reader will meet the error.
	_ = r.followEdits(ctx, from, w.Head)
	if r.Env.Indexes.Refresh(ctx, w.Data) == nil && r.activity.online.Load() {
		_ = r.Env.Indexes.Shrink(ctx, w.Data)
	}
	return 0
}

// followEdits takes the indexes along the edits between two commits.
func (r *Repo) followEdits(ctx context.Context, old, head *history.Commit) error {
	delta, ok, err := r.Graph.Edits(old, head)
	if !ok || len(delta.Tables) == 0 {
		return err
	}
	from, err := r.Graph.Snapshot(ctx, old)
	if err != nil {
		return err
	}
	to, err := r.Graph.Snapshot(ctx, head)
	if err != nil {
		return err
	}
	return r.Env.Indexes.Follow(ctx, from, to, delta)
}

// IndexAhead says that the current branch will soon move to c, or near it. If much has been built, the indexes set out
// at once, on another goroutine, so that the save has less to do. A later call goes on from there. It ends by the next save or Close.
func (r *Repo) IndexAhead(ctx context.Context, c *history.Commit) {
	a := &r.ahead
	a.mu.Lock()
	defer a.mu.Unlock()
	before := a.task
	if before == nil && r.Store.Written()-r.activity.counted.Load() < lagLimit {
		return
	}
	if before == nil {
		a.ctx, a.cancel = context.WithCancel(context.WithoutCancel(ctx))
	}
	ctx = a.ctx
	a.task = async.Start(func() (*history.Commit, error) {
		from, err := r.indexedAt(before)
		if err != nil {
			return nil, err
		}
		return c, r.followEdits(ctx, from, c)
	})
}

// indexedAt waits for an earlier task of IndexAhead, if there is one, and returns the commit that the indexes have reached.
func (r *Repo) indexedAt(before *async.Task[*history.Commit]) (*history.Commit, error) {
	if before != nil {
		return before.Wait()
	}
	w, err := r.View()
	if err != nil {
		return nil, err
	}
	return w.Head, nil
}

// indexesAhead is what IndexAhead has begun.
type indexesAhead struct {
	mu   sync.Mutex
	task *async.Task[*history.Commit]
	// ctx is that of the task, and of those that it waits for.
	ctx    context.Context
	cancel func()
}

// take waits for the task, and returns the commit that the indexes have reached, or nil.
func (a *indexesAhead) take() *history.Commit {
	a.mu.Lock()
	defer a.mu.Unlock()
	reached, err := async.Take(&a.task)
	if err != nil {
		return nil
	}
	return reached
}

func (a *indexesAhead) stop() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.task != nil {
		a.cancel()
		a.task.Join()
	}
}

// KeepIndexes saves the indexes that a reader of the working set had to bring up to date, if there are any. It
// doesn't wait for a writer. Indexes are only a cache, so a reader may ignore its error.
func (w *Work) KeepIndexes() error { return w.keepIndexes(w.Repo.updateCache) }

func (w *Work) keepIndexes(update func(func(*State) error) error) error {
	r := w.Repo
	stamps := r.Env.Indexes.Stamps(w.Data.Catalog)
	if !r.indexes.anyNew(stamps) {
		return nil
	}
	return update(func(s *State) error {
		if s.Working == w.Data.Hash() {
			s.Indexes = r.indexes.update(s.Indexes, stamps)
		}
		return nil
	})
}

// A stampCache knows which indexes came from the disk, and so which ones this process has made itself.
type stampCache struct {
	mu     sync.Mutex
	stored map[table.Stamp]bool
}

func (c *stampCache) adopt(indexes *table.Indexes, stored []table.Stamp) {
	c.mu.Lock()
	defer c.mu.Unlock()
	indexes.Restore(slices.DeleteFunc(slices.Clone(stored), func(s table.Stamp) bool { return c.stored[s] }))
	c.remember(stored)
}

func (c *stampCache) remember(stored []table.Stamp) {
	c.stored = make(map[table.Stamp]bool, len(stored))
	for _, s := range stored {
		c.stored[s] = true
	}
}

func (c *stampCache) anyNew(stamps []table.Stamp) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.ContainsFunc(stamps, func(s table.Stamp) bool { return !c.stored[s] })
}

// update returns the stamps to store: ours, except where we have only passed one on and the disk has a newer.
func (c *stampCache) update(stored, ours []table.Stamp) []table.Stamp {
	c.mu.Lock()
	defer c.mu.Unlock()
	result := slices.Clone(ours)
	for i, s := range ours {
		if at := slices.IndexFunc(stored, func(o table.Stamp) bool { return o.ID == s.ID }); at >= 0 && c.stored[s] {
			result[i] = stored[at]
		}
	}
	c.remember(ours)
	return result
}
