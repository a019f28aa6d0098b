package repo

import (
	"bytes"
	"sync"

	"github.com/klauspost/compress/s2"

	"tabletrail/internal/storage/chunk"
)

// A replayMemory holds the tables that a replay builds. Nearly all their chunks are replaced by the next few commits,
// and so never reach the disk, which supplies the rest.
type replayMemory struct {
	disk chunk.Store
	// watch, if it is set, is shown each new chunk.
	watch func(chunk.Hash, []byte) error

	mu sync.RWMutex
	// size is the sum of the chunks' sizes, and kept what that was after the last sweep.
	chunks     map[chunk.Hash]heldChunk
	size, kept int64
}

// A heldChunk is compressed, but for a copy of its references.
type heldChunk struct {
	packed []byte
	refs   chunk.Refs
}

func (c heldChunk) size() int64 { return int64(len(c.packed) + len(c.refs)) }

func newReplayMemory(disk chunk.Store) *replayMemory {
	return &replayMemory{disk: disk, chunks: map[chunk.Hash]heldChunk{}}
}

func (m *replayMemory) own(h chunk.Hash) []byte {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.chunks[h].packed
}

func (m *replayMemory) Has(h chunk.Hash) bool { return m.own(h) != nil || m.disk.Has(h) }

func (m *replayMemory) Get(h chunk.Hash) ([]byte, error) {
	if packed := m.own(h); packed != nil {
		return s2.Decode(nil, packed)
	}
	return m.disk.Get(h)
}

func (m *replayMemory) Put(data []byte) (chunk.Hash, error) {
	h := chunk.Sum(data)
	if m.own(h) != nil {
		return h, nil
	}
	_, refs, _, err := chunk.Split(data)
	if m.watch != nil && err == nil {
		err = m.watch(h, data)
	}
	held := heldChunk{bytes.Clone(s2.Encode(nil, data)), bytes.Clone(refs)} //nolint:staticcheck // S2 has a successor, but is part of the format
	m.mu.Lock()
	defer m.mu.Unlock()
	m.chunks[h] = held
	m.size += held.size()
	return h, err
}

// isCluttered reports whether a sweep is due, given the most that may be kept.
func (m *replayMemory) isCluttered(room int64) bool { return m.size-m.kept > max(room/16, m.kept/4) }

// sweep drops all that some snapshots don't lead to. Nothing else may use the memory meanwhile.
func (m *replayMemory) sweep(snapshots []chunk.Hash) {
	all := m.chunks
	m.chunks = make(map[chunk.Hash]heldChunk, len(all))
	m.size = 0
	var keep func(chunk.Hash)
	keep = func(h chunk.Hash) {
		held, found := all[h]
		if !found {
			return
		}
		delete(all, h)
		m.chunks[h] = held
		m.size += held.size()
		for i := range held.refs.Len() {
			keep(held.refs.At(i))
		}
	}
	for _, h := range snapshots {
		keep(h)
	}
	m.kept = m.size
}

// spill moves all the chunks to the disk.
func (m *replayMemory) spill() error {
	for h := range m.chunks {
		data, err := m.Get(h)
		if err == nil {
			_, err = m.disk.Put(data)
		}
		if err != nil {
			return err
		}
		delete(m.chunks, h)
	}
	return nil
}
