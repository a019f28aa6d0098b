package store

import (
	mathbits "math/bits"
	"slices"

	"tabletrail/internal/storage/chunk"
)

// A sketch is enough of some packs' indexes to mark by, without reading them again. It is one hash table for all of
// them, so that a search misses the processor's cache once, and not once for each pack.
type sketch struct {
	// slots is at most three quarters full. A hash's place rises with the hash, so each pack fills it in one sweep.
	slots []sketchSlot
	// ends has, for each pack, how many entries it and those before it have.
	ends []uint32
}

type sketchSlot struct {
	// print has 30 bits of the hash that its place doesn't show, above the entry's flags.
	print uint32
	// serial counts through the entries of all packs, from 1. It is 0 in a free slot.
	serial uint32
}

const (
	refsFlag  = 1
	patchFlag = 2
	flagMask  = refsFlag | patchFlag
)

func printOf(h *chunk.Hash) uint32 { return order.Uint32(h[10:]) &^ flagMask }

func flagsOf(at extent) (flags uint32) {
	if at.hasRefs {
		flags |= refsFlag
	}
	if at.isPatch {
		flags |= patchFlag
	}
	return flags
}

func newSketch(packs []*pack) *sketch {
	shown := 0
	for _, p := range packs {
		shown += p.shown()
	}
	s := &sketch{slots: make([]sketchSlot, shown+shown/3+1)}
	var before uint32
	for _, p := range packs {
		for i, e := range p.numbered {
			if !p.hidden(i) {
				s.add(&e, before+uint32(i)+1)
			}
		}
		before += uint32(p.count())
		s.ends = append(s.ends, before)
	}
	return s
}

func (s *sketch) place(h *chunk.Hash) int {
	at, _ := mathbits.Mul64(order.Uint64(h[:]), uint64(len(s.slots)))
	return int(at)
}

func (s *sketch) after(at int) int {
	if at+1 == len(s.slots) {
		return 0
	}
	return at + 1
}

func (s *sketch) add(e *entry, serial uint32) {
	at := s.place(&e.hash)
	for s.slots[at].serial != 0 {
		at = s.after(at)
	}
	s.slots[at] = sketchSlot{printOf(&e.hash) | flagsOf(e.extent), serial}
}

// findAll sets found[i] to the slot that may be that of hashes[i], if there is just one, and else to a free slot.
// That is the chunk's if the store has it. If it is missing, the odds of not noticing are about one in 10^8.
func (s *sketch) findAll(hashes []chunk.Hash, found []sketchSlot) {
	for i := range hashes { // so that the processor waits for them all at once
		found[i] = s.slots[s.place(&hashes[i])]
	}
	for i := range hashes {
		found[i] = s.find(&hashes[i])
	}
}

func (s *sketch) find(h *chunk.Hash) (only sketchSlot) {
	want := printOf(h)
	for at := s.place(h); s.slots[at].serial != 0; at = s.after(at) {
		if s.slots[at].print&^flagMask != want {
			continue
		}
		if only.serial != 0 {
			return sketchSlot{}
		}
		only = s.slots[at]
	}
	return only
}

func (s *sketch) spotOf(slot sketchSlot) spot {
	pack, _ := slices.BinarySearch(s.ends, slot.serial)
	number := slot.serial - 1
	if pack > 0 {
		number -= s.ends[pack-1]
	}
	return spot{int32(pack), int32(number)}
}
