package repo

import (
	"context"
	"maps"
	"slices"
	"sync"

	"tabletrail/internal/data/history"
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/store"
)

// mendFromHistory builds the tables of earlier commits, and keeps those of their chunks that are damaged in the store.
// Unsent work may share such chunks, or be stored as patches of them. It reports whether it found any.
func (r *Repo) mendFromHistory(ctx context.Context) (found bool, err error) {
	_, damage, err := r.Store.Verify(ctx)
	if err != nil {
		return false, err
	}
	search := &chunkSearch{store: r.Store, wanted: map[chunk.Hash]bool{}}
	for _, d := range damage {
		search.wanted[d.Hash] = true
		search.wanted[d.Base] = true
	}
	if err := r.replayInto(ctx, search.offer); err != nil && !chunk.IsDamage(err) {
		return false, err
	}
	return search.found, r.ChangeMetadata(func(*Metadata) error { return nil })
}

// A chunkSearch puts in a store those of the chunks that it is offered which are wanted there.
type chunkSearch struct {
	store *store.Store

	mu     sync.Mutex
	wanted map[chunk.Hash]bool
	found  bool
}

func (s *chunkSearch) offer(h chunk.Hash, data []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.wanted[h] {
		return nil
	}
	delete(s.wanted, h)
	before := s.store.Written()
	_, err := s.store.Replace(data)
	s.found = s.found || s.store.Written() > before
	return err
}

// replayInto builds the tables of every commit that it can, and shows their chunks to built.
func (r *Repo) replayInto(ctx context.Context, built func(chunk.Hash, []byte) error) error {
	s, err := r.state()
	if err != nil {
		return err
	}
	p := &replay{Scratch: &Scratch{Repo: r, room: replayRoom}}
	p.use(newReplayMemory(forgetfulStore{r.Store}))
	p.memory.watch = built
	p.waiting, _, err = p.replayTree(r.readableHeads(s), Rebuilt{}, &p.Replayed)
	for err == nil && len(p.waiting) > 0 {
		if err = p.round(ctx); err == nil && p.memory.isCluttered(p.room) {
			p.sweep()
			if p.memory.size > p.room {
				err = p.memory.spill()
			}
		}
	}
	return err
}

// readableHeads returns the commits of all branches and tags, the remotes' too, but for those that are damaged.
func (r *Repo) readableHeads(s *State) (heads []chunk.Hash) {
	lists := []chunk.Hash{s.Branches, s.Tags}
	for _, known := range s.Remotes {
		lists = append(lists, known.Branches, known.Tags)
	}
	for _, list := range lists {
		refs, _ := history.LoadRefs(r.Store, list) // Verify names the damage
		heads = slices.AppendSeq(heads, maps.Values(refs))
	}
	return slices.DeleteFunc(heads, func(h chunk.Hash) bool { return !r.canRead(h, 0) })
}
