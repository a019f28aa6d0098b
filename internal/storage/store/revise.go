package store

import (
	"errors"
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
	if !s.takesPatches(h) {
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

// takesPatches reports whether a large write is under way, in a store that has been filled before. So a small edit and a
// clone store their leaves whole, which are quicker to read.
func (s *Store) takesPatches(h chunk.Hash) bool {
	defer s.gate.enter(h).RUnlock()
	return s.state.view != nil && s.state.view.journal.Settled > 0 && s.state.drafts[0].spilled()
}

// PutRevised is Put for a chunk that has much in common with an earlier one, which may be zero. It may store only how
// they differ.
func (s *Store) PutRevised(data []byte, earlier chunk.Hash) (chunk.Hash, error) {
	h := chunk.Sum(data)
	if s.Holds(h) {
		return h, nil
	}
	if !earlier.IsZero() && s.takesPatches(h) {
		if err := s.addPatch(h, data, earlier); !errors.Is(err, errNoPatch) {
			return h, asFault(err)
		}
	}
	return h, asFault(s.add(h, data))
}

var errNoPatch = errors.New("the chunk must be stored whole")

func (s *Store) addPatch(h chunk.Hash, data []byte, earlier chunk.Hash) error {
	buf := buffers.Get().(*[]byte)
	defer buffers.Put(buf)
	record := s.patchFor(buf, h, data, earlier)
	if record == nil {
		return errNoPatch
	}
	return s.addRecord(entry{h, extent{isPatch: true}}, record)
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
