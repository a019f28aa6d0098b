package store

import (
	"sync"

	"tabletrail/internal/storage/chunk"
)

// recentBases keeps the bases of the chunks that were last read to be revised, so that a patch needs no second read.
type recentBases [128]recentBase

type recentBase struct {
	sync.Mutex
	of chunk.Hash
	base
}

func (r *recentBases) lock(h chunk.Hash) *recentBase {
	slot := &r[int(h[1])%len(r)]
	slot.Lock()
	return slot
}

// GetToRevise is Get for a chunk that PutRevised is likely to be told of soon. It returns it in room if it fits there.
func (s *Store) GetToRevise(h chunk.Hash, room []byte) ([]byte, error) {
	if !s.isLargeWrite(h) {
		return s.get(h, room, nil)
	}
	slot := s.recent.lock(h)
	defer slot.Unlock()
	return s.getWithBase(h, room, slot)
}

func (s *Store) getWithBase(h chunk.Hash, room []byte, slot *recentBase) ([]byte, error) {
	slot.of = chunk.Hash{}
	data, err := s.get(h, room, &slot.base)
	if err == nil {
		slot.of = h
	}
	return data, err
}

// isLargeWrite reports whether a large write is under way, in a store that has been filled before. So a small edit and a
// clone store their leaves whole, which are quicker to read.
func (s *Store) isLargeWrite(h chunk.Hash) bool {
	defer s.gate.enter(h).RUnlock()
	return s.state.view != nil && s.state.view.journal.Settled > 0 && s.state.drafts[0].becomesPack()
}

// PutRevised is Put for a chunk that has much in common with an earlier one, which may be zero. It may store only how
// they differ. isBrief says that the next large write is likely to replace it.
func (s *Store) PutRevised(data []byte, earlier chunk.Hash, isBrief bool) (chunk.Hash, error) {
	h := chunk.Sum(data)
	if !s.isLargeWrite(h) {
		return h, s.PutNamed(h, data)
	}
	if s.Holds(h) {
		return h, nil
	}
	return h, asFault(s.addRevised(h, data, earlier, isBrief))
}

func (s *Store) addRevised(h chunk.Hash, data []byte, earlier chunk.Hash, isBrief bool) error {
	life := lasting
	if !earlier.IsZero() {
		buf := buffers.Get().(*[]byte)
		defer buffers.Put(buf)
		if record := s.patchFor(buf, h, data, earlier); record != nil {
			return s.addRecord(entry{h, extent{isPatch: true}}, record, brief)
		}
		life = middling
	}
	if isBrief {
		life = brief
	}
	return s.add(h, data, life)
}

func (s *Store) patchFor(buf *[]byte, h chunk.Hash, data []byte, earlier chunk.Hash) []byte {
	slot := s.recent.lock(earlier)
	defer slot.Unlock()
	if slot.of != earlier {
		if _, err := s.getWithBase(earlier, (*buf)[:cap(*buf)], slot); err != nil {
			return nil // whoever needs the earlier chunk reports that
		}
	}
	return s.limits.encodePatch(buf, h, data, &slot.base)
}
