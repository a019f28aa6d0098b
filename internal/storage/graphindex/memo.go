package graphindex

import "sync/atomic"

// A Memo remembers where one node was found last, which spares nearly all look-ups. It is safe for concurrent use.
//
//	family (31 bits) | 1 if it was found | 2 × its position or the index's length, plus 1 if it is closed (32 bits)
type Memo struct{ bits atomic.Uint64 }

const memoFound = 1 << 32

var families atomic.Uint64

func newFamily() uint64 { return families.Add(1) }

func (m *Memo) remember(x *Index, place uint64, found bool) {
	if found {
		place |= memoFound
	}
	if m != nil {
		m.bits.Store(x.family<<33 | place)
	}
}

// recall returns what was remembered, if that holds for an index.
func (m *Memo) recall(x *Index) (place uint64, known bool) {
	if m == nil {
		return 0, false
	}
	bits := m.bits.Load()
	place = uint64(uint32(bits))
	return place, bits>>33 == x.family && (bits&memoFound != 0 || int(place>>1) >= x.Len)
}
