package store

// entriesPerSearch is about how many entries can be put in a directory in the time that it saves one search.
const entriesPerSearch = 128

// entriesPerBucket is about the most entries whose hashes start with the same bits, on average.
const entriesPerBucket = 8

// A directory says which entries of a pack's index may have a hash, in four bytes for each. A search of the index itself
// misses the processor's cache at every step, and most searches are in packs that don't have the chunk.
type directory struct {
	shift int
	// buckets has one for each value of a hash's first bits, and tags has two later bytes of each hash.
	buckets []bucket
	tags    []uint16
}

type bucket struct {
	start uint32 // the number of its first entry
	// filter has the filterBits of all its tags. It ends nine in ten of the searches that fail, at one miss of the cache.
	filter uint32
}

func tagOf(hash []byte) uint16 { return order.Uint16(hash[8:]) }

func filterBits(tag uint16) uint32 { return 1<<(tag&31) | 1<<(tag>>5&31) | 1<<(tag>>10&31) }

func newDirectory(p *pack) *directory {
	width := 0
	for p.count()>>width > entriesPerBucket {
		width++
	}
	d := &directory{shift: 64 - width, buckets: make([]bucket, 1<<width+1), tags: make([]uint16, 0, p.count())}
	for block := range p.blocks {
		for ; len(block) > 0; block = block[entrySize:] {
			i := order.Uint64(block) >> d.shift
			d.buckets[i].filter |= filterBits(tagOf(block))
			d.buckets[i+1].start++
			d.tags = append(d.tags, tagOf(block))
		}
	}
	for i := 1; i < len(d.buckets); i++ {
		d.buckets[i].start += d.buckets[i-1].start
	}
	return d
}

// bounds returns the entries among which a hash with these first bytes and this tag would be.
func (d *directory) bounds(start uint64, tag uint16) (from, to int) {
	i := start >> d.shift
	if filterBits(tag)&^d.buckets[i].filter != 0 {
		return 0, 0
	}
	return int(d.buckets[i].start), int(d.buckets[i+1].start)
}
