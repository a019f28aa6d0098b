package link

import (
	"sync"
	"time"
)

// A SwapCap limits how often each key can be swapped, as some real hosts do.
// Links that share one share the limit. A nil SwapCap allows everything.
type SwapCap struct {
	gap time.Duration

	mu   sync.Mutex
	last map[string]time.Time // of each key's last winning swap
}

// NewSwapCap allows perSecond winning swaps of each key a second. It returns
// nil, which is no limit, unless perSecond is positive.
func NewSwapCap(perSecond float64) *SwapCap {
	if !(perSecond > 0) {
		return nil
	}
	return &SwapCap{gap: time.Duration(float64(time.Second) / perSecond), last: map[string]time.Time{}}
}

func (c *SwapCap) allows(key string) bool {
	if c == nil {
		return true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(c.last[key]) >= c.gap
}

func (c *SwapCap) won(key string) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.last[key] = time.Now()
}
