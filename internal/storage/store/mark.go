package store

import (
	"context"
	"slices"
	"sync/atomic"

	"tabletrail/internal/storage/chunk"
)

// bits is a set of small numbers that goroutines share.
type bits []atomic.Uint32

func newBits(size int) bits { return make(bits, size/32+1) }

func (b bits) set(i int) (first bool) { return !b.has(i) && b[i/32].Or(1<<(i%32))&(1<<(i%32)) == 0 }
func (b bits) has(i int) bool         { return b[i/32].Load()&(1<<(i%32)) != 0 }

// A marker finds the one copy to keep of each live chunk. It reads only those that have references, and patches.
type marker struct {
	packs []*pack
	all   sources
	live  []bits
	// patched has the packs in which a patch is live.
	patched bits
	sketch  *sketch
}

// A spot is an entry of one of a marker's packs.
type spot struct{ pack, number int32 }

// mark returns which entries of some sound packs a root leads to, and which of them are the bases of those.
func mark(ctx context.Context, packs []*pack, root chunk.Hash) (map[*pack]bits, error) {
	m := &marker{packs: packs, all: asSources(packs), patched: newBits(len(packs)), sketch: newSketch(packs)}
	live := map[*pack]bits{}
	for _, p := range packs {
		live[p] = newBits(p.count())
		m.live = append(m.live, live[p])
	}
	top, err := m.markAll(roots(root))
	if err == nil {
		err = walk(ctx, top, m.markChildren)
	}
	for i := 0; i < len(packs) && err == nil; i++ {
		if m.patched.has(i) {
			err = m.markBases(ctx, i)
		}
	}
	return live, err
}

func (m *marker) markChildren(s spot) ([]spot, error) {
	p := m.packs[s.pack]
	room := buffers.Get().(*[]byte)
	defer buffers.Put(room)
	data, err := m.all.read(p, p.entry(int(s.number)), (*room)[:cap(*room)], nil)
	if err != nil {
		return nil, err
	}
	*room = data
	return m.markAll(refsOf(data))
}

// markAll marks some chunks, and returns those that are new and must be read. So leaves take no memory.
func (m *marker) markAll(hashes []chunk.Hash) (unread []spot, err error) {
	err = m.locateAll(hashes, func(_ chunk.Hash, s spot, flags uint32) error {
		if flags&patchFlag != 0 {
			m.patched.set(int(s.pack))
		}
		if m.live[s.pack].set(int(s.number)) && flags&refsFlag != 0 {
			unread = append(unread, s)
		}
		return nil
	})
	return unread, err
}

// markBases marks the bases of a pack's live patches.
func (m *marker) markBases(ctx context.Context, pack int) error {
	isLivePatch := func(number int, e entry) bool { return e.isPatch && m.live[pack].has(number) }
	return m.packs[pack].sweep(isLivePatch, func(e entry, record []byte) error {
		base, ok := baseNamedBy(e.hash, record)
		if !ok {
			return badChecksum(m.packs[pack], e)
		}
		if err := m.locateAll([]chunk.Hash{base}, m.markBase); err != nil {
			return baseError{e.hash, base, err}
		}
		return ctx.Err()
	})
}

func (m *marker) markBase(h chunk.Hash, s spot, flags uint32) error {
	if flags&patchFlag != 0 {
		return notFound(h, m.packs)
	}
	m.live[s.pack].set(int(s.number))
	return nil
}

// locateAll visits the copy of each chunk that is worth keeping.
func (m *marker) locateAll(hashes []chunk.Hash, visit func(h chunk.Hash, s spot, flags uint32) error) error {
	var found [32]sketchSlot
	for some := range slices.Chunk(hashes, len(found)) {
		m.sketch.findAll(some, found[:])
		for i, h := range some {
			s, flags, err := m.locate(h, found[i])
			if err == nil {
				err = visit(h, s, flags)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (m *marker) locate(h chunk.Hash, sketched sketchSlot) (s spot, flags uint32, err error) {
	if sketched.serial != 0 {
		return m.sketch.spotOf(sketched), sketched.print & flagMask, nil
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
	return spot{int32(n), int32(number)}, flagsOf(e.extent), nil
}
