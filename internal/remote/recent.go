package remote

import (
	"sync"

	"tabletrail/internal/remote/format"
)

// mostRecent bounds the bytes of the packs that are kept.
const mostRecent = 6 << 20

// recentPacks are the last small packs and joined files that were downloaded or made. A laptop that joins needs them twice.
type recentPacks struct {
	mu    sync.Mutex
	packs map[format.Digest][]byte
	order []format.Digest
	size  int
}

func (r *recentPacks) add(sum format.Digest, data []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(data) > runBytes || r.packs[sum] != nil {
		return
	}
	r.packs[sum] = data
	r.order = append(r.order, sum)
	r.size += len(data)
	for ; r.size > mostRecent; r.order = r.order[1:] {
		r.size -= len(r.packs[r.order[0]])
		delete(r.packs, r.order[0])
	}
}

// get returns a pack, or nil.
func (r *recentPacks) get(sum format.Digest) []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.packs[sum]
}
