package repo

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"tabletrail/internal/base/async"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// lagLimit is how many bytes of chunks may be saved before the indexes are brought up to date. A reader that has to
// catch up with less takes a few hundredths of a second.
const lagLimit = 8 << 20

// manyMoves is how many index entries a catch-up must change for the indexes to follow it however little it wrote.
const manyMoves = 4000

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
	if r.Env.Indexes.Refresh(ctx, w.Data) == nil && r.activity.online.Load() && r.activity.unshrunk.Swap(true) {
		_ = r.Env.Indexes.Shrink(ctx, w.Data) // a process that syncs again and again can't leave this to Tidy
	}
	return 0
}

// shrinkIndexes does what tendIndexes has put off, so that a sync is up to date before it.
func (r *Repo) shrinkIndexes(ctx context.Context) {
	if !r.activity.unshrunk.Swap(false) {
		return
	}
	w, err := r.View()
	if err == nil {
		err = r.Env.Indexes.Shrink(ctx, w.Data)
	}
	if err == nil {
		err = w.KeepIndexes()
	}
	r.NoteFailure(err)
}

// followEdits takes the indexes along the edits between two commits.
func (r *Repo) followEdits(ctx context.Context, old, head *history.Commit) error {
	to, err := r.Graph.Snapshot(ctx, head)
	if err != nil || r.Env.Indexes.AreCurrent(to) {
		return err
	}
	delta, ok, err := r.Graph.Edits(old, head)
	if !ok || len(delta.Tables) == 0 {
		return err
	}
	from, err := r.Graph.Snapshot(ctx, old)
	if err != nil {
		return err
	}
	return r.Env.Indexes.Follow(ctx, from, to, delta)
}

// BuildNext builds the tables of a commit to which, or near which, the current branch will soon move. If much has been
// built, the indexes set out at once, on another goroutine, so that the save has less to do. A later call goes on from
// there. That ends by the next save or Close.
func (r *Repo) BuildNext(ctx context.Context, c *history.Commit) error {
	from := r.Env.Empty()
	if !r.Graph.Built(c) {
		from = r.indexedTables()
	}
	listening, listener := from.Listen(ctx)
	_, err := r.Graph.Snapshot(listening, c)
	if err != nil || !r.indexAhead(ctx, c, listener) {
		listener.Close()
	}
	return err
}

// indexedTables returns those that the indexes are at or on their way to, or else none.
func (r *Repo) indexedTables() table.Snapshot {
	r.ahead.mu.Lock()
	goal := r.ahead.goal
	r.ahead.mu.Unlock()
	if s, err := loadState(r.Store, r.root()); err == nil {
		goal = cmp.Or(goal, s.Committed)
	}
	if tables, err := r.Env.Load(goal); err == nil {
		return tables
	}
	return r.Env.Empty()
}

// indexAhead reports whether the indexes have set out. It then closes the listener when they are done.
func (r *Repo) indexAhead(ctx context.Context, c *history.Commit, listener *table.Listener) bool {
	a := &r.ahead
	a.mu.Lock()
	defer a.mu.Unlock()
	before := a.task
	if before == nil && listener.Moves() < manyMoves && r.Store.Written()-r.activity.counted.Load() < lagLimit {
		return false
	}
	if before == nil {
		a.ctx, a.cancel = context.WithCancel(context.WithoutCancel(ctx))
	}
	ctx = a.ctx
	a.goal = c.Snapshot
	a.task = async.Start(func() (*history.Commit, error) {
		defer listener.Close()
		from, err := r.indexedAt(before)
		if err == nil {
			err = listener.Follow(ctx)
		}
		if err != nil {
			return nil, err
		}
		return c, r.followEdits(ctx, from, c)
	})
	return true
}

// indexedAt waits for an earlier task of indexAhead, if there is one, and returns the commit that the indexes have reached.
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

// indexesAhead is what indexAhead has begun.
type indexesAhead struct {
	mu   sync.Mutex
	task *async.Task[*history.Commit]
	// goal is the snapshot of the task's commit.
	goal chunk.Hash
	// ctx is that of the task, and of those that it waits for.
	ctx    context.Context
	cancel func()
}

// take waits for the task, and returns the commit that the indexes have reached, or nil.
func (a *indexesAhead) take() *history.Commit {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.goal = chunk.Hash{}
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
