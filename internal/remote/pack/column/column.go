// Package column compresses sequences of bytes, of numbers and of cells, each in whichever of a few ways is the smallest.
//
// All that is written goes to one of two parts. The head has the counts, the choices and short runs of text, and is compressed
// as a whole. The body has what is compressed already, or can't be.
//
// A reader must ask for the same sequences in the same order. It trusts nothing: after a fault it returns zeros, and End
// reports it. All its memory comes out of one budget.
//
// These layouts are part of the stored format, in the notation of docs/inside/format.md. What is marked * is in the body.
//
//	bytes    0 | the bytes;  1 | *the bytes;  2 | one byte, repeated;  4 | *length and a zstd frame;  5 | *length and zstd's FSE table and codes, from version 5
//	         3 | for each 128 KiB: *length and zstd's Huffman table and codes, in four streams from 4 KiB; or the bytes, if the length is theirs
//	numbers  nothing if there are none | least (zigzag) | unit | unless that is 0: 3 × steps + packing | span, if steps is 1 | packed
//	packed   0: width | *bits;  1: bytes;  2: bytes that name buckets | *bits
//	cells    nothing if there are none | 0 | forms;  1 | entries − 1 | forms of the entries | numbers, which pick them
//	         2 + k | forms: a cell for each entry of the dictionary k before the last, whose numbers pick these too
//	forms    a bit for each form that is there | if several, numbers: each cell's form | for each form: if several, its count | its numbers
//	         | the decimals' e, if any | the other cells, if any: 0 | B:cells;  1 | numbers: their sizes | bytes for each place, of the cells that reach it
//
// A number is least + unit × x. Steps 0 packs x; 1 its rise from the x before, modulo span + 1; and 2 that difference in
// zigzag. Bits go lowest first. A bucket b under 16 is that number, and any other is 4 + b mod 4 followed by b/4 − 2 bits.
//
// These are the forms of a cell, with the numbers that each has:
//
//	0, 6  NULL; any other cell, whole
//	1, 2  an integer; the m of a real m / 10^e
//	3     a real in 8 bytes: 2 × exponent + sign, and mantissa
//	4, 7  a new UUID: its 6, 2, 2 and 6 bytes, big-endian; a repeated one: its place among the new
//	5     a date: (12 × year + month − 1) × 31 + day − 1
package column

import (
	"math"

	"tabletrail/internal/storage/wire"
)

// A Writer collects sequences. Its zero value is ready.
type Writer struct {
	head, body wire.Writer
	// saving is about how many bytes compression will take off the head.
	saving int
	// uuids numbers those that have been written.
	uuids map[[16]byte]uint32
	// leaders are the last few columns that were written by dictionary.
	leaders []*dictionary
}

// Count writes one number that is not negative.
func (w *Writer) Count(n int) { w.head.Count(n) }

// Finish appends all that was written to dst.
func (w *Writer) Finish(dst wire.Writer) []byte {
	frame := Compress(nil, w.head)
	dst.Count(len(w.head))
	dst.Count(len(frame))
	return append(append(dst, frame...), w.body...)
}

func (w *Writer) cost() int { return len(w.head) - w.saving + len(w.body) }

// smallest writes a sequence in each of some ways, keeps the smallest, or the earliest of those that tie, and returns its place.
func (w *Writer) smallest(ways ...func(*Writer)) (chosen int) {
	var best *Writer
	for i, write := range ways {
		trial := &Writer{}
		write(trial)
		if best == nil || trial.cost() < best.cost() {
			best, chosen = trial, i
		}
	}
	w.head.Raw(best.head)
	w.body.Raw(best.body)
	w.saving += best.saving
	return chosen
}

// A Reader reads what a Writer wrote.
type Reader struct {
	head, body *wire.Reader
	budget     int
	uuids      [][16]byte
	leaders    []leader
}

// sequenceCost is charged to the budget for each sequence, however short. It covers the time to set one up, too.
const sequenceCost = 256

// NewReader reads what Finish appended, and allocates about budget bytes at most.
func NewReader(data []byte, budget int) *Reader {
	r := &Reader{head: wire.NewReader(data), budget: budget}
	size := r.head.Below(math.MaxInt32)
	frame := r.head.Raw(r.head.Count())
	r.body = r.head
	var head []byte
	if r.Spend(size) {
		head = r.decompress(frame, size)
	}
	r.head = wire.NewReader(head)
	return r
}

// Require records a fault unless ok, and reports whether there has been none.
func (r *Reader) Require(ok bool) bool {
	if !ok {
		r.head.Require(false)
		r.body.Require(false)
	}
	return r.OK()
}

// OK reports whether there has been no fault.
func (r *Reader) OK() bool { return r.head.OK() && r.body.OK() }

// Spend takes bytes that are about to be allocated out of the budget, and reports whether they may be.
func (r *Reader) Spend(bytes int) bool {
	if r.Require(bytes >= 0 && bytes <= r.budget) {
		r.budget -= bytes
	}
	return r.OK()
}

// Below reads a Count that must be less than limit.
func (r *Reader) Below(limit int) int { return r.head.Below(limit) }

// More reports whether there is another sequence.
func (r *Reader) More() bool { return r.head.More() }

// End returns an error that wraps chunk.ErrCorrupt if there was a fault, or if anything is left.
func (r *Reader) End(what string) error {
	r.body.Require(r.head.OK() && !r.head.More())
	return r.body.End(what)
}
