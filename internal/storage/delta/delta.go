// Package delta describes some bytes by the stretches that they share with others, their base.
//
// It is made for leaves of a few kilobytes that have gained, lost or changed a few rows, and takes about a
// microsecond for one. A delta is a list of steps, whose numbers are uvarints:
//
//	length of a literal | its bytes | length of a copy | the copy's offset in the base
package delta

import (
	"encoding/binary"
	"math/bits"
)

// MaxSize bounds a base, and the bytes that a delta describes.
const MaxSize = 1 << 16

const (
	// window is how many bytes must agree for a copy. The base is indexed at the multiples of it.
	window    = 16
	tableBits = 11
)

// slot returns the place in the table of the window at the start of b.
func slot(b []byte) uint64 {
	const odd = 0x9e3779b97f4a7c15
	w := (*[window]byte)(b)
	return (binary.LittleEndian.Uint64(w[:])*odd ^ binary.LittleEndian.Uint64(w[8:])) * odd >> (64 - tableBits)
}

// Append appends to dst the delta that turns base into data, unless that takes more than most bytes.
func Append(dst, base, data []byte, most int) (out []byte, ok bool) {
	if len(base) < window || len(base) > MaxSize || len(data) > MaxSize {
		return dst, false
	}
	var table [1 << tableBits]uint16
	for at := 0; at+window <= len(base); at += window {
		table[slot(base[at:])] = uint16(at)
	}
	out = dst
	limit := len(dst) + most
	done := 0
	for at := 0; at+window <= len(data) && len(out)+at-done <= limit; {
		from := int(table[slot(data[at:])])
		if *(*[window]byte)(base[from:]) != *(*[window]byte)(data[at:]) {
			at++
			continue
		}
		for at > done && from > 0 && data[at-1] == base[from-1] {
			at--
			from--
		}
		length := CommonPrefix(base[from:], data[at:])
		out = appendStep(out, data[done:at], length, from)
		at += length
		done = at
	}
	if done < len(data) {
		out = appendStep(out, data[done:], 0, 0)
	}
	if len(out) > limit {
		return dst, false
	}
	return out, true
}

func appendStep(dst, literal []byte, length, from int) []byte {
	dst = append(binary.AppendUvarint(dst, uint64(len(literal))), literal...)
	return binary.AppendUvarint(binary.AppendUvarint(dst, uint64(length)), uint64(from))
}

// Apply appends to dst the bytes that a delta describes, unless it is malformed or doesn't fit the base.
func Apply(dst, base, delta []byte) (out []byte, ok bool) {
	out = dst
	for len(delta) > 0 {
		literal, rest := number(delta)
		if literal > len(rest) {
			return dst, false
		}
		out = append(out, rest[:literal]...)
		length, rest := number(rest[literal:])
		from, rest := number(rest)
		if from+length > min(len(base), MaxSize) || len(out)-len(dst)+length > MaxSize {
			return dst, false
		}
		out = append(out, base[from:][:length]...)
		delta = rest
	}
	return out, true
}

// number reads a uvarint. For one that is malformed or too large, it returns more than MaxSize.
func number(b []byte) (value int, rest []byte) {
	v, n := binary.Uvarint(b)
	if n <= 0 || v > MaxSize {
		return MaxSize + 1, nil
	}
	return int(v), b[n:]
}

// CommonPrefix returns how many bytes a and b start with in common.
func CommonPrefix(a, b []byte) int {
	n := min(len(a), len(b))
	i := 0
	for ; i+8 <= n; i += 8 {
		if x := binary.LittleEndian.Uint64(a[i:]) ^ binary.LittleEndian.Uint64(b[i:]); x != 0 {
			return i + bits.TrailingZeros64(x)/8
		}
	}
	for i < n && a[i] == b[i] {
		i++
	}
	return i
}
