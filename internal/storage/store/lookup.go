package store

import (
	"math/rand/v2"

	"tabletrail/internal/storage/chunk"
)

// scatter is an odd number that nobody knows, so that nobody can make many chunks want one slot.
var scatter = rand.Uint64() | 1

// A lookup finds entries by hash. Unlike a map, it seldom misses the processor's cache more than once: its slots are
// small, and its entries lie in the order in which they came, which is mostly that in which they are read.
type lookup struct {
	entries []entry
	// slots is at most half full. Each holds 32 bits that stand for a hash, and then its entry's number plus 1.
	slots []uint64
}

func fingerprint(h chunk.Hash) uint32 { return uint32(order.Uint64(h[8:]) * scatter >> 32) }

func (l *lookup) find(h chunk.Hash) (extent, bool) {
	if len(l.slots) == 0 {
		return extent{}, false
	}
	want := fingerprint(h)
	for i := int(want); ; i++ {
		slot := l.slots[i&(len(l.slots)-1)]
		if slot == 0 {
			return extent{}, false
		}
		if uint32(slot>>32) == want && l.entries[uint32(slot)-1].hash == h {
			return l.entries[uint32(slot)-1].extent, true
		}
	}
}

// add takes an entry whose hash is new.
func (l *lookup) add(e entry) {
	l.entries = append(l.entries, e)
	if 2*len(l.entries) > len(l.slots) {
		old := l.slots
		l.slots = make([]uint64, max(8, 2*len(old)))
		for _, slot := range old {
			if slot != 0 {
				l.place(slot)
			}
		}
	}
	l.place(uint64(fingerprint(e.hash))<<32 | uint64(len(l.entries)))
}

func (l *lookup) place(slot uint64) {
	mask := len(l.slots) - 1
	i := int(slot>>32) & mask
	for l.slots[i] != 0 {
		i = (i + 1) & mask
	}
	l.slots[i] = slot
}
