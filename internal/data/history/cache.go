package history

import (
	"encoding/binary"
	"sync"

	"tabletrail/internal/storage/chunk"
)

// cachedCommits bounds the decoded commits that are kept.
const cachedCommits = 50_000

// A commitCache has the commits that were used lately, and those that were used before them, by the start of their hash.
type commitCache struct {
	mu           sync.Mutex
	newer, older map[uint64]*Commit
}

func startOf(h chunk.Hash) uint64 { return binary.LittleEndian.Uint64(h[:]) }

// find returns a commit, or nil.
func (cache *commitCache) find(h chunk.Hash) *Commit {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	c := cache.newer[startOf(h)]
	if c == nil {
		if c = cache.older[startOf(h)]; c != nil {
			cache.put(c)
		}
	}
	if c == nil || c.Hash != h {
		return nil
	}
	return c
}

func (cache *commitCache) add(c *Commit) *Commit {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	cache.put(c)
	return c
}

func (cache *commitCache) put(c *Commit) {
	if len(cache.newer) >= cachedCommits/2 {
		cache.newer, cache.older = cache.older, cache.newer
		clear(cache.newer)
	}
	if cache.newer == nil {
		cache.newer = make(map[uint64]*Commit, len(cache.older))
	}
	cache.newer[startOf(c.Hash)] = c
}
