package tree

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	"tabletrail/internal/storage/chunk"
)

const (
	cacheSlots = 1 << 14
	cacheWays  = 4 // the slots in which one node may sit
)

// A cache keeps nodes up to a budget of bytes, and drops those not used lately (the CLOCK policy).
// Lookups take no lock and, once a node is marked as used, write nothing, so cores don't contend for a root.
type cache struct {
	slots [cacheSlots]atomic.Pointer[node]
	// tags has some bits of each node's hash, so that a lookup need not read the nodes that it passes.
	tags [cacheSlots]atomic.Uint32

	mu     sync.Mutex
	budget int
	size   int
	hand   int
}

// placeOf returns the first of the slots in which a node may sit, and its tag.
func placeOf(h chunk.Hash) (first int, tag uint32) {
	return int(binary.LittleEndian.Uint32(h[:]) % (cacheSlots / cacheWays) * cacheWays), binary.LittleEndian.Uint32(h[8:])
}

func (c *cache) get(h chunk.Hash) *node {
	first, tag := placeOf(h)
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
	first, _ := placeOf(n.hash)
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
		c.hand = (c.hand + 1) % cacheSlots
		if old := c.slots[c.hand].Load(); old != nil && !old.used.Swap(false) {
			c.replace(c.hand, nil)
		}
	}
}

func (c *cache) limit(budget int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.budget = budget
}

func (c *cache) replace(slot int, n *node) {
	if old := c.slots[slot].Swap(n); old != nil {
		c.size -= old.footprint()
	}
	if n != nil {
		_, tag := placeOf(n.hash)
		c.tags[slot].Store(tag)
		c.size += n.footprint()
	}
}
