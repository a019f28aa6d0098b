package store

import (
	"io"
	"sync/atomic"
)

const (
	// blockSize is how much is read at once, where records are no larger than smallRecord.
	blockSize   = 8 << 10
	smallRecord = 512
	keptBlocks  = 32
	// readsBeforeBlock is how often a block is asked for before it is worth reading.
	readsBeforeBlock = 3
)

// A readAhead keeps a few blocks of a file from which small records are being read. Commits and their edits lie in the
// order in which they came, so a walk through history would otherwise spend a third of its time in calls to the system.
type readAhead struct {
	blocks [keptBlocks]atomic.Pointer[block]
	// asked has the start of the block that was last missed in each place, plus how many times in a row.
	asked [keptBlocks]atomic.Int64
}

// A block reaches a little into the next, so that it has every small record which starts in it.
type block struct {
	start int64
	data  []byte
}

// find returns a record from a file whose bytes before end never change, or nil if it is to be read by itself.
func (r *readAhead) find(f io.ReaderAt, at extent, end int64) []byte {
	if at.size > smallRecord {
		return nil
	}
	start := at.off / blockSize * blockSize
	place := at.off / blockSize % keptBlocks
	from, to := int(at.off-start), int(at.off-start)+int(at.size)
	b := r.blocks[place].Load()
	if b == nil || b.start != start || len(b.data) < to {
		if !isWorthReading(start, &r.asked[place]) {
			return nil
		}
		b = &block{start, make([]byte, min(blockSize+smallRecord, end-start))}
		if n, _ := f.ReadAt(b.data, start); n < max(to, len(b.data)) {
			return nil
		}
		r.blocks[place].Store(b)
	}
	return b.data[from:to:to]
}

func isWorthReading(start int64, asked *atomic.Int64) bool {
	times := asked.Load() - start + 1
	if times < 1 || times > readsBeforeBlock {
		times = 1
	}
	asked.Store(start + times)
	return times == readsBeforeBlock
}
