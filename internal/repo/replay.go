package repo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"tabletrail/internal/base/progress"
	"tabletrail/internal/data/history"
	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/chunk"
)

// replayRoom is how many bytes of tables a replay keeps in memory. Beyond that it writes them to the disk.
const replayRoom = 640 << 20

var scratches atomic.Int64

// A Scratch is an empty database that lasts until Close, or at most as long as the one that made it.
type Scratch struct {
	*Repo
	room int64
}

// Scratch makes a database in r's private folder.
func (r *Repo) Scratch() (*Scratch, error) {
	inner, err := Create(filepath.Join(r.Store.TempDir(), fmt.Sprint("scratch-", scratches.Add(1))), Options{FS: r.FS})
	if err == nil {
		inner.Env.TempDir = r.Env.TempDir
	}
	return &Scratch{Repo: inner, room: replayRoom}, err
}

// Close removes the database.
func (s *Scratch) Close() error { return errors.Join(s.Repo.Close(), s.FS.RemoveAll(s.Dir)) }

// Replayed is what ReplayAll found.
type Replayed struct {
	// Now counts the commits that gave their hash, and Earlier those that were not replayed again.
	Now, Earlier int
	// Damage is in the commits that didn't, whose descendants are then left out.
	Damage []error
}

// rememberEvery is how often a replay says how far it has got.
const rememberEvery = 5 * time.Second

// ReplayAll builds the snapshot of each of the heads and their ancestors from its parent's, on all cores. It passes over
// the commits that are done. Now and then, and however it ends, it gives remember those that are done by then.
// It keeps few snapshots at a time, and may replace s.Repo as it goes.
func (s *Scratch) ReplayAll(ctx context.Context, heads []chunk.Hash, done Rebuilt, remember func(Rebuilt)) (r Replayed, err error) {
	stack, total, err := s.replayTree(heads, done, &r)
	if chunk.IsDamage(err) {
		return Replayed{Damage: []error{err}}, nil
	}
	task := progress.Start(ctx, "rebuilding commits", progress.Chunks, int64(total))
	defer task.End()
	p := &replay{Scratch: s, heads: heads, waiting: stack, Replayed: r}
	p.use(newReplayMemory(s.Store))
	remembered := time.Now()
	for err == nil && len(p.waiting) > 0 {
		before := p.Now
		if err = p.round(ctx); err == nil && p.memory.isCluttered(s.room) {
			err = p.tidy(ctx)
		}
		task.Add(int64(p.Now - before))
		if p.Now > 0 && (err != nil || len(p.waiting) == 0 || time.Since(remembered) > rememberEvery) {
			remember(Rebuilt{Heads: heads, Left: firstUndone(slices.Concat(p.waiting, p.failed))})
			remembered = time.Now()
		}
	}
	return p.Replayed, err
}

// A replay is one call of ReplayAll.
type replay struct {
	*Scratch
	Replayed
	heads []chunk.Hash
	// waiting are the nodes whose parents have been built, and failed those that didn't give their hash.
	waiting, failed []*replayNode
	memory          *replayMemory
	graph           *history.Graph
}

// use has the replay go on in a memory, and forget what it had cached.
func (p *replay) use(memory *replayMemory) {
	p.memory = memory
	p.graph = history.New(table.NewEnv(p.memory, p.Env.TempDir, nil))
}

// round replays the last few of the commits that wait.
func (p *replay) round(ctx context.Context) error {
	rest := max(0, len(p.waiting)-runtime.GOMAXPROCS(0))
	nodes := slices.Clone(p.waiting[rest:])
	failed := make([]error, len(nodes))
	err := table.Each(ctx, len(nodes), func(ctx context.Context, i int) error {
		if failed[i] = nodes[i].replay(ctx, p.graph); chunk.IsDamage(failed[i]) {
			return nil
		}
		return failed[i]
	})
	if err = cmp.Or(err, context.Cause(ctx)); err != nil {
		return err
	}
	p.waiting = p.waiting[:rest]
	for i, n := range nodes {
		if failed[i] != nil {
			p.Damage = append(p.Damage, failed[i])
			p.failed = append(p.failed, n)
			continue
		}
		if !n.done {
			p.Now++
		}
		p.waiting = append(p.waiting, n.children...)
	}
	return nil
}

// sweep drops the tables that no waiting commit starts from, and returns the others.
func (p *replay) sweep() (needed []chunk.Hash) {
	for _, n := range p.waiting {
		needed = append(needed, n.from)
	}
	p.memory.sweep(needed)
	p.use(p.memory)
	return needed
}

// tidy sweeps, and moves what is left to the disk if it takes too much room.
func (p *replay) tidy(ctx context.Context) error {
	needed := p.sweep()
	if p.memory.size <= p.room {
		return nil
	}
	if err := p.memory.spill(); err != nil {
		return err
	}
	err := p.keepOnly(ctx, slices.Concat(p.heads, needed))
	p.use(newReplayMemory(p.Store))
	return err
}

func (n *replayNode) replay(ctx context.Context, g *history.Graph) error {
	c, err := g.Load(n.commit)
	data := g.Env.Empty()
	if err == nil && !n.from.IsZero() {
		data, err = g.Env.Load(n.from)
	}
	if err == nil {
		data, err = g.ReplayFrom(ctx, data, n.below, c)
	}
	if err != nil || len(n.children) == 0 {
		return err
	}
	built, err := data.Save()
	for _, child := range n.children {
		child.from = built
	}
	return err
}

// keepOnly gives back the space of all that some chunks don't lead to.
func (s *Scratch) keepOnly(ctx context.Context, keep []chunk.Hash) error {
	if err := s.ChangeMetadata(func(n *Metadata) error { return n.Remember("replay", nil, keep...) }); err != nil {
		return err
	}
	if _, err := s.Store.Collect(ctx); err != nil {
		return err
	}
	reopened, err := open(s.Dir, Options{FS: s.FS})
	if err != nil {
		return err
	}
	old := s.Repo
	reopened.Env.TempDir, s.Repo = s.Env.TempDir, reopened
	return old.Close()
}
