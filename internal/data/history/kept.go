package history

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"tabletrail/internal/data/table"
	"tabletrail/internal/storage/tree"
)

const (
	// mostKept bounds the bytes that Keep holds of one delta.
	mostKept = 96 << 20
	// keptBlock is the most that it usually takes at a time.
	keptBlock = 64 << 10
)

// Keep returns a delta that holds each table's changes in memory once they have been read to the end, as far as they fit.
// Where few changes are scattered over a large table, finding them again would read nearly all of it.
func Keep(delta table.Delta) table.Delta {
	room := new(atomic.Int64)
	room.Store(mostKept)
	delta.Tables = slices.Clone(delta.Tables)
	for i, t := range delta.Tables {
		delta.Tables[i].Rows = (&keptChanges{source: t.Rows, room: room}).all
	}
	return delta
}

type keptChanges struct {
	source tree.Changes
	room   *atomic.Int64
	// blocks hold each change's key, old cells and new cells, as appendSide writes them.
	blocks   atomic.Pointer[[][]byte]
	tooLarge atomic.Bool
}

func (k *keptChanges) all(yield func(tree.Change, error) bool) {
	blocks := k.blocks.Load()
	if blocks == nil {
		k.read(yield)
		return
	}
	for _, block := range *blocks {
		for len(block) > 0 {
			var c tree.Change
			c.Key, block = cutSide(block)
			c.Old, block = cutSide(block)
			c.New, block = cutSide(block)
			if !yield(c, nil) {
				return
			}
		}
	}
}

// read passes on the source's changes, and keeps them if it gets to their end.
func (k *keptChanges) read(yield func(tree.Change, error) bool) {
	var blocks [][]byte
	var block []byte
	var taken int64
	defer func() { k.room.Add(taken) }()
	for c, err := range k.source {
		size := len(c.Key) + len(c.Old) + len(c.New) + 3*binary.MaxVarintLen32
		if size > cap(block)-len(block) && !k.tooLarge.Load() {
			size = max(size, min(keptBlock, 4*cap(block)), keptBlock/64)
			taken += int64(size)
			k.tooLarge.CompareAndSwap(false, k.room.Add(-int64(size)) < 0)
			blocks = append(blocks, block)
			block = make([]byte, 0, size)
		}
		if !k.tooLarge.Load() {
			block = appendEdit(appendSide(block, c.Key), c)
		}
		if !yield(c, err) || err != nil {
			return
		}
	}
	if !k.tooLarge.Load() && k.blocks.CompareAndSwap(nil, new(append(blocks, block))) {
		taken = 0
	}
}

func cutSide(data []byte) (side, rest []byte) {
	size, n := binary.Uvarint(data)
	if size == 0 {
		return nil, data[n:]
	}
	end := n + int(size) - 1
	return data[n:end:end], data[end:]
}
