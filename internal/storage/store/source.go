package store

import (
	"errors"
	"io"
	"iter"
	"slices"
	"sync"

	"tabletrail/internal/storage/chunk"
)

// A source holds records: it is a journal, a pack or a draft.
type source interface {
	path() string
	find(h chunk.Hash) (extent, bool)
	// record returns the bytes at an entry, unchecked, which the caller must not change. It may use buf for them.
	record(e entry, buf *[]byte) ([]byte, error)
	// entries yields what find finds.
	entries() iter.Seq[entry]
}

// sources are searched in order, newest first.
type sources []source

func asSources[S source](list []S) sources {
	all := make(sources, len(list))
	for i, src := range list {
		all[i] = src
	}
	return all
}

var buffers = sync.Pool{New: func() any { return new([]byte) }}

func (list sources) has(h chunk.Hash) bool { return list.hasBesides(nil, h) }

func (list sources) hasBesides(known source, h chunk.Hash) bool {
	for i := range list.likely(&h) {
		if list[i] == known {
			continue
		}
		if _, ok := list[i].find(h); ok {
			return true
		}
	}
	return false
}

// get returns the first sound copy of a chunk, as read does. If there is no copy at all, found is false and err is nil.
func (list sources) get(h chunk.Hash, room []byte, b *base) (data []byte, found bool, err error) {
	for i := range list.likely(&h) {
		if at, ok := list[i].find(h); ok {
			found = true
			if data, err = list.read(list[i], entry{h, at}, room, b); err == nil {
				break
			}
		}
	}
	return data, found, err
}

// best returns the copy of a chunk that is worth keeping, or a nil source. It reads only if there is a choice.
// A whole copy wins over a patch, since it may be the base of others.
func (list sources) best(h chunk.Hash) (best source, where entry, err error) {
	for _, c := range list.copies(h) {
		if best != nil {
			data, err := list.read(best, where, nil, nil)
			if err == nil && chunk.Sum(data) == h {
				break
			}
			if err != nil && !chunk.IsDamage(err) {
				return nil, entry{}, err
			}
		}
		best, where = c.in, entry{h, c.at}
	}
	return best, where, nil
}

type location struct {
	in source
	at extent
}

// copies returns the whole copies of a chunk, and then the patches.
func (list sources) copies(h chunk.Hash) []location {
	var whole, patches []location
	for i := range list.likely(&h) {
		src := list[i]
		switch at, ok := src.find(h); {
		case ok && at.isPatch:
			patches = append(patches, location{src, at})
		case ok:
			whole = append(whole, location{src, at})
		}
	}
	return append(whole, patches...)
}

// read returns the chunk at an entry of one of the sources, checked against its CRC, and in room if it fits there.
// Unless b is nil, it gets the chunk's base, or the chunk itself if that is whole.
func (list sources) read(src source, e entry, room []byte, b *base) ([]byte, error) {
	buf := buffers.Get().(*[]byte)
	defer buffers.Put(buf)
	record, err := src.record(e, buf)
	if err != nil {
		return nil, err
	}
	if e.isPatch {
		return list.readPatch(src, e, record, room, b)
	}
	data, ok := decodeRecord(e.hash, record, room)
	if !ok {
		return nil, badChecksum(src, e)
	}
	if !e.hasRefs && hasRefs(data) { // a collection would take it for a leaf
		return nil, damaged(src.path(), e.off, "the entry of chunk "+e.hash.String()+" hides its references")
	}
	if b != nil {
		*b = base{e.hash, append(b.data[:0], data...), addressOf(src, e.extent)}
	}
	return data, nil
}

func readSpan(src source, f io.ReaderAt, at extent, buf *[]byte) ([]byte, error) {
	*buf = slices.Grow((*buf)[:0], int(at.size))[:at.size]
	if n, _ := f.ReadAt(*buf, at.off); n == len(*buf) { // which spares making the path
		return *buf, nil
	}
	n, err := readAt(f, src.path(), *buf, at.off)
	if n == len(*buf) {
		return *buf, nil
	}
	if errors.Is(err, io.EOF) {
		err = damaged(src.path(), at.off, "the file ends too soon")
	}
	return nil, err
}
