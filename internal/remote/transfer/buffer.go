package transfer

import "sync/atomic"

// A Buffer collects the parts of one range of a file.
type Buffer struct {
	offset int64
	data   []byte
	filled atomic.Int64
}

// NewBuffer returns an empty one.
func NewBuffer(e Extent) *Buffer { return &Buffer{offset: e.Offset, data: make([]byte, e.Size)} }

// Fill takes the bytes at an offset of the file. Parts that don't overlap may come at once.
func (b *Buffer) Fill(offset int64, data []byte) {
	b.filled.Add(int64(copy(b.data[offset-b.offset:], data)))
}

// Bytes returns the range. It is too short if any of it never came.
func (b *Buffer) Bytes() []byte { return b.data[:b.filled.Load()] }
