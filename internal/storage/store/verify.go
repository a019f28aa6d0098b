package store

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"

	"tabletrail/internal/storage/chunk"
)

// Damage is one thing that Verify found wrong.
type Damage struct {
	// Hash names the chunk that can't be read. It is zero for damage to a pack as a whole, which Collect clears once
	// every chunk is readable.
	Hash chunk.Hash
	// Base names the chunk that it is a patch of, if the damage is there.
	Base chunk.Hash
	// Err wraps chunk.ErrMissing or chunk.ErrCorrupt, and names the file if there is one.
	Err error
}

// Verify reads and hashes every chunk that Root leads to, on all cores, and returns how many are sound. It can't see
// past a damaged chunk, so verify again after a Replace. The damage is in order of hash.
func (s *Store) Verify(ctx context.Context) (count int, damaged []Damage, err error) {
	var mu sync.Mutex
	err = walkOnce(ctx, s.Root(), func(h chunk.Hash) ([]byte, error) {
		data, err := s.getVerified(h)
		mu.Lock()
		defer mu.Unlock()
		if err == nil {
			count++
		} else if chunk.IsDamage(err) {
			inBase, _ := errors.AsType[baseError](err)
			damaged = append(damaged, Damage{h, inBase.base, err})
			return nil, nil
		}
		return data, err
	})
	slices.SortFunc(damaged, func(a, b Damage) int { return bytes.Compare(a.Hash[:], b.Hash[:]) })

	defer s.gate.enter(chunk.Hash{}).RUnlock()
	if s.state.view == nil {
		return 0, nil, ErrClosed
	}
	for _, p := range s.state.view.packs {
		if err := p.checkIndex(); err != nil {
			damaged = slices.Insert(damaged, 0, Damage{Err: err})
		}
	}
	return count, damaged, err
}

// getVerified is Get, and also checks the hash.
func (s *Store) getVerified(h chunk.Hash) ([]byte, error) {
	data, err := s.Get(h)
	if err != nil || chunk.Sum(data) == h {
		return data, err
	}
	defer s.gate.enter(h).RUnlock()
	for _, src := range s.state.all {
		if at, ok := src.find(h); ok {
			return nil, damaged(src.path(), at.off, "chunk "+h.String()+" doesn't match its hash")
		}
	}
	return nil, ErrClosed
}
