package store

import (
	"cmp"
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

func (list sources) has(h chunk.Hash) bool {
	for _, src := range list {
		if _, ok := src.find(h); ok {
			return true
		}
	}
	return false
}

// get returns the first sound copy of a chunk. If there is no copy at all, found is false and err is nil.
func (list sources) get(h chunk.Hash, room []byte) (data []byte, found bool, err error) {
	for _, src := range list {
		if at, ok := src.find(h); ok {
			found = true
			if data, err = readInto(src, entry{h, at}, room); err == nil {
				break
			}
		}
	}
	return data, found, err
}

// best returns the copy of a chunk that is worth keeping, or a nil source. It reads only if there is a choice.
func (list sources) best(h chunk.Hash) (best source, where entry, err error) {
	for _, src := range list {
		at, ok := src.find(h)
		if !ok {
			continue
		}
		if best != nil {
			data, err := read(best, where)
			if err == nil && chunk.Sum(data) == h {
				break
			}
			if err != nil && !errors.Is(err, chunk.ErrCorrupt) {
				return nil, entry{}, err
			}
		}
		best, where = src, entry{h, at}
	}
	return best, where, nil
}

// read returns the chunk at an entry, checked against its CRC.
func read(src source, e entry) ([]byte, error) { return readInto(src, e, nil) }

func readInto(src source, e entry, room []byte) ([]byte, error) {
	buf := buffers.Get().(*[]byte)
	defer buffers.Put(buf)
	record, err := src.record(e, buf)
	if err != nil {
		return nil, err
	}
	data, ok := decodeRecord(e.hash, record, room)
	if !ok {
		return nil, damaged(src.path(), e.off, "chunk "+e.hash.String()+" fails its checksum")
	}
	return data, nil
}

func readSpan(src source, f io.ReaderAt, at extent, buf *[]byte) ([]byte, error) {
	*buf = slices.Grow((*buf)[:0], int(at.size))[:at.size]
	n, err := f.ReadAt(*buf, at.off)
	if n == len(*buf) {
		return *buf, nil
	}
	if errors.Is(err, io.EOF) {
		err = damaged(src.path(), at.off, "the file ends too soon")
	}
	return nil, err
}

// inFileOrder returns a source's entries as they lie on disk, which keeps a tree's neighbours together in a copy.
func inFileOrder(src source) []entry {
	return slices.SortedFunc(src.entries(), func(a, b entry) int { return cmp.Compare(a.off, b.off) })
}
