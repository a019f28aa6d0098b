package extsort

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"tabletrail/internal/storage/tree"
)

// A batch is entries in memory, end to end, each as: key length (2 bytes) | value length (4 bytes) | key | value.
type batch struct {
	data  []byte
	count int

	// Scratch space for sort.
	items, moved []item
	sorted       []byte
}

const recordHead = 6

// idleBatches passes small batches from one sort to the next. A catch-up makes dozens of sorts, and growing their
// buffers anew would be a third of its garbage.
var idleBatches = sync.Pool{New: func() any { return new(batch) }}

// mostIdle is the most bytes of entries that an idle batch has room for.
const mostIdle = 2 << 20

func takeBatch() *batch { return idleBatches.Get().(*batch) }

// release gives up a batch, to which nothing may point any more.
func (b *batch) release() {
	if max(cap(b.data), cap(b.sorted)) <= mostIdle {
		clear(b.data) // so that a reader who has kept an entry fails in every test
		b.reset()
		idleBatches.Put(b)
	}
}

// An item stands for an entry while it is being sorted.
type item struct {
	digit   uint64 // seven bytes of the key, and then how many were left, up to eight
	at      uint32 // where the key starts in batch.data
	keySize uint32
}

// sortFootprint is the memory that sorting takes for count entries of size bytes in all.
func sortFootprint(count, size int) int { return 2 * (size + count*(recordHead+16)) }

func (b *batch) footprint() int { return sortFootprint(b.count, len(b.data)-b.count*recordHead) }

func (b *batch) reset() {
	b.data = b.data[:0]
	b.count = 0
}

func (b *batch) add(key, value []byte) {
	at := len(b.data)
	end := at + recordHead + len(key) + len(value)
	if end > cap(b.data) {
		b.data = slices.Grow(b.data, max(end-at, at/2))
	}
	b.data = b.data[:end]
	record := b.data[at:]
	binary.LittleEndian.PutUint16(record, uint16(len(key)))
	binary.LittleEndian.PutUint32(record[2:], uint32(len(value)))
	copy(record[recordHead:], key)
	copy(record[recordHead+len(key):], value)
	b.count++
}

// record returns where the key and the value of the entry at data[at:] end.
func (b *batch) record(at int) (keyEnd, end int) {
	head := b.data[at : at+recordHead]
	keyEnd = at + recordHead + int(binary.LittleEndian.Uint16(head))
	return keyEnd, keyEnd + int(binary.LittleEndian.Uint32(head[2:]))
}

// entries is the batch as Edits.
func (b *batch) entries(yield func(tree.Edit, error) bool) { b.yieldAll(yield) }

// yieldAll reports whether the consumer wants more.
func (b *batch) yieldAll(yield func(tree.Edit, error) bool) bool {
	for at := 0; at < len(b.data); {
		keyEnd, end := b.record(at)
		if !yield(tree.Edit{Key: b.data[at+recordHead : keyEnd : keyEnd], Value: b.data[keyEnd:end:end]}, nil) {
			return false
		}
		at = end
	}
	return true
}

func (b *batch) inOrder() bool {
	var previous []byte
	return b.yieldAll(func(e tree.Edit, _ error) bool {
		rising := bytes.Compare(previous, e.Key) <= 0
		previous = e.Key
		return rising
	})
}

// sort puts the entries in key order, and keeps equal keys in the order that they had.
func (b *batch) sort() {
	if b.inOrder() {
		return
	}
	b.items = slices.Grow(b.items[:0], b.count)[:b.count]
	b.moved = slices.Grow(b.moved[:0], b.count)[:b.count]
	for i, at := 0, 0; i < b.count; i++ {
		keyEnd, end := b.record(at)
		b.items[i] = item{at: uint32(at + recordHead), keySize: uint32(keyEnd - at - recordHead)}
		at = end
	}
	b.sortFrom(b.items, 0)

	// The lengths are fetched in a pass of their own, in which the cache misses overlap.
	for i := range b.items {
		_, end := b.record(int(b.items[i].at) - recordHead)
		b.items[i].digit = uint64(end)
	}
	sorted := slices.Grow(b.sorted[:0], len(b.data))
	for _, it := range b.items {
		sorted = append(sorted, b.data[it.at-recordHead:it.digit]...)
	}
	b.data, b.sorted = sorted, b.data
}

// sortFrom sorts items whose keys agree in their first depth bytes.
func (b *batch) sortFrom(items []item, depth uint32) {
	const more = 8 // the low byte of a digit whose key goes on
	for i := range items {
		it := &items[i]
		rest := b.data[it.at+depth : it.at+it.keySize]
		if len(rest) >= more {
			it.digit = binary.BigEndian.Uint64(rest)&^0xff | more
			continue
		}
		it.digit = uint64(len(rest))
		for j, c := range rest {
			it.digit |= uint64(c) << (56 - 8*j)
		}
	}
	sortDigits(items, b.moved)
	for i := 0; i < len(items); {
		j := i + 1
		for j < len(items) && items[j].digit == items[i].digit {
			j++
		}
		if j-i > 1 && byte(items[i].digit) == more {
			b.sortFrom(items[i:j], depth+7)
		}
		i = j
	}
}

// sortDigits is a stable radix sort, from the highest bits in which the digits differ.
func sortDigits(items, scratch []item) {
	const few = 32
	if len(items) <= few {
		insertionSort(items)
		return
	}
	var differ uint64
	for i := range items {
		differ |= items[i].digit ^ items[0].digit
	}
	if differ == 0 {
		return
	}
	shift := max(bits.Len64(differ)-8, 0) & 63
	var ends [256]uint32
	for i := range items {
		ends[byte(items[i].digit>>shift)]++
	}
	var sum uint32
	for i, n := range &ends {
		ends[i] = sum
		sum += n
	}
	for _, it := range items {
		end := &ends[byte(it.digit>>shift)]
		scratch[*end] = it
		*end++
	}
	copy(items, scratch)
	start := uint32(0)
	for _, end := range &ends {
		if end-start > 1 {
			sortDigits(items[start:end], scratch)
		}
		start = end
	}
}

func insertionSort(items []item) {
	for i := 1; i < len(items); i++ {
		it, j := items[i], i
		for ; j > 0 && items[j-1].digit > it.digit; j-- {
			items[j] = items[j-1]
		}
		items[j] = it
	}
}
