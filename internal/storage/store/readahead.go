package store

import (
	"io"
	"slices"
	"sync"
)

const (
	// blockSize is how much is read at once, where records are no larger than smallRecord.
	blockSize   = 8 << 10
	smallRecord = 1 << 10
	keptBlocks  = 16
	// readsBeforeBlock is how often a block is asked for before it is worth reading.
	readsBeforeBlock = 3
)

// A readAhead keeps a few blocks of a file from which small records are being read. Commits, their edits and patches lie
// in the order in which they came, so a walk through them would otherwise spend a third of its time in calls to the system.
type readAhead struct {
	blocks [keptBlocks]block
}

// A block reaches a little into the next, so that it has every small record which starts in it.
type block struct {
	sync.Mutex
	start int64
	data  []byte
	// wanted is the start of the block that was last missed in this place, and misses how many times in a row.
	wanted int64
	misses int
}

// find copies a record into buf, from a file whose bytes before end never change. It returns nil if the record is to be
// read by itself.
func (r *readAhead) find(f io.ReaderAt, at extent, end int64, buf *[]byte) []byte {
	b := &r.blocks[at.off/blockSize%keptBlocks]
	if at.size > smallRecord || !b.TryLock() {
		return nil
	}
	defer b.Unlock()
	start := at.off / blockSize * blockSize
	if !b.has(start, at) && b.isWorthReading(start) {
		b.read(f, start, int(min(blockSize+smallRecord, end-start)))
	}
	if !b.has(start, at) {
		return nil
	}
	*buf = append((*buf)[:0], b.data[at.off-start:][:at.size]...)
	return *buf
}

func (b *block) has(start int64, at extent) bool {
	return b.start == start && at.end()-start <= int64(len(b.data))
}

func (b *block) isWorthReading(start int64) bool {
	if b.wanted != start {
		b.wanted = start
		b.misses = 0
	}
	b.misses++
	return b.misses%readsBeforeBlock == 0
}

func (b *block) read(f io.ReaderAt, start int64, size int) {
	b.data = slices.Grow(b.data[:0], size)[:size]
	n, _ := f.ReadAt(b.data, start) // a record that this lacks is read by itself, which reports the failure
	b.start = start
	b.data = b.data[:n]
}
