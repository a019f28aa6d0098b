package remote

import (
	"maps"
	"sync"

	"tabletrail/internal/data/history"
	"tabletrail/internal/remote/format"
	"tabletrail/internal/storage/chunk"
)

// earlyPacks are those that have arrived before their turn. Their leaves are in the store, but the other chunks must
// wait for earlier packs. A saved mirror keeps these too, so that a fetch which is cut short loses no whole pack.
type earlyPacks struct {
	mu sync.Mutex
	// waiting holds the linked chunks of each pack, and stored names where they are stowed, by the pack's key.
	waiting map[string][][]byte
	stored  history.Refs
}

func newEarlyPacks() *earlyPacks {
	return &earlyPacks{waiting: map[string][][]byte{}, stored: history.Refs{}}
}

func (e *earlyPacks) add(sum format.Digest, linked linkedChunks) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if linked.stowed.IsZero() {
		e.waiting[sum.String()] = linked.inMemory
	} else {
		e.stored[sum.String()] = linked.stowed
	}
}

func (e *earlyPacks) drop(sum format.Digest) {
	e.mu.Lock()
	defer e.mu.Unlock()
	delete(e.waiting, sum.String())
	delete(e.stored, sum.String())
}

func (e *earlyPacks) has(sum format.Digest) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	_, waits := e.waiting[sum.String()]
	return waits || !e.stored[sum.String()].IsZero()
}

func (e *earlyPacks) of(sum format.Digest) linkedChunks {
	e.mu.Lock()
	defer e.mu.Unlock()
	return linkedChunks{inMemory: e.waiting[sum.String()], stowed: e.stored[sum.String()]}
}

func (e *earlyPacks) count() int {
	e.mu.Lock()
	defer e.mu.Unlock()
	return len(e.waiting) + len(e.stored)
}

func (e *earlyPacks) clear() {
	e.mu.Lock()
	defer e.mu.Unlock()
	clear(e.waiting)
	clear(e.stored)
}

// save stows the packs that wait, and returns the names of all that are stowed.
func (e *earlyPacks) save(store chunk.Store) (history.Refs, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for key, linked := range e.waiting {
		h, err := stow(store, linked)
		if err != nil {
			return nil, err
		}
		e.stored[key] = h
		delete(e.waiting, key)
	}
	return maps.Clone(e.stored), nil
}
