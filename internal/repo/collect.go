package repo

import (
	"context"
	"errors"
	"sync/atomic"

	"tabletrail/internal/base/disk"
	"tabletrail/internal/base/progress"
	"tabletrail/internal/storage/store"
)

// Cleanup is the job of the commands that take a while anyway: those that deal with a host, and those that write much.
// A small edit does it only when small edits alone have left much behind. With what a collection leaves in place, the
// folder stays within about 1.5 times what it needs.
const (
	heavyWrite  = 8 << 20 // bytes of chunks
	heavyGrowth = 15      // percent since the last collection
	lightGrowth = 25
	lightLitter = 10 // percent of the store
)

// stateBytes is about what a save takes besides the chunks that it saves.
const stateBytes = 4 << 10

// An activity is what this process has done, as far as upkeep needs to know.
type activity struct {
	// edited is set once it has saved work, and online once it has dealt with a host.
	edited, online atomic.Bool
	// first is set if it was the first to save work from a host since the database was made.
	first atomic.Bool
	// unshrunk is set once the indexes have taken in a host's changes.
	unshrunk atomic.Bool
	// metFullDisk is set once something has failed for want of space.
	metFullDisk atomic.Bool
	// counted is how many of the bytes that it wrote have been put down to a save.
	counted atomic.Int64
	// largest is the most bytes that one of its saves wrote, and litter the State's after its last.
	largest, litter atomic.Int64
}

// GoOnline tells Tidy that this process deals with a host.
func (r *Repo) GoOnline() { r.activity.online.Store(true) }

// NoteFailure tells Close of an error. After a full disk it frees the tables that were built and never used.
func (r *Repo) NoteFailure(err error) {
	if disk.IsFull(err) {
		r.activity.metFullDisk.Store(true)
	}
}

// newlyWritten returns how many bytes of chunks the process has written since the last call.
func (p *activity) newlyWritten(s *store.Store) int64 {
	now := s.Written()
	return now - p.counted.Swap(now)
}

// heavy reports whether a save of so many bytes is of a command that may as well do upkeep.
func (p *activity) heavy(written int64) bool { return p.online.Load() || written >= heavyWrite }

// saved notes that the process is saving work in s, for which it wrote so many bytes.
func (p *activity) saved(s *State, written int64) {
	p.edited.Store(true)
	p.largest.Store(max(p.largest.Load(), written))
	if !p.heavy(written) {
		s.Litter += written + stateBytes
	}
	p.litter.Store(s.Litter)
	if p.online.Load() && !s.Synced {
		s.Synced = true
		p.first.Store(true)
	}
}

// due reports whether the process should collect, and forgets what it has done.
func (p *activity) due(s *store.Store) bool {
	heavy := p.heavy(p.largest.Swap(0))
	p.online.Store(false)
	edited := p.edited.Swap(false)
	first := p.first.Swap(false)
	switch {
	case !edited || first:
		return false
	case heavy:
		return s.Grown(heavyGrowth)
	default:
		return s.Grown(lightGrowth) && p.litter.Load() > s.Size()*lightLitter/100
	}
}

// Tidy collects if this process has saved work and that is due. Call it when a command is done. It waits for nobody,
// and costs nothing otherwise. What was saved is safe whatever it returns.
func (r *Repo) Tidy(ctx context.Context) error {
	r.shrinkIndexes(ctx)
	if !r.activity.due(r.Store) {
		return nil
	}
	release, err := r.FS.TryLock(r.Path("collect.lock"))
	if errors.Is(err, disk.ErrLocked) {
		return nil
	}
	if err != nil {
		return err
	}
	defer release()
	_, err = r.collect(ctx, r.Store.Trim)
	r.NoteFailure(err)
	return err
}

// Collect removes all that the branches, the working set and the indexes don't need, such as the tables of old
// commits, which are built again when something asks for them. Readers and writers may go on meanwhile.
func (r *Repo) Collect(ctx context.Context) (store.Freed, error) {
	freed, err := r.collect(ctx, r.Store.Collect)
	r.NoteFailure(err)
	return freed, err
}

func (r *Repo) collect(ctx context.Context, drop func(context.Context) (store.Freed, error)) (store.Freed, error) {
	if err := r.Writable(); err != nil {
		return store.Freed{}, err
	}
	task := progress.Start(ctx, "cleaning up (safe to interrupt)", progress.Chunks, 0)
	defer task.End()
	w, err := r.View()
	if err != nil {
		return store.Freed{}, err
	}
	// An index that is behind keeps the rows that it was built from.
	if err := r.Env.Indexes.Refresh(ctx, w.Data); err != nil {
		return store.Freed{}, err
	}
	if err := r.Env.Indexes.Shrink(ctx, w.Data); err != nil {
		return store.Freed{}, err
	}
	if err := w.keepIndexes(r.update); err != nil {
		return store.Freed{}, err
	}
	if w.litter > 0 {
		if err := r.update(forgetLitter); err != nil {
			return store.Freed{}, err
		}
	}
	freed, err := r.despiteHistoryIndex(ctx, drop)
	if err != nil {
		return freed, err
	}
	if err := r.oweHeld(ctx); err != nil {
		return freed, err
	}
	return freed, r.ReleaseFiles(ctx)
}

func forgetLitter(s *State) error {
	s.Litter = 0
	return nil
}
