package bodies

import "sync"

const cacheSize = 128 << 20

// A cache keeps two generations of bodies, and drops the older when the newer is full.
type cache struct {
	mu           sync.RWMutex
	newer, older map[string][]byte
	size         int // of newer
}

func (c *cache) get(id string) ([]byte, bool) {
	c.mu.RLock()
	data, isNew := c.newer[id]
	old, isOld := c.older[id]
	c.mu.RUnlock()
	if isNew || !isOld {
		return data, isNew
	}
	c.put(id, old)
	return old, true
}

func (c *cache) put(id string, data []byte) {
	const overhead = 128
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.newer == nil || c.size > cacheSize/2 {
		c.newer, c.older, c.size = map[string][]byte{}, c.newer, 0
	}
	c.newer[id] = data
	c.size += len(data) + overhead
}
