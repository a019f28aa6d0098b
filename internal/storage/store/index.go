package store

import (
	"bytes"
	"slices"
	"sort"

	"tabletrail/internal/storage/chunk"
)

// A pack's index is mapped. But every page of it that is touched counts as the process's memory, and a sync touches them
// all. So in a large store it is read from the file instead. If that fails the mapping is tried, with the usual result.

func (p *pack) count() int { return len(p.index) / entrySize }

func (p *pack) entry(i int) entry {
	if p.frugal.Load() {
		buf := buffers.Get().(*[]byte)
		defer buffers.Put(buf)
		return parseEntry(p.entriesAt(i, 1, buf))
	}
	return parseEntry(p.index[i*entrySize:])
}

// readIndex returns len(buf) bytes of the index.
func (p *pack) readIndex(buf []byte, at int) []byte {
	if n, _ := p.scattered.ReadAt(buf, p.IndexAt+int64(at)); n < len(buf) {
		return p.index[at:][:len(buf)]
	}
	return buf
}

// blocks yields the whole index, in stretches of whole entries that are valid only during the yield.
func (p *pack) blocks(yield func([]byte) bool) {
	const size = 2048 * entrySize
	if !p.frugal.Load() {
		yield(p.index)
		return
	}
	buf := make([]byte, min(size, len(p.index)))
	for at := 0; at < len(p.index); at += size {
		if !yield(p.readIndex(buf[:min(size, len(p.index)-at)], at)) {
			return
		}
	}
}

// numbered yields every entry with its number, the hidden ones too.
func (p *pack) numbered(yield func(int, entry) bool) {
	i := 0
	for block := range p.blocks {
		for ; len(block) > 0; block = block[entrySize:] {
			if !yield(i, parseEntry(block)) {
				return
			}
			i++
		}
	}
}

// search returns the number of h's entry, and where its record lies.
func (p *pack) search(h chunk.Hash) (int, extent, bool) {
	d := p.directory.Load()
	if d == nil {
		if p.searches.Add(1) == int64(64+p.count()/entriesPerSearch) && p.check() == nil { // one damaged entry would misplace many
			p.buildDirectory()
		}
		return p.interpolate(h)
	}
	want := tagOf(h[:])
	for i, to := d.bounds(&h); i < to; i++ {
		if d.tag(i) != want {
			continue
		}
		if e := p.entry(i); e.hash == h {
			return i, e.extent, true
		}
	}
	return 0, extent{}, false
}

// buildDirectory makes sure that a pack whose index is sound has a directory.
func (p *pack) buildDirectory() *directory {
	if p.directory.Load() == nil {
		p.directory.Store(directoryIn(encodeDirectory(p.count(), p.numbered), p.count()))
	}
	return p.directory.Load()
}

// entriesPerGuess is how many entries around a guess are read at once. In a pack of a million, the first guess is out by
// some hundreds, and the second by about twenty.
const entriesPerGuess = 64

// interpolate is search without a directory. Hashes are spread evenly, so it guesses by proportion, which takes two or
// three steps at any size. It turns to halving if that goes on too long.
func (p *pack) interpolate(h chunk.Hash) (int, extent, bool) {
	buf := buffers.Get().(*[]byte)
	defer buffers.Put(buf)
	want := float64(order.Uint64(h[:]))
	lo, hi := 0, p.count()
	below := 0.0
	above := float64(1 << 64)
	for step := 0; lo < hi; step++ {
		guess := (lo + hi) / 2
		if step < 8 && above > below {
			guess = lo + int(min(max((want-below)/(above-below), 0), 1)*float64(hi-lo))
		}
		from := max(lo, min(guess-entriesPerGuess/2, hi-entriesPerGuess))
		n := min(entriesPerGuess, hi-from)
		near := p.entriesAt(from, n, buf)
		i, found := sort.Find(n, func(i int) int { return bytes.Compare(h[:], near[i*entrySize:][:chunk.HashSize]) })
		switch {
		case found:
			return from + i, parseEntry(near[i*entrySize:]).extent, true
		case i == n:
			lo = from + n
			below = float64(order.Uint64(near[(n-1)*entrySize:]))
		case i == 0:
			hi = from
			above = float64(order.Uint64(near))
		default:
			return 0, extent{}, false
		}
	}
	return 0, extent{}, false
}

// entriesAt returns the bytes of n entries, and may use buf for them.
func (p *pack) entriesAt(first, n int, buf *[]byte) []byte {
	if !p.frugal.Load() {
		return p.index[first*entrySize:][:n*entrySize]
	}
	*buf = slices.Grow((*buf)[:0], n*entrySize)
	return p.readIndex((*buf)[:n*entrySize], first*entrySize)
}

// SpareMemory has the store read its packs' indexes, however small they are. Call it before first use.
// That saved a sync 30 MB (journal/joined-files.md). It is off by default, since each lookup is then a system call, and
// suits a program that runs beside others.
func (s *Store) SpareMemory() {
	spare := *s.limits
	spare.mapped = 0
	s.limits = &spare
	for _, p := range s.current().view.packs {
		p.frugal.Store(true)
	}
}

// SpendMemory has the store map its packs' indexes from now on, however large they are. That suits work which reads
// nearly every chunk, such as a month's catching up. It saves the reads, which were 4% of a catch-up, and is off by default
// since it takes about 15 MB (journal/layered-tables.md).
func (s *Store) SpendMemory() {
	s.refreshing.Lock()
	defer s.refreshing.Unlock()
	s.lavish.Store(true)
	if v := s.current().view; v != nil {
		for _, p := range v.packs {
			p.frugal.Store(false)
		}
	}
}
