package tree

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	"tabletrail/internal/storage/chunk"
)

const (
	bytesPerSlot = 1 << 10
	cacheWays    = 4 // the slots in which one node may sit
)

// A cache keeps nodes up to a budget of bytes, and drops those not used lately (the CLOCK policy).
// Lookups take no lock and, once a node is marked as used, write nothing, so cores don't contend for a root.
type cache struct {
	slots []atomic.Pointer[node]
	// tags has some bits of each node's hash, so that a lookup need not read the nodes that it passes.
	tags []atomic.Uint32

	mu     sync.Mutex
	budget int
	size   int
	hand   int
}

func newCache(budget int) *cache {
	slots := max(1, budget/bytesPerSlot/cacheWays) * cacheWays
	return &cache{slots: make([]atomic.Pointer[node], slots), tags: make([]atomic.Uint32, slots), budget: budget}
}

// placeOf returns the first of the slots in which a node may sit, and its tag.
func (c *cache) placeOf(h chunk.Hash) (first int, tag uint32) {
	return int(uint64(binary.LittleEndian.Uint32(h[:]))*uint64(len(c.slots)/cacheWays)>>32) * cacheWays, binary.LittleEndian.Uint32(h[8:])
}

func (c *cache) get(h chunk.Hash) *node {
	first, tag := c.placeOf(h)
	for i := first; i < first+cacheWays; i++ {
		if c.tags[i].Load() != tag {
			continue
		}
		if n := c.slots[i].Load(); n != nil && n.hash == h {
			if !n.used.Load() {
				n.used.Store(true)
			}
			return n
		}
	}
	return nil
}

func (c *cache) put(n *node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	first, _ := c.placeOf(n.hash)
	victim, free := first+int(n.hash[4]%cacheWays), false
	for i := first; i < first+cacheWays; i++ {
		switch old := c.slots[i].Load(); {
		case old == nil:
			victim, free = i, true
		case old.hash == n.hash:
			return
		case !free && !old.used.Load():
			victim = i
		}
	}
	c.replace(victim, n)
	for c.size > c.budget {
		c.hand = (c.hand + 1) % len(c.slots)
		if old := c.slots[c.hand].Load(); old != nil && !old.used.Swap(false) {
			c.replace(c.hand, nil)
		}
	}
}

func (c *cache) replace(slot int, n *node) {
	if old := c.slots[slot].Swap(n); old != nil {
		c.size -= old.footprint()
	}
	if n != nil {
		_, tag := c.placeOf(n.hash)
		c.tags[slot].Store(tag)
		c.size += n.footprint()
	}
}
