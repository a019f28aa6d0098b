package age

import (
	"bytes"
	"sync"

	"tabletrail/internal/data/history"
	"tabletrail/internal/storage/chunk"
)

// memoryRoom is how many bytes of chunks are put between two sweeps.
const memoryRoom = 256 << 20

// A memory is a store for the tables of commits, nearly all of which are soon of no use. It lies over the office's.
type memory struct {
	under chunk.Reader

	mu     sync.RWMutex
	chunks map[chunk.Hash][]byte
	put    int
}

func newMemory(under chunk.Reader) *memory {
	return &memory{under: under, chunks: map[chunk.Hash][]byte{}}
}

func (m *memory) own(h chunk.Hash) []byte {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.chunks[h]
}

func (m *memory) Get(h chunk.Hash) ([]byte, error) {
	if data := m.own(h); data != nil {
		return data, nil
	}
	return m.under.Get(h)
}

func (m *memory) Has(h chunk.Hash) bool { return m.own(h) != nil || m.under.Has(h) }

func (m *memory) Put(data []byte) (chunk.Hash, error) {
	h := chunk.Sum(data)
	if m.own(h) != nil {
		return h, nil
	}
	data = bytes.Clone(data)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.chunks[h] = data
	m.put += len(data)
	return h, nil
}

// sweepIfFull drops all but the tables of some commits. Nothing else may use the store meanwhile.
func (m *memory) sweepIfFull(commits []*history.Commit) {
	if m.put < memoryRoom {
		return
	}
	kept := map[chunk.Hash][]byte{}
	var keep func(chunk.Hash)
	keep = func(h chunk.Hash) {
		data := m.chunks[h]
		if data == nil || kept[h] != nil {
			return
		}
		kept[h] = data
		_, refs, _, _ := chunk.Split(data) // it was written here
		for i := range refs.Len() {
			keep(refs.At(i))
		}
	}
	for _, c := range commits {
		keep(c.Snapshot)
	}
	m.chunks = kept
	m.put = 0
}
