package store

import (
	"context"
	"slices"
	"sync/atomic"

	"tabletrail/internal/storage/chunk"
)

// bits has a bit for each entry of a pack.
type bits []atomic.Uint32

func (b bits) set(i int) (first bool) { return b[i/32].Or(1<<(i%32))&(1<<(i%32)) == 0 }
func (b bits) has(i int) bool         { return b[i/32].Load()&(1<<(i%32)) != 0 }

// A marker finds the one copy to keep of each live chunk. It reads only those that have references, and patches.
type marker struct {
	packs []*pack
	all   sources
	live  []bits
	// sketches are nil if any index is damaged.
	sketches []sketch
}

// A spot is an entry of one of a marker's packs.
type spot struct{ pack, number int32 }

// A sketch is enough of a pack's index to mark by, without reading it again: a directory, and for each entry 30 more
// bits of its hash, above its flags.
type sketch struct {
	*directory
	prints []uint32
}

const (
	refsFlag  = 1
	patchFlag = 2
	flagMask  = refsFlag | patchFlag
)

func printOf(h chunk.Hash) uint32 { return order.Uint32(h[10:]) &^ flagMask }

func flagsOf(at extent) (flags uint32) {
	if at.hasRefs {
		flags |= refsFlag
	}
	if at.isPatch {
		flags |= patchFlag
	}
	return flags
}

func newSketch(p *pack) sketch {
	s := sketch{p.buildDirectory(), make([]uint32, p.count())}
	for i, e := range p.numbered {
		s.prints[i] = printOf(e.hash) | flagsOf(e.extent)
	}
	return s
}

// mark returns which entries of some packs a root leads to, and which of them are the bases of those.
func mark(ctx context.Context, packs []*pack, root chunk.Hash) (map[*pack]bits, error) {
	m := &marker{packs: packs, all: asSources(packs)}
	live := map[*pack]bits{}
	sound := true
	for _, p := range packs {
		live[p] = make(bits, p.count()/32+1)
		m.live = append(m.live, live[p])
		sound = sound && p.check() == nil
	}
	for i := 0; sound && i < len(packs); i++ {
		m.sketches = append(m.sketches, newSketch(packs[i]))
	}
	top, err := m.markAll(roots(root))
	if err == nil {
		err = walk(ctx, top, m.markChildren)
	}
	for i := 0; i < len(packs) && err == nil; i++ {
		err = m.markBases(ctx, i)
	}
	return live, err
}

func (m *marker) markChildren(s spot) ([]spot, error) {
	p := m.packs[s.pack]
	data, err := m.all.read(p, p.entry(int(s.number)), nil, nil)
	if err != nil {
		return nil, err
	}
	return m.markAll(refsOf(data))
}

// markAll marks some chunks, and returns those that are new and must be read. So leaves take no memory.
func (m *marker) markAll(hashes []chunk.Hash) (unread []spot, err error) {
	for _, h := range hashes {
		s, flags, err := m.locate(h)
		if err != nil {
			return nil, err
		}
		if m.live[s.pack].set(int(s.number)) && flags&refsFlag != 0 {
			unread = append(unread, s)
		}
	}
	return unread, nil
}

// markBases marks the bases of a pack's live patches.
func (m *marker) markBases(ctx context.Context, pack int) error {
	isLivePatch := func(number int, e entry) bool { return e.isPatch && m.live[pack].has(number) }
	return m.packs[pack].sweep(isLivePatch, func(e entry, record []byte) error {
		base, ok := baseNamedBy(e.hash, record)
		if !ok {
			return badChecksum(m.packs[pack], e)
		}
		s, flags, err := m.locate(base)
		if err == nil && flags&patchFlag != 0 {
			err = notFound(base, m.packs)
		}
		if err != nil {
			return baseError(e.hash, err)
		}
		m.live[s.pack].set(int(s.number))
		return ctx.Err()
	})
}

// locate returns the copy of a chunk that is worth keeping.
func (m *marker) locate(h chunk.Hash) (s spot, flags uint32, err error) {
	if s, flags, ok := m.onlyLikely(h); ok {
		return s, flags, nil
	}
	src, e, err := m.all.best(h)
	if err != nil {
		return spot{}, 0, err
	}
	if src == nil {
		return spot{}, 0, notFound(h, m.packs)
	}
	n := slices.Index(m.all, src)
	number, _, _ := m.packs[n].search(h)
	e.hasRefs = e.hasRefs || m.packs[n].check() != nil
	return spot{int32(n), int32(number)}, flagsOf(e.extent), nil
}

// onlyLikely returns the entry that may be h's, if the sketches leave just one. That is the chunk's if the store has it.
// If it is missing, the odds of not noticing are about one in 10^12.
func (m *marker) onlyLikely(h chunk.Hash) (only spot, flags uint32, ok bool) {
	if m.sketches == nil {
		return spot{}, 0, false
	}
	tag := tagOf(h[:])
	rest := printOf(h)
	for n := range m.all.likely(&h) {
		s := m.sketches[n]
		for i, to := s.bounds(&h); i < to; i++ {
			if s.tag(i) != tag || s.prints[i]&^flagMask != rest || m.packs[n].hidden(i) {
				continue
			}
			if ok {
				return spot{}, 0, false
			}
			ok = true
			only = spot{int32(n), int32(i)}
			flags = s.prints[i] & flagMask
		}
	}
	return only, flags, ok
}
