package tree

import (
	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/delta"
)

// keyRoom is the capacity that a key buffer starts with, which suits most keys.
const keyRoom = 64

// A place is where an entry starts in a leaf.
type place struct {
	at  int // offset in node.entries
	ref int // how many entries before it have their values outside the leaf
}

// A leafReader steps through the entries of a leaf, which decodeNode has checked.
type leafReader struct {
	leaf *node
	data []byte
	next place

	// The entry that was read last:
	key    []byte
	inline []byte // its value, unless it is large
	size   int    // the length of its value
}

func (r *leafReader) reset(leaf *node) {
	if r.key == nil {
		r.key = make([]byte, 0, keyRoom)
	}
	r.leaf = leaf
	r.data = leaf.entries
	r.next = place{}
	r.key = r.key[:0]
}

func (r *leafReader) more() bool { return r.next.at < len(r.data) }

// large reports whether the entry's value is in a chunk of its own, which valueRef names.
func (r *leafReader) large() bool { return r.size > maxInline }

func (r *leafReader) valueRef() chunk.Hash { return r.leaf.refs.At(r.next.ref - 1) }

// EntryHead is readHead for entries that have been checked. The hottest loops repeat its first case, to save the call.
func EntryHead(data []byte, at int) (shared, length, size, suffixAt int) {
	if data[at]|data[at+1]|data[at+2] < 0x80 {
		return int(data[at]), int(data[at+1]), int(data[at+2]), at + 3
	}
	a, b, c, next := readHead(data, at)
	return int(a), int(b), int(c), next
}

// read moves to the next entry.
func (r *leafReader) read() {
	data, at := r.data, r.next.at
	shared := int(data[at])
	length := int(data[at+1])
	size := int(data[at+2])
	from := at + 3
	if shared|length|size >= 0x80 {
		shared, length, size, from = EntryHead(data, at)
	}
	at = from + length
	r.key = append(r.key[:shared], data[from:at]...)
	r.size = size
	if size > maxInline {
		r.next.ref++
		size = 0
	}
	r.inline = data[at : at+size : at+size]
	r.next.at = at + size
}

// find returns the place of the first unread entry whose key is at least target, or the leaf's end, and
// whether the two are equal. The entries that have been read must be below target.
//
// It builds no keys. While the key before agrees with target for matched bytes, an entry that shares more
// than that with it is below target too, and one that shares less is above.
func (r *leafReader) find(target []byte) (p place, exact bool) {
	data := r.data
	matched := delta.CommonPrefix(r.key, target)
	for p = r.next; p.at < len(data); {
		shared := int(data[p.at])
		length := int(data[p.at+1])
		size := int(data[p.at+2])
		from := p.at + 3
		if shared|length|size >= 0x80 {
			shared, length, size, from = EntryHead(data, p.at)
		}
		if shared < matched {
			return p, false
		}
		if shared == matched {
			suffix, rest := data[from:from+length], target[matched:]
			same := delta.CommonPrefix(suffix, rest)
			if same == len(rest) || same < length && suffix[same] > rest[same] {
				return p, same == length
			}
			matched += same
		}
		if size > maxInline {
			p.ref++
			size = 0
		}
		p.at = from + length + size
	}
	return p, false
}

// readAt moves to the entry that find returned for target.
func (r *leafReader) readAt(p place, target []byte) {
	r.key = append(r.key[:0], target...) // the entry's shared bytes are a prefix of target
	r.next = p
	r.read()
}

// valueAt points r at the value of the entry at p, and leaves its key unset.
func (r *leafReader) valueAt(p place) {
	_, length, size, from := EntryHead(r.data, p.at)
	r.size = size
	r.next = p
	from += length
	if size > maxInline {
		r.next.ref++
		size = 0
	}
	r.inline = r.data[from : from+size : from+size]
	r.next.at = from + size
}

// places appends the place of every entry that has been read.
func (r *leafReader) places(dst []place) []place {
	for s := (leafReader{data: r.data}); s.next.at < r.next.at; s.valueAt(s.next) {
		dst = append(dst, s.next)
	}
	return dst
}

// readBack moves from the last of places, where r stands, to the one before it.
func (r *leafReader) readBack(places []place) {
	i := len(places) - 2
	known, _, _, _ := EntryHead(r.data, places[i+1].at) // this much of r.key is right already
	missing, _, _, _ := EntryHead(r.data, places[i].at)
	if missing > cap(r.key) {
		r.key = append(r.key, make([]byte, missing-len(r.key))...)
	}
	r.key = r.key[:max(missing, known)]
	for j := i - 1; missing > known; j-- {
		if shared, _, _, from := EntryHead(r.data, places[j].at); shared < missing {
			copy(r.key[shared:missing], r.data[from:])
			missing = shared
		}
	}
	r.next = places[i]
	r.read()
}
