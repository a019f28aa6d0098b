package extsort

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"sync"

	"tabletrail/internal/storage/chunk"
	"tabletrail/internal/storage/tree"
)

const (
	blockSize   = 8 << 10
	extentSize  = 128 << 10 // blocks are written this many bytes at a time
	keysToBlock = 64        // a block may be this many times its first key, so that long keys don't swell the index
)

// A run is sorted entries in blocks, which are packed as a leaf's entries are, but with every value inline.
type run struct {
	blocks []block
	last   []byte
}

// A block that is larger than its target holds a single entry.
type block struct {
	first     string
	extent    *extent
	at, size  uint32 // in the extent
	footprint uint32 // of its entries in a batch
	sum       uint32
	single    bool
}

// idleExtents have room for an extent of usual blocks.
var idleExtents = sync.Pool{New: func() any { return new([extentSize + 2*blockSize]byte) }}

// write fills an empty run.
func (r *run) write(to *spill, entries tree.Edits) error {
	scratch := idleExtents.Get().(*[extentSize + 2*blockSize]byte)
	defer idleExtents.Put(scratch)
	var (
		data        = scratch[:0]
		open        block
		count, size int
	)
	open.extent = &extent{}
	endBlock := func() {
		packed := data[open.at:]
		open.size = uint32(len(packed))
		open.sum = crc32.ChecksumIEEE(packed)
		open.footprint = uint32(sortFootprint(count, size))
		open.single = count == 1
		r.blocks = append(r.blocks, open)
		count = 0
		size = 0
		r.last = r.last[:0]
	}
	for e, err := range entries {
		if err != nil {
			return err
		}
		if count > 0 && size+len(e.Key)+len(e.Value)+count > max(blockSize, keysToBlock*len(open.first)) {
			endBlock()
			if len(data) >= extentSize {
				if err := to.put(open.extent, data); err != nil {
					return err
				}
				open.extent = &extent{}
				data = data[:0]
			}
		}
		if count == 0 {
			open.first = string(e.Key)
			open.at = uint32(len(data))
		}
		data = append(tree.AppendEntry(data, r.last, e.Key, int64(len(e.Value))), e.Value...)
		r.last = append(r.last[:0], e.Key...)
		count++
		size += len(e.Key) + len(e.Value)
	}
	last := bytes.Clone(r.last)
	endBlock()
	r.last = last
	return to.put(open.extent, data)
}

// A spill holds the bytes of runs: in memory while there is room, and then in a file.
type spill struct {
	dir string

	mu     sync.Mutex
	room   int
	file   *os.File
	size   int64
	linked bool // the file still has a name
}

// An extent is some blocks, in data or else in the file.
type extent struct {
	data   []byte
	offset int64
}

func (s *spill) put(e *extent, data []byte) error {
	inMemory, err := s.reserve(e, len(data))
	if inMemory {
		e.data = bytes.Clone(data)
	} else if err == nil {
		_, err = s.file.WriteAt(data, e.offset)
	}
	if err != nil {
		return fmt.Errorf("writing a temporary file for sorting: %w", err)
	}
	return nil
}

func (s *spill) reserve(e *extent, size int) (inMemory bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if size <= s.room {
		s.room -= size
		return true, nil
	}
	if s.file == nil {
		if s.file, err = os.CreateTemp(s.dir, "sort-*.tmp"); err != nil {
			return false, err
		}
		// Where an open file can lose its name, a crash leaves nothing behind.
		s.linked = os.Remove(s.file.Name()) != nil
	}
	e.offset = s.size
	s.size += int64(size)
	return false, nil
}

// get returns a block's bytes, which may be in *buffer.
func (s *spill) get(b *block, buffer *[]byte) ([]byte, error) {
	if b.extent.data != nil {
		return b.extent.data[b.at : b.at+b.size], nil
	}
	*buffer = slices.Grow((*buffer)[:0], int(b.size))
	data := (*buffer)[:b.size]
	_, err := s.file.ReadAt(data, b.extent.offset+int64(b.at))
	if err == nil && crc32.ChecksumIEEE(data) != b.sum {
		err = chunk.ErrCorrupt
	}
	if err != nil {
		return nil, fmt.Errorf("reading a temporary file for sorting: %w", err)
	}
	return data, nil
}

func (s *spill) close() error {
	if s.file == nil {
		return nil
	}
	err := s.file.Close()
	if s.linked {
		err = errors.Join(err, os.Remove(s.file.Name()))
	}
	s.file = nil
	return err
}
