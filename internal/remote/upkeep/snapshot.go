package upkeep

import (
	"context"
	"fmt"
	"iter"
	"math"
	"time"

	"tabletrail/internal/data/history"
	"tabletrail/internal/remote"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/repo"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

// A clone downloads the whole history in any case, so a snapshot adds bytes and saves only replay. It is written when
// the replay that it saves takes longer than its download on a field link. BenchmarkClone measures the costs.
const (
	replayPerCommit = 7 * time.Microsecond
	replayPerRow    = 400 * time.Nanosecond
	// downloadPerByte is for chunks that compress to half, at 10 Mbit/s.
	downloadPerByte = 400 * time.Nanosecond
	leastSaving     = time.Second
	// sampled is how many commits are read for the estimate.
	sampled = 50_000
)

// addSnapshot uploads a snapshot of a head, if its chunks fit in some room, and gives it to w in place of m's.
func (c *cleaner) addSnapshot(ctx context.Context, m *format.Manifest, head *history.Commit, room int64, w *rewrite) error {
	if room == 0 {
		return nil
	}
	chunks := snapshotChunks(ctx, c.client, head)
	if fits, err := fitIn(c.client.Repo.Store, chunks, room); !fits {
		return err
	}
	w.snapshot = &format.Snapshot{Commit: head.Hash}
	old, err := snapshotFiles(ctx, c.client, m.Snapshot)
	for _, f := range old {
		w.retired[f.FileName] = true
	}
	if c.o.DryRun || err != nil {
		return err
	}
	return c.uploadSnapshot(ctx, chunks, w)
}

// uploadSnapshot gives w's snapshot its files. The manifest names just one, however many packs there are.
func (c *cleaner) uploadSnapshot(ctx context.Context, chunks iter.Seq2[chunk.Hash, error], w *rewrite) error {
	p, err := c.client.Pack(ctx, chunks, w.epoch)
	if err != nil {
		return err
	}
	entry, packs, err := c.client.SendEntry(ctx, format.ID{}, p, w.epoch)
	w.snapshot.Packs = []format.File{entry.File}
	w.snapshot.IsList = entry.IsList
	if entry.IsList {
		w.written.add(entry.File.Size)
	}
	for _, f := range packs {
		w.written.add(f.Size)
	}
	return err
}

// snapshotFiles returns all the files of a snapshot. If its list can't be read, its packs are of no use to anyone.
func snapshotFiles(ctx context.Context, client *remote.Client, s format.Snapshot) ([]format.File, error) {
	if !s.IsList {
		return s.Packs, nil
	}
	packs, err := client.SnapshotPacks(ctx, s)
	return append(packs, s.Packs...), remote.UnlessUnusable(err)
}

// roomForSnapshot returns main as this laptop last fetched it, and the most bytes of chunks for which a snapshot of that
// is worth having in place of m's.
func (c *cleaner) roomForSnapshot(m *format.Manifest) (head *history.Commit, room int64, err error) {
	hash := c.client.Mirror.Refs[repo.MainBranch]
	if hash.IsZero() || len(m.Snapshot.Packs) > 0 && !c.client.Repo.Store.Has(m.Snapshot.Commit) {
		return nil, 0, nil
	}
	if head, err = c.client.Repo.Graph.Load(hash); err != nil {
		return nil, 0, err
	}
	replay, err := replayTime(history.New(c.client.Repo.Env), m.Snapshot.Commit, head)
	switch {
	case err != nil || replay == 0:
		return nil, 0, err
	case c.o.Snapshot:
		return head, math.MaxInt64, nil
	}
	return head, int64(max(0, replay-leastSaving) / downloadPerByte), nil
}

// fitIn reports whether some chunks take at most so many bytes.
func fitIn(store chunk.Reader, chunks iter.Seq2[chunk.Hash, error], room int64) (bool, error) {
	for name, err := range chunks {
		if err != nil {
			return false, err
		}
		data, err := store.Get(name)
		room -= int64(len(data))
		if err != nil || room < 0 {
			return false, err
		}
	}
	return true, nil
}

// replayTime estimates how long it takes to build head from an earlier commit, or from nothing if that is zero. Of a
// long history it reads the newest commits, and takes the rest to be like them. They stay in the graph's cache, so give
// it one that can be dropped.
func replayTime(g *history.Graph, from chunk.Hash, head *history.Commit) (total time.Duration, err error) {
	built := g.Ancestry()
	var builtHeight uint64
	if c, err := g.Load(from); err == nil {
		built.Add(c)
		builtHeight = c.Height
	}
	read := 0
	for c, err := range built.Outside(nil, head) {
		if err != nil {
			return 0, err
		}
		read++
		if read > sampled && c.Height < head.Height {
			return total * time.Duration(head.Height-min(c.Height, builtHeight)) / time.Duration(head.Height-c.Height), nil
		}
		rows := int64(c.Weight)
		for _, root := range c.Loads() {
			loaded, err := g.Env.Trees.Open(root).Count()
			if err != nil {
				return 0, err
			}
			rows -= loaded
		}
		total += replayPerCommit + replayPerRow*time.Duration(max(rows, 0))
	}
	return total, nil
}

// snapshotChunks lists what a laptop that has head's history lacks of its tables, each chunk after those it refers to.
func snapshotChunks(ctx context.Context, client *remote.Client, head *history.Commit) iter.Seq2[chunk.Hash, error] {
	return func(yield func(chunk.Hash, error) bool) {
		g := client.Repo.Graph
		var loads []tree.Tree
		for c, err := range g.LogOf(history.Reshaping(), head) {
			if err != nil {
				yield(chunk.Hash{}, err)
				return
			}
			for _, root := range c.Loads() {
				loads = append(loads, g.Env.Trees.Open(root))
			}
		}
		data, err := g.Snapshot(ctx, head)
		if err != nil {
			yield(chunk.Hash{}, err)
			return
		}
		for _, t := range data.Tables() {
			for name, err := range tree.NewChunks(t.Rows, loads...) {
				if !yield(name, err) || err != nil {
					return
				}
			}
		}
		yield(data.Hash(), nil)
	}
}

// checkSnapshot reads m's snapshot, once all of its records have been. A repair drops one that is damaged.
func (a *audit) checkSnapshot(ctx context.Context, client *remote.Client, m *format.Manifest) error {
	if len(m.Snapshot.Packs) == 0 || a.broken > 0 {
		return nil
	}
	packs, err := a.client.SnapshotPacks(ctx, m.Snapshot)
	err = unlessMoved(ctx, client, m, m.Snapshot.Packs[0], err)
	next, stop := a.client.DownloadAll(ctx, packs)
	defer stop()
	for _, f := range packs {
		if err == nil {
			err = unlessMoved(ctx, client, m, f, a.readPack(next))
		}
		a.linked = nil
	}
	var c *history.Commit
	if err == nil {
		c, err = a.client.Repo.Graph.Load(m.Snapshot.Commit)
	}
	if err == nil && !a.client.Repo.Graph.Built(c) {
		err = fmt.Errorf("%w: its packs don't hold all of the tables", chunk.ErrMissing)
	}
	if !chunk.IsDamage(err) {
		return err
	}
	err = fmt.Errorf("the snapshot of commit %s, which new clones can do without: %w", m.Snapshot.Commit.Short(), err)
	if a.donor == nil {
		a.Damage = append(a.Damage, err)
	} else {
		a.Repaired = append(a.Repaired, err)
	}
	return nil
}
