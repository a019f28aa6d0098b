package store

import (
	"iter"
	"runtime/debug"

	"tabletrail/internal/storage/chunk"
)

// entriesPerSearch is about how many entries can be put in a directory in the time that it saves one search.
const entriesPerSearch = 128

// A directory says which entries of a pack's index may have a hash, in three or four bytes for each. Most searches are
// in packs that don't have the chunk, and nine in ten of those end at one bucket's filter.
//
//	directory: a bucket for each value of a hash's first bits | one more | a tag for each entry
//	bucket:    the number of its first entry (4) | filter (4), which has the filterBits of all its entries
//	tag:       bytes 8 and 9 of the hash
//
// It takes as many first bits as leave at most entriesPerBucket on average. A pack of version 1 has no directory, and
// one is built in memory if it is searched often.
type directory struct {
	shift         int
	buckets, tags []byte
}

const (
	entriesPerBucket = 8
	bucketSize       = 8
	tagSize          = 2
)

func tagOf(hash []byte) uint16 { return order.Uint16(hash[8:]) }

func filterBits(tag uint16) uint32 { return 1<<(tag&31) | 1<<(tag>>5&31) | 1<<(tag>>10&31) }

func bucketBits(entries int64) (width int) {
	for entries>>width > entriesPerBucket {
		width++
	}
	return width
}

func directorySize(entries int64) int64 {
	return (1<<bucketBits(entries)+1)*bucketSize + entries*tagSize
}

// directoryIn returns the directory of so many entries that data holds.
func directoryIn(data []byte, entries int) *directory {
	tagsAt := len(data) - entries*tagSize
	return &directory{shift: 64 - bucketBits(int64(entries)), buckets: data[:tagsAt], tags: data[tagsAt:]}
}

// encodeDirectory returns the bytes of the directory of some entries, which come in hash order.
func encodeDirectory(count int, entries iter.Seq2[int, entry]) []byte {
	data := make([]byte, directorySize(int64(count)))
	d := directoryIn(data, count)
	started := 0
	startUpTo := func(end, first int) {
		for ; started < end; started += bucketSize {
			order.PutUint32(d.buckets[started:], uint32(first))
		}
	}
	for i, e := range entries {
		at := d.bucketAt(&e.hash)
		startUpTo(at+bucketSize, i)
		tag := tagOf(e.hash[:])
		order.PutUint32(d.buckets[at+4:], d.filter(&e.hash)|filterBits(tag))
		order.PutUint16(d.tags[i*tagSize:], tag)
	}
	startUpTo(len(d.buckets), count)
	return data
}

func (d *directory) bucketAt(h *chunk.Hash) int { return int(order.Uint64(h[:])>>d.shift) * bucketSize }

func (d *directory) filter(h *chunk.Hash) uint32 { return order.Uint32(d.buckets[d.bucketAt(h)+4:]) }

func (d *directory) tag(i int) uint16 { return order.Uint16(d.tags[i*tagSize:]) }

// bounds returns the entries among which a hash would be. They exist even if the directory is damaged.
func (d *directory) bounds(h *chunk.Hash) (from, to int) {
	if filterBits(tagOf(h[:]))&^d.filter(h) != 0 {
		return 0, 0
	}
	bucket := d.buckets[d.bucketAt(h):]
	count := uint32(len(d.tags) / tagSize)
	return int(min(order.Uint32(bucket), count)), int(min(order.Uint32(bucket[bucketSize:]), count))
}

// likely yields the positions of the sources that may have a chunk. It reads many filters before it looks at any, so
// that the processor waits for them all at once.
func (list sources) likely(h *chunk.Hash) iter.Seq[int] {
	return func(yield func(int) bool) {
		var filters [32]uint32
		want := filterBits(tagOf(h[:]))
		for i := range list {
			if i%len(filters) == 0 {
				list[i:min(i+len(filters), len(list))].readFilters(h, filters[:])
			}
			if want&^filters[i%len(filters)] == 0 && !yield(i) {
				return
			}
		}
	}
}

func (list sources) readFilters(h *chunk.Hash, filters []uint32) {
	defer surviveFault(nil, debug.SetPanicOnFault(true)) // the pack is then searched
	for i := range list {
		filters[i] = ^uint32(0)
	}
	for i, src := range list {
		if p, ok := src.(*pack); ok {
			if d := p.directory.Load(); d != nil {
				filters[i] = d.filter(h)
			}
		}
	}
}
