package remote

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"tabletrail/internal/bucket"
	"tabletrail/internal/chunk"
	"tabletrail/internal/history"
	"tabletrail/internal/repo"
	"tabletrail/internal/tree"
	"tabletrail/internal/wire"
)

// A clone downloads the whole history in any case, so a snapshot adds bytes and saves only replay. It is written when
// the replay that it saves takes longer than its download on a field link. BenchmarkClone measures the costs.
const (
	replayPerCommit = 7 * time.Microsecond
	replayPerRow    = 400 * time.Nanosecond
	// downloadPerByte is for chunks that compress to half, at 10 Mbit/s.
	downloadPerByte = 400 * time.Nanosecond
	leastSaving     = time.Second
	// mostSnapshot bounds a snapshot's bytes, since the manifest lists its packs.
	mostSnapshot = 32 * packTarget
)

// A snapshot is packs with the chunks of one commit's tables that no bulk load holds. Only a new clone reads them,
// and it can do without.
type snapshot struct {
	commit chunk.Hash
	packs  []file
}

func (s snapshot) write(w *wire.Writer) {
	w.Count(len(s.packs))
	for _, f := range s.packs {
		f.write(w)
	}
	if len(s.packs) > 0 {
		w.Hash(s.commit)
	}
}

func readSnapshot(r *wire.Reader) (s snapshot) {
	for range r.Items(len(id{}) + len(digest{})) {
		s.packs = append(s.packs, readFile(r))
	}
	if len(s.packs) > 0 {
		s.commit = r.Hash()
	}
	return s
}

// addSnapshot uploads a snapshot of main as this laptop last fetched it, if that is worth it or asked for, and gives
// it to w in place of m's.
func (c *cleaner) addSnapshot(ctx context.Context, m *manifest, w *rewrite) error {
	g, hash := c.repo.Graph, c.mirror.refs[repo.MainBranch]
	if hash.IsZero() || len(m.snapshot.packs) > 0 && !c.repo.Store.Has(m.snapshot.commit) {
		return nil
	}
	head, err := g.Load(hash)
	if err != nil {
		return err
	}
	replay, err := c.replayTime(m.snapshot.commit, head)
	if err != nil || replay == 0 || replay < leastSaving && !c.o.Snapshot {
		return err
	}
	most := min(mostSnapshot, int64((replay-leastSaving)/downloadPerByte))
	if c.o.Snapshot {
		most = mostSnapshot
	}
	chunks := c.snapshotChunks(ctx, head)
	for name, err := range chunks {
		var data []byte
		if err == nil {
			data, err = c.repo.Store.Get(name)
		}
		if most -= int64(len(data)); err != nil || most < 0 {
			return err
		}
	}
	w.snapshot = &snapshot{commit: hash}
	for _, f := range m.snapshot.packs {
		w.retired[f.fileName] = true
	}
	if c.o.DryRun {
		return nil
	}
	p, err := c.pack(ctx, chunks, w.epoch)
	if err == nil {
		p, err = c.send(ctx, p, w.epoch, 0)
	}
	w.snapshot.packs = p.files
	for _, f := range p.files {
		w.written.add(f.size)
	}
	return err
}

// replayTime estimates how long it takes to build head from an earlier commit, or from nothing if that is zero.
func (h *Host) replayTime(from chunk.Hash, head *history.Commit) (total time.Duration, err error) {
	g := h.repo.Graph
	built, err := h.onHost(history.Refs{"": from})
	if err != nil {
		return 0, err
	}
	commits, err := built.Missing(head)
	for _, c := range commits {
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
	return total, err
}

// snapshotChunks lists what a laptop that has head's history lacks of its tables, each chunk after those it refers to.
func (h *Host) snapshotChunks(ctx context.Context, head *history.Commit) iter.Seq2[chunk.Hash, error] {
	return func(yield func(chunk.Hash, error) bool) {
		g := h.repo.Graph
		var loads []tree.Tree
		for c, err := range g.Log(head) {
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
		yield(head.Snapshot, nil)
	}
}

// snapshotNote names the laptop's record of how many of a snapshot's packs it has read.
const snapshotNote = "snapshot"

type snapshotProgress struct {
	Commit chunk.Hash
	Packs  int
}

// fetchSnapshot spares a new clone the replay up to the host's snapshot. One that is gone or damaged is passed over.
func (h *Host) fetchSnapshot(ctx context.Context, s snapshot) error {
	g := h.repo.Graph
	if len(s.packs) == 0 || g.Anchored() || !h.repo.Store.Has(s.commit) {
		return nil
	}
	var had snapshotProgress
	notes, err := h.repo.Notes()
	if err == nil {
		_, err = notes.Recall(snapshotNote, &had)
	}
	if err != nil {
		return err
	}
	if had.Commit != s.commit || had.Packs > len(s.packs) {
		had = snapshotProgress{Commit: s.commit}
	}
	next, stop := h.downloadAll(ctx, s.packs[had.Packs:], nil)
	defer stop()
	for had.Packs < len(s.packs) {
		linked, err := next()
		if damaged(err) || errors.Is(err, bucket.ErrNotFound) {
			return nil
		}
		if had.Packs++; err == nil {
			err = h.putAll(linked)
		}
		if err == nil {
			err = h.repo.Note(func(n *repo.Notes) error { return n.Remember(snapshotNote, had) })
		}
		if err != nil {
			return err
		}
	}
	g.Anchor(s.commit)
	return nil
}

// checkSnapshot reads m's snapshot, once all of its records have been. A repair drops one that is damaged.
func (a *audit) checkSnapshot(ctx context.Context, h *Host, m *manifest) error {
	if len(m.snapshot.packs) == 0 || a.broken > 0 {
		return nil
	}
	next, stop := a.downloadAll(ctx, m.snapshot.packs, nil)
	defer stop()
	var err error
	for _, f := range m.snapshot.packs {
		if err == nil {
			err = h.unlessMoved(ctx, m, f, a.readPack(ctx, f, next))
		}
	}
	var c *history.Commit
	if err == nil {
		c, err = a.repo.Graph.Load(m.snapshot.commit)
	}
	if err == nil && !a.repo.Graph.Built(c) {
		err = fmt.Errorf("%w: its packs don't hold all of the tables", chunk.ErrMissing)
	}
	if !damaged(err) {
		return err
	}
	err = fmt.Errorf("the snapshot of commit %s, which new clones can do without: %w", m.snapshot.commit.Short(), err)
	if a.donor == nil {
		a.Damage = append(a.Damage, err)
	} else {
		a.Repaired = append(a.Repaired, err)
	}
	return nil
}
